package replicamerge

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// A skipped entry leaves the keys, locks and request IDs of its command.Footprint as they were, whereas a lost replica may have
// applied and acknowledged it. Each later entry that touches them is therefore skipped too. The Loss lists their written keys as
// unwritten, and the retries of their requests fail.

// skippedFootprint is the union of the footprints of the skipped entries.
type skippedFootprint struct {
	keys recordloss.Loss
	// hasRequestID is nil until the first entry is skipped.
	hasRequestID map[string]bool
	// intents are those of the skipped prepares. Without their votes, the other shards abort the same attempts.
	intents []*transaction.Intent
	// lockEndIndex is that of the last entry that a skipped job may have refused with command.StatusShardLocked.
	lockEndIndex base.LogIndex
	// hasJob is set by a skipped job, whose rewinds may change the answer to any retry.
	hasJob bool
	// changesExportState is set if a skipped entry may have changed the progress of an export, its conflicts or its work list.
	changesExportState bool
}

func (s *skippedFootprint) overlapsKeys(keys footprintKeys) bool {
	return keys.isIncomplete || len(recordloss.Merge(keys.written, keys.read, keys.unlocked).Intersect(s.keys)) > 0 ||
		slices.ContainsFunc(keys.requestIDs, func(requestID []byte) bool { return s.hasRequestID[string(requestID)] })
}

// dependsOnSkippedEntry takes the keys of entry.
func (m *Merger) dependsOnSkippedEntry(entry *raft.Entry, keys footprintKeys) (bool, error) {
	mayBeLocked := entry.Index <= m.skipped.lockEndIndex && len(keys.written)+len(keys.read)+len(keys.requestIDs) > 0
	if isDependent := mayBeLocked || m.skipped.overlapsKeys(keys); isDependent || !m.skipped.hasJob {
		return isDependent, nil
	}
	for _, requestID := range keys.requestIDs {
		if records, err := m.state.listRecords(m.shard.ListRequestSlots(requestID)); len(records) > 0 || err != nil {
			return true, err
		}
	}
	return false, nil
}

// isExportStateKnown reports whether a command.Reapplication in entry depends on skipped entries only through its keys and request IDs.
// Otherwise one of them may be a part of an export, or the first command of a client since the promotion.
func (m *Merger) isExportStateKnown(entry *raft.Entry) bool {
	return !m.skipped.changesExportState && m.shard.HasClientCommand(entry.Term)
}

// skipDependentCommand skips decoded, the command in entry, if it may depend on a skipped entry.
func (m *Merger) skipDependentCommand(entry *raft.Entry, decoded *command.Command) (isSkipped bool, _ error) {
	switch {
	case m.skipped.hasRequestID == nil || entry.Kind != raft.EntryNormal:
		return false, nil
	case len(decoded.Steps) > 0:
		return true, m.resolveRefusedSteps(entry, decoded, true)
	case decoded.Job != nil:
		return m.skipDependentJob(entry, decoded.Job)
	case decoded.Imports != nil, decoded.Reapplication != nil && decoded.Reapplication.IsDryRun:
		// These write no key. A retry would execute again without an import, and a dry run can end a hold of the writes.
		return false, nil
	}
	footprint := decoded.ComputeFootprint()
	keys := listFootprintKeys(footprint)
	isDependent, err := m.dependsOnSkippedEntry(entry, keys)
	if err != nil || !isDependent && (!footprint.ReadsShardState || m.isExportStateKnown(entry)) {
		return false, err
	}
	m.addSkippedKeys(keys)
	m.skipped.changesExportState = m.skipped.changesExportState || footprint.ReadsShardState
	if len(decoded.RequestID) > 0 {
		m.failRetries(entry, decoded.RequestID, command.ComputeFingerprint(entry.Data))
	}
	return true, nil
}

// skipDependentJob rejects the job that c starts, if that may depend on a skipped entry. A job that has left
// staging.PhaseStaging has locked its keys before any skipped entry with one of them.
func (m *Merger) skipDependentJob(entry *raft.Entry, c *command.JobCommand) (isSkipped bool, _ error) {
	job, isBegun := m.shard.GetJobs().FindJob(c.ID)
	if !isBegun || job.Phase != staging.PhaseStaging || !c.Operation.MayLock() {
		return false, nil
	}
	keys, err := m.listRemainingKeys(&job)
	if err != nil {
		return false, err
	}
	if keys.isIncomplete { // An unknown part may have any request ID.
		return true, m.abandonJob(job, true)
	}
	inputs := keys
	if job.Kind == command.JobRewind { // An intent on any key with its prefix refuses the start.
		inputs.read = listPrefixKeys(&job)
	}
	isDependent, err := m.dependsOnSkippedEntry(entry, inputs)
	if err != nil || !isDependent && (job.Kind == command.JobRewind || m.isExportStateKnown(entry)) {
		return false, err
	}
	m.shard.RejectJob(job)
	lastIndex, isDecided := m.findLastJobEntry(job.ID)
	if !isDecided { // The job may still be prepared.
		keys.read = append(keys.read, listPrefixKeys(&job)...)
	}
	m.addSkippedKeys(keys)
	m.skipped.lockEndIndex, m.skipped.hasJob, m.skipped.changesExportState = max(m.skipped.lockEndIndex, lastIndex), true, true
	return true, nil
}

// findLastJobEntry returns the index of the last pending entry that can start, continue or end the lock of the job with id.
// isDecided is set if a commit or an abort is among those entries.
func (m *Merger) findLastJobEntry(id command.JobID) (lastIndex base.LogIndex, isDecided bool) {
	var decoded command.Command
	for _, entry := range m.pending {
		operation := command.GetJobOperation(entry.Data)
		affectsLock := entry.Kind == raft.EntryNormal && (operation.MayRunStep() || operation == command.JobAbort)
		if affectsLock && command.DecodeCommand(entry.Data, &decoded) == nil && decoded.Job.ID == id {
			lastIndex, isDecided = entry.Index, isDecided || operation == command.JobCommit || operation == command.JobAbort
		}
	}
	return lastIndex, isDecided
}

// addSkippedKeys takes the keys of one skipped entry or job.
func (m *Merger) addSkippedKeys(keys footprintKeys) {
	written := recordloss.Merge(keys.listPossibleWrites())
	m.skipped.keys = recordloss.Merge(m.skipped.keys, written, keys.read, keys.unlocked)
	m.omissions = append(m.omissions, markUnwritten(written)...)
	if m.skipped.hasRequestID == nil {
		m.skipped.hasRequestID = map[string]bool{}
	}
	for _, requestID := range keys.requestIDs {
		m.skipped.hasRequestID[string(requestID)] = true
	}
}

// requestIdentity identifies the command of a client.
type requestIdentity struct {
	requestID   string
	fingerprint uint64
}

// failRetries takes a request whose outcome in entry is unknown. Its retries then fail, unless the shard has a success of it.
func (m *Merger) failRetries(entry *raft.Entry, requestID []byte, fingerprint uint64) {
	identity := requestIdentity{string(requestID), fingerprint}
	if m.isUndecided[identity] {
		return
	}
	m.isUndecided[identity] = true
	m.undecidedRequests = append(m.undecidedRequests, command.RequestRecord{
		RequestID: requestID, Fingerprint: fingerprint, Scope: command.Scope{{Presence: command.PresenceUnknown}},
		Result: command.Result{Status: command.StatusApplied, Version: base.ComputeVersion(entry.Term, entry.Index)},
	})
}
