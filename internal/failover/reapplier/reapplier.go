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
	// readSizeDivisor lets the pages of one response be larger than a request.
	readSizeDivisor = 32
)

// maxImmediatePollCount is the number of polls of a running job after which each further one waits for a retry. A poll is a log
// entry, so it takes about as long as a batch of steps.
const maxImmediatePollCount = 50_000

// Queue is the work of one shard.
type Queue struct {
	Shard base.ShardID
	// Commands are encoded, and have a command.Reapplication or belong to a command.JobReapplication or its decision.
	Commands [][]byte
	// Results grows until it has one element for each of Commands, or one which shows that the shard lacks an earlier command.
	// That of a commit is the outcome of its job.
	Results   []command.Result
	pollCount int
	isStopped bool
	// isPolledByCaller makes command.StatusJobRunning a result.
	isPolledByCaller bool
	// read, unless it is nil, replaces the only command, and page receives its result.
	read *Read
	page *command.Page
	// parts belong to the only command of a result of NewTransactionQueue.
	parts []*failoverpb.ReappliedPart
}

// NewTransactionQueue returns the Queue that executes a multi-tag transaction. The first of parts is that of its home.
func NewTransactionQueue(parts []command.ReappliedPart) *Queue {
	queue := &Queue{Shard: parts[0].Shard, Commands: [][]byte{parts[0].Header}}
	for _, part := range parts {
		queue.parts = append(queue.parts, &failoverpb.ReappliedPart{Shard: uint32(part.Shard), Data: part.Data, Header: part.Header})
	}
	return queue
}

// ComputePartSize returns the size of the parts of a result of NewTransactionQueue.
func (q *Queue) ComputePartSize() (size int) {
	for _, part := range q.parts {
		size += len(part.Data) + len(part.Header)
	}
	return size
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
	case status == command.StatusJobRunning && !q.isPolledByCaller:
		if q.pollCount++; q.pollCount > maxImmediatePollCount {
			return fmt.Errorf("shard=%d is still installing a large transaction, which needs no further command", q.Shard)
		}
	default:
		q.pollCount = 0
		q.isStopped = status == command.StatusOutOfOrder || status == command.StatusJobUnknown || status == command.StatusJobMalformed
		q.Results = append(q.Results, command.Result{
			Status: status, Replayed: result.Replayed, FailedCondition: int(result.FailedCondition), Version: base.Version(result.Version),
			Counters: command.Counters(result.Counters),
		})
		if q.page != nil {
			q.page.HasMore = result.HasMore
			for _, listed := range result.Keys {
				q.page.Items = append(q.page.Items, command.Item{Key: listed.Key, Value: listed.Value, Version: base.Version(listed.Version)})
			}
		}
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
	// decision, unless it is zero, is that of the JobGroup that is being prepared.
	decision command.JobID
}

// New probes the cluster. After a round without progress, the Reapplier calls waitForRetry with the number of
// consecutive such rounds, and fails if that returns false.
func New(c *failover.Coordinator, generation uint32, waitForRetry func(failureCount int) bool) (*Reapplier, error) {
	view, err := c.ProbeCluster()
	return &Reapplier{coordinator: c, view: view, generation: generation, waitForRetry: waitForRetry}, err
}

// AreWritesHeld reports the newest setting in the last probe and in any answer since.
func (r *Reapplier) AreWritesHeld() bool { return r.view.Settings.WritesHeld }

// RunQueues executes queues. Those of one shard run in any order. After a round without progress it asks the nodes
// again which shards they lead.
func (r *Reapplier) RunQueues(queues []*Queue) error {
	pending := slices.Clone(queues)
	for failureCount := 0; ; {
		if pending = slices.DeleteFunc(pending, (*Queue).isFinished); len(pending) == 0 {
			return nil
		}
		isCached := r.leaders != nil
		hasProgress, err := r.runRound(pending)
		if hasProgress {
			failureCount = 0
			continue
		}
		if r.leaders = nil; isCached {
			continue
		}
		if failureCount++; !r.waitForRetry(failureCount) {
			return fmt.Errorf("no leader accepts the requests of %d shards, such as shard=%d: %w", len(pending), pending[0].Shard, cmp.Or(err, errNoLeader))
		}
		view, err := r.coordinator.ProbeCluster()
		if err != nil {
			return err
		}
		if r.view = view; r.decision != 0 {
			_, _ = r.runRound(r.listRenewals()) // The next batch of the group finds an aborted decision.
		}
	}
}

// errNoLeader is the cause of a round without progress in which no request failed.
var errNoLeader = errors.New("no reachable node leads the shard")

// nodeRun is the work of one node in a round.
type nodeRun struct {
	node   failover.NodeResponse
	queues []*Queue
	// lastAnswers is the last result of sendCommands that is not empty.
	lastAnswers []failover.NodeResponse
	hasProgress bool
	err         error
}

// runRound sends each queue to the nodes that claim to lead its shard, one after the other.
func (r *Reapplier) runRound(queues []*Queue) (hasProgress bool, err error) {
	if r.leaders == nil {
		r.leaders, err = r.sendCommands(r.view.ListIntact(0, 1), nil)
		r.observeStates(r.leaders)
	}
	runs, repeatedRuns := make([]nodeRun, len(r.leaders)), make([]nodeRun, len(r.leaders))
	for _, queue := range queues {
		selected := runs
		for index, node := range r.leaders {
			if leadsShard(node, queue.Shard) {
				selected[index].node, selected[index].queues = node, append(selected[index].queues, queue)
				selected = repeatedRuns
			}
		}
	}
	var tasks []func()
	for index := range runs {
		tasks = append(tasks, func() { r.sendQueues(&runs[index]) })
	}
	if r.coordinator.RunConcurrently != nil {
		r.coordinator.RunConcurrently(tasks)
		tasks = nil
	}
	for index := range repeatedRuns {
		tasks = append(tasks, func() { r.sendQueues(&repeatedRuns[index]) })
	}
	for _, task := range tasks {
		task()
	}
	for _, run := range slices.Concat(runs, repeatedRuns) {
		r.observeStates(run.lastAnswers)
		hasProgress, err = hasProgress || run.hasProgress, cmp.Or(run.err, err)
	}
	return hasProgress, err
}

