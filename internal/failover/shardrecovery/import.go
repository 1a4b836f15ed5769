package shardrecovery

import (
	"errors"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
)

// ErrCopiesIncomplete reports shards that were not imported, because another replica may be ahead of the best store.
var ErrCopiesIncomplete = errors.New("the stores and the running nodes are no majority of a shard's voters, " +
	"without the stores that are rolled back or from before its last promotion or recovery, and without a third voter that has later entries")

// ChunkSender delivers one chunk of shard to the node that imports it.
type ChunkSender func(shard base.ShardID, chunk *failoverpb.ImportChunk) error

// StoppedStore is a stopped or quarantined store.
type StoppedStore struct {
	ClusterID  base.ClusterID
	Generation base.Generation
	ID         base.StoreID
	Logs       []lineage.ReplicaLog
	// VoterLogs are those of the log-only replicas. They can only show that another log has every committed entry.
	VoterLogs []lineage.ReplicaLog
	// ClusterVersion is the highest at which the store has run.
	ClusterVersion version.Version
	// IsDamaged is set if Logs may lack their last entries.
	IsDamaged bool
	// IsRolledBack is set if the store's own node has found that.
	IsRolledBack bool
	// History and LastSequence describe the store's write-ahead log, and Witnesses those of its peers.
	History      base.DiskHistory
	LastSequence base.LogSequence
	Witnesses    map[base.NodeID]base.Witness
	// SendShards passes the state of each shard after its last entry to send. It continues after a shard
	// whose state is corrupt. corruptShards lists those shards, if they are the only cause of err.
	SendShards func(shards []base.ShardID, send ChunkSender) (corruptShards []uint32, err error)
	// TruncateLogs returns the store as if the log of each given shard ended at that index, and the transactions after those.
	TruncateLogs func(lastIndexes map[base.ShardID]base.LogIndex) (StoppedStore, []*twinkvv1.UnprovenWrite, error)
	// Open is needed only to salvage such shards.
	Open func() (OpenStore, error)
}

// ImportOptions configure ImportShards.
type ImportOptions struct {
	RecoverOptions
	Stores []StoppedStore
	// ConfirmLoss is the token of an UnconfirmedLossError, to import its shards without the listed records.
	ConfirmLoss string
	// SurveyReplica returns the replica of a running node as a source for a salvage, or nil if it has no data.
	SurveyReplica func(*topology.Node, base.ShardID) (*replicamerge.Source, error)
}

// importPlan lists the shards whose best log is in a stopped store.
type importPlan struct {
	report *twinkvv1.ShardRecoveryReport
	// logs has the best log of each shard to import.
	logs []lineage.ReplicaLog
	// shardsByStore is parallel to ImportOptions.Stores.
	shardsByStore [][]base.ShardID
	targets       map[base.ShardID]failover.NodeResponse
	// copies has all replicas with data of each shard to import.
	copies map[base.ShardID]*shardCopies
	// incompleteCount counts the shards that are left out for ErrCopiesIncomplete.
	incompleteCount int
	// extendableShards are those of them that a running third voter completes if the node of the best store starts.
	extendableShards []base.ShardID
}

// ImportShards continues each shard that has no majority from a stopped store, unless a running node has the
// best log by RankLogs. Its preconditions are those of RecoverShards.
func ImportShards(c *failover.Coordinator, options ImportOptions) (*twinkvv1.ShardRecoveryReport, error) {
	survey, err := surveyShards(c, options.RecoverOptions)
	if err != nil {
		return nil, err
	}
	view, deadNodes, liveLogs := survey.view, survey.deadNodes, survey.logsByShard
	servedNumbers, err := readServedNumbers(c, view, options.RecoverOptions)
	if err != nil {
		return nil, err
	}
	plan, err := planProvenImport(view, &options, func() (*importPlan, error) { return planImport(view, options, deadNodes, liveLogs, servedNumbers) })
	if err != nil {
		return nil, err
	}
	if len(plan.extendableShards) > 0 && len(plan.targets) > 0 {
		return nil, fmt.Errorf("nothing is imported, because that would retire the disks that can receive the entries of %d shards, such as shard=%d: %w",
			len(plan.extendableShards), plan.extendableShards[0], ErrCopiesIncomplete)
	}
	plan.report.DeadNodes, plan.report.DryRun = deadNodes, options.DryRun
	if !options.DryRun && len(plan.targets) > 0 {
		if err := checkLeaseQuorum(c, view, options.RecoverOptions, deadNodes); err != nil {
			return nil, err
		}
		err = executeImport(c, view, plan, options)
		if _, isUnconfirmed := errors.AsType[*UnconfirmedLossError](err); err != nil && !isUnconfirmed {
			plan.report.Summary += unfinishedSummary
		}
	}
	addEarlierRecoveries(plan.report, listRecoveredShards(view, liveLogs, raft.RecoveryImport, func(voter base.StoreID) bool {
		return slices.ContainsFunc(options.Stores, func(store StoppedStore) bool { return store.ID == voter })
	}))
	plan.report.Summary += explainRejections(plan.report) + explainManualPolicy(view, plan.report)
	if plan.incompleteCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d shards are left out: %w", plan.incompleteCount, ErrCopiesIncomplete))
	}
	return plan.report, err
}

