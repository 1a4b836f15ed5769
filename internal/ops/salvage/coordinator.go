// Package salvage combines the damaged replicas of a shard into an intact one, and drops what none of them can read.
package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/node/repair"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
)

const (
	pollInterval = 200 * time.Millisecond
	// maxMergePollCount bounds the wait for the replicas to stop at a plan, and maxResultPollCount that for its execution.
	maxMergePollCount  = 100
	maxResultPollCount = 600
)

// ErrLossGrown reports a shard that would lose more than was confirmed. It applies no entries until another salvage.
var ErrLossGrown = errors.New("the loss has grown since it was listed")

// Node has the salvage methods of node.Node, as blocking calls.
type Node interface {
	ListDamagedShards() ([]repair.DamagedShard, error)
	SurveyReplica(base.ShardID) (*replicamerge.Survey, error)
	OpenReplica(base.ShardID) replicamerge.ReplicaReader
	ProposeSalvage(base.ShardID, *replicamerge.Plan) (raft.EntryID, error)
	StageSalvage(base.ShardID, *kv.SalvagePatch) error
}

// SurveySource returns the replica of shard on node, or nil if it has no data.
func SurveySource(node Node, shard base.ShardID) (*replicamerge.Source, error) {
	survey, err := node.SurveyReplica(shard)
	if survey == nil || err != nil {
		return nil, err
	}
	return &replicamerge.Source{Survey: survey, ReplicaReader: node.OpenReplica(shard)}, nil
}

// Coordinator runs salvages.
type Coordinator struct {
	// Nodes are the storage nodes that are up.
	Nodes map[base.NodeID]Node
	// Sleep returns an error if the salvage is to stop.
	Sleep func(time.Duration) error
	// RecordSkippedRemoval is that method of failover.Coordinator.
	RecordSkippedRemoval func(base.ShardID) error
	// MayHaveReapplied, unless it is nil, returns false only if no `dr reconcile apply` has started since the last promotion.
	MayHaveReapplied func() bool
}

// ShardLoss is what the salvage of one shard would lose.
type ShardLoss struct {
	repair.DamagedShard
	// Plan is valid unless Refusal is set.
	Plan replicamerge.Plan
	// AbortedParts has the keys of other shards that stay unwritten, because Plan skips a prepare of their transaction.
	AbortedParts map[base.ShardID]recordloss.Loss
	// descendantTerms has the replicamerge.Source.DescendantTerm for the applied entry of each replica. The plan may commit
	// a forced configuration, after which the target cannot tell that by itself.
	descendantTerms map[raft.EntryID]base.Term
	// sharingShards is replicamerge.Survey.SharingShards of Plan.Replica.
	sharingShards []base.ShardID
}

// GetLeader returns the node that has reported the shard.
func (l *ShardLoss) GetLeader() base.NodeID { return l.Members[0].ID.GetNode() }

// FindLosses reads every replica of the damaged shards that leader leads. It changes nothing.
func (c *Coordinator) FindLosses(leader base.NodeID) ([]ShardLoss, error) {
	shards, err := c.Nodes[leader].ListDamagedShards()
	losses := make([]ShardLoss, len(shards))
	for index, shard := range shards {
		loss := &losses[index]
		if loss.DamagedShard = shard; shard.Refusal == nil {
			loss.Plan, loss.Refusal = c.planSalvage(loss)
		}
	}
	return losses, err
}

// RefuseBlockedShards takes the losses of all leaders, and refuses each shard that shares an unreadable range with a refused one.
// A node discards a range only as a whole, so the plan would stop that shard and could not be executed.
func RefuseBlockedShards(losses []ShardLoss) {
	var refused []*ShardLoss
	dependents := map[base.ShardID][]*ShardLoss{}
	for index := range losses {
		loss := &losses[index]
		if loss.Refusal != nil {
			refused = append(refused, loss)
		}
		for _, shard := range loss.sharingShards {
			dependents[shard] = append(dependents[shard], loss)
		}
	}
	for ; len(refused) > 0; refused = refused[1:] {
		for _, loss := range dependents[refused[0].Shard] {
			if loss.Refusal == nil {
				loss.Refusal = fmt.Errorf("it shares an unreadable range with shard=%d: resolve the refusal of that shard first", refused[0].Shard)
				refused = append(refused, loss)
			}
		}
	}
}

