package failover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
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

// ComputeFirstVersion returns a version above all those of the generations before generation.
func ComputeFirstVersion(generation base.Generation) base.Version {
	return base.ComputeVersion(base.MakeRecoveryTerm(computeFirstRecoveryNumber(generation)), 0)
}

// Reapplier executes commands on the shard leaders of one generation.
type Reapplier struct {
	coordinator  *Coordinator
	view         *clusterView
	generation   uint32
	waitForRetry func(failureCount int) bool
}

// NewReapplier probes the cluster. After a round without progress, the Reapplier calls waitForRetry with the number of
// consecutive such rounds, and fails if that returns false.
func (c *Coordinator) NewReapplier(generation uint32, waitForRetry func(failureCount int) bool) (*Reapplier, error) {
	view, err := c.probeCluster()
	return &Reapplier{coordinator: c, view: view, generation: generation, waitForRetry: waitForRetry}, err
}

// AreWritesHeld reports the setting at the last probe.
func (r *Reapplier) AreWritesHeld() bool { return r.view.settings.WritesHeld }

// RunQueues executes queues, which are of different shards.
func (r *Reapplier) RunQueues(queues []*ReapplicationQueue) (err error) {
	pending := slices.DeleteFunc(slices.Clone(queues), (*ReapplicationQueue).isFinished)
	for failureCount := 0; len(pending) > 0; {
		finishedCount, cause := r.coordinator.runReapplyRound(r.view, r.generation, pending)
		pending = slices.DeleteFunc(pending, (*ReapplicationQueue).isFinished)
		failureCount++
		if finishedCount > 0 {
			failureCount = 0
		} else if !r.waitForRetry(failureCount) {
			return errors.Join(fmt.Errorf("no leader accepts the transactions of %d shards, such as shard=%d",
				len(pending), pending[0].Shard), cause)
		} else if r.view, err = r.coordinator.probeCluster(); err != nil {
			return err
		}
	}
	return nil
}

// runReapplyRound asks each node which shards it leads, and sends it their commands for as long as it accepts any.
func (c *Coordinator) runReapplyRound(view *clusterView, generation uint32, queues []*ReapplicationQueue) (int, error) {
	sendCommands := func(nodes []nodeResponse, commands []*failoverpb.ShardCommand) ([]nodeResponse, error) {
		step := &failoverpb.Request_Reapply{Reapply: &failoverpb.Reapply{Commands: commands}}
		return c.runStep(view, nodes, &failoverpb.Request{Generation: generation, Step: step})
	}
	nodes, failure := sendCommands(view.listIntact(0, 1), nil)
	finishedCount := 0
	for _, node := range nodes {
		led := slices.DeleteFunc(slices.Clone(queues), func(queue *ReapplicationQueue) bool {
			_, isLed := slices.BinarySearch(node.Reapplied.GetLedShards(), uint32(queue.Shard))
			return !isLed
		})
		for commands, owners := selectCommands(led); len(commands) > 0; commands, owners = selectCommands(led) {
			count := 0
			answered, err := sendCommands([]nodeResponse{node}, commands)
			if err == nil {
				count, err = addResults(owners, answered[0].Reapplied.GetResults())
			}
			finishedCount, failure = finishedCount+count, cmp.Or(err, failure)
			if count == 0 {
				break
			}
		}
	}
	return finishedCount, failure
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

// reapplyCommands validates commands first: a committed entry that does not decode would stop every replica, and a
// version of the current generation could be issued again.
func (p *Participant) reapplyCommands(
	state *failoverpb.NodeState, commands []*failoverpb.ShardCommand, response *failoverpb.Response, done func(error),
) {
	firstVersion := ComputeFirstVersion(base.Generation(state.Generation))
	for _, next := range commands {
		decoded, err := command.DecodeReapplication(next.Data)
		if err == nil && decoded.Version >= firstVersion {
			err = fmt.Errorf("version=%d, expected below %d", decoded.Version, firstVersion)
		}
		if err != nil {
			done(fmt.Errorf("invalid transaction of shard=%d: %w", next.Shard, err))
			return
		}
	}
	p.host.ReapplyCommands(commands, func(result *failoverpb.ReapplyResult) {
		response.Reapplied = result
		done(nil)
	})
}