// listImportTargets returns the running nodes of the primary site.
func listImportTargets(view *failover.ClusterView, deadNodes []string) ([]failover.NodeResponse, error) {
	for _, node := range view.ListNodes() {
		// Such a node may yet start the plan of the promotion, and then continue a shard a second time.
		generation := base.Generation(view.States[node.ID].GetGeneration())
		if node.Site == view.PrimarySite && generation != 0 && generation < view.Generation &&
			!slices.Contains(deadNodes, node.Name) {
			return nil, fmt.Errorf("node %s is still in generation %d: finish the promotion, or name the node as dead",
				node.Name, generation)
		}
	}
	targets := view.ListIntact(view.PrimarySite)
	if len(targets) == 0 {
		return nil, fmt.Errorf("no storage node of the primary site %s can receive the shards: each is down, or waits on an empty data directory; "+
			"add a new node to that site with `twinkv node add`, start it, and repeat the import; "+
			"`twinkv dr recover` would drop the writes that only the given stores hold", view.SiteNames[view.PrimarySite])
	}
	return targets, nil
}

func planImport(
	view *failover.ClusterView, options ImportOptions, deadNodes []string, liveLogs [][]lineage.ReplicaLog, servedNumbers []uint32,
) (*importPlan, error) {
	isConfirmed, confirmationError := view.ParseConfirmation(options.ConfirmDataLoss)
	candidates, targetError := listImportTargets(view, deadNodes)
	storedLogs, storeIndexes, storeError := groupStoredLogs(view, options.Stores)
	if err := errors.Join(confirmationError, targetError, storeError); err != nil {
		return nil, err
	}
	report := &twinkvv1.ShardRecoveryReport{Verdict: verdict.NoDataLoss}
	plan := &importPlan{report: report, shardsByStore: make([][]base.ShardID, len(options.Stores)),
		targets: map[base.ShardID]failover.NodeResponse{}, copies: map[base.ShardID]*shardCopies{}}
	rolledBack := findRolledBackStores(view, options.Stores)
	isDamaged := func(log lineage.ReplicaLog) bool {
		index, isStored := storeIndexes[log.ID.GetStore()]
		return isStored && (options.Stores[index].IsDamaged || rolledBack[index])
	}
	forcibleCount, voterLogs := 0, groupVoterLogs(view, options.Stores, storeIndexes)
	for shard, live := range liveLogs {
		ranked := lineage.RankAcrossRecoveries(slices.Concat(live, storedLogs[shard]))
		if len(ranked) == 0 {
			report.UnavailableShardCount++
			continue
		}
		best := ranked[0]
		storeIndex, isStored := storeIndexes[best.ID.GetStore()]
		witnesses := lineage.RankAcrossRecoveries(slices.Concat(ranked, voterLogs[shard]))
		isComplete := lineage.HasEveryCommittedEntry(witnesses, servedNumbers[shard], isDamaged)
		switch {
		case len(live) > 0 && lineage.CanElectLeader(live):
		case !isStored:
			forcibleCount++
		case !isComplete && !isConfirmed:
			plan.incompleteCount++
			if isExtendableAfterStart(view, ranked) {
				plan.extendableShards = append(plan.extendableShards, best.Shard)
			}
		default:
			if _, err := lineage.ComputeImportTerm(&best, view.Generation, 0); err != nil {
				return nil, err
			}
			plan.logs, plan.targets[best.Shard] = append(plan.logs, best), chooseImportTarget(&best, candidates)
			plan.shardsByStore[storeIndex] = append(plan.shardsByStore[storeIndex], best.Shard)
			plan.copies[best.Shard] = listCopies(ranked, storeIndexes)
			plan.copies[best.Shard].isMinority = !isComplete
			plan.copies[best.Shard].learner = lineage.ChooseFollower(&best, live, view.GetSecondarySite())
			others := slices.DeleteFunc(slices.Clone(live), func(log lineage.ReplicaLog) bool { return log.ID.GetNode() == plan.targets[best.Shard].ID })
			plan.copies[best.Shard].spareMember = lineage.ChooseFollower(&best, others, view.PrimarySite)
			report.Shards = append(report.Shards, lineage.DescribeShard(shard, ranked))
		}
	}
	if len(plan.targets)+plan.incompleteCount+forcibleCount+int(report.UnavailableShardCount) > 0 {
		report.Verdict = verdict.PossibleDataLoss
	}
	report.Summary = fmt.Sprintf("%d of %d shards continue from the given stores, and lack any write that was acknowledged without them. "+
		"%d have no majority, and their best log is on a running node. %d have no replica in either.",
		len(plan.targets), view.ShardCount, forcibleCount, report.UnavailableShardCount)
	return plan, nil
}

