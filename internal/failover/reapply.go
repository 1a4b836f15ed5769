package failover

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// A request has commands up to these limits, or a single larger one.
const (
	maxReapplyCount = 1000
	maxReapplySize  = 1 << 20
)

// ReapplicationQueue is the work of one shard. Results grows until it has one element for each of Commands.
type ReapplicationQueue struct {
	Shard    base.ShardID
	Commands []command.Reapplication
	Results  []command.Result
}

func (q *ReapplicationQueue) isFinished() bool { return len(q.Results) == len(q.Commands) }

// PrecedesGeneration reports whether term belongs to a generation before generation. A version cannot tell that, because
// a restore skips the versions of several generations.
func PrecedesGeneration(term base.Term, generation base.Generation) bool {
	return term < ComputeFirstTerm(generation)
}

// ListFirstVersions returns, for each shard, a lower bound of the versions that it issues since the promotion of plan.
// A dropped write reaches that bound only if the promotion has dropped a restore before it. An unavailable shard has zero.
func ListFirstVersions(plan *failoverpb.Plan) ([]base.Version, error) {
	choices, err := DecodeChoices(plan.Choices, plan.GetShardCount())
	versions := make([]base.Version, len(choices))
	for shard, choice := range choices {
		if choice != nil {
			versions[shard] = base.ComputeVersion(choice.computeTerm(base.Generation(plan.Report.Generation)), 0)
		}
	}
	return versions, err
}

// ListPromotionCommands returns the commands that follow the forced configuration of a log that ends in lastTerm: a
// promotion marker if the shard enters the generation of cluster, and otherwise none.
func ListPromotionCommands(lastTerm base.Term, cluster *topology.Topology) [][]byte {
	if cluster.ClusterVersion < version.V3 || !PrecedesGeneration(lastTerm, cluster.Generation) {
		return nil
	}
	if cluster.ClusterVersion >= version.V4 {
		return [][]byte{command.AppendVersion4PromotionMarker(nil)}
	}
	return [][]byte{command.AppendPromotionMarker(nil)}
}

// ErrNeverPromoted is the ErrNoPromotion of a cluster in its first generation.
var ErrNeverPromoted = fmt.Errorf("generation=1: %w", ErrNoPromotion)

// ReadPlanOrOutline is ReadPlan. But before cluster version 4 only the promoted disks store the plan. Without any copy,
// it returns a plan that has only the membership and the generation, which suffice to apply an export.
func (c *Coordinator) ReadPlanOrOutline() (*failoverpb.Plan, error) {
	view, err := c.probeCluster()
	if err != nil {
		return nil, err
	}
	if view.Generation == 1 {
		return nil, ErrNeverPromoted
	}
	if plan, err := c.readStoredPlan(view); !errors.Is(err, errPlanNotStored) {
		return plan, err
	}
	return &failoverpb.Plan{
		Membership: failoverpb.EncodeMembership(view.Topology, view.shardCount, view.settings),
		Report:     &twinkvv1.PromotionReport{ClusterName: view.name, Generation: uint32(view.Generation), HoldWrites: view.settings.WritesHeld},
	}, nil
}

// Reapplier executes commands on the shard leaders of one generation.
type Reapplier struct {
	coordinator  *Coordinator
	view         *clusterView
	generation   uint32
	waitForRetry func(failureCount int) bool
	// leaders has the last answer of each node about the shards that it leads, or is nil.
	leaders        []nodeResponse
	highestStateID base.StateID
}

// NewReapplier probes the cluster. After a round without progress, the Reapplier calls waitForRetry with the number of
// consecutive such rounds, and fails if that returns false.
func (c *Coordinator) NewReapplier(generation uint32, waitForRetry func(failureCount int) bool) (*Reapplier, error) {
	view, err := c.probeCluster()
	return &Reapplier{coordinator: c, view: view, generation: generation, waitForRetry: waitForRetry}, err
}

// AreWritesHeld reports the newest setting in the last probe and in any answer since.
func (r *Reapplier) AreWritesHeld() bool { return r.view.settings.WritesHeld }

// GetClusterVersion returns the version at the last probe.
func (r *Reapplier) GetClusterVersion() version.Version { return r.view.ClusterVersion }

// FetchHasRaisedVersions reports whether base.IsVersionBeyondGeneration holds for the last entry of a log on a reachable node.
func (r *Reapplier) FetchHasRaisedVersions() (isRaised bool, err error) {
	err = r.visitLeaders(func(node nodeResponse) (bool, error) {
		if isRaised {
			return true, nil
		}
		logsByShard, err := r.coordinator.readLogs(r.view, []nodeResponse{node}, r.generation)
		for _, log := range slices.Concat(logsByShard...) {
			last := log.GetLastID()
			isRaised = isRaised || base.IsVersionBeyondGeneration(last.Term, last.Index)
		}
		return err == nil, err
	})
	return isRaised, err
}