// replica is a member with data.
type replica struct {
	repair.SalvageMember
	replicamerge.Source
}

func listSources(replicas []*replica) (sources []*replicamerge.Source) {
	for _, r := range replicas {
		sources = append(sources, &r.Source)
	}
	return sources
}

func (c *Coordinator) surveyReplicas(shard base.ShardID, members []repair.SalvageMember) (replicas []*replica, err error) {
	for _, member := range members {
		node := c.Nodes[member.ID.GetNode()]
		if node == nil {
			return nil, fmt.Errorf("the node with ID %d is not up: start it, or remove it", member.ID.GetNode())
		}
		source, err := SurveySource(node, shard)
		if err != nil {
			return nil, fmt.Errorf("survey replica=%s: %w", member.ID, err)
		}
		if source != nil {
			replicas = append(replicas, &replica{member, *source})
		}
	}
	return replicas, nil
}

// planSalvage also sets shard.AbortedParts, shard.descendantTerms and shard.sharingShards.
func (c *Coordinator) planSalvage(shard *ShardLoss) (plan replicamerge.Plan, err error) {
	replicas, err := c.surveyReplicas(shard.Shard, shard.Members)
	if err != nil {
		return plan, err
	}
	// The log of a stopped replica must include the applied entry of an advancing one, so its survey must be the later one.
	var stopped []repair.SalvageMember
	var advancing []*replica
	for _, r := range replicas {
		if r.IsAdvancing = r.IsReplicating && !r.IsStopped; r.IsAdvancing {
			advancing = append(advancing, r)
		} else {
			stopped = append(stopped, r.SalvageMember)
		}
	}
	if len(advancing) > 0 && len(stopped) > 0 {
		if err := c.Sleep(pollInterval); err != nil {
			return plan, err
		}
		replicas, err = c.surveyReplicas(shard.Shard, stopped)
		replicas = slices.Concat(advancing, replicas)
	}
	if err != nil || len(replicas) == 0 {
		return plan, cmp.Or(err, kv.ErrShardNotFound)
	}
	target := slices.MaxFunc(replicas, func(a, b *replica) int { return cmp.Compare(a.getFinalIndex(), b.getFinalIndex()) })
	plan.Replica, shard.descendantTerms, shard.sharingShards = target.ID, map[raft.EntryID]base.Term{}, target.SharingShards
	for _, r := range replicas {
		shard.descendantTerms[r.GetApplied()] = target.FindDescendantTerm(r.GetApplied())
		plan.Discardable = recordloss.Merge(plan.Discardable, r.DamagedRanges)
	}
	var skippedIntents []*transaction.Intent
	plan.Loss, skippedIntents, err = kv.EstimateLoss(&target.Source, listSources(replicas))
	shard.AbortedParts = c.listAbortedParts(shard.Shard, skippedIntents)
	if size := len(plan.Encode()); size > command.MaxRequestSize {
		return plan, fmt.Errorf("the list of lost records has %d bytes, and the limit is %d", size, command.MaxRequestSize)
	}
	return plan, err
}

// getFinalIndex orders the replicas that will receive a plan by the index at which they will stop. Records can be
// carried only forward through the log, so the last of them is the one to salvage.
func (r *replica) getFinalIndex() base.LogIndex {
	switch {
	case r.IsAdvancing:
		return math.MaxUint64
	case r.IsReplicating:
		return r.GetApplied().Index
	default:
		return 0
	}
}

