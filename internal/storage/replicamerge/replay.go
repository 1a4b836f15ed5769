package replicamerge

import (
	"bytes"
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// listInputs returns the existing records that entries may read. An omission would only enlarge the loss.
func (m *Merger) listInputs(entries []raft.Entry) (recordloss.Loss, error) {
	inputs := append(m.shard.ListRequestSlots(nil), recordloss.MakePrefixRange(recordloss.MakeRequestKey(schema.ReapplicationPeriod, nil)))
	if m.shard.UsesTransactions() {
		inputs = append(inputs, transactionRecords...)
	}
	var decoded command.Command
	for index := range entries {
		if entries[index].Kind != raft.EntryNormal {
			continue
		}
		if err := command.DecodeCommand(entries[index].Data, &decoded); err != nil {
			return nil, err
		}
		footprint := decoded.ComputeFootprint()
		keys := listFootprintKeys(footprint)
		stepInputs, err := m.listStepInputs(&decoded)
		if err != nil {
			return nil, err
		}
		inputs = append(append(inputs, keys.read...), stepInputs...)
		if decoded.Job != nil {
			inputs = append(inputs, listStagedKeys(decoded.Job)...)
		}
		if decoded.Reapplication != nil {
			inputs = append(inputs, listWorkItem(decoded.Reapplication))
		}
		if decoded.Reapplication != nil || decoded.IsExpiration || decoded.CountAdditions() > 0 {
			inputs = append(inputs, keys.written...)
		}
		// One window of request IDs is cheaper to read than six ranges for each entry.
		if len(footprint.RecordedRequestIDs)+len(footprint.OtherRequestIDs) > 0 || decoded.Reapplication != nil {
			inputs = append(inputs, recordloss.AllRequests...)
		}
	}
	jobInputs, err := m.listJobInputs(entries)
	return recordloss.Merge(inputs, jobInputs), err
}

func (m *Merger) replayEntries(entries []raft.Entry) error {
	for index := range entries {
		isApplied, err := m.replayEntry(&entries[index])
		if err = errors.Join(err, m.shard.Commit()); err != nil {
			return err
		}
		if !isApplied {
			m.shard.SkipEntry(&entries[index])
		}
	}
	if m.state.lacksTombstones {
		m.state.lacksTombstones = false
		m.state.markWritten(recordloss.AllTombstones, false)
	}
	m.state.foldChanges()
	return nil
}

// replayEntry applies entry, or else makes all that it may have written unknown. Another replica may have applied and
// acknowledged such a command with either outcome.
func (m *Merger) replayEntry(entry *raft.Entry) (isApplied bool, err error) {
	isPending := entry.Index > m.target.GetApplied().Index
	if plan, found := FindPlan(entry); found {
		if isPending && entry.Index > m.lastCommandIndex {
			return false, nil // Nothing depends on its execution. A key that was overwritten since its listing stays.
		}
		// Another replica may have executed the plan, and evaluated the later commands without its Loss.
		m.state.lacksTombstones = true
		m.state.markWritten(plan.Loss.Intersect(recordloss.AllRecords), false)
		if !isPending {
			m.state.markWritten(m.shard.ListRequestSlots(nil), false) // The result of makeLossRewind.
		}
		if !isPending && !recordloss.AllRecords.Covers(plan.Loss) { // It may have abandoned a removal or a job.
			m.state.markWritten(m.listPossibleRecords(), false)
		}
		return false, m.replayAbandonment(plan.Loss, isPending)
	}
	var decoded command.Command
	if entry.Kind == raft.EntryNormal {
		if err := command.DecodeCommand(entry.Data, &decoded); err != nil {
			return false, err
		}
	}
	if decoded.UndoTo != 0 && decoded.UndoTo != m.shard.GetUndoneTo() {
		m.skipUndoEntry(entry, decoded.UndoTo, isPending)
		return false, nil
	}
	if decoded.RemovalStep != nil && m.shard.GetRemovals().IsRunning() {
		m.skipRemovalStep(entry, decoded.RemovalStep, isPending)
		return false, nil
	}
	if isSkipped, err := m.skipDependentCommand(entry, &decoded); isSkipped || err != nil {
		return false, err
	}
	m.state.needsTombstones = decoded.Reapplication != nil
	m.state.isJobCommand = decoded.Job != nil
	var job staging.Job
	if decoded.Job != nil {
		job, _ = m.shard.GetJobs().FindJob(decoded.Job.ID)
		m.state.needsTombstones = job.Kind == command.JobReapplication
	}
	// A held write has an unknown outcome, so it may execute here, unless the target or a later result depends on its absence.
	m.state.ignoresHold = isPending && entry.Index > m.lastReleaseIndex
	if err := m.shard.ApplyEntry(entry); !errors.Is(err, engine.ErrCorrupt) {
		return true, err
	}
	if decoded.Job != nil {
		return false, m.abandonJob(job, isPending)
	}
	if len(decoded.Steps) > 0 {
		return false, m.resolveRefusedSteps(entry, &decoded, isPending)
	}
	return false, m.resolveRefusedCommand(entry, &decoded)
}

// resolveRefusedCommand performs the writes that a later replica proves, and makes all other outputs unknown.
func (m *Merger) resolveRefusedCommand(entry *raft.Entry, decoded *command.Command) error {
	m.state.lacksTombstones = true
	footprint := decoded.ComputeFootprint()
	outputs := appendKeyRanges(nil, footprint.WrittenKeys)
	if len(decoded.Writes) > 0 {
		writes, isProven, err := m.findPerformedWrites(entry, decoded)
		if err != nil {
			return err
		}
		if isProven {
			if outputs, err = m.performProvenWrites(decoded, writes, base.ComputeVersion(entry.Term, entry.Index)); err != nil {
				return err
			}
		}
	}
	if decoded.Stamp != (command.Stamp{}) {
		for _, output := range outputs {
			key := output.Start[1:]
			if len(decoded.Writes) == 0 || slices.ContainsFunc(decoded.Writes, func(write command.Write) bool {
				return write.Expiry.IsSet() && bytes.Equal(write.Key, key)
			}) {
				m.mayExpire[string(key)] = true
			}
		}
	}
	for _, requestID := range footprint.RecordedRequestIDs {
		slot := recordloss.MakeSingleKeyRange(m.shard.MakeFirstSlotKey(requestID))
		outputs = append(outputs, slot)
		if len(decoded.RequestID) > 0 {
			m.failRetries(entry, requestID, command.ComputeFingerprint(entry.Data))
		}
	}
	if decoded.Reapplication != nil || decoded.IsSupersededRange() || decoded.IsLaterRewind() {
		m.markUndecidedCommand(decoded)
		outputs = append(outputs, recordloss.MakePrefixRange(recordloss.MakeRequestKey(schema.ReapplicationPeriod, nil)))
	}
	m.state.markWritten(outputs, false)
	return nil
}

// listWorkItem returns the record of the work list that exported reads.
func listWorkItem(exported *command.Reapplication) engine.KeyRange {
	key := append([]byte{byte(schema.NamespaceWorkList)}, reapply.MakeItemKey(exported.GetID())...)
	return recordloss.MakeSingleKeyRange(recordloss.MakeKey(schema.KindInternal, key))
}

// markUndecidedCommand takes a command that a salvage could not evaluate. Its records of schema.ReapplicationPeriod may exist on
// another replica.
func (m *Merger) markUndecidedCommand(decoded *command.Command) {
	m.shard.UpdateReapplyState(func(state *reapply.State) {
		if exported := decoded.Reapplication; exported != nil && !exported.IsDryRun {
			state.MarkUndecided(exported.Generation)
		} else if decoded.IsSupersededRange() {
			state.MarkStored(base.Generation(decoded.Imports[0].Fingerprint), reapply.ShardRecords)
		}
	})
}
