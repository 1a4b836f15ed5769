package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/membudget"
)

func TestSorterOrdersManyBuffersOfChangesWithinItsShare(t *testing.T) {
	const changeCount, memorySize = 30_000, 2 * minSortBufferSize
	random := rand.New(rand.NewPCG(1, 2))
	for name, getNumber := range map[string]func(int) int{
		"ascending":  func(index int) int { return index },
		"descending": func(index int) int { return changeCount - index },
		"random":     func(int) int { return random.IntN(changeCount / 2) },
		"one key":    func(int) int { return 0 },
	} {
		changes := make([]keyEpoch, changeCount)
		for index := range changes {
			changes[index] = keyEpoch{fmt.Sprintf("%0600d", getNumber(index)), base.Epoch(index / 3)}
		}
		budget, passCount := membudget.New(memorySize), 0
		var sorted []keyEpoch
		require.NoError(t, visitSortedChanges(budget.OpenShare(), func(add func([]byte, base.Epoch)) error {
			for _, next := range changes {
				add([]byte(next.key), next.epoch)
			}
			passCount++
			require.False(t, budget.TryAcquire(memorySize), "the buffer is not charged")
			require.True(t, budget.TryAcquire(memorySize/2))
			budget.Release(memorySize / 2)
			return nil
		}, func(next keyEpoch) (bool, error) {
			sorted = append(sorted, next)
			return true, nil
		}))
		slices.SortFunc(changes, func(a, b keyEpoch) int { return a.compareTo([]byte(b.key), b.epoch) })
		require.True(t, slices.Equal(slices.Compact(changes), sorted), name)
		require.True(t, passCount > 1 && passCount < 9, "name=%s, passCount=%d", name, passCount)
		require.True(t, budget.TryAcquire(memorySize))
	}
}

func TestRevisionsOfLargeShardStayWithinShare(t *testing.T) {
	const keyCount = 3000
	f := newStepFixture(t)
	first := f.epoch
	for round := range 2 {
		for index := range keyCount {
			f.writeKey(fmt.Sprint(round, "-", index), fmt.Sprintf("%04000d", index), fmt.Sprint(round))
		}
		f.epoch++
	}
	view, budget := openTestView(t, f.store), membudget.New(2*minSortBufferSize)
	view.SetMemory(budget.OpenShare())
	count := 0
	for revision, err := range view.IterateRevisions(first, f.epoch) {
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%04000d=%d", count/2, count%2), fmt.Sprintf("%s=%s", revision.Key, revision.Value))
		require.Equal(t, first+base.Epoch(count%2), revision.Epoch)
		require.Zero(t, budget.GetOverdraft())
		require.True(t, count > 0 || !budget.TryAcquire(2*minSortBufferSize), "the buffer is not charged")
		count++
	}
	require.Equal(t, 2*keyCount, count)
}