// SalvageShards executes the plans of losses, which an operator has confirmed. It returns once each shard has an intact
// replica, which the others then copy.
func (c *Coordinator) SalvageShards(losses []ShardLoss) error {
	// Shards that share an unreadable range wait for each other, so all must start before any is awaited.
	var errs []error
	planIndexes := make([]base.LogIndex, len(losses))
	for index := range losses {
		var err error
		if planIndexes[index], err = c.StartSalvage(&losses[index]); err != nil {
			errs = append(errs, fmt.Errorf("shard=%d: %w", losses[index].Shard, err))
		}
	}
	for index := 0; index < len(losses) && len(errs) == 0; index++ {
		if err := c.awaitExecution(&losses[index], planIndexes[index]); err != nil {
			errs = append(errs, fmt.Errorf("shard=%d: %w", losses[index].Shard, err))
		}
	}
	return errors.Join(errs...)
}

// StartSalvage stops all replicas with the plan's entry, whose index it returns, and sends their merged records to one.
func (c *Coordinator) StartSalvage(loss *ShardLoss) (base.LogIndex, error) {
	planID, err := c.Nodes[loss.GetLeader()].ProposeSalvage(loss.Shard, &loss.Plan)
	if err != nil {
		return 0, err
	}
	return planID.Index, c.pollUntilSuccess(maxMergePollCount, func() error { return c.stagePatch(loss, planID) })
}

func (c *Coordinator) stagePatch(loss *ShardLoss, planID raft.EntryID) error {
	if c.checkExecution(loss, planID.Index) == nil {
		return nil // An earlier attempt has succeeded, and its response was lost.
	}
	replicas, err := c.surveyReplicas(loss.Shard, loss.Members)
	if err != nil {
		return err
	}
	var target *replica
	for _, r := range replicas {
		if r.IsReplicating && (!r.IsStopped || !r.HasEntry(planID)) {
			return fmt.Errorf("replica=%s has not stopped for the plan at entry=%v", r.ID, planID)
		}
		r.DescendantTerm = loss.descendantTerms[r.GetApplied()]
		if r.ID == loss.Plan.Replica && r.IsReplicating {
			target = r
		}
	}
	if target == nil {
		return fmt.Errorf("replica=%s has no data", loss.Plan.Replica)
	}
	patch, err := kv.MergeReplicas(&target.Source, listSources(replicas), planID.Index)
	if err != nil {
		return err
	}
	if !loss.Plan.Loss.Covers(patch.Loss) || !loss.Plan.Discardable.Covers(target.DamagedRanges) {
		return ErrLossGrown
	}
	// The plan's loss is an upper bound: an undo that commits only with the plan may have succeeded.
	if patch.Loss.SkipsUndo() {
		if err := c.RecordSkippedRemoval(loss.Shard); err != nil {
			return fmt.Errorf("amend the promotion's report: %w", err)
		}
	}
	if c.MayHaveReapplied != nil {
		patch.ClearLostProgress(c.MayHaveReapplied)
	}
	return c.Nodes[target.ID.GetNode()].StageSalvage(loss.Shard, patch)
}

func (c *Coordinator) awaitExecution(loss *ShardLoss, planIndex base.LogIndex) error {
	return c.pollUntilSuccess(maxResultPollCount, func() error { return c.checkExecution(loss, planIndex) })
}

func (c *Coordinator) checkExecution(loss *ShardLoss, planIndex base.LogIndex) error {
	target := loss.Plan.Replica
	excerpt, err := c.Nodes[target.GetNode()].OpenReplica(loss.Shard).ReadExcerpt(nil)
	if err == nil && excerpt.Applied.Index < planIndex {
		return fmt.Errorf("replica=%s has restarted, or shares an unreadable range with a shard that is not repaired", target)
	}
	return err
}

// pollUntilSuccess returns the last error of attempt. It does not repeat ErrLossGrown.
func (c *Coordinator) pollUntilSuccess(maxCount int, attempt func() error) error {
	for count := 1; ; count++ {
		err := attempt()
		if err == nil || count == maxCount || errors.Is(err, ErrLossGrown) {
			return err
		}
		if sleepErr := c.Sleep(pollInterval); sleepErr != nil {
			return errors.Join(err, sleepErr)
		}
	}
}
