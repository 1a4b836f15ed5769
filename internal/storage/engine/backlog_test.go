package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

const backlogEntryCount = 90

// startBacklog returns an engine with values whose entries were archived several flushes after they were applied.
func startBacklog(t *testing.T) *harness {
	h := newHarness(t, 1)
	h.conditions.LogRetention = 24 * time.Hour
	batch := h.engine.NewWriteBatch()
	for index := range backlogEntryCount {
		require.NoError(t, h.putValue(batch, makeKey('d', base.ShardID(index%testShardCount), fmt.Sprint(index)), h.makeBody(400), true))
		if require.NoError(t, batch.Commit()); index%10 == 0 {
			require.NoError(t, h.engine.Flush())
		}
	}
	for range 5 { // The log does not release its last segment.
		_, err := h.log.Append(make([]byte, entryHeaderSize))
		require.NoError(t, err)
	}
	h.archiveEntries(batch)
	require.NoError(t, batch.Commit())
	require.NoError(t, h.engine.Flush())
	return h
}

// listCopiedBodies returns the bodies in the value files, those of each file in their order.
func (h *harness) listCopiedBodies() (bodies []string) {
	for name, data := range h.readFiles(h.directory) {
		if strings.HasSuffix(name, ".values") {
			bodies = append(bodies, bodyPattern.FindAllString(string(data), -1)...)
		}
	}
	return bodies
}

func TestBacklogSharesItsBytesWithValues(t *testing.T) {
	for _, deletedKind := range testKinds[:2] {
		h := startBacklog(t)
		require.Empty(t, h.listCopiedBodies())
		require.NoError(t, h.runCheckpoint())
		h.runIdleMinutes(2*backlogDelayCount + 1)
		require.Len(t, h.listCopiedBodies(), backlogEntryCount)
		h.requireContents(h.engine, h.expected, allTestKeys)

		files := h.readFiles(h.directory)
		h.runIdleMinutes(30)
		require.Equal(t, files, h.readFiles(h.directory), "a shared body counts as garbage")

		batch := h.engine.NewWriteBatch()
		h.deleteRange(batch, deletedKind.getRange())
		require.NoError(t, batch.Commit())
		h.runIdleMinutes(8)
		require.Len(t, h.expected, backlogEntryCount)
		h.requireContents(h.engine, h.expected, allTestKeys)
	}
}

func TestOldBacklogIsSortedUnlessItIsDrained(t *testing.T) {
	options, start := Options{Kinds: testKinds}, time.Unix(1e9, 0)
	options.applyDefaults()
	size := options.getValueFileSize()
	for _, test := range []struct {
		age                           time.Duration
		temporarySize                 int64
		isDrainingBacklog, isExpected bool
	}{
		{10 * time.Minute, size, false, false},
		{15 * time.Minute, size, false, true},
		{15 * time.Minute, size, true, false},
		{15 * time.Minute, 0, false, false},
		{time.Hour, size, true, true},
	} {
		segment := extent{
			start: extentSpan, end: 2 * extentSpan, info: fileInfo{fileType: fileLogSegment, size: size}, file: &storedFile{},
			garbageSince: Conditions{Now: start}.getTimestamp(), referencedSize: size + test.temporarySize, temporarySize: test.temporarySize,
		}
		conditions := Conditions{Now: start.Add(test.age), LogRetention: time.Hour, IsDrainingBacklog: test.isDrainingBacklog}
		p := planner{options: &options, version: &version{extents: extentList{segment}}, conditions: conditions}
		require.Equal(t, test.isExpected, len(p.planCleaning().groups) > 0, "%+v", test)
	}
}

func TestDeferrableWorkPausesWhileBacklogIsDrained(t *testing.T) {
	h := startBacklog(t)
	require.NoError(t, h.runCheckpoint())
	h.runIdleMinutes(1)
	conditions := Conditions{Now: h.conditions.Now.Add(time.Minute), LogRetention: time.Hour}
	h.engine.SetConditions(conditions)
	require.Positive(t, h.engine.GetDebt(WorkScrub))
	_, err := h.engine.RunStep(WorkScrub)
	require.NoError(t, err)

	conditions.IsDrainingBacklog = true
	h.engine.SetConditions(conditions)
	require.Zero(t, h.engine.GetDebt(WorkScrub))

	conditions.IsSpaceLow = true
	h.engine.SetConditions(conditions)
	require.Positive(t, h.engine.GetDebt(WorkScrub))
}
