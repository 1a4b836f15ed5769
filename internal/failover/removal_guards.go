package failover

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// The other procedures can meet a shard whose undo (removal_held.go) is not complete. An undo stores no progress, so any
// replica that has its entry can complete it. If the undo is held, that discards writes without an export (I11).

var (
	// ErrRemovalUnexported refuses to complete a held undo without a confirmation of data loss.
	ErrRemovalUnexported = errors.New("an interrupted consistent promotion has not exported the writes that it removes")
	// ErrUndoMissing refuses to continue a shard from a replica that may hold parts of transactions.
	ErrUndoMissing = errors.New("a replica may have been copied during the removal of a consistent promotion")
)

// FindHeldUndo returns the target of the held undo among a replica's unapplied entries, or zero if there is none or they
// include its release.
func FindHeldUndo(unapplied []raft.Entry) base.Epoch {
	for _, entry := range slices.Backward(unapplied) {
		if undo, isUndo := command.FindUndo(entry.Data); isUndo && entry.Kind == raft.EntryNormal {
			if undo.IsHeld {
				return undo.Target
			}
			break
		}
	}
	return 0
}

// CheckRemovals returns ErrRemovalIncomplete if the leader of a large shard has not completed its undo.
func (c *Coordinator) CheckRemovals() error {
	view, err := c.probeCluster()
	if err != nil {
		return err
	}
	plan, _ := c.readStoredPlan(view) // Without a plan there is no large shard.
	if shard, found := c.findIncompleteRemoval(view, plan); found {
		return fmt.Errorf("shard=%d does not serve: %w", shard, ErrRemovalIncomplete)
	}
	return nil
}

func (c *Coordinator) findIncompleteRemoval(view *clusterView, plan *failoverpb.Plan) (shard uint32, found bool) {
	for _, shard := range plan.GetReport().GetRemoval().GetLargeShards() {
		state, _, _ := c.advanceUndo(view, base.ShardID(shard), false)
		if state == failoverpb.UndoState_UNDO_STATE_HELD || state == failoverpb.UndoState_UNDO_STATE_RUNNING {
			return shard, true
		}
	}
	return 0, false
}

// releaseEarlierUndos makes choices release the held undos of an earlier generation, whose plan the new one replaces.
func (v *clusterView) releaseEarlierUndos(survey *epochSurvey, choices []Choice, confirmation string) error {
	var shards []base.ShardID
	for index := range choices {
		choice := &choices[index]
		if target := survey.chosen[choice.Log.Shard].GetHeldUndoTarget(); target != 0 {
			choice.Undo = command.Undo{Target: base.Epoch(target), IsHeld: true}
		}
		if choice.Undo.IsHeld {
			choice.Undo.IsHeld, shards = false, append(shards, choice.Log.Shard)
		}
	}
	if len(shards) == 0 {
		return nil
	}
	if isConfirmed, err := v.parseConfirmation(confirmation); isConfirmed || err != nil {
		return err
	}
	return fmt.Errorf("%w from shards %v; nothing is promoted", ErrRemovalUnexported, shards)
}

// checkUndoEntries refuses to continue from one of logs that ends just before the undo of the last promotion. Its replica
// has removed writes, or parts of their transactions, and cluster version 2 does not record that. With a MissingUndo, the
// procedure completes the undo instead.
func (c *Coordinator) checkUndoEntries(view *clusterView, logs []ReplicaLog) error {
	if len(logs) == 0 {
		return nil
	}
	plan, _ := c.readPlan(view) // Without a plan there is no undo.
	choices, err := DecodeChoices(plan.GetChoices(), view.shardCount)
	if err != nil {
		return err
	}
	for _, log := range logs {
		choice := choices[log.Shard]
		if choice != nil && choice.Undo.Target != 0 && log.MissingUndo.Target == 0 &&
			log.GetLastID() == (raft.EntryID{Index: choice.Log.GetLastID().Index + 1, Term: choice.computeTerm(view.Generation)}) {
			return fmt.Errorf("%w: shard=%d on node %s; nothing is changed", ErrUndoMissing, log.Shard, view.getNodeName(log.ID.GetNode()))
		}
	}
	return nil
}
