package sim

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/ops/salvage"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// RepairRoundDuration is the time that the operator gives repairs before each look at the losses.
const RepairRoundDuration = 10 * time.Second

// FindLosses returns what `twinkv salvage` lists for a running node.
func (p *Process) FindLosses() []salvage.ShardLoss {
	losses, err := p.Cluster.NewSalvageCoordinator().FindLosses(p.Spec.ID)
	if err != nil {
		p.Cluster.Failf("find the losses of %s: %v", p, err)
	}
	return losses
}

// SalvageShard confirms a loss while no client writes. checkSalvage waits for the result, and verifies that each key is
// either in the loss and absent, or has the value that it would have without the damage.
func (p *Process) SalvageShard(loss salvage.ShardLoss) (checkSalvage func()) {
	c, group := p.Cluster, p.GetGroup(loss.Shard)
	c.RecordFault("salvage", []any{p, loss.Shard, loss.Plan.Loss.DescribeRanges()})
	c.Bank.AbandonLedgers()
	lossIndex := len(c.confirmedLosses)
	c.confirmedLosses = append(c.confirmedLosses, confirmedLoss{shard: loss.Shard, Loss: loss.Plan.Loss})
	state, _ := p.GetNode().GetStore().GetShardState(loss.Shard)
	last := group.GetLastID().Index
	intact, err := p.applyLogToIntactCopy(loss.Shard, loss.Plan.Loss.SkipsUndo())
	if (errors.Is(err, kv.ErrHistoryExpired) || errors.Is(err, kv.ErrCorrupt)) && state.Fault != kv.FaultDiscarded { // The leader has lost the history for an undo that the target has executed.
		intact, err = c.GetProcess(loss.Plan.Replica.GetNode()).applyLogToIntactCopy(loss.Shard, loss.Plan.Loss.SkipsUndo())
	}
	// A range that was discarded just before its source was destroyed leaves nothing to compare the values with.
	isComparable := state.Fault != kv.FaultDiscarded
	if err != nil && isComparable {
		c.Failf("apply the log to the intact copy of shard=%d: %v", loss.Shard, err)
	}
	candidates := []*kv.Store{intact}
	// The loss is an upper bound. An undo that commits only with the plan has not been attempted, and may succeed.
	if slices.ContainsFunc(group.GetEntries(group.GetCommitIndex()+1, last, math.MaxInt), kv.NeedsHistory) {
		if undone, err := p.applyLogToIntactCopy(loss.Shard, false); err == nil {
			candidates = append(candidates, undone)
		}
	}
	if _, err := c.NewSalvageCoordinator().StartSalvage(&loss); err != nil {
		c.Failf("salvage shard=%d: %v", loss.Shard, err)
	}
	return func() {
		c.PollUntil("the salvage", time.Minute, func() bool {
			state, _ := p.GetNode().GetStore().GetShardState(loss.Shard)
			return state.Applied.Index > last && state.Fault == kv.FaultNone
		})
		var differences []error
		for _, candidate := range candidates {
			differences = append(differences, p.compareSalvagedKeys(&loss, candidate, isComparable))
		}
		if !slices.Contains(differences, nil) {
			c.Failf("%v", errors.Join(differences...))
		}
		c.confirmedLosses[lossIndex].hasExecutedUndo = differences[0] != nil
	}
}

// applyLogToIntactCopy returns the state that shard would have after its whole log, without the injected damage.
func (p *Process) applyLogToIntactCopy(shard base.ShardID, skipsUndo bool) (*kv.Store, error) {
	intact, err := kv.Open(p.Storage.State.CopyIntactState(), kv.Options{})
	if err != nil {
		p.Cluster.Failf("open the intact copy of %s: %v", p, err)
	}
	state, _ := intact.GetShardState(shard)
	batch, group := intact.NewBatch(), p.GetGroup(shard)
	entries := slices.Clone(group.GetEntries(state.Applied.Index+1, group.GetLastID().Index, math.MaxInt))
	for index := range entries {
		if skipsUndo && entries[index].Kind == raft.EntryNormal && kv.NeedsHistory(entries[index]) {
			entries[index].Data = endOfRemoval
		}
	}
	if last := group.GetLastID(); skipsUndo {
		entries = append(entries, raft.Entry{Index: last.Index + 1, Term: last.Term, Data: endOfRemoval})
	}
	if err := errors.Join(batch.Apply(shard, entries, nil), batch.Commit()); err != nil {
		return intact, err
	}
	return intact, intact.CompleteRunningRemoval(shard)
}

