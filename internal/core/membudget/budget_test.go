package membudget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverdraftRefusesReservationsUntilItIsReleased(t *testing.T) {
	budget := New(4 * UnreservedSize)
	reservation := &Reservation{Budget: budget}
	budget.Overdraw(5 * UnreservedSize)
	require.EqualValues(t, UnreservedSize, budget.GetOverdraft())
	require.True(t, reservation.TryAdd(UnreservedSize))
	require.False(t, reservation.TryAdd(1))
	budget.Release(5 * UnreservedSize)
	require.True(t, reservation.TryAdd(3*UnreservedSize))
	require.False(t, budget.TryAcquire(1))
	require.True(t, reservation.TryAdd(-UnreservedSize))
	reservation.ReleaseAll()
	require.True(t, budget.TryAcquire(4*UnreservedSize))
}

func TestSharesLeaveMemoryToRequests(t *testing.T) {
	budget := New(1000)
	require.False(t, budget.IsInUse())
	first := budget.OpenShare()
	require.True(t, budget.IsInUse())
	require.Equal(t, 500, first.GetTargetSize())
	first.Add(400)
	second := budget.OpenShare()
	require.Equal(t, 500, first.GetTargetSize(), "an empty share must not lower the target")
	require.Equal(t, 100, second.GetTargetSize())
	second.Add(1)
	require.Equal(t, 250, first.GetTargetSize())
	second.Add(299)
	require.True(t, second.CanGrow(50))
	require.False(t, second.CanGrow(51))
	require.True(t, first.CanGrow(175), "the largest share must be able to finish")
	require.False(t, first.CanGrow(176), "requests must keep an eighth of the capacity")

	first.Close()
	first.Add(-400)
	second.Close()
	require.True(t, budget.TryAcquire(1000))
	require.False(t, budget.TryAcquire(1))
}

func TestStalledSharesAdmitOneWaiterPerTimeout(t *testing.T) {
	budget := New(1000)
	first, second := budget.OpenShare(), budget.OpenShare()
	for range maxActiveCount {
		require.True(t, first.TryAdmit(1))
		budget.OpenShare().Add(1)
	}
	require.False(t, first.TryAdmit(1))
	require.False(t, second.TryAdmit(1))
	require.True(t, first.TryAdmit(1+admissionTimeout))
	require.False(t, second.TryAdmit(1+admissionTimeout))
	require.True(t, second.TryAdmit(1+2*admissionTimeout))
}

func TestPinnedSharesLeaveMemoryAndSlotsToOthers(t *testing.T) {
	budget := New(1000)
	openShare := func(size int) *Share {
		share := budget.OpenShare()
		share.Add(size)
		return share
	}
	first, second, third := openShare(400), openShare(150), openShare(400)
	require.True(t, first.TryPin())
	for _, share := range []*Share{second, third} {
		require.False(t, share.TryPin())
		share.Add(1 - share.size)
		share.SetSlow(true)
		require.False(t, share.TryPin(), "it would grow to its earlier size")
	}
	fast := openShare(100)
	require.True(t, fast.CanGrow(350), "the largest share that is not pinned must be able to finish")
	require.True(t, openShare(1).TryAdmit(1))
	require.False(t, openShare(0).TryAdmit(1), "the memory that is not pinned has two slots")
	first.SetPinned(false)
	require.True(t, second.TryPin())
	require.False(t, third.TryPin())
}

func TestShareWithRefusedPinYieldsItsSlot(t *testing.T) {
	budget := New(1000)
	pinned, refused, active, waiting := budget.OpenShare(), budget.OpenShare(), budget.OpenShare(), budget.OpenShare()
	pinned.Add(500)
	pinned.SetPinned(true)
	refused.Add(100)
	refused.SetSlow(true)
	require.False(t, refused.TryPin())
	active.Add(100)
	require.False(t, waiting.TryAdmit(1))
	active.Close()
	require.False(t, refused.TryAdmit(2))
	require.True(t, waiting.TryAdmit(3))
	require.True(t, refused.TryAdmit(4))
}
