package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reapplier"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/ops/salvage"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
)

// RecordDelay covers the exchange of a promotion's record between the controllers and the nodes.
const RecordDelay = 4 * time.Second

func (p *Process) MakeSource(storage Storage) offline.Source {
	return offline.Source{Name: p.String(), Open: storage.OpenCopy}
}

// ListFormerStores returns the quarantined stores, and the stores that take no part in the newest generation.
func (c *Cluster) ListFormerStores() (sources []offline.Source) {
	for _, p := range c.GetNodes() {
		sources = append(sources, p.ListQuarantinedSources()...)
		if !p.IsRunning() || p.GetNode().GetIdentity().Generation < c.Generation {
			sources = append(sources, p.MakeSource(p.Storage))
		}
	}
	return sources
}

// ReadPlan returns the amended plan of the last promotion.
func (c *Cluster) ReadPlan() *failoverpb.Plan {
	plan, err := c.NewCoordinator(nil).ReadPlan()
	if err != nil {
		c.Failf("read the plan: %v", err)
	}
	return plan
}

// ExportDroppedWrites does what `dr reconcile` does with the data directories of all nodes.
func (c *Cluster) ExportDroppedWrites() { c.exportDroppedWrites() }

// exportDroppedWrites reports whether an unreadable record or a missing disk has left the export incomplete.
func (c *Cluster) exportDroppedWrites() (isIncomplete bool) {
	plan := c.ReadPlan()
	summary := c.RepeatExport(plan, c.ListFormerStores()).Summary
	if _, err := reconcile.RecordExport(c.NewCoordinator(nil), plan, summary); err != nil {
		c.Failf("record the export: %v", err)
	}
	for _, failure := range summary.Unreadable {
		partial, isPartial := errors.AsType[*reconcile.PartialShardError](failure)
		if isPartial {
			c.checkPartialShard(partial)
			c.Counts["rejoin after a partial export"]++
		}
		isIncomplete = isIncomplete || isPartial || errors.Is(failure, engine.ErrCorrupt)
	}
	return isIncomplete || len(summary.DamagedShards) > 0
}

// WaitForLeaders is the waitForRetry of failover.Coordinator.NewReapplier.
func (c *Cluster) WaitForLeaders(failureCount int) bool {
	c.RunFor(250 * time.Millisecond)
	return failureCount < 100
}

func (c *Cluster) NewReapplier(plan *failoverpb.Plan) *reapplier.Reapplier {
	reapplier, err := reapplier.New(c.NewCoordinator(nil), plan.Report.Generation, c.WaitForLeaders)
	if err != nil {
		c.Failf("probe the promoted site: %v", err)
	}
	return reapplier
}

// CallAdmin sends one request through the node, and waits for the result.
func (p *Process) CallAdmin(request proto.Message) (proto.Message, error) {
	var response proto.Message
	err, isDone := status.Error(codes.Unavailable, ErrNoReply.Error()), false
	p.SubmitAdmin(request, func(result proto.Message, cause error) { response, err, isDone = result, cause, true })
	p.Cluster.RunUntil(10*time.Second, func() bool { return isDone || !p.IsRunning() })
	return response, err
}

// TryAdmin returns the first answer of a controller leader to request, through a serving node of the newest generation.
func (c *Cluster) TryAdmin(request proto.Message) error {
	_, err := c.CallLeader(request)
	return err
}

func (c *Cluster) CallLeader(request proto.Message) (response proto.Message, err error) {
	err = status.Error(codes.Unavailable, "no node serves")
	for _, p := range c.GetNodes() {
		if status.Code(err) == codes.Unavailable && c.isServingNewest(p) {
			response, err = p.CallAdmin(request)
		}
	}
	c.Logf("ADMIN %T: error=%v", request, err)
	return response, err
}

func (c *Cluster) isServingNewest(p *Process) bool {
	return p.IsRunning() && p.GetNode().IsServing() && p.GetNode().GetIdentity().Generation == c.Generation
}

func (p *Process) NewResumer(beforeStep func(*failoverpb.Request) bool) *reconcile.Resumer {
	caller := &RecoveryCaller{Cluster: p.Cluster, BeforeStep: beforeStep}
	return &reconcile.Resumer{
		Sources:        p.ListQuarantinedSources(),
		ListAdmissions: func() ([]datadir.Admission, error) { return p.Admissions, nil },
		CallNode: func(request *failoverpb.Request) failoverpb.Reply {
			return caller.CallNodes([]topology.Node{p.Spec}, request, time.Minute)[0]
		},
		SubmitOffer: func(offer *controlpb.ShardOffer) (*controlpb.ImportGrant, error) {
			response, err := p.CallAdmin(offer)
			grant, _ := response.(*controlpb.ImportGrant)
			return grant, err
		},
	}
}

// RunResumers does for duration what the daemon of each serving node does with its quarantined stores.
// beforeStep may be nil; see RecoveryCaller.
func (c *Cluster) RunResumers(duration time.Duration, beforeStep func(*failoverpb.Request) bool) {
	for deadline := c.now + duration; c.now < deadline; c.RunFor(500 * time.Millisecond) {
		for _, p := range c.GetNodes() {
			if len(p.Quarantined) == 0 || !c.isServingNewest(p) {
				continue
			}
			isFinished, err := p.NewResumer(beforeStep).RunRound(p.GetNode().GetTopology())
			c.Logf("RESUMER %s finished=%t error=%v", p, isFinished, err)
		}
	}
}

