package proof

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/lineage/lineagetest"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

func computeShardVerdict(last, highestAcked base.StateID, isComplete bool, logs ...lineage.ReplicaLog) *twinkvv1.PromotionReport {
	facts := siteFacts{
		stateBounds: stateBounds{active: last, last: last, highestUsed: last.GetNextAsync(), highestAcked: highestAcked},
		site:        lineagetest.SecondarySite, stores: map[base.StoreID]bool{},
	}
	if !isComplete {
		facts.completeFrom = noBound
	}
	for _, log := range logs {
		facts.stores[log.ID.GetStore()] = true
	}
	if len(logs) > 0 {
		lineage.RankLogs(logs)
	}
	return facts.computeVerdict([][]lineage.ReplicaLog{logs}, func(id base.NodeID) string { return fmt.Sprint("n", id) })
}

func TestVerdict(t *testing.T) {
	marker := lineagetest.MakeMarkerEntry(3)
	both := func(committedCount int, entries ...raft.Entry) []lineage.ReplicaLog {
		return []lineage.ReplicaLog{lineagetest.MakeLog(3, committedCount, entries...), lineagetest.MakeLog(4, committedCount, entries...)}
	}
	for name, test := range map[string]struct {
		last, highestAcked base.StateID
		isIncomplete       bool
		logs               []lineage.ReplicaLog
		expected           []uint64
	}{
		"sync with evidence":                         {last: 1, highestAcked: 1, logs: both(0)},
		"sync without evidence":                      {last: 1, highestAcked: 2, logs: both(0), expected: []uint64{2}},
		"sync with an unrelated node missing":        {last: 4, highestAcked: 4, isIncomplete: true, logs: both(1, marker)},
		"sync before the marker's commit is known":   {last: 4, highestAcked: 4, logs: both(0, marker)},
		"the same with an unrelated node missing":    {last: 4, highestAcked: 4, isIncomplete: true, logs: both(0, marker), expected: []uint64{2, 3, 4}},
		"sync without the marker":                    {last: 4, highestAcked: 4, isIncomplete: true, logs: both(0), expected: []uint64{2, 3, 4}},
		"async after a recovery":                     {last: 5, highestAcked: 5, logs: both(1, marker), expected: []uint64{5}},
		"sync-recover before the marker":             {last: 3, highestAcked: 5, logs: both(0), expected: []uint64{2, 3, 5}},
		"sync-recover after the marker":              {last: 3, highestAcked: 5, logs: both(1, marker), expected: []uint64{5}},
		"sync-recover is never free of loss":         {last: 3, highestAcked: 4, logs: both(1, marker), expected: []uint64{3}},
		"missing learner":                            {last: 4, highestAcked: 4, isIncomplete: true, logs: both(1, marker)[:1], expected: []uint64{3, 4}},
		"missing member of an uncommitted addition":  {last: 1, highestAcked: 1, isIncomplete: true, logs: both(0, lineagetest.MakeConfigEntry(3, 4, 5)), expected: []uint64{1}},
		"a stale leader's uncommitted removal of it": {last: 1, highestAcked: 1, isIncomplete: true, logs: both(0, lineagetest.MakeConfigEntry(3))[:1], expected: []uint64{1}},
		"a committed removal of it":                  {last: 1, highestAcked: 1, isIncomplete: true, logs: both(1, lineagetest.MakeConfigEntry(3))[:1]},
		"no surviving replica":                       {last: 4, highestAcked: 4, isIncomplete: true, expected: []uint64{1, 2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			report := computeShardVerdict(test.last, test.highestAcked, !test.isIncomplete, test.logs...)
			require.Equal(t, test.expected, report.PossiblyMissingStateIds)
			require.Equal(t, len(test.expected) == 0, report.Verdict == verdict.NoDataLoss)
			require.Equal(t, len(test.logs) == 0, report.UnavailableShardCount == 1)
		})
	}
}

// The third voter has represented its site, and a switchover has made that site the one to promote.
func TestVerdictNamesEntriesOfLogOnlyVoter(t *testing.T) {
	for _, isAhead := range []bool{false, true} {
		logOnly := lineagetest.MakeLog(4, 0)
		if isAhead {
			logOnly = lineagetest.MakeLog(4, 0, raft.Entry{Term: 1})
		}
		logOnly.Committed.IsLogOnly = true
		report := computeShardVerdict(1, 1, true, lineagetest.MakeLog(3, 0), logOnly)
		require.Equal(t, isAhead, report.Verdict == verdict.PossibleDataLoss)
	}
}

