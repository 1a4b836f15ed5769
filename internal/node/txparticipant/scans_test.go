package txparticipant

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

type testScan struct {
	testRead
	query command.Query
}

func (r *testScan) GetQuery() *command.Query { return &r.query }

// newTestScan returns a scan whose prefix includes testKey.
func newTestScan(after string, scope command.ScanScope) *testScan {
	return &testScan{query: command.Query{Kind: command.QueryScan, Key: testKey[:1], After: []byte(after), Limit: 10, Scope: &scope}}
}

func makePage(hasMore bool, keys ...string) command.Page {
	page := command.Page{HasMore: hasMore}
	for _, key := range keys {
		page.Items = append(page.Items, command.Item{Key: []byte(key), Value: []byte("value"), Version: 1})
	}
	return page
}

func TestScanWaitsOnlyForIntentInsideItsPage(t *testing.T) {
	for name, test := range map[string]struct {
		scan          *testScan
		page          command.Page
		expectedValid bool
	}{
		"after":        {newTestScan("account", command.ScanScope{}), makePage(false, "az"), true},
		"first":        {newTestScan("", command.ScanScope{First: []byte("account0")}), makePage(false), true},
		"last":         {newTestScan("", command.ScanScope{Last: []byte("accoun")}), makePage(false, "ab"), true},
		"limit":        {newTestScan("", command.ScanScope{}), makePage(true, "ab"), true},
		"present":      {newTestScan("", command.ScanScope{}), makePage(true, "account"), false},
		"between":      {newTestScan("", command.ScanScope{}), makePage(true, "ab", "az"), false},
		"beyond items": {newTestScan("", command.ScanScope{}), makePage(false, "ab"), false},
		"both bounds":  {newTestScan("", command.ScanScope{First: testKey, Last: testKey}), makePage(false), false},
	} {
		s := newTestShard(t, 20)
		require.True(t, s.AdmitRead(test.scan), name)
		test.scan.page = test.page
		require.Equal(t, test.expectedValid, s.FinishLookup(test.scan), name)
		require.Equal(t, test.expectedValid, len(s.applyStep(transaction.StepPrepare, 30)) == 1, "%s: only a hold withholds a vote", name)
	}
}

// The lookup may have preceded the commit, although no intent remains at its end.
func TestScanIsRepeatedAfterIntentThatEndedDuringLookup(t *testing.T) {
	for _, isVotedBefore := range []bool{true, false} {
		s, scan := newTestShard(t), newTestScan("", command.ScanScope{})
		if isVotedBefore {
			s.applyStep(transaction.StepPrepare, 10)
		}
		require.True(t, s.AdmitRead(scan))
		if !isVotedBefore {
			s.applyStep(transaction.StepPrepare, 10)
		}
		s.applyStep(transaction.StepResolve, 10)
		require.False(t, s.FinishLookup(scan))
		s.takeVotes()
		require.Equal(t, 1, scan.lookupCount)
		require.Empty(t, s.applyStep(transaction.StepPrepare, 20))
		require.True(t, s.FinishLookup(scan))
		require.Equal(t, []uint64{20}, s.takeVotes())
	}
}

func TestPlaceholdersReplaceWaiting(t *testing.T) {
	for _, keys := range [][]string{{"ab", "az"}, {"ab", "account", "az"}} {
		s, scan := newTestShard(t, 20), newTestScan("", command.ScanScope{AllowsPlaceholders: true})
		require.True(t, s.AdmitRead(scan))
		scan.page, scan.query.Limit = makePage(false, keys...), len(keys)
		require.Equal(t, []uint64{30}, s.applyStep(transaction.StepPrepare, 30))
		require.True(t, s.FinishLookup(scan))
		expected := makePage(true, "ab", "account")
		if expected.Items[1] = command.MakePlaceholder(testKey, 0); len(keys) == 3 {
			expected = makePage(false, keys...)
			expected.Items[1] = command.MakePlaceholder(testKey, len("value"))
		}
		require.Equal(t, expected, scan.page)
	}
}