// leadsShard takes an element of Reapplier.leaders.
func leadsShard(node failover.NodeResponse, shard base.ShardID) bool {
	_, isLed := slices.BinarySearch(node.Reapplied.GetLedShards(), uint32(shard))
	return isLed
}

func (r *Reapplier) sendCommands(nodes []failover.NodeResponse, commands []*failoverpb.ShardCommand) ([]failover.NodeResponse, error) {
	step := &failoverpb.Request_Reapply{Reapply: &failoverpb.Reapply{Commands: commands}}
	return r.coordinator.RunStep(r.view, nodes, &failoverpb.Request{Generation: r.generation, Step: step})
}

func (r *Reapplier) observeStates(answered []failover.NodeResponse) {
	for _, node := range answered {
		r.highestStateID = max(r.highestStateID, base.StateID(node.State.ActiveStateId))
		isNewer := r.view.AreSettingsNewer(base.Generation(r.generation), node.State.Membership.GetSettingsVersion())
		if isNewer && !node.State.Membership.GetSettings().GetWritesHeld() {
			r.view.Settings.WritesHeld = false
		}
	}
}

// GetHighestStateID returns an upper bound of the state IDs under which the commands so far were acknowledged.
func (r *Reapplier) GetHighestStateID() base.StateID { return r.highestStateID }

// sendQueues sends commands for as long as the node accepts any. It changes only run and its queues.
func (r *Reapplier) sendQueues(run *nodeRun) {
	for commands, owners := selectCommands(run.queues); len(commands) > 0; commands, owners = selectCommands(run.queues) {
		answered, err := r.sendCommands([]failover.NodeResponse{run.node}, commands)
		if run.err = err; err != nil {
			return
		}
		var count int
		run.lastAnswers = answered
		if count, run.err = addResults(owners, answered[0].Reapplied.GetResults()); count == 0 {
			return
		}
		run.hasProgress = true
	}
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
	// IsUndone is set if a later promotion has removed some of those transactions again.
	IsUndone bool
	// HasRetainedIntent is set if an attempt of that generation, or of an earlier one, is still prepared.
	HasRetainedIntent bool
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
		progress[index] = Progress{
			Position: result.Version, HasClientCommand: result.Status == command.StatusShardChanged, IsInterrupted: result.Status == command.StatusInterrupted,
			IsUndone: result.Replayed, HasRetainedIntent: result.FailedCondition > 0,
		}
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
func (r *Reapplier) ListKeys(shard base.ShardID, after []byte) (command.Page, error) {
	pages, err := r.ReadPages([]Read{{Shard: shard, Query: command.Query{Kind: command.QueryScan, After: after, Limit: command.MaxPageItemCount}}})
	return pages[0], err
}

// Read is a linearizable query of one shard.
type Read struct {
	Shard base.ShardID
	Query command.Query
	// MaxValueSize truncates each value of the page.
	MaxValueSize int
	// ExpectedSize is about that of the page. It bounds the memory of the leader and of the response.
	ExpectedSize int
}

// ReadPages returns one element for each of reads, also with an error.
func (r *Reapplier) ReadPages(reads []Read) ([]command.Page, error) {
	queues, pages := make([]*Queue, len(reads)), make([]command.Page, len(reads))
	for index := range reads {
		queues[index] = &Queue{Shard: reads[index].Shard, Commands: [][]byte{nil}, read: &reads[index], page: &pages[index]}
	}
	return pages, r.RunQueues(queues)
}

// makeCommand returns the element of Commands at index, and the size that it adds to a request.
func (q *Queue) makeCommand(index int) (_ *failoverpb.ShardCommand, size int) {
	if q.read == nil {
		return &failoverpb.ShardCommand{Shard: uint32(q.Shard), Data: q.Commands[index], Parts: q.parts}, len(q.Commands[index]) + q.ComputePartSize()
	}
	query := &q.read.Query
	read := &failoverpb.ShardRead{Kind: uint32(query.Kind), Key: query.Key, After: query.After, Limit: uint32(query.Limit), MaxValueSize: uint32(q.read.MaxValueSize)}
	return &failoverpb.ShardCommand{Shard: uint32(q.Shard), Read: read}, len(query.Key) + q.read.ExpectedSize/readSizeDivisor
}

// selectCommands returns the commands of the next request, and the queue of each.
func selectCommands(queues []*Queue) (commands []*failoverpb.ShardCommand, owners []*Queue) {
	size := 0
	for _, queue := range queues {
		for index := len(queue.Results); index < len(queue.Commands) && !queue.isStopped; index++ {
			next, nextSize := queue.makeCommand(index)
			if index > len(queue.Results) && command.GetJobOperation(next.Data).MayLock() {
				break // A lock may refuse an earlier command, and a job keeps its result when it is repeated.
			}
			size += nextSize
			if len(commands) == maxReapplyCount || len(commands) > 0 && size > maxReapplySize {
				return commands, owners
			}
			commands = append(commands, next)
			if owners = append(owners, queue); command.GetJobOperation(next.Data) == command.JobCommit {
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