// RunQueues executes queues, which are of different shards.
func (r *Reapplier) RunQueues(queues []*ReapplicationQueue) error {
	pending := slices.DeleteFunc(slices.Clone(queues), (*ReapplicationQueue).isFinished)
	for len(pending) > 0 {
		if err := r.visitLeaders(func(node nodeResponse) (bool, error) { return r.sendQueues(node, pending) }); err != nil {
			return fmt.Errorf("no leader accepts the transactions of %d shards, such as shard=%d: %w", len(pending), pending[0].Shard, err)
		}
		pending = slices.DeleteFunc(pending, (*ReapplicationQueue).isFinished)
	}
	return nil
}

// errNoLeader is the cause of a round without progress in which no request failed.
var errNoLeader = errors.New("no reachable node leads the shard")

// visitLeaders calls visit for each node in rounds, until a call reports progress. After a round without progress it
// asks the nodes again which shards they lead.
func (r *Reapplier) visitLeaders(visit func(nodeResponse) (hasProgress bool, err error)) error {
	for failureCount := 0; ; r.leaders = nil {
		var cause error
		isCached, hasProgress := r.leaders != nil, false
		if !isCached {
			r.leaders, cause = r.sendCommands(r.view.listIntact(0, 1), nil)
		}
		for _, node := range r.leaders {
			hasNodeProgress, err := visit(node)
			hasProgress, cause = hasProgress || hasNodeProgress, cmp.Or(err, cause)
		}
		if hasProgress {
			return nil
		}
		if isCached {
			continue
		}
		if failureCount++; !r.waitForRetry(failureCount) {
			return cmp.Or(cause, errNoLeader)
		}
		view, err := r.coordinator.probeCluster()
		if err != nil {
			return err
		}
		r.view = view
	}
}

// leadsShard takes an element of Reapplier.leaders.
func leadsShard(node nodeResponse, shard base.ShardID) bool {
	_, isLed := slices.BinarySearch(node.Reapplied.GetLedShards(), uint32(shard))
	return isLed
}

func (r *Reapplier) sendCommands(nodes []nodeResponse, commands []*failoverpb.ShardCommand) ([]nodeResponse, error) {
	step := &failoverpb.Request_Reapply{Reapply: &failoverpb.Reapply{Commands: commands}}
	answered, err := r.coordinator.runStep(r.view, nodes, &failoverpb.Request{Generation: r.generation, Step: step})
	for _, node := range answered {
		r.highestStateID = max(r.highestStateID, base.StateID(node.State.ActiveStateId))
		isOlder := func(probed storedSettings) bool {
			return uint32(probed.generation) == r.generation && node.State.Membership.GetSettingsVersion() <= probed.version
		}
		if !slices.ContainsFunc(r.view.storedSettings, isOlder) && !node.State.Membership.GetSettings().GetWritesHeld() {
			r.view.settings.WritesHeld = false
		}
	}
	return answered, err
}

// GetHighestStateID returns an upper bound of the state IDs under which the commands so far were acknowledged.
func (r *Reapplier) GetHighestStateID() base.StateID { return r.highestStateID }

// sendQueues sends node the commands of the shards that it leads, for as long as it accepts any.
func (r *Reapplier) sendQueues(node nodeResponse, queues []*ReapplicationQueue) (hasProgress bool, err error) {
	led := slices.DeleteFunc(slices.Clone(queues), func(queue *ReapplicationQueue) bool { return !leadsShard(node, queue.Shard) })
	for commands, owners := selectCommands(led); len(commands) > 0; commands, owners = selectCommands(led) {
		answered, err := r.sendCommands([]nodeResponse{node}, commands)
		if err != nil {
			return hasProgress, err
		}
		if count, err := addResults(owners, answered[0].Reapplied.GetResults()); count == 0 {
			return hasProgress, err
		}
		hasProgress = true
	}
	return hasProgress, nil
}

// NewPositionQueue returns a dry run whose result has the version through which shard has processed whole transactions
// of generation. It needs version.V3.
func NewPositionQueue(shard base.ShardID, generation base.Generation) *ReapplicationQueue {
	query := command.Reapplication{After: math.MaxUint64, IsDryRun: true, ReapplicationRules: command.ReapplicationRules{Generation: generation}}
	return &ReapplicationQueue{Shard: shard, Commands: []command.Reapplication{query}}
}