func TestLargePageEndsBeforeIntentOrIsHeldAtUsualSize(t *testing.T) {
	for _, precedingCount := range []int{maxHeldItemCount, maxHeldItemCount - 1} {
		s, scan := newTestShard(t, 20), newTestScan("", command.ScanScope{MaxSize: command.MaxNodePageSize})
		var keys []string
		for index := range precedingCount {
			keys = append(keys, fmt.Sprintf("ab%04d", index))
		}
		require.True(t, s.AdmitRead(scan))
		scan.page, scan.query.Limit = makePage(false, append(keys, "ay", "az")...), command.MaxNodePageItemCount
		if precedingCount == maxHeldItemCount {
			require.True(t, s.FinishLookup(scan))
			require.Equal(t, makePage(true, keys...), scan.page)
		} else {
			require.False(t, s.FinishLookup(scan))
			require.Equal(t, maxHeldItemCount, scan.query.Limit)
		}
	}
}

// Each delete of the queue's head votes before the previous one ends, unless a hold withholds its vote.
func TestScanOfQueueHeadEndsBesideDeletesInKeyOrder(t *testing.T) {
	s, scan := newTestShard(t), newTestScan("", command.ScanScope{})
	s.writtenKeys, scan.query.Limit = map[transaction.Priority]string{10: "a1", 20: "a2", 30: "a3"}, 1
	require.Equal(t, []uint64{10}, s.applyStep(transaction.StepPrepare, 10))
	require.True(t, s.AdmitRead(scan))
	scan.page = makePage(true, "a1")
	require.False(t, s.FinishLookup(scan))

	require.Equal(t, []uint64{20}, s.applyStep(transaction.StepPrepare, 20), "the first hold has only the page")
	s.applyStep(transaction.StepResolve, 10)
	require.Equal(t, 1, scan.lookupCount)
	scan.page = makePage(true, "a2")
	require.False(t, s.FinishLookup(scan))

	require.Empty(t, s.applyStep(transaction.StepPrepare, 30), "the second hold has the whole range")
	s.applyStep(transaction.StepResolve, 20)
	require.Equal(t, 2, scan.lookupCount)
	scan.page = makePage(true, "a3")
	require.True(t, s.FinishLookup(scan))
	require.Equal(t, []uint64{30}, s.takeVotes())
}

// The attempt with priority 40 stays undecided, and no page of the scan covers its key.
func TestScanOfQueueHeadWaitsForNoIntentBeyondPage(t *testing.T) {
	s, scan := newTestShard(t), newTestScan("", command.ScanScope{})
	s.writtenKeys, scan.query.Limit = map[transaction.Priority]string{10: "a1", 20: "a2", 40: "a9"}, 1
	require.Equal(t, []uint64{40}, s.applyStep(transaction.StepPrepare, 40))
	require.Equal(t, []uint64{10}, s.applyStep(transaction.StepPrepare, 10))
	require.True(t, s.AdmitRead(scan))
	scan.page = makePage(true, "a1")
	require.False(t, s.FinishLookup(scan))

	require.Equal(t, []uint64{20}, s.applyStep(transaction.StepPrepare, 20))
	s.applyStep(transaction.StepResolve, 10)
	require.Equal(t, 1, scan.lookupCount, "the first hold has only the page")
	scan.page = makePage(true, "a2")
	require.False(t, s.FinishLookup(scan))

	s.applyStep(transaction.StepResolve, 20)
	require.Equal(t, 2, scan.lookupCount)
	scan.page = makePage(true, "a3")
	require.True(t, s.FinishLookup(scan))
}

// The deletes of a2 and a3 have voted before the hold of the whole range. That of a4 must stay withheld until the scan ends.
func TestScanOfQueueHeadWithholdsVotesAcrossLookups(t *testing.T) {
	s, scan := newTestShard(t), newTestScan("", command.ScanScope{})
	s.writtenKeys, scan.query.Limit = map[transaction.Priority]string{10: "a1", 20: "a2", 30: "a3", 40: "a4"}, 1
	for _, priority := range []transaction.Priority{10, 20, 30} {
		s.applyStep(transaction.StepPrepare, priority)
	}
	require.True(t, s.AdmitRead(scan))
	for index, priority := range []transaction.Priority{10, 20, 30} {
		scan.page = makePage(true, s.writtenKeys[priority])
		require.False(t, s.FinishLookup(scan))
		if priority == 20 {
			require.Empty(t, s.applyStep(transaction.StepPrepare, 40))
		}
		require.Empty(t, s.applyStep(transaction.StepResolve, priority))
		require.Equal(t, index+1, scan.lookupCount)
	}
	scan.page = makePage(true, "a4")
	require.True(t, s.FinishLookup(scan))
	require.Equal(t, []uint64{40}, s.takeVotes())
}
