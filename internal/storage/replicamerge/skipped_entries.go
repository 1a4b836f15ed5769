package replicamerge

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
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
}

func (s *skippedFootprint) overlapsFootprint(footprint command.Footprint) bool {
	keys := listFootprintKeys(footprint)
	isSkipped := func(requestID []byte) bool { return s.hasRequestID[string(requestID)] }
	return footprint.ReadsShardState || footprint.IsUnbounded ||
		len(recordloss.Merge(keys.written, keys.read, keys.unlocked).Intersect(s.keys)) > 0 ||
		slices.ContainsFunc(footprint.RecordedRequestIDs, isSkipped) || slices.ContainsFunc(footprint.OtherRequestIDs, isSkipped)
}

// skipDependentCommand skips decoded, the command in entry, if it may depend on a skipped entry.
func (m *Merger) skipDependentCommand(entry *raft.Entry, decoded *command.Command) (isSkipped bool, _ error) {
	if m.skipped.hasRequestID == nil || entry.Kind != raft.EntryNormal {
		return false, nil
	}
	footprint := decoded.ComputeFootprint()
	switch {
	case !m.skipped.overlapsFootprint(footprint):
		return false, nil
	case len(decoded.Steps) > 0:
		return true, m.resolveRefusedSteps(entry, decoded, true)
	case decoded.Job != nil: // A job that has left staging.PhaseStaging has locked its keys before the first skipped entry.
		if job, isBegun := m.shard.GetJobs().FindJob(decoded.Job.ID); isBegun && job.Phase == staging.PhaseStaging {
			return true, m.abandonJob(job, true)
		}
		return false, nil
	case decoded.Imports != nil, decoded.Reapplication != nil && decoded.Reapplication.IsDryRun:
		// These write no key. A retry would execute again without an import, and a dry run can end a hold of the writes.
		return false, nil
	}
	m.addSkippedFootprints(listFootprintKeys(footprint), footprint)
	if len(decoded.RequestID) > 0 {
		m.failRetries(entry, decoded.RequestID, command.ComputeFingerprint(entry.Data))
	}
	return true, nil
}

// addSkippedFootprints takes the footprints of one skipped entry, and their keys.
func (m *Merger) addSkippedFootprints(keys footprintKeys, footprints ...command.Footprint) {
	written := recordloss.Merge(keys.listPossibleWrites())
	m.skipped.keys = recordloss.Merge(m.skipped.keys, written, keys.read, keys.unlocked)
	m.omissions = append(m.omissions, markUnwritten(written)...)
	if m.skipped.hasRequestID == nil {
		m.skipped.hasRequestID = map[string]bool{}
	}
	for _, footprint := range footprints {
		for _, requestID := range slices.Concat(footprint.RecordedRequestIDs, footprint.OtherRequestIDs) {
			m.skipped.hasRequestID[string(requestID)] = true
		}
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