// MakeRecoverOptions returns the options of `dr recover` with the given dead nodes.
func (c *Cluster) MakeRecoverOptions(deadNodes ...string) shardrecovery.RecoverOptions {
	return shardrecovery.RecoverOptions{
		ClusterName: ClusterName, DeadNodes: deadNodes,
		RetireNodes: func(request *twinkvv1.RetireNodesRequest) error { return c.TryAdmin(request) },
		PlaceShards: func(request *twinkvv1.PlaceShardsRequest) (*twinkvv1.OperationResponse, error) {
			response, err := c.CallLeader(request)
			placed, _ := response.(*twinkvv1.OperationResponse)
			return placed, err
		},
	}
}

// MakeImportOptions returns the options of `dr import` for every former store. The stopped nodes are named as dead.
func (c *Cluster) MakeImportOptions() shardrecovery.ImportOptions {
	options := shardrecovery.ImportOptions{
		RecoverOptions: c.MakeRecoverOptions(),
		SurveyReplica: func(node *topology.Node, shard base.ShardID) (*replicamerge.Source, error) {
			return salvage.SurveySource(SalvageNode{c.GetProcess(node.ID)}, shard)
		},
	}
	current := c.GetTopology()
	for _, p := range c.GetNodes() {
		isMember := current == nil || current.FindNode(p.Spec.ID) != nil // A disaster can interrupt `node add`.
		if isMember && !p.IsRunning() {
			options.DeadNodes = append(options.DeadNodes, p.Spec.Name)
		}
	}
	for _, source := range c.ListFormerStores() {
		if store, err := reconcile.ReadStoppedStore(source); err == nil {
			options.Stores = append(options.Stores, store)
		}
	}
	return options
}

// restoreShards brings back the shards that the promotion of site left unavailable, while nodes crash during
// imports. The late nodes return first or last. It returns the report with those shards.
func (c *Cluster) restoreShards(site base.SiteID) *twinkvv1.PromotionReport {
	c.AllowsRebuilds = true
	faultCount := c.Random.IntN(3)
	injectFault := func(request *failoverpb.Request) bool {
		if request.GetImport() != nil && faultCount > 0 {
			faultCount--
			p := DrawItem(c, c.GetSiteNodes(site))
			c.Schedule(c.DrawDuration(0, 20*time.Millisecond), func() { c.Schedule(time.Millisecond, c.Crash(p)) })
		}
		return false
	}
	if c.DrawChance(0.7) {
		before := c.ReadPlan().Report.UnavailableShardCount
		c.RestoreSite(site)
		c.RunResumers(20*time.Second, injectFault)
		c.Counts["resumed shard"] += int(before - c.ReadPlan().Report.UnavailableShardCount)
	}
	c.PollUntil("the import of every shard", 2*time.Minute, func() bool {
		c.RunFor(time.Second)
		report, err := shardrecovery.ImportShards(c.NewCoordinator(injectFault), c.MakeImportOptions())
		c.Logf("IMPORT report={%v} error=%v", report, err)
		if unconfirmed, found := errors.AsType[*shardrecovery.UnconfirmedLossError](err); found {
			report, err = c.ConfirmImportLoss(unconfirmed)
		}
		if errors.Is(err, shardrecovery.ErrCopiesIncomplete) || report.GetUnavailableShardCount() > 0 {
			c.Failf("I11: the intact disks of the old primary site do not restore every shard: {%v} %v", report, err)
		}
		c.Counts["imported shard"] += len(report.GetShards())
		return err == nil
	})
	c.RestoreSite(site)
	c.RunFor(RecordDelay)
	return c.ReadPlan().Report
}

// ConfirmImportLoss repeats an import with the token of unconfirmed.
func (c *Cluster) ConfirmImportLoss(unconfirmed *shardrecovery.UnconfirmedLossError) (*twinkvv1.ShardRecoveryReport, error) {
	shards := slices.Sorted(maps.Keys(unconfirmed.Losses))
	for _, shard := range shards {
		if !c.hasDamagedRecord(shard) {
			c.Failf("I11: an import lists a loss in shard=%d, which has no damaged record: %v", shard, unconfirmed.Losses)
		}
	}
	c.StopClients()
	c.RunFor(AttemptTimeout)
	c.Bank.AbandonLedgers()
	for _, shard := range shards {
		c.RecordFault("salvage by an import", []any{shard, unconfirmed.Losses[shard].DescribeRanges()})
		c.confirmedLosses = append(c.confirmedLosses, confirmedLoss{shard: shard, Loss: unconfirmed.Losses[shard]})
	}
	options := c.MakeImportOptions()
	options.ConfirmLoss = unconfirmed.Token
	return shardrecovery.ImportShards(c.NewCoordinator(nil), options)
}

// CountUncoveredShards counts the shards of which no running node of site holds any state.
func (c *Cluster) CountUncoveredShards(site base.SiteID) (count int) {
	for shard := range base.ShardID(c.Options.ShardCount) {
		holdsState := func(p *Process) bool {
			return p.GetGroup(shard) != nil && p.GetGroup(shard).GetAppliedMeta().Config != nil
		}
		if !slices.ContainsFunc(c.GetSiteNodes(site), holdsState) {
			count++
		}
	}
	return count
}
