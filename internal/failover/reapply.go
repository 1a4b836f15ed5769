package failover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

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

// maxImmediatePollCount is the number of polls of a running job after which each further one waits for a retry. A poll is a log
// entry, so it takes about as long as a batch of steps.
const maxImmediatePollCount = 50_000

// ReapplicationQueue is the work of one shard.
type ReapplicationQueue struct {
	Shard base.ShardID
	// Commands are encoded, and have a command.Reapplication or belong to a command.JobReapplication.
	Commands [][]byte
	// Results grows until it has one element for each of Commands, or one which shows that the shard lacks an earlier command.
	// That of a commit is the outcome of its job.
	Results   []command.Result
	pollCount int
	isStopped bool
}

func (q *ReapplicationQueue) isFinished() bool {
	return q.isStopped || len(q.Results) == len(q.Commands)
}

// addResult fails if the next command must be sent again after a delay.
func (q *ReapplicationQueue) addResult(result *failoverpb.CommandResult) error {
	code, status := command.Code(result.Code), command.Status(result.Status)
	switch {
	case q.isStopped:
	case code != command.CodeOK:
		return fmt.Errorf("the leader of shard=%d answered with code=%s", q.Shard, code)
	case status == command.StatusJobRunning:
		if q.pollCount++; q.pollCount > maxImmediatePollCount {
			return fmt.Errorf("shard=%d is still installing a large transaction, which needs no further command", q.Shard)
		}
	default:
		q.pollCount = 0
		q.isStopped = status == command.StatusOutOfOrder || status == command.StatusJobUnknown || status == command.StatusJobMalformed
		q.Results = append(q.Results, command.Result{
			Status: status, Replayed: result.Replayed, FailedCondition: int(result.FailedCondition), Version: base.Version(result.Version),
		})
	}
	return nil
}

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
	if !PrecedesGeneration(lastTerm, cluster.Generation) {
		return nil
	}
	if cluster.ClusterVersion < version.V5 {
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
	lastJobID      command.JobID
}

// NewReapplier probes the cluster. After a round without progress, the Reapplier calls waitForRetry with the number of
// consecutive such rounds, and fails if that returns false.
func (c *Coordinator) NewReapplier(generation uint32, waitForRetry func(failureCount int) bool) (*Reapplier, error) {
	view, err := c.probeCluster()
	return &Reapplier{coordinator: c, view: view, generation: generation, waitForRetry: waitForRetry}, err
}

// AreWritesHeld reports the newest setting in the last probe and in any answer since.
func (r *Reapplier) AreWritesHeld() bool { return r.view.settings.WritesHeld }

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

// MakeJobID returns an ID that no other job has.
func (r *Reapplier) MakeJobID() command.JobID {
	r.lastJobID = command.JobID(xxhash.Sum64(fmt.Append(nil, r.lastJobID, r.coordinator.Operator, r.coordinator.GetWallTime().UnixNano())))
	return r.lastJobID
}

// ReappliedProgress describes the exports of one generation in one shard.
type ReappliedProgress struct {
	// Position is the version through which the shard has decided their transactions.
	Position base.Version
	// HasClientCommand is set if a client has written since that generation.
	HasClientCommand bool
	// IsInterrupted stands for command.StatusInterrupted.
	IsInterrupted bool
}

// ReadProgress returns one element for each of shards.
func (r *Reapplier) ReadProgress(shards []base.ShardID, generation base.Generation) ([]ReappliedProgress, error) {
	return r.runAction(command.ReapplyQuery, shards, generation)
}

// ReleaseShards sends command.ReapplyRelease.
func (r *Reapplier) ReleaseShards(shards []base.ShardID, generation base.Generation) error {
	_, err := r.runAction(command.ReapplyRelease, shards, generation)
	return err
}

func (r *Reapplier) runAction(action command.ReapplyAction, shards []base.ShardID, generation base.Generation) ([]ReappliedProgress, error) {
	query := command.Reapplication{Action: action, IsDryRun: true, ReapplicationRules: command.ReapplicationRules{Generation: generation}}
	commands, queues := [][]byte{command.AppendReapplication(nil, &query)}, make([]*ReapplicationQueue, len(shards))
	for index, shard := range shards {
		queues[index] = &ReapplicationQueue{Shard: shard, Commands: commands}
	}
	if err := r.RunQueues(queues); err != nil {
		return nil, err
	}
	progress := make([]ReappliedProgress, len(shards))
	for index, queue := range queues {
		result := queue.Results[0]
		progress[index] = ReappliedProgress{result.Version, result.Status == command.StatusShardChanged, result.Status == command.StatusInterrupted}
	}
	return progress, nil
}

// ReadPosition returns the ReappliedProgress.Position of shard for the exports of the last promotion.
func (r *Reapplier) ReadPosition(shard base.ShardID) (base.Version, error) {
	progress, err := r.ReadProgress([]base.ShardID{shard}, base.Generation(r.generation-1))
	if err != nil {
		return 0, err
	}
	return progress[0].Position, nil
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
		for index := len(queue.Results); index < len(queue.Commands) && !queue.isStopped; index++ {
			data := queue.Commands[index]
			size += len(data)
			if len(commands) == maxReapplyCount || len(commands) > 0 && size > maxReapplySize {
				return commands, owners
			}
			commands = append(commands, &failoverpb.ShardCommand{Shard: uint32(queue.Shard), Data: data})
			if owners = append(owners, queue); command.GetJobOperation(data) == command.JobCommit {
				break // The next command must wait for the end of the job.
			}
		}
	}
	return commands, owners
}

// addResults gives each queue its results up to its first failure. It returns their number, and the last failure.
func addResults(owners []*ReapplicationQueue, results []*failoverpb.CommandResult) (count int, err error) {
	var failed *ReapplicationQueue
	for index, result := range results[:min(len(results), len(owners))] {
		if queue := owners[index]; queue == failed {
			continue
		} else if failure := queue.addResult(result); failure != nil {
			failed, err = queue, failure
		} else {
			count++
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
	if clusterVersion := version.DecodeStored(state.Membership.GetTopology().GetClusterVersion()); clusterVersion < version.V5 {
		return version.MakeFeatureError("this command", clusterVersion, version.V5)
	}
	var decoded command.Command
	if command.GetJobOperation(next.Data) == 0 || command.HasStamp(next.Data) {
		return validateReapplication(next.Data, state.Generation)
	} else if err := command.DecodeCommand(next.Data, &decoded); err != nil {
		return err
	}
	switch job := decoded.Job; {
	case job.Operation == command.JobBegin && job.Kind == command.JobReapplication:
		return validateReapplication(job.Descriptor, state.Generation)
	case job.Operation == command.JobStage || job.Operation == command.JobCommit: // The job rejects a malformed part.
		return nil
	default:
		return fmt.Errorf("job operation=%d and kind=%d, expected the begin, a part or the commit of a reapplication", job.Operation, job.Kind)
	}
}

func validateReapplication(data []byte, currentGeneration uint32) error {
	switch decoded, err := command.DecodeReapplication(data); {
	case err != nil:
		return err
	case decoded.Legacy != nil:
		return fmt.Errorf("%w: the command is from an earlier release; use the twinkv binary of the nodes", version.ErrUnsupported)
	case decoded.Generation == 0 || uint32(decoded.Generation) >= currentGeneration:
		return fmt.Errorf("generation=%d, expected at least 1 and below %d", decoded.Generation, currentGeneration)
	default:
		return nil
	}
}
