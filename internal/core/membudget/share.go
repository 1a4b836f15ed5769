package membudget

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// maxActiveCount is the number of non-empty shares up to which TryAdmit succeeds at once. Slow ones do not count, and
	// pinned ones only by their size.
	maxActiveCount = 4
	// After admissionTimeout without any admission, one Share is admitted beyond maxActiveCount, because the others may be stalled.
	admissionTimeout = 10 * time.Second
)

// Share is the memory of a long-running reader. All shares together aim at half of the Budget, and stop growing at three
// quarters, or the largest at seven eighths. The rest is for requests. It is safe for concurrent use. A nil Share has no limit.
type Share struct {
	budget   *Budget
	size     int
	isClosed bool
	// isSlow and isPinned are the arguments of SetSlow and SetPinned.
	isSlow, isPinned bool
	// refusedSize is the highest size at a failed TryPin since the last SetPinned(false). The owner will grow to it again.
	refusedSize int
	// refusedSince is the time of the first failed TryAdmit since the last admission of any Share, or zero.
	refusedSince time.Duration
}

// OpenShare returns an empty Share, which the caller must close.
func (b *Budget) OpenShare() *Share {
	if b == nil {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	share := &Share{budget: b}
	b.shares = append(b.shares, share)
	return share
}

// IsInUse reports whether b has a Share, or charges above a sixteenth of its capacity.
func (b *Budget) IsInUse() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.shares) > 0 || b.usedSize.Load() > b.capacity/16
}

// Close releases all bytes of s. Later calls of Add have no effect.
func (s *Share) Close() {
	if s == nil {
		return
	}
	s.budget.mutex.Lock()
	defer s.budget.mutex.Unlock()
	s.budget.shares = slices.DeleteFunc(s.budget.shares, func(share *Share) bool { return share == s })
	s.budget.Release(int64(s.size))
	s.size, s.isClosed = 0, true
}

// Add charges size bytes that the owner has allocated, or releases them if size is negative.
func (s *Share) Add(size int) {
	if s == nil {
		return
	}
	s.budget.mutex.Lock()
	defer s.budget.mutex.Unlock()
	if !s.isClosed {
		s.size += size
		s.budget.Overdraw(int64(size))
	}
}

// GetTargetSize returns the size at which the owner should aim now. It falls when other shares grow. Empty ones do not count.
func (s *Share) GetTargetSize() int {
	if s == nil {
		return math.MaxInt
	}
	s.budget.mutex.Lock()
	defer s.budget.mutex.Unlock()
	totalTarget := int(s.budget.capacity / 2)
	othersSize, activeCount := s.measureActiveShares()
	if s.isPinned { // It shrinks slowly, so it leaves memory to those that wait.
		activeCount = max(len(s.budget.shares), 1)
	}
	freeSize := int(s.budget.capacity-s.budget.usedSize.Load()) + s.size
	return max(min(totalTarget/activeCount, totalTarget-othersSize, freeSize), 0)
}

// measureActiveShares returns the size of the other shares, and the number of non-empty ones, which includes s. It needs the mutex.
func (s *Share) measureActiveShares() (othersSize, activeCount int) {
	for _, share := range s.budget.shares {
		if share != s && share.size > 0 {
			othersSize, activeCount = othersSize+share.size, activeCount+1
		}
	}
	return othersSize, activeCount + 1
}

// TryAdmit reports whether the owner should start work that is much slower with a small target size. Otherwise it
// should release its memory and call TryAdmit again. now is a reading of its own monotonic clock.
func (s *Share) TryAdmit(now time.Duration) bool {
	if s == nil {
		return true
	}
	s.budget.mutex.Lock()
	defer s.budget.mutex.Unlock()
	s.refusedSince = cmp.Or(s.refusedSince, now)
	activeCount, pinnedSize, totalLimit := 0, 0, int(s.budget.capacity/4*3)
	for _, share := range s.budget.shares {
		switch {
		case share.isPinned:
			pinnedSize += max(share.size, share.refusedSize)
		case share != s && share.size > 0 && !share.isSlow:
			activeCount++
		}
	}
	// The slots divide the memory that is not pinned, and each keeps about its size.
	isSlotFree := activeCount == 0 || activeCount*totalLimit+totalLimit/2 <= maxActiveCount*(totalLimit-pinnedSize)
	if s.refusedSize > 0 { // Its owner is probably slow, so it yields to those that TryPin has not refused.
		isSlotFree = isSlotFree && !slices.ContainsFunc(s.budget.shares, func(share *Share) bool { return share.refusedSize == 0 && share.refusedSince != 0 })
	}
	if !isSlotFree && now-s.refusedSince < admissionTimeout {
		return false
	}
	for _, share := range s.budget.shares {
		share.refusedSince = 0
	}
	return true
}

// SetSlow says whether the owner mostly waits for its consumer. No other Share then waits for it in TryAdmit.
func (s *Share) SetSlow(isSlow bool) {
	if s == nil {
		return
	}
	s.budget.mutex.Lock()
	defer s.budget.mutex.Unlock()
	s.isSlow = isSlow
}

// SetPinned says whether the owner cannot release its memory until a slow consumer has finished.
func (s *Share) SetPinned(isPinned bool) {
	if s == nil {
		return
	}
	s.budget.mutex.Lock()
	defer s.budget.mutex.Unlock()
	if s.isPinned = isPinned; !isPinned {
		s.refusedSize = 0
	}
}

// TryPin is SetPinned(true) if the pinned shares then have at most half of the Budget, or s is the only one. Otherwise the
// owner should release its memory and call TryPin again.
func (s *Share) TryPin() bool {
	if s == nil {
		return true
	}
	s.budget.mutex.Lock()
	defer s.budget.mutex.Unlock()
	size, othersSize := max(s.size, s.refusedSize), 0
	for _, share := range s.budget.shares {
		if share != s && share.isPinned {
			othersSize += max(share.size, share.refusedSize)
		}
	}
	if othersSize > 0 && othersSize+size > int(s.budget.capacity/2) {
		s.refusedSize = size
		return false
	}
	s.isPinned = true
	return true
}

// CanGrow reports whether the owner may allocate size more bytes. The largest Share has a higher limit, so that
// it finishes its work and releases its memory when the shares wait for each other. A pinned one releases nothing soon, so
// the largest of the others has that limit too.
func (s *Share) CanGrow(size int) bool {
	if s == nil {
		return true
	}
	s.budget.mutex.Lock()
	defer s.budget.mutex.Unlock()
	totalSize, totalLimit := size, s.budget.capacity/8*7
	for _, share := range s.budget.shares {
		if totalSize += share.size; share.size > s.size && (s.isPinned || !share.isPinned) {
			totalLimit = s.budget.capacity / 4 * 3
		}
	}
	return s.budget.usedSize.Load()+int64(size) <= s.budget.capacity && int64(totalSize) <= totalLimit
}