// ReadPosition returns the version through which shard has processed the exports of the last promotion.
func (r *Reapplier) ReadPosition(shard base.ShardID) (base.Version, error) {
	if r.GetClusterVersion() < version.V3 {
		return 0, version.MakeFeatureError("reading the position of a shard", r.GetClusterVersion(), version.V3)
	}
	queue := NewPositionQueue(shard, base.Generation(r.generation-1))
	if err := r.RunQueues([]*ReapplicationQueue{queue}); err != nil {
		return 0, err
	}
	return queue.Results[0].Version, nil
}

// ListKeys returns the page of the keys of shard that follows the key after, with their versions and without values.
func (r *Reapplier) ListKeys(shard base.ShardID, after []byte) (page command.Page, err error) {
	err = r.visitLeaders(func(node nodeResponse) (bool, error) {
		if !leadsShard(node, shard) {
			return false, nil
		}
		answered, err := r.sendCommands([]nodeResponse{node}, []*failoverpb.ShardCommand{{Shard: uint32(shard), ListAfter: after}})
		if err != nil {
			return false, err
		}
		results := answered[0].Reapplied.GetResults()
		if count, err := addResults([]*ReapplicationQueue{{Shard: shard}}, results); count == 0 {
			return false, err
		}
		page = command.Page{HasMore: results[0].HasMore}
		for _, listed := range results[0].Keys {
			page.Items = append(page.Items, command.Item{Key: listed.Key, Version: base.Version(listed.Version)})
		}
		return true, nil
	})
	return page, err
}

// selectCommands returns the commands of the next request, and the queue of each.
func selectCommands(queues []*ReapplicationQueue) (commands []*failoverpb.ShardCommand, owners []*ReapplicationQueue) {
	size := 0
	for _, queue := range queues {
		for index := len(queue.Results); index < len(queue.Commands); index++ {
			data := command.AppendReapplication(nil, &queue.Commands[index])
			size += len(data)
			if len(commands) == maxReapplyCount || len(commands) > 0 && size > maxReapplySize {
				return commands, owners
			}
			commands = append(commands, &failoverpb.ShardCommand{Shard: uint32(queue.Shard), Data: data})
			owners = append(owners, queue)
		}
	}
	return commands, owners
}

// addResults gives each queue its results up to its first failure. It returns their number, and the last failure.
func addResults(owners []*ReapplicationQueue, results []*failoverpb.CommandResult) (count int, err error) {
	var failed *ReapplicationQueue
	for index, result := range results[:min(len(results), len(owners))] {
		queue := owners[index]
		if code := command.Code(result.Code); code != command.CodeOK {
			failed, err = queue, fmt.Errorf("the leader of shard=%d answered with code=%s", queue.Shard, code)
		}
		if queue != failed {
			count++
			queue.Results = append(queue.Results, command.Result{
				Status: command.Status(result.Status), Replayed: result.Replayed,
				FailedCondition: int(result.FailedCondition), Version: base.Version(result.Version),
			})
		}
	}
	return count, err
}

// reapplyCommands validates commands first: a committed entry that does not decode would stop every replica.
func (p *Participant) reapplyCommands(
	state *failoverpb.NodeState, commands []*failoverpb.ShardCommand, response *failoverpb.Response, done func(error),
) {
	for _, next := range commands {
		if err := validateShardCommand(next, state); err != nil {
			done(fmt.Errorf("invalid transaction of shard=%d: %w", next.Shard, err))
			return
		}
	}
	p.host.ReapplyCommands(commands, func(result *failoverpb.ReapplyResult) {
		response.Reapplied = result
		done(nil)
	})
}

// MakeKeyQuery returns the read that a command without data stands for.
func MakeKeyQuery(next *failoverpb.ShardCommand) command.Query {
	return command.Query{Kind: command.QueryScan, After: next.ListAfter, Limit: command.MaxPageItemCount}
}

func validateShardCommand(next *failoverpb.ShardCommand, state *failoverpb.NodeState) error {
	if len(next.Data) == 0 {
		return command.ValidateQuery(new(MakeKeyQuery(next)))
	}
	decoded, err := command.DecodeReapplication(next.Data)
	clusterVersion := version.DecodeStored(state.Membership.GetTopology().GetClusterVersion())
	needsVersion4 := decoded.HasVersion4 || len(decoded.Writes) > min(decoded.CountWrites(), command.MaxOperationCount)
	switch {
	case err != nil:
		return err
	case uint32(decoded.Generation) >= state.Generation:
		return fmt.Errorf("generation=%d, expected below %d", decoded.Generation, state.Generation)
	case needsVersion4 && clusterVersion < version.V4:
		return version.MakeFeatureError("this command format", clusterVersion, version.V4)
	default:
		return nil
	}
}
