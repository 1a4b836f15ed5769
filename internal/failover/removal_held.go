package failover

import (
	"errors"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// A large shard is one whose removed writes exceed a page. Its export would delay every other shard, so the plan holds
// its undo (command.Undo.IsHeld), and the export follows the start of the new generation. The shard's log has the whole
// state of that procedure, so any later run of the promotion continues it:
//
//  1. Held: the shard serves nothing, and keeps the removed writes. The coordinator makes their export durable.
//  2. Running: the release has committed, and each replica performs the undo.
//  3. Done: the leader has applied the undo, and serves.

// ErrRemovalIncomplete reports large shards that do not serve yet.
var ErrRemovalIncomplete = errors.New("the site is promoted, but the removal from its large shards is incomplete; run the promotion again")

// ExportParts stores the export of a plan with large shards, whose first part is from PromoteOptions.CreateExport.
type ExportParts interface {
	// CreatePart starts the part of a large shard. Committing it replaces that of an earlier run.
	CreatePart(plan *failoverpb.Plan, shard base.ShardID) (RemovalExport, error)
	// HasPart reports whether the part of a large shard is committed.
	HasPart(plan *failoverpb.Plan, shard base.ShardID) (bool, error)
	// JoinParts durably creates the export at the path in the report, unless that is already done.
	JoinParts(plan *failoverpb.Plan) error
}

// heldRemoval is what one run of the promotion knows about a large shard.
type heldRemoval struct {
	choice             *Choice
	isExported, isDone bool
}

// completeRemovals returns once every large shard of the activated plan is exported and serves.
func (c *Coordinator) completeRemovals(plan *failoverpb.Plan, options PromoteOptions) error {
	if len(plan.Report.Removal.GetLargeShards()) == 0 {
		return nil
	}
	if options.ExportParts == nil {
		return fmt.Errorf("%w: PromoteOptions.ExportParts is nil", ErrRemovalIncomplete)
	}
	choices, err := DecodeChoices(plan.Choices, plan.GetShardCount())
	var pending []*heldRemoval
	for _, choice := range choices {
		if choice != nil && choice.Undo.IsHeld {
			pending = append(pending, &heldRemoval{choice: choice})
		}
	}
	for failureCount := 1; err == nil; failureCount++ {
		hasProgress, cause := c.advanceRemovals(plan, pending, options)
		if pending = slices.DeleteFunc(pending, func(removal *heldRemoval) bool { return removal.isDone }); len(pending) == 0 {
			return options.ExportParts.JoinParts(plan)
		}
		if hasProgress {
			failureCount = 0
		}
		if errors.Is(cause, errExportFailed) || !options.WaitForRetry(failureCount) {
			err = errors.Join(fmt.Errorf("%d shards do not serve, first shard=%d", len(pending), pending[0].choice.Log.Shard), cause)
		}
	}
	return fmt.Errorf("%w: %w", ErrRemovalIncomplete, err)
}

// advanceRemovals takes the next step in each shard. One that fails does not delay the others.
func (c *Coordinator) advanceRemovals(plan *failoverpb.Plan, pending []*heldRemoval, options PromoteOptions) (hasProgress bool, cause error) {
	view, cause := c.probeCluster()
	if cause != nil {
		return false, cause
	}
	if uint32(view.Generation) != plan.Report.Generation {
		return false, fmt.Errorf("the nodes that answered have generation=%d, expected %d", view.Generation, plan.Report.Generation)
	}
	record, cause := c.readRecord(view)
	if cause != nil {
		return false, cause
	}
	for _, removal := range pending {
		shard := removal.choice.Log.Shard
		state, leader, err := c.advanceUndo(view, shard, removal.isExported)
		switch {
		case state == failoverpb.UndoState_UNDO_STATE_HELD && !removal.isExported:
			if err = c.exportLargeShard(view, leader, plan, removal.choice, options); err == nil {
				removal.isExported, hasProgress = true, true
				_, _, err = c.advanceUndo(view, shard, true)
			}
		case state >= failoverpb.UndoState_UNDO_STATE_RUNNING:
			if slices.Contains(record.GetSkippedRemovalShards(), uint32(shard)) {
				err = wrapExportError(exportSkippedRemoval(plan, removal.choice, options.ExportParts))
			}
			removal.isDone, hasProgress = state == failoverpb.UndoState_UNDO_STATE_DONE && err == nil, true
		}
		if err != nil {
			cause = fmt.Errorf("shard=%d: %w", shard, err)
		}
		if errors.Is(err, errExportFailed) {
			break
		}
	}
	return hasProgress, cause
}

// advanceUndo returns the latest state that any node reports, because a deposed leader may report an earlier one.
func (c *Coordinator) advanceUndo(
	view *clusterView, shard base.ShardID, isExported bool,
) (state failoverpb.UndoState, leader nodeResponse, cause error) {
	step := &failoverpb.Request_AdvanceUndo{AdvanceUndo: &failoverpb.AdvanceUndo{Shard: uint32(shard), Release: isExported}}
	nodes, cause := c.runStep(view, view.listIntact(0, 1), &failoverpb.Request{Step: step})
	for _, node := range nodes {
		if node.UndoState > state {
			state, leader = node.UndoState, node
		}
	}
	return state, leader, cause
}

func (c *Coordinator) exportLargeShard(
	view *clusterView, leader nodeResponse, plan *failoverpb.Plan, choice *Choice, options PromoteOptions,
) error {
	export, err := options.ExportParts.CreatePart(plan, choice.Log.Shard)
	if err != nil {
		return wrapExportError(err)
	}
	defer export.Close()
	reader := removalReader{
		coordinator: c, view: view, nodes: []nodeResponse{leader}, options: options, isHeld: true,
		export: export, summary: &twinkvv1.Removal{},
	}
	cursor := &failoverpb.ChangeCursor{Store: leader.State.Store, Shard: uint32(choice.Log.Shard), Epoch: uint64(choice.Undo.Target)}
	if err := reader.readAllPages(&shardRemoval{choice: choice, cursor: cursor}); err != nil {
		return err
	}
	_, err = export.Commit(true)
	return wrapExportError(err)
}

// exportSkippedRemoval creates a part without writes for a shard that has kept its own, unless it has a part. Applying
// that part lets the shard accept its dropped writes.
func exportSkippedRemoval(plan *failoverpb.Plan, choice *Choice, parts ExportParts) error {
	if exists, err := parts.HasPart(plan, choice.Log.Shard); exists || err != nil {
		return err
	}
	export, err := parts.CreatePart(plan, choice.Log.Shard)
	if err != nil {
		return err
	}
	defer export.Close()
	position := &command.Reapplication{Version: base.Version(computeEntryVersion(choice.Log.GetLastID()))}
	if err = export.WriteRemoval(choice.Log.Shard, position); err == nil {
		_, err = export.Commit(true)
	}
	return err
}

// resumeAfterRejoin completes the last promotion if it has an incomplete undo, or a running node has yet to start its plan.
// Otherwise it returns refusal.
func (c *Coordinator) resumeAfterRejoin(view *clusterView, options PromoteOptions, refusal error) (*twinkvv1.PromotionReport, error) {
	plan, _ := c.readStoredPlan(view) // Without a plan there is no large shard.
	if len(view.listPromoted()) > 0 && slices.ContainsFunc(plan.GetStores(), view.isUnstarted) {
		proposal, err := c.readProposal(view)
		if err == nil {
			err = c.activateProposal(view, proposal, plan, options.AllowMissingNodes)
		}
		if err != nil {
			return nil, err
		}
	} else if _, found := c.findIncompleteRemoval(view, plan); !found {
		return nil, refusal
	}
	if err := c.completeRemovals(plan, options); err != nil {
		return nil, err
	}
	return plan.Report, nil
}
