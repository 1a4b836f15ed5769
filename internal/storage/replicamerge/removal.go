package replicamerge

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// A Merger has no history, so it cannot perform the steps of a removal. isPending says that its target has not either.

// skipRemovalStep makes the outputs of step unknown, or abandons the removal.
func (m *Merger) skipRemovalStep(entry *raft.Entry, step *command.RemovalStep, isPending bool) {
	if isPending {
		m.abandonRemoval(m.shard.GetRemovals().Target, entry.Epoch)
		return
	}
	var outputs recordloss.Loss
	if step.Part != nil {
		outputs = append(outputs, recordloss.MakePrefixRange(recordloss.FindKey(m.shard.MakeRemovedSetPrefix(step.Part.Generation))))
	}
	for _, restoration := range step.Restorations {
		outputs = append(outputs, recordloss.MakeSingleKeyRange(recordloss.MakeKey(schema.KindData, restoration.Key)))
		m.mayExpire[string(restoration.Key)] = true
	}
	for _, suffix := range step.DeletedRequests {
		outputs = append(outputs, recordloss.MakeSingleKeyRange(recordloss.MakeKey(schema.KindRequest, suffix)))
	}
	m.state.markWritten(outputs, false)
	m.shard.AdvanceRemoval(step)
}

// skipUndoEntry is skipRemovalStep for the undo to target of a log from below version.V5.
func (m *Merger) skipUndoEntry(entry *raft.Entry, target base.Epoch, isPending bool) {
	if isPending {
		m.abandonRemoval(target, entry.Epoch)
		return
	}
	m.state.markWritten(m.listPossibleRecords(), false)
	m.shard.GetRemovals().SetPhase(command.RemovalDone)
}

// abandonRemoval leaves each key as it is. Any record may then differ from that of a replica which has completed the removal.
func (m *Merger) abandonRemoval(target, epoch base.Epoch) {
	m.state.isDiverged, m.omissions = true, append(m.omissions, recordloss.UndoRange)
	// The steps so far may have removed writes without their request IDs.
	rewind := &command.Rewind{First: target, End: max(epoch, target) + 1, IsFinished: true, IsInexact: true}
	m.undecidedRequests = append(m.undecidedRequests, command.RequestRecord{Rewind: rewind})
	m.shard.AbandonRemoval()
}
