package engine

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var bodyPattern = regexp.MustCompile(`<\d+>\.\.\.`)

func TestLoggedBodyIsNotWrittenAgain(t *testing.T) {
	h := newHarness(t, 1)
	batch, key := h.engine.NewWriteBatch(), makeKey('d', 1, "key")
	for index := range 20 { // Half of the replaced values are still in the write buffer.
		require.NoError(t, h.keepReplacedValue(batch, key))
		require.NoError(t, h.putValue(batch, key, h.makeBody(400), true))
		require.NoError(t, batch.Commit())
		if index%2 == 1 {
			require.NoError(t, h.runCheckpoint())
		}
	}
	for name, data := range h.readFiles(h.directory) {
		require.NotRegexp(t, bodyPattern, string(data), name)
	}
	require.NoError(t, h.engine.Close())
	require.NoError(t, h.openEngine())
	require.Len(t, h.expected, 20)
	h.requireContents(h.engine, h.expected, allTestKeys)
}

func TestIdleEngineKeepsOnlyLiveBodies(t *testing.T) {
	runSeeds(t, func(h *harness) {
		for range 600 {
			require.NoError(h, h.runRandomAction())
		}
		for range 5 { // The log does not release its last segment.
			_, err := h.log.Append(make([]byte, entryHeaderSize))
			require.NoError(h, err)
		}
		require.NoError(h, h.runCheckpoint())
		h.conditions.IsSpaceLow, h.conditions.IsDrainingBacklog = false, false
		h.runIdleMinutes(8)

		expected, actual := map[string]int{}, map[string]int{}
		for key, value := range h.expected.selectVisible(allTestKeys, h.expected[string(horizonKey)]) {
			record, err := h.engine.GetRecord([]byte(key), nil)
			require.NoError(h, err)
			for _, body := range bodyPattern.FindAllString(value, -1) {
				if expected[body] == 0 || len(value) <= len("header")+h.options.MaxInlineSize && !record.IsList() {
					expected[body]++
				}
			}
		}
		for _, data := range h.readFiles(h.directory) {
			for _, body := range bodyPattern.FindAllString(string(data), -1) {
				actual[body]++
			}
		}
		require.Len(h, actual, len(expected))
		for body, count := range expected {
			require.GreaterOrEqual(h, actual[body], count, body)
		}
		require.Zero(h, h.engine.GetDebt(WorkClean))
	})
}

func TestFilesOfDeletedValuesAreRemovedWithoutCopying(t *testing.T) {
	h := newHarness(t, 1)
	batch := h.engine.NewWriteBatch()
	for index := range 100 {
		require.NoError(t, h.putValue(batch, makeKey('a', 1, fmt.Sprint(index)), h.makeBody(1000), false))
		require.NoError(t, batch.Commit())
	}
	require.NoError(t, h.engine.Flush())
	require.InEpsilon(t, 100_000, h.engine.EstimateSize(makeKey('a', 1, ""), makeKey('a', 2, "")), 0.3)
	h.deleteRange(batch, allTestKeys)
	require.NoError(t, batch.Commit())
	require.NoError(t, h.engine.Flush())
	h.advanceTime(time.Minute)
	for _, work := range []Work{WorkLongMerge, WorkRemove} {
		for h.engine.GetDebt(work) > 0 {
			_, err := h.engine.RunStep(work)
			require.NoError(t, err)
		}
	}
	require.Len(t, h.readFiles(h.directory), 1)
	require.Zero(t, h.engine.GetUsage().FileSize)
}

// The race detector runs this test.
func TestReadsRunBesideBackgroundWork(t *testing.T) {
	h := newHarness(t, 2)
	var group sync.WaitGroup
	done := make(chan struct{})
	repeatUntilDone := func(action func()) {
		group.Go(func() {
			for {
				select {
				case <-done:
					return
				case <-time.After(10 * time.Microsecond):
					action()
				}
			}
		})
	}
	for work := range WorkCount {
		repeatUntilDone(func() {
			if h.engine.GetDebt(work) > 0 {
				_, err := h.engine.RunStep(work)
				assert.NoError(t, err)
			}
		})
	}
	repeatUntilDone(func() {
		view := h.engine.OpenView(1)
		defer view.Close()
		assert.NoError(t, ScanValues(view, makeKey('d', 1, ""), makeKey('d', 2, ""), func(key, scanned []byte) (bool, error) {
			value, _, err := view.Get(key, nil)
			assert.True(t, bytes.Equal(scanned, value))
			if err == nil {
				value, _, err = h.engine.Get(key, nil)
			}
			assert.True(t, len(value) == 0 || strings.HasPrefix(string(value), "header<"))
			return true, err
		}))
	})
	for range 3000 {
		require.NoError(t, h.runRandomAction())
	}
	close(done)
	group.Wait()
	h.requireContents(h.engine, h.expected, allTestKeys)
}

func TestLowSpaceKeepsNoFreedSegmentForReuse(t *testing.T) {
	h := newHarness(t, 1)
	h.conditions.IsSpaceLow = true
	h.advanceTime(time.Second)
	batch := h.engine.NewWriteBatch()
	for index := range 100 {
		require.NoError(t, h.putValue(batch, makeKey('d', 1, fmt.Sprint(index)), h.makeBody(1000), true))
		require.NoError(t, batch.Commit())
	}
	for range 20 { // These segments hold no value.
		_, err := h.log.Append(make([]byte, entryHeaderSize))
		require.NoError(t, err)
	}
	h.deleteRange(batch, allTestKeys)
	require.NoError(t, batch.Commit())
	require.NoError(t, h.runCheckpoint())
	h.runIdleMinutes(2)
	names, err := h.logDirectory.ListFiles()
	require.NoError(t, err)
	require.Len(t, names, 2, "expected only the manifest and the active segment")
}