// groupStoredLogs returns the logs of stores by shard, and the index of each store.
func groupStoredLogs(view *failover.ClusterView, stores []StoppedStore) ([][]lineage.ReplicaLog, map[base.StoreID]int, error) {
	logsByShard, indexes := make([][]lineage.ReplicaLog, view.ShardCount), map[base.StoreID]int{}
	running := view.ListIntact(0, 1)
	for index, store := range stores {
		isOldCopy := slices.ContainsFunc(running, func(node failover.NodeResponse) bool { return node.GetStore() == store.ID })
		if store.ClusterID != view.ClusterID || isOldCopy {
			continue
		}
		if _, isDuplicate := indexes[store.ID]; isDuplicate {
			return nil, nil, fmt.Errorf("two directories hold store=%s of node %s; name only the newer one",
				store.ID, view.GetNodeName(store.ID.GetNode()))
		}
		indexes[store.ID] = index
		for _, log := range store.Logs {
			logsByShard[log.Shard] = append(logsByShard[log.Shard], log)
		}
	}
	if len(indexes) == 0 {
		return nil, nil, fmt.Errorf("none of the %d stopped stores is a former store of cluster %q", len(stores), view.Name)
	}
	return logsByShard, indexes, nil
}

// groupVoterLogs returns, by shard, the VoterLogs of those of stores that groupStoredLogs has accepted.
func groupVoterLogs(view *failover.ClusterView, stores []StoppedStore, storeIndexes map[base.StoreID]int) [][]lineage.ReplicaLog {
	logsByShard := make([][]lineage.ReplicaLog, view.ShardCount)
	for index, store := range stores {
		if acceptedIndex, isAccepted := storeIndexes[store.ID]; isAccepted && acceptedIndex == index {
			for _, log := range store.VoterLogs {
				logsByShard[log.Shard] = append(logsByShard[log.Shard], log)
			}
		}
	}
	return logsByShard
}

// chooseImportTarget prefers the node that had the replica, because the shard's layout probably names it.
func chooseImportTarget(log *lineage.ReplicaLog, candidates []failover.NodeResponse) failover.NodeResponse {
	if index := slices.IndexFunc(candidates,
		func(node failover.NodeResponse) bool { return node.ID == log.ID.GetNode() }); index >= 0 {
		return candidates[index]
	}
	return candidates[int(log.Shard)%len(candidates)]
}

func executeImport(c *failover.Coordinator, view *failover.ClusterView, plan *importPlan, options ImportOptions) error {
	if err := retireDeadNodes(c, view, options.RecoverOptions, plan.report.DeadNodes, describeReason(c, plan.report)); err != nil {
		return err
	}
	sender := &importSender{
		coordinator: c, view: view, plan: plan, options: options,
		recoveryNumbers: map[base.ShardID]uint32{}, secondVoters: map[base.ShardID]base.ReplicaID{},
	}
	if err := sender.placeShards(plan.logs...); err != nil {
		return fmt.Errorf("place the shards; none is imported yet: %w", err)
	}
	announceResumedLogs(c, view, plan.logs)
	// No returning node starts to import these shards any more, but one may have finished since the survey.
	survey, err := surveyShards(c, options.RecoverOptions)
	if err != nil {
		return err
	}
	for _, affected := range plan.report.Shards {
		if live := survey.logsByShard[affected.Shard]; len(live) > 0 && lineage.CanElectLeader(live) {
			return fmt.Errorf("shard=%d has resumed meanwhile, and nothing is imported; run the command again",
				affected.Shard)
		}
	}
	if sender.minEpoch, err = readForcedEpoch(c, view); err != nil {
		return err
	}
	sender.createSecondVoters(plan.logs...)
	salvage := &importSalvage{importSender: sender}
	for index, shards := range plan.shardsByStore {
		corruptShards, err := options.Stores[index].SendShards(shards, sender.sendIntactChunk)
		if err != nil && len(corruptShards) == 0 {
			return fmt.Errorf("some shards are not imported yet: %w", err)
		}
		salvage.shards = append(salvage.shards, controlpb.ConvertIDs[base.ShardID](corruptShards)...)
	}
	return salvage.importShards()
}

func (p *importPlan) makePlacement(logs ...lineage.ReplicaLog) *twinkvv1.PlaceShardsRequest {
	placement := &twinkvv1.PlaceShardsRequest{Logs: lineage.EncodeLogs(logs...)}
	for _, log := range logs {
		placement.Shards = append(placement.Shards, uint32(log.Shard))
		placement.Nodes = append(placement.Nodes, uint32(p.targets[log.Shard].ID))
	}
	return placement
}
