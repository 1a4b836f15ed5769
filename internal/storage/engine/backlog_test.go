package engine

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/disk"
)

const backlogEntryCount = 90

// startBacklog returns an engine with values whose entries were archived several flushes after they were applied.
func startBacklog(t *testing.T, isCopied bool) *harness {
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
	h.archiveEntries(batch, isCopied)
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
		h := startBacklog(t, false)
		require.Empty(t, h.listCopiedBodies())
		require.NoError(t, h.runCheckpoint())
		h.conditions.LogRetention = 10 * time.Minute
		h.runIdleMinutes(25)
		require.Len(t, h.listCopiedBodies(), backlogEntryCount)
		h.requireContents(h.engine, h.expected, allTestKeys)

		files := h.readFiles(h.directory)
		h.runIdleMinutes(30)
		require.Equal(t, files, h.readFiles(h.directory), "a shared body counts as garbage")

		batch := h.engine.NewWriteBatch()
		h.deleteRange(batch, deletedKind.getRange())
		require.NoError(t, batch.Commit())
		h.runIdleMinutes(8)
		require.NotEmpty(t, h.expected)
		h.requireContents(h.engine, h.expected, allTestKeys)
	}
}

func TestDeferrableWorkPausesWhileBacklogIsDrained(t *testing.T) {
	h := startBacklog(t, false)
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

func TestListReturnsBodiesBeforeDamage(t *testing.T) {
	h := newHarness(t, 1)
	key, batch := makeKey('a', 0, "list"), h.engine.NewWriteBatch()
	batch.SetList(key, nil, []ListedBody{{Data: []byte("first")}, {Data: []byte("second")}, {Data: []byte("third")}})
	require.NoError(t, errors.Join(batch.Commit(), h.engine.Flush()))
	for name, data := range h.readFiles(h.directory) {
		if strings.HasSuffix(name, ".values") {
			file, err := h.directory.OpenFile(name)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("SECOND"), int64(bytes.Index(data, []byte("second"))))
			require.NoError(t, errors.Join(err, file.Close()))
		}
	}
	var before, after []byte
	var beforeErr, afterErr error
	require.NoError(t, h.engine.ScanRecords(key, MakeSuccessor(key), func(cursor Cursor) bool {
		before, beforeErr = cursor.ReadBodies(nil, 0, 3)
		after, afterErr = cursor.ReadBodies(nil, 2, 3)
		return true
	}))
	require.ErrorIs(t, beforeErr, ErrCorrupt)
	require.NoError(t, afterErr)
	require.Equal(t, []string{"first", "third"}, []string{string(before), string(after)})
	unreadable, err := FindUnreadableValues(h.engine, allTestKeys)
	require.NoError(t, err)
	require.Equal(t, [][]byte{key}, unreadable)
}

func TestFlushReleasesMemoryOfLists(t *testing.T) {
	h := newHarness(t, 1)
	batch, data := h.engine.NewWriteBatch(), new([100]byte)
	reference := weak.Make(data)
	batch.SetList(makeKey('a', 0, "list"), nil, []ListedBody{{Data: data[:]}})
	require.NoError(t, batch.Commit())
	view := h.engine.OpenView(1)
	require.NoError(t, h.engine.Flush())
	runtime.GC()
	require.Nil(t, reference.Value())
	require.NoError(t, errors.Join(view.Close(), batch.Commit()))
}

func TestSequentialBacklogNeedsNoLogAndNoCleaning(t *testing.T) {
	h := startBacklog(t, true)
	require.Len(t, h.listCopiedBodies(), backlogEntryCount)
	batch := h.engine.NewWriteBatch()
	h.deleteRange(batch, testKinds[1].getRange())
	require.NoError(t, errors.Join(batch.Commit(), h.runCheckpoint()))
	files := h.readFiles(h.directory)
	h.runIdleMinutes(120)
	for name, data := range h.readFiles(h.directory) {
		require.True(t, !strings.HasSuffix(name, ".values") || bytes.Equal(files[name], data), name)
	}
	h.logDirectory.SetFault(func(disk.Operation) error { return syscall.EIO })
	h.requireContents(h.engine, h.expected, allTestKeys)
	h.logDirectory.SetFault(nil)

	h.deleteRange(batch, testKinds[0].getRange())
	require.NoError(t, batch.Commit())
	h.runIdleMinutes(8)
	require.Empty(t, h.listCopiedBodies())
}

// A third of the segment has the values of leaders, a third those of followers, and a third the entries of third voters.
func TestLogOfOutageIsNotCleanedEarly(t *testing.T) {
	options, start := Options{Kinds: testKinds}, time.Unix(1e9, 0)
	options.applyDefaults()
	size := 4 * options.getValueFileSize()
	for _, test := range []struct {
		age           time.Duration
		temporarySize int64
		isExpected    bool
	}{
		{59 * time.Minute, size * 45 / 100, false},
		{time.Hour, size * 45 / 100, true},
		{time.Minute, 0, true},
	} {
		segment := extent{
			start: extentSpan, end: 2 * extentSpan, info: fileInfo{fileType: fileLogSegment, size: size}, file: &storedFile{},
			garbageSince: Conditions{Now: start}.getTimestamp(), referencedSize: size*40/100 + test.temporarySize, temporarySize: test.temporarySize,
		}
		conditions := Conditions{Now: start.Add(test.age), LogRetention: time.Hour}
		p := planner{options: &options, version: &version{extents: extentList{segment}}, conditions: conditions}
		require.Equal(t, test.isExpected, len(p.planCleaning().groups) > 0, "%+v", test)
	}
}

func TestListNeverReturnsEntryOfAnotherTerm(t *testing.T) {
	for _, expectsLists := range []bool{false, true} {
		h := newHarness(t, 1)
		h.engine.SetConditions(Conditions{ExpectsLists: expectsLists})
		batch := h.engine.NewWriteBatch()
		require.NoError(t, h.putValue(batch, makeKey('d', 0, "truncated"), h.makeBody(400), true))
		committed := ListedBody{Data: make([]byte, len(h.unarchived[0])), Version: h.lastVersion, Term: testTerm + 1}
		batch.SetList(makeKey('a', 0, "list"), nil, []ListedBody{committed})
		require.NoError(t, errors.Join(batch.Commit(), h.engine.Flush()))
		_, err := h.scanContents(h.engine, testKinds[0].getRange())
		require.ErrorIs(t, err, ErrCorrupt)
	}
}