// endOfRemoval is a last step that changes no key.
var endOfRemoval = command.AppendRemovalStep(nil, &command.RemovalStep{Phase: command.RemovalDone})

// compareSalvagedKeys returns an error for the first key that is unreadable, or differs from intact outside the loss.
func (p *Process) compareSalvagedKeys(loss *salvage.ShardLoss, intact *kv.Store, isComparable bool) error {
	for index := range KeyCount {
		query := &command.Query{Kind: command.QueryGet, Key: p.Cluster.GetKey(loss.Shard, index)}
		expected, _ := intact.Query(loss.Shard, query)
		actual, err := p.GetNode().GetStore().Query(loss.Shard, query)
		if err != nil {
			return fmt.Errorf("read key=%q after the salvage: %w", query.Key, err)
		}
		isDropped := loss.Plan.Loss.ContainsKey(query.Key) && len(actual.Items) == 0
		if isComparable && !isDropped && !reflect.DeepEqual(expected, actual) {
			return fmt.Errorf("key=%q has %+v after the salvage, expected %+v", query.Key, actual, expected)
		}
	}
	return nil
}

// RepairSite follows the runbook for damaged replicas until sites have none. It reports whether that took a salvage.
func (c *Cluster) RepairSite(sites ...base.SiteID) (hasSalvaged bool) {
	var nodes []*Process
	for _, site := range sites {
		nodes = append(nodes, c.GetSiteNodes(site)...)
	}
	isDamaged := func(p *Process) bool {
		return p.GetNode() != nil && p.GetNode().IsServing() && p.GetNode().CollectMeasurements().Storage.DamagedReplicaCount > 0
	}
	for round := range 12 {
		for _, p := range nodes {
			p.Storage.State.StartScrub()
		}
		c.RunFor(RepairRoundDuration)
		damaged := slices.DeleteFunc(slices.Clone(nodes), func(p *Process) bool { return !isDamaged(p) })
		if len(damaged) == 0 && !slices.ContainsFunc(nodes, (*Process).servesFromDamagedFile) {
			return hasSalvaged
		}
		if round < 3 {
			for _, site := range sites {
				c.RestoreSite(site)
			}
			continue
		}
		c.StopClients()
		c.RunFor(AttemptTimeout)
		// Shards that share an unreadable range wait until the loss of each is confirmed.
		var checks []func()
		for _, p := range damaged {
			for _, loss := range p.FindLosses() {
				c.Logf("LOSS %s %+v", p, loss)
				if loss.Refusal == nil {
					checks = append(checks, p.SalvageShard(loss))
				}
			}
		}
		for _, checkSalvage := range checks {
			checkSalvage()
			hasSalvaged = true
		}
	}
	c.Failf("liveness: damaged replicas remain in sites=%v", sites)
	return hasSalvaged
}

// CheckSalvagedShards verifies that every shard serves, and has two equal replicas with data in site.
func (c *Cluster) CheckSalvagedShards(site base.SiteID) {
	for shard := range base.ShardID(c.Options.ShardCount) {
		c.RunOperations(time.Minute, c.NewScan(shard), c.NewPut(shard, 0))
		c.PollUntil("two equal replicas", convergenceTimeout, func() bool {
			leader := c.FindLeader(shard)
			return leader != nil && slices.ContainsFunc(c.GetSiteNodes(site), func(p *Process) bool {
				if p == leader || p.GetNode() == nil || !p.GetNode().IsServing() {
					return false
				}
				_, exists := p.GetNode().GetStore().GetShardState(shard)
				return exists && p.ComputeChecksum(shard) == leader.ComputeChecksum(shard)
			})
		})
	}
}
