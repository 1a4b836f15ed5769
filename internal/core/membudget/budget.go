// Package membudget accounts for the buffers that the clients and the commands of one server cause.
//
// A request takes a Reservation, and is refused if that does not fit. A feed or a backup works with any amount of memory
// above a minimum, and takes a Share, which tells it how much to use. A nil Budget has no limit.
package membudget

import (
	"context"
	"sync"
	"sync/atomic"
)

// UnreservedSize is the size up to which a Reservation is free, so that slow clients cannot deny small requests to others.
const UnreservedSize = 64 << 10

// Budget is a number of bytes. It is safe for concurrent use.
type Budget struct {
	capacity int64
	usedSize atomic.Int64

	mutex  sync.Mutex // Guards shares, and the size of each.
	shares []*Share
}

// New returns a Budget of capacity bytes.
func New(capacity int64) *Budget { return &Budget{capacity: capacity} }

// ContextKey is the key of the *Budget in the context of a request.
type ContextKey struct{}

// GetBudget returns the Budget of ctx, or nil.
func GetBudget(ctx context.Context) *Budget {
	budget, _ := ctx.Value(ContextKey{}).(*Budget)
	return budget
}

type overdraftKey struct{}

// AllowOverdraft returns a context whose reservations may exceed the capacity by size bytes.
func AllowOverdraft(ctx context.Context, size int64) context.Context {
	return context.WithValue(ctx, overdraftKey{}, size)
}

// TryAcquire charges size bytes if they are free, and reports whether they were.
func (b *Budget) TryAcquire(size int64) bool { return b.tryAcquireWithOverdraft(size, 0) }

func (b *Budget) tryAcquireWithOverdraft(size, maxOverdraft int64) bool {
	for b != nil {
		usedSize := b.usedSize.Load()
		if usedSize+size > b.capacity+maxOverdraft {
			return false
		}
		if b.usedSize.CompareAndSwap(usedSize, usedSize+size) {
			break
		}
	}
	return true
}

// Overdraw charges size bytes that are already allocated and cannot be dropped, also beyond the capacity.
func (b *Budget) Overdraw(size int64) {
	if b != nil {
		b.usedSize.Add(size)
	}
}

// Release returns size bytes.
func (b *Budget) Release(size int64) {
	if b != nil && b.usedSize.Add(-size) < 0 {
		panic("membudget: more bytes are released than were charged")
	}
}

// GetUsedSize returns the sum of the charges.
func (b *Budget) GetUsedSize() int64 { return b.usedSize.Load() }

// GetOverdraft returns the size by which the charges exceed the capacity, or zero.
func (b *Budget) GetOverdraft() int64 { return max(b.usedSize.Load()-b.capacity, 0) }

// Reservation is the memory of one request. It is safe for concurrent use.
type Reservation struct {
	Budget *Budget
	// maxOverdraft is the size of AllowOverdraft, or zero.
	maxOverdraft int64

	mutex sync.Mutex
	// size is charged once it exceeds UnreservedSize.
	size int64
}

// NewReservation returns an empty Reservation with the Budget and the overdraft of ctx.
func NewReservation(ctx context.Context) *Reservation {
	maxOverdraft, _ := ctx.Value(overdraftKey{}).(int64)
	return &Reservation{Budget: GetBudget(ctx), maxOverdraft: maxOverdraft}
}

func computeCharge(size int64) int64 {
	if size <= UnreservedSize {
		return 0
	}
	return size
}

// TryAdd reports whether size more bytes are free, and then charges them. A negative size releases bytes.
func (r *Reservation) TryAdd(size int64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch increase := computeCharge(r.size+size) - computeCharge(r.size); {
	case increase < 0:
		r.Budget.Release(-increase)
	case increase > 0 && !r.Budget.tryAcquireWithOverdraft(increase, r.maxOverdraft):
		return false
	}
	r.size += size
	return true
}

// ReleaseAll returns all bytes of r.
func (r *Reservation) ReleaseAll() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if charge := computeCharge(r.size); charge > 0 {
		r.Budget.Release(charge)
	}
	r.size = 0
}
