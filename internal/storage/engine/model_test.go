package engine

import (
	"errors"
	"maps"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/storage/disk"
)

var errInjected = errors.New("injected error")

// crashAtRandomOperation fails a file operation and all later ones, and reopens the engine after a kill or a power loss.
func (h *harness) crashAtRandomOperation() {
	remainingCount := h.random.IntN(60)
	fault := func(operation disk.Operation) error {
		if operation != disk.OperationRead {
			remainingCount--
		}
		if remainingCount < 0 {
			return errInjected
		}
		return nil
	}
	h.directory.SetFault(fault)
	h.logDirectory.SetFault(fault)
	var err error
	for err == nil {
		err = h.runRandomAction()
	}
	require.ErrorIs(h, err, errInjected)
	require.NoError(h, h.engine.Close())
	for _, directory := range []*disk.Memory{h.directory, h.logDirectory} {
		if directory.SetFault(nil); h.random.IntN(3) > 0 {
			directory.Crash()
		}
	}
	require.NoError(h, h.openEngine())
	actual, err := h.scanContents(h.engine, allTestKeys)
	require.NoError(h, err)
	horizon := actual[string(horizonKey)]
	actual = actual.selectVisible(allTestKeys, horizon)
	require.True(h, slices.ContainsFunc(h.recoverable, func(state contents) bool {
		return maps.Equal(state.selectVisible(allTestKeys, horizon), actual)
	}), "the recovered state is not a prefix of the batches that includes the last flush")
	h.expected, h.recoverable = actual, []contents{maps.Clone(actual)}
}

func TestEngineEqualsModel(t *testing.T) {
	type openView struct {
		View
		key      []byte
		expected contents
	}
	runSeeds(t, func(h *harness) {
		var views []openView
		for range 1500 {
			require.NoError(h, h.runRandomAction())
			switch key, choice := h.drawKey('d'), h.random.IntN(300); {
			case choice < 20:
				h.requireRandomReads(h.engine, h.expected, key)
				h.requireLookups([][]byte{key, h.drawKey('d'), h.drawKey('d')}[:1+choice%3])
			case choice < 24:
				session := h.engine.OpenReadSession(nil)
				h.requireRandomReads(session, h.expected, key)
				h.requireRandomReads(session, h.expected, h.drawKey('d'))
				require.NoError(h, session.Close())
			case choice < 28:
				views = append(views, openView{h.engine.OpenView(getShard(key)), key, maps.Clone(h.expected)})
			case choice < 31 && len(views) > 0:
				h.requireRandomReads(views[0], views[0].expected, views[0].key)
				require.NoError(h, views[0].Close())
				views = views[1:]
			case choice == 31:
				h.crashAtRandomOperation()
				views = nil
			}
		}
		h.runIdleMinutes(8)
		h.requireContents(h.engine, h.expected, allTestKeys)
		for _, view := range views {
			h.requireRandomReads(view, view.expected, view.key)
		}
	})
}

func TestMergesAndCleaningSurviveFullDisk(t *testing.T) {
	h := newHarness(t, 1)
	for range 200 {
		require.NoError(t, h.commitRandomBatch())
	}
	require.NoError(t, h.runCheckpoint())
	for h.engine.GetDebt(WorkFlush) > 0 {
		_, err := h.engine.RunStep(WorkFlush)
		require.NoError(t, err)
	}
	h.directory.SetFault(func(operation disk.Operation) error {
		if operation == disk.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	h.runIdleMinutes(6)
	require.Greater(t, h.engine.GetUsage().RunCount, 1)
	h.directory.SetFault(nil)
	h.runIdleMinutes(6)
	require.Equal(t, 1, h.engine.GetUsage().RunCount)
	h.requireContents(h.engine, h.expected, allTestKeys)
}

// requireLookups checks the results of MarkPossibleKeys and CollectRecords for keys.
func (h *harness) requireLookups(keys [][]byte) {
	var collected ChangeList
	isPossible := make([]bool, len(keys))
	h.engine.MarkPossibleKeys(keys, isPossible)
	h.engine.CollectRecords(keys, &collected)
	for index, key := range keys {
		require.True(h, isPossible[index] || h.expected[string(key)] == "")
		expected, err := h.engine.GetRecord(key, nil)
		require.NoError(h, err)
		if record, isCollected := collected.FindChange(key); isCollected {
			require.Equal(h, string(expected), string(record))
		}
	}
}
