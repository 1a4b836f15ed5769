package reapplier

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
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

// Queue is the work of one shard.
type Queue struct {
	Shard base.ShardID
	// Commands are encoded, and have a command.Reapplication or belong to a command.JobReapplication.
	Commands [][]byte
	// Results grows until it has one element for each of Commands, or one which shows that the shard lacks an earlier command.
	// That of a commit is the outcome of its job.
	Results   []command.Result
	pollCount int
	isStopped bool
}

func (q *Queue) isFinished() bool {
	return q.isStopped || len(q.Results) == len(q.Commands)
}

// addResult fails if the next command must be sent again after a delay.
func (q *Queue) addResult(result *failoverpb.CommandResult) error {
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

// Reapplier executes commands on the shard leaders of one generation.
type Reapplier struct {
	coordinator  *failover.Coordinator
	view         *failover.ClusterView
	generation   uint32
	waitForRetry func(failureCount int) bool
	// leaders has the last answer of each node about the shards that it leads, or is nil.
	leaders        []failover.NodeResponse
	highestStateID base.StateID
	lastJobID      command.JobID
}

// New probes the cluster. After a round without progress, the Reapplier calls waitForRetry with the number of
// consecutive such rounds, and fails if that returns false.
func New(c *failover.Coordinator, generation uint32, waitForRetry func(failureCount int) bool) (*Reapplier, error) {
	view, err := c.ProbeCluster()
	return &Reapplier{coordinator: c, view: view, generation: generation, waitForRetry: waitForRetry}, err
}

// AreWritesHeld reports the newest setting in the last probe and in any answer since.
func (r *Reapplier) AreWritesHeld() bool { return r.view.Settings.WritesHeld }

// RunQueues executes queues, which are of different shards.
func (r *Reapplier) RunQueues(queues []*Queue) error {
	pending := slices.DeleteFunc(slices.Clone(queues), (*Queue).isFinished)
	for len(pending) > 0 {
		if err := r.visitLeaders(func(node failover.NodeResponse) (bool, error) { return r.sendQueues(node, pending) }); err != nil {
			return fmt.Errorf("no leader accepts the transactions of %d shards, such as shard=%d: %w", len(pending), pending[0].Shard, err)
		}
		pending = slices.DeleteFunc(pending, (*Queue).isFinished)
	}
	return nil
}

// errNoLeader is the cause of a round without progress in which no request failed.
var errNoLeader = errors.New("no reachable node leads the shard")

// visitLeaders calls visit for each node in rounds, until a call reports progress. After a round without progress it
// asks the nodes again which shards they lead.
func (r *Reapplier) visitLeaders(visit func(failover.NodeResponse) (hasProgress bool, err error)) error {
	for failureCount := 0; ; r.leaders = nil {
		var cause error
		isCached, hasProgress := r.leaders != nil, false
		if !isCached {
			r.leaders, cause = r.sendCommands(r.view.ListIntact(0, 1), nil)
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
		view, err := r.coordinator.ProbeCluster()
		if err != nil {
			return err
		}
		r.view = view
	}
}

// leadsShard takes an element of Reapplier.leaders.
func leadsShard(node failover.NodeResponse, shard base.ShardID) bool {
	_, isLed := slices.BinarySearch(node.Reapplied.GetLedShards(), uint32(shard))
	return isLed
}

func (r *Reapplier) sendCommands(nodes []failover.NodeResponse, commands []*failoverpb.ShardCommand) ([]failover.NodeResponse, error) {
	step := &failoverpb.Request_Reapply{Reapply: &failoverpb.Reapply{Commands: commands}}
	answered, err := r.coordinator.RunStep(r.view, nodes, &failoverpb.Request{Generation: r.generation, Step: step})
	for _, node := range answered {
		r.highestStateID = max(r.highestStateID, base.StateID(node.State.ActiveStateId))
		isNewer := r.view.AreSettingsNewer(base.Generation(r.generation), node.State.Membership.GetSettingsVersion())
		if isNewer && !node.State.Membership.GetSettings().GetWritesHeld() {
			r.view.Settings.WritesHeld = false
		}
	}
	return answered, err
}

// GetHighestStateID returns an upper bound of the state IDs under which the commands so far were acknowledged.
func (r *Reapplier) GetHighestStateID() base.StateID { return r.highestStateID }

// sendQueues sends node the commands of the shards that it leads, for as long as it accepts any.
func (r *Reapplier) sendQueues(node failover.NodeResponse, queues []*Queue) (hasProgress bool, err error) {
	led := slices.DeleteFunc(slices.Clone(queues), func(queue *Queue) bool { return !leadsShard(node, queue.Shard) })
	for commands, owners := selectCommands(led); len(commands) > 0; commands, owners = selectCommands(led) {
		answered, err := r.sendCommands([]failover.NodeResponse{node}, commands)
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

// Progress describes the exports of one generation in one shard.
type Progress struct {
	// Position is the version through which the shard has decided their transactions.
	Position base.Version
	// HasClientCommand is set if a client has written since that generation.
	HasClientCommand bool
	// IsInterrupted stands for command.StatusInterrupted.
	IsInterrupted bool
}

// ReadProgress returns one element for each of shards.
func (r *Reapplier) ReadProgress(shards []base.ShardID, generation base.Generation) ([]Progress, error) {
	return r.runAction(command.ReapplyQuery, shards, generation)
}

// ReleaseShards sends command.ReapplyRelease.
func (r *Reapplier) ReleaseShards(shards []base.ShardID, generation base.Generation) error {
	_, err := r.runAction(command.ReapplyRelease, shards, generation)
	return err
}

func (r *Reapplier) runAction(action command.ReapplyAction, shards []base.ShardID, generation base.Generation) ([]Progress, error) {
	query := command.Reapplication{Action: action, IsDryRun: true, ReapplicationRules: command.ReapplicationRules{Generation: generation}}
	commands, queues := [][]byte{command.AppendReapplication(nil, &query)}, make([]*Queue, len(shards))
	for index, shard := range shards {
		queues[index] = &Queue{Shard: shard, Commands: commands}
	}
	if err := r.RunQueues(queues); err != nil {
		return nil, err
	}
	progress := make([]Progress, len(shards))
	for index, queue := range queues {
		result := queue.Results[0]
		progress[index] = Progress{result.Version, result.Status == command.StatusShardChanged, result.Status == command.StatusInterrupted}
	}
	return progress, nil
}

// ReadPosition returns the Progress.Position of shard for the exports of the last promotion.
func (r *Reapplier) ReadPosition(shard base.ShardID) (base.Version, error) {
	progress, err := r.ReadProgress([]base.ShardID{shard}, base.Generation(r.generation-1))
	if err != nil {
		return 0, err
	}
	return progress[0].Position, nil
}

// ListKeys returns the page of the keys of shard that follows the key after, with their versions and without values.
func (r *Reapplier) ListKeys(shard base.ShardID, after []byte) (page command.Page, err error) {
	err = r.visitLeaders(func(node failover.NodeResponse) (bool, error) {
		if !leadsShard(node, shard) {
			return false, nil
		}
		answered, err := r.sendCommands([]failover.NodeResponse{node}, []*failoverpb.ShardCommand{{Shard: uint32(shard), ListAfter: after}})
		if err != nil {
			return false, err
		}
		results := answered[0].Reapplied.GetResults()
		if count, err := addResults([]*Queue{{Shard: shard}}, results); count == 0 {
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
func selectCommands(queues []*Queue) (commands []*failoverpb.ShardCommand, owners []*Queue) {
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
func addResults(owners []*Queue, results []*failoverpb.CommandResult) (count int, err error) {
	var failed *Queue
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
