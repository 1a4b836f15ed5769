package reconcile

import (
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// A forced recovery or an import before the promotion divides the logs of a shard into branches that reuse indexes. The
// export follows the branch with the highest recovery number. Both a stored log and the promoted log can be on another.

// errBranchUnknown is the cause of a PartialShardError after a forced recovery below cluster version 4.
var errBranchUnknown = errors.New("the promoted log precedes a forced recovery, and these stores do not show which entries that kept")

// hasRecordAfter reports whether recoveries include every one that followed the entry id.
func hasRecordAfter(recoveries []raft.Recovery, id raft.EntryID) bool {
	return len(recoveries) > 0 && recoveries[0].GetLastID().Term.GetRecoveryNumber() <= id.Term.GetRecoveryNumber()
}

// listLatestLogs returns those of the promoted and the stored logs that have the highest recovery number.
func listLatestLogs(retained *lineage.ReplicaLog, ranked []*storedLog) []*lineage.ReplicaLog {
	logs, number := []*lineage.ReplicaLog{retained}, max(retained.GetRecoveryNumber(), ranked[0].GetRecoveryNumber())
	for _, log := range ranked {
		logs = append(logs, &log.ReplicaLog)
	}
	return slices.DeleteFunc(logs, func(log *lineage.ReplicaLog) bool { return log.ID == 0 || log.GetRecoveryNumber() < number })
}

// dropSupersededLogs removes from t.logs those whose committed entries a forced recovery may have dropped. It returns the
// stores that have any such entry, committed or not.
func (t *shardTask) dropSupersededLogs() (stores []base.StoreID) {
	if len(t.logs) == 0 {
		return nil
	}
	latest, known := listLatestLogs(&t.retained, t.logs), knownTerms{}
	for _, log := range latest {
		known.addEntry(log.Committed.EntryID)
		for index := range log.Tail {
			known.addEntry(log.Tail[index].GetID())
		}
	}
	isKept := func(id raft.EntryID) bool {
		return id.Index <= known[id.Term] || hasRecordAfter(latest[0].ListRecoveries(), id) && !latest[0].HasDroppedEntry(id)
	}
	t.logs = slices.DeleteFunc(t.logs, func(log *storedLog) bool {
		if log.GetRecoveryNumber() == latest[0].GetRecoveryNumber() || isKept(log.GetLastID()) {
			return false
		}
		if latest[0].GetRecoveryNumber()%base.RecoveriesPerGeneration != 0 { // Otherwise a promotion has compared the log.
			stores = append(stores, log.ID.GetStore())
		}
		return !isKept(log.Committed.EntryID)
	})
	return stores
}

// inferRecovery returns the unrecorded recovery that followed retained, with a lower bound of the entries that it kept.
// It returns nil if the replica has no trace of it.
func (r openReplica) inferRecovery(retained *lineage.ReplicaLog) *raft.Recovery {
	nextTerm := base.MakeRecoveryTerm(retained.GetRecoveryNumber() + 1)
	for from, last := r.log.firstIndex, r.log.GetLastID().Index; from <= last; {
		previous, entries, err := r.readEntries(from, last)
		if err != nil || previous.Term >= nextTerm {
			break
		}
		for _, entry := range entries {
			if entry.Term >= nextTerm {
				return &raft.Recovery{Term: entry.Term, Committed: previous}
			}
			previous, from = entry.GetID(), entry.Index+1
		}
	}
	var inferred *raft.Recovery
	if image, err := r.state.OpenView(r.shard); err == nil {
		defer image.Close()
		_ = image.VisitVersions(func(version base.Version) { // Damage only hides evidence.
			if version >= computeVersion(retained.Committed.EntryID) && version < base.ComputeVersion(nextTerm, 0) {
				inferred = &raft.Recovery{Term: nextTerm, Committed: retained.Committed.EntryID}
			}
		})
	}
	return inferred
}

// findBranch sets t.branch if a recovery of the best log has dropped committed entries of the promoted log.
func (t *shardTask) findBranch() {
	number, committed := t.retained.GetRecoveryNumber(), t.retained.Committed.EntryID
	if t.isUnavailable() || t.logs[0].GetRecoveryNumber() <= number {
		return
	}
	recoveries := t.logs[0].ListRecoveries()
	if !hasRecordAfter(recoveries, t.retained.GetLastID()) {
		index := slices.IndexFunc(t.logs, func(log *storedLog) bool { return log.inferredRecovery != nil })
		if index < 0 {
			t.branch = raft.EntryID{Index: initialIndex, Term: base.MakeRecoveryTerm(number + 1)}
			t.partial = &PartialShardError{t.shard, computeVersion(t.retained.GetLastID()), errBranchUnknown}
			return
		}
		recoveries = []raft.Recovery{*t.logs[index].inferredRecovery}
	}
	for _, recovery := range recoveries {
		if recovery.Term.GetRecoveryNumber() <= number || recovery.RetainsEntry(committed) {
			continue
		}
		t.branch = recovery.Committed
		for _, end := range recovery.TermEnds {
			if end.Term == committed.Term {
				t.branch = end
			}
		}
		return
	}
}
