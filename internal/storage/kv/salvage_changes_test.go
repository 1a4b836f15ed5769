package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
)

// listChangesSince compares the replica that has applied all entries with one that has applied laggingCount of them.
func listChangesSince(t *testing.T, entries []raft.Entry, laggingCount int) recordloss.Loss {
	current := buildStore(t, newTestEngine(), Options{}, 0, nil)
	current.RaiseVersion(version.Latest)
	batch := current.NewBatch()
	require.NoError(t, batch.Apply(0, entries, nil))
	require.NoError(t, batch.Commit())
	lagging := surveyStore(t, buildStore(t, newTestEngine(), Options{}, 0, entries[:laggingCount]), nil)
	changed, err := surveyStore(t, current, nil).ListChangedKeys(lagging.Record.MakeLaggingState())
	require.NoError(t, err)
	return changed
}

func TestChangedKeysStartAfterAppliedEntry(t *testing.T) {
	var entries []raft.Entry
	for index, key := range []string{"a", "b", "c", "a", "d"} {
		entry := makePut(base.LogIndex(index+1), 0, "", key, []byte("value"))
		entry.Epoch = 1
		entries = append(entries, entry)
	}
	require.Equal(t, []string{`key "a"`, `key "d"`}, listChangesSince(t, entries, 3).DescribeRanges())
}

func TestChangedKeysIncludeRemainingWritesOfJob(t *testing.T) {
	for _, stepEpoch := range []base.Epoch{1, 2} {
		entries := makeSalvagedJobLog(t)
		for index := salvagedCommitCount - 1; index < len(entries); index++ {
			if entries[index].Epoch = 1; index >= salvagedValidatedCount {
				entries[index].Epoch = stepEpoch
			}
		}
		changed := listChangesSince(t, entries, salvagedValidatedCount+1)
		require.True(t, changed.ContainsKey(fmt.Append(nil, "key", salvagedPartCount-1)), "stepEpoch=%d", stepEpoch)
		require.False(t, changed.ContainsKey([]byte("absent")), "stepEpoch=%d", stepEpoch)
	}
}

func TestLaggingStateDuringRemovalStartsAtItsEpoch(t *testing.T) {
	var record surveyedRecord
	record.Applied = raft.ImageMeta{EntryID: raft.EntryID{Term: 1, Index: 9}, Epoch: 7}
	record.RecoveredEpoch = 5
	record.removals.StartRemoval(command.Undo{Target: 3})
	require.Equal(t, replicamerge.LaggingState{Ancestor: record.GetApplied(), Epoch: 5}, record.MakeLaggingState())
}

func TestAppliedPrefixExcludesUnprovenChanges(t *testing.T) {
	makeVersionChange := func(term base.Term, index base.LogIndex) change {
		return change{version: base.ComputeVersion(term, index), listsAllWrites: true}
	}
	write, recoveredTerm := change{key: []byte("key")}, base.MakeRecoveryTerm(1)+1
	for name, test := range map[string]struct {
		term       base.Term
		preceding  []change
		isExpected bool
	}{
		"applied":                 {1, []change{makeVersionChange(1, 9)}, true},
		"applied after recovery":  {recoveredTerm, []change{makeVersionChange(recoveredTerm, 9)}, true},
		"next version":            {1, []change{makeVersionChange(1, 9), write}, false},
		"no version":              {1, nil, false},
		"only first writes":       {1, []change{{version: base.ComputeVersion(1, 5)}}, false},
		"lower version":           {1, []change{makeVersionChange(1, 5), write, makeVersionChange(1, 2)}, false},
		"version before recovery": {recoveredTerm, []change{makeVersionChange(1, 5), write}, false},
	} {
		prefix := appliedPrefix{complete: raft.EntryID{Term: test.term, Index: 9}}
		for _, c := range test.preceding {
			prefix.trackChange(c)
		}
		require.Equal(t, test.isExpected, prefix.trackChange(write), name)
	}
}
