package replicamerge

import (
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// The jobs of a shard are in its record, so a salvage cannot lose their state. It can lose their parts and inputs:
//
//   - An installation or a prepared job whose remaining parts are intact continues after the salvage.
//   - Any other job that has not ended is rejected with command.StatusProgressLost. If some replica may have installed a
//     part of it, the Loss lists the keys that it has not written. Those keep their values.

// listExecutedJobs returns the IDs of the running or prepared job, and of those that entries commit or prepare.
func (m *Merger) listExecutedJobs(entries []raft.Entry) (ids []command.JobID) {
	if job, isLocking := m.shard.GetJobs().FindLockingJob(); isLocking {
		ids = append(ids, job.ID)
	}
	var decoded command.Command
	for _, entry := range entries {
		isCommit := entry.Kind == raft.EntryNormal && command.GetJobOperation(entry.Data).MayLock()
		if isCommit && command.DecodeCommand(entry.Data, &decoded) == nil {
			ids = append(ids, decoded.Job.ID)
		}
	}
	return ids
}

// listJobInputs returns the records of listExecutedJobs, and the records that their known parts may read.
func (m *Merger) listJobInputs(entries []raft.Entry) (inputs recordloss.Loss, _ error) {
	for _, id := range m.listExecutedJobs(entries) {
		inputs = append(append(inputs, recordloss.AllRequests...), m.shard.ListJobRecords(id)...)
		if job, isBegun := m.shard.GetJobs().FindJob(id); isBegun {
			keys, err := m.listRemainingKeys(&job)
			if err != nil {
				return nil, err
			}
			inputs = slices.Concat(inputs, keys.written, keys.read)
		}
	}
	return inputs, nil
}

// addPart ignores a part that is malformed for kind, because that writes nothing.
func (k *footprintKeys) addPart(kind command.JobKind, data []byte) {
	var decoded command.Command
	if kind != command.JobRewind {
		_ = command.DecodeCommand(data, &decoded)
	} else if part, err := command.DecodeRewindPart(data); err == nil {
		for index := range part.Writes {
			decoded.Writes = append(decoded.Writes, part.Writes[index].Write)
		}
		for index := range part.Requests {
			k.requestIDs = append(k.requestIDs, part.Requests[index].RequestID)
		}
	}
	if footprint := decoded.ComputeFootprint(); !footprint.IsUnbounded {
		k.addFootprint(footprint)
	}
}

// listStagedKeys returns the keys in the part of c, whose kind only an earlier entry tells.
func listStagedKeys(c *command.JobCommand) recordloss.Loss {
	var keys footprintKeys
	for kind := command.JobRewind; kind < command.JobKindCount; kind++ {
		keys.addPart(kind, c.Part)
	}
	return append(keys.written, keys.read...)
}

// listRemainingKeys covers the parts that job has yet to install.
func (m *Merger) listRemainingKeys(job *staging.Job) (keys footprintKeys, _ error) {
	first := 0
	if job.Phase == staging.PhaseInstalling {
		first = job.Cursor
	}
	for index := first; index < job.PartCount; index++ {
		part, found, err := m.state.Get(m.shard.MakePartKey(job.ID, index), nil)
		if err != nil && !errors.Is(err, engine.ErrCorrupt) {
			return footprintKeys{}, err
		}
		keys.addPart(job.Kind, part)
		keys.isIncomplete = keys.isIncomplete || !found
	}
	return keys, nil
}

func listPrefixKeys(job *staging.Job) recordloss.Loss {
	return recordloss.Loss{recordloss.MakePrefixRange(recordloss.MakeKey(schema.KindData, []byte(job.Prefix)))}
}

// abandonJob ends a job that other replicas may have installed. isPending says that the target has not.
func (m *Merger) abandonJob(job staging.Job, isPending bool) error {
	keys, err := m.listRemainingKeys(&job)
	if err != nil {
		return err
	}
	if keys.isIncomplete {
		keys.written = listPrefixKeys(&job)
	}
	m.shard.RejectJob(job)
	if !isPending {
		m.state.markWritten(slices.Concat(keys.written, recordloss.AllRequests, m.shard.ListJobRecords(job.ID)), false)
		return nil
	}
	m.state.isDiverged, m.omissions = true, append(m.omissions, markUnwritten(recordloss.Merge(keys.written))...)
	if job.Phase == staging.PhaseInstalling && job.Cursor > 0 { // A remembered request may have only some of its writes.
		rewind := &command.Rewind{End: job.Commit.Epoch + 1, Prefix: []byte(job.Prefix), IsFinished: true, IsInexact: true}
		if job.Kind != command.JobRewind {
			rewind.First = job.Commit.Epoch
			m.markInterruptedJob(&job)
		}
		m.undecidedRequests = append(m.undecidedRequests, command.RequestRecord{Rewind: rewind})
	}
	return nil
}

// markUnwritten returns the recordloss.KindUnwritten ranges for keys. One range replaces more than MaxExactLossCount.
func markUnwritten(keys recordloss.Loss) (marked recordloss.Loss) {
	if len(keys) > MaxExactLossCount {
		keys = recordloss.Loss{{Start: keys[0].Start, End: keys[len(keys)-1].End}}
	}
	for _, next := range keys {
		endKind := recordloss.KindUnwritten + schema.Kind(next.End[0]) - schema.KindData
		marked = append(marked, engine.KeyRange{Start: recordloss.MakeKey(recordloss.KindUnwritten, next.Start[1:]), End: recordloss.MakeKey(endKind, next.End[1:])})
	}
	return marked
}

// endUnfinishedWork follows the last entry.
func (m *Merger) endUnfinishedWork() error {
	for _, job := range m.shard.GetJobs().ListJobs() {
		switch job.Phase {
		case staging.PhaseStaging, staging.PhaseValidating: // The keys that it has compared may be lost.
			m.shard.RejectJob(job)
		case staging.PhasePrepared, staging.PhaseInstalling:
			if len(recordloss.Merge(m.shard.ListJobRecords(job.ID)).Intersect(m.state.unknown)) == 0 {
				continue
			}
			if err := m.abandonJob(job, true); err != nil {
				return err
			}
		default:
		}
	}
	if removals := m.shard.GetRemovals(); removals.IsRunning() {
		m.abandonRemoval(removals.Target, m.shard.GetApplied().Epoch)
	}
	defer m.state.foldChanges()
	return m.shard.Commit()
}

// replayAbandonment follows an earlier plan with loss. A replica that has executed it evaluates the later commands without
// the work that endUnfinishedWork ends.
func (m *Merger) replayAbandonment(loss recordloss.Loss, isPending bool) (err error) {
	omissions, isDiverged := m.omissions, m.state.isDiverged
	isUnwritten := func(keys engine.KeyRange) bool { return schema.Kind(keys.Start[0]) == recordloss.KindUnwritten }
	if job, isLocking := m.shard.GetJobs().FindLockingJob(); isLocking && slices.ContainsFunc(loss, isUnwritten) {
		err = m.abandonJob(job, isPending)
	}
	m.state.foldChanges()
	err = errors.Join(err, m.endUnfinishedWork())
	if !isPending { // The target has the result.
		m.omissions, m.state.isDiverged = omissions, isDiverged
	}
	return err
}

// markInterruptedJob takes a command.JobReapplication that a salvage ends between two of its installations.
func (m *Merger) markInterruptedJob(job *staging.Job) {
	if header, err := command.DecodeReapplication([]byte(job.Descriptor)); err == nil && job.Result.Status == command.StatusApplied {
		m.shard.UpdateReapplyState(func(state *reapply.State) { state.MarkInterrupted(header.Generation, header.Version) })
	}
}