// Every disk is current, but the replica that held the marker of state 3 is deleted.
func TestVerdictNamesSyncStateOfDeletedReplica(t *testing.T) {
	logs := lineage.RankLogs([]lineage.ReplicaLog{lineagetest.MakeLog(3, 1, lineagetest.MakeConfigEntry(3))})
	for consentedSyncID, expected := range map[base.StateID][]base.StateID{1: {2, 3, 5}, 4: {2, 3, 4, 5}} {
		facts := siteFacts{
			stateBounds: stateBounds{active: 5, last: 5, highestUsed: 5, highestAcked: 5, consentedSyncID: consentedSyncID},
			site:        lineagetest.SecondarySite, stores: map[base.StoreID]bool{logs[0].ID.GetStore(): true},
		}
		ids, _ := facts.assessShard(logs)
		require.Equal(t, expected, ids, "consentedSyncID=%d", consentedSyncID)
	}
}

// shardHistory is one leader's log, with the prefix of it that each secondary replica holds.
type shardHistory struct {
	stateID, markerID base.StateID
	entries           []raft.Entry
	// ackedIDs has the state ID of each entry's acknowledgment, or zero.
	ackedIDs []base.StateID
	// members are the secondary members; the first one votes.
	members         []base.NodeID
	heldCounts      map[base.NodeID]int
	committedCounts map[base.NodeID]int
}

// commitEntry appends entry and commits it under the rule in force, with the voter of its own configuration.
func (h *shardHistory) commitEntry(entry raft.Entry, ackedID base.StateID) {
	h.entries, h.ackedIDs = append(h.entries, entry), append(h.ackedIDs, ackedID)
	if h.stateID.GetMode() == base.ModeSync || h.markerID == h.stateID {
		h.heldCounts[h.members[0]], h.committedCounts[h.members[0]] = len(h.entries), len(h.entries)-1
	}
}

func (h *shardHistory) runStep(t *rapid.T) {
	switch mode := h.stateID.GetMode(); rapid.IntRange(0, 6).Draw(t, "step") {
	case 0, 1:
		h.commitEntry(raft.Entry{Term: 1}, h.stateID)
	case 2:
		member := rapid.SampledFrom(h.members).Draw(t, "member")
		h.heldCounts[member] = rapid.IntRange(h.heldCounts[member], len(h.entries)).Draw(t, "held count")
		h.committedCounts[member] = rapid.IntRange(h.committedCounts[member], h.heldCounts[member]).Draw(t, "committed count")
	case 3:
		h.members = []base.NodeID{h.members[1], h.members[0]}
		h.commitEntry(lineagetest.MakeConfigEntry(h.members...), 0)
	case 4:
		h.members = []base.NodeID{h.members[0], base.NodeID(3 + len(h.heldCounts))}
		h.heldCounts[h.members[1]] = 0
		h.commitEntry(lineagetest.MakeConfigEntry(h.members...), 0)
	case 5:
		if mode == base.ModeSyncRecover && h.markerID != h.stateID {
			h.markerID = h.stateID
			h.commitEntry(lineagetest.MakeMarkerEntry(h.stateID), 0)
		} else {
			h.stateID++
		}
	default:
		h.stateID = h.stateID.GetNextAsync()
	}
}

// I8: whatever the modes, the lag, the membership changes and the missing replicas, the report names the
// state ID of every acknowledged write that the chosen log lacks.
func TestReportCoversEveryLostWrite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := shardHistory{stateID: 1, members: []base.NodeID{3, 4}, heldCounts: map[base.NodeID]int{3: 0, 4: 0}, committedCounts: map[base.NodeID]int{}}
		for range rapid.IntRange(0, 40).Draw(t, "step count") {
			h.runStep(t)
		}
		var logs []lineage.ReplicaLog
		lowestSeen := h.stateID - min(h.stateID-1, h.stateID%3+3)
		last := base.StateID(rapid.IntRange(int(lowestSeen), int(h.stateID)).Draw(t, "last state ID"))
		for last.GetNextAsync() < h.stateID {
			last++ // A majority has prepared the last sync-recover state.
		}
		for _, node := range slices.Sorted(maps.Keys(h.heldCounts)) {
			if rapid.IntRange(0, 3).Draw(t, "fate") > 0 {
				logs = append(logs, lineagetest.MakeLog(node, h.committedCounts[node], h.entries[:h.heldCounts[node]]...))
			}
		}
		highestAcked := rapid.SampledFrom([]base.StateID{last.GetNextAsync(), max(last, slices.Max(append(h.ackedIDs, 0)))}).Draw(t, "evidence")
		report := computeShardVerdict(last, highestAcked, len(logs) == len(h.heldCounts), logs...)
		retainedCount := 0
		if len(logs) > 0 {
			retainedCount = int(logs[0].GetLastID().Index - 1)
		}
		for _, id := range h.ackedIDs[retainedCount:] {
			if id != 0 {
				require.Contains(t, report.PossiblyMissingStateIds, uint64(id))
				require.Contains(t, report.Shards[0].PossiblyMissingStateIds, uint64(id))
			}
		}
	})
}
