package transaction

import (
	"bytes"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
)

// Lock is what one Part needs of one key.
type Lock struct {
	Key []byte
	// IsWritten is unset if the key has only conditions.
	IsWritten bool
	// IsShared is set if the key has only additions. Their sum is Delta, and all succeed if and only if the value before the
	// first is from Min to Max. Any other Lock is exclusive.
	IsShared        bool
	Delta, Min, Max int64
	hasAddition     bool
	keyHash         uint64
}

// maxLinearSearchCount is the number of locks up to which ListLocks needs no map.
const maxLinearSearchCount = 8

// ListLocks returns one Lock for each distinct key of part. The keys alias those of part.
func ListLocks(part *command.Command) []Lock { return listLocksInto(nil, part) }

// listLocksInto uses the array of buffer.
func listLocksInto(buffer []Lock, part *command.Command) []Lock {
	list := lockList{locks: buffer[:0]}
	if count := len(part.Writes) + len(part.Conditions); count > maxLinearSearchCount {
		list.locks, list.indexByKey = make([]Lock, 0, count), make(map[string]int, count)
	}
	for index := range part.Writes {
		write := &part.Writes[index]
		lock := list.findLock(write.Key)
		lock.IsWritten, lock.hasAddition = true, lock.hasAddition || write.Add != nil
		lock.IsShared = lock.IsShared && write.Add != nil && lock.addAddition(write.Add)
	}
	for _, condition := range part.Conditions {
		list.findLock(condition.Key).IsShared = false
	}
	return list.locks
}

type lockList struct {
	locks      []Lock
	indexByKey map[string]int
}

func (l *lockList) findLock(key []byte) *Lock {
	index, isKnown := l.indexByKey[string(key)]
	if l.indexByKey == nil {
		index = slices.IndexFunc(l.locks, func(lock Lock) bool { return bytes.Equal(lock.Key, key) })
		isKnown = index >= 0
	}
	if !isKnown {
		index, l.locks = len(l.locks), append(l.locks, Lock{Key: key, IsShared: false, Min: math.MinInt64, Max: math.MaxInt64, keyHash: hashBytes(key)})
		if l.indexByKey != nil {
			l.indexByKey[string(key)] = index
		}
	}
	return &l.locks[index]
}

// addAddition fails if no value allows all additions, or if their sum overflows. An exclusive Lock then gives the exact result.
func (l *Lock) addAddition(addition *command.Addition) (isShared bool) {
	delta := l.Delta + addition.Amount
	if (delta < l.Delta) != (addition.Amount < 0) {
		return false
	}
	minimum, isMinimumClamped := subtractClamped(addition.Min, delta)
	maximum, isMaximumClamped := subtractClamped(addition.Max, delta)
	if isMinimumClamped && delta < 0 || isMaximumClamped && delta > 0 {
		return false
	}
	l.Delta, l.Min, l.Max = delta, max(l.Min, minimum), min(l.Max, maximum)
	return l.Min <= l.Max
}

// subtractClamped returns the 64-bit integer that is nearest to a-b.
func subtractClamped(a, b int64) (difference int64, isClamped bool) {
	switch difference = a - b; {
	case b > 0 && difference > a:
		return math.MinInt64, true
	case b < 0 && difference < a:
		return math.MaxInt64, true
	default:
		return difference, false
	}
}

// getLowerBound returns the lowest value of the key, before or after its additions, with which they succeed.
func (l *Lock) getLowerBound() int64 { return l.Min + min(l.Delta, 0) }

// getUpperBound returns the highest such value.
func (l *Lock) getUpperBound() int64 { return l.Max + max(l.Delta, 0) }

// KeyLocks are the locks of all intents on one key.
type KeyLocks struct {
	// Holders are in the order in which the Table received them. Except during an undo, they all share the key, or
	// there is only one.
	Holders []*Intent
	// IsShared is set if the Lock of each holder has it, and IsWritten if that of any.
	IsShared, IsWritten      bool
	sharedCount, writerCount int
	// debitSum and creditSum add the negative and the positive deltas. They may wrap, but their sums with the value do not.
	debitSum, creditSum      int64
	lowerBounds, upperBounds multiset[int64]
	key                      []byte
	// These are the first arrays of the lists, because most keys never have a second holder.
	firstHolder                      [1]*Intent
	firstLowerBound, firstUpperBound [1]multisetElement[int64]
}

func newKeyLocks(key []byte) *KeyLocks {
	k := &KeyLocks{key: key}
	k.Holders, k.lowerBounds, k.upperBounds = k.firstHolder[:0], k.firstLowerBound[:0], k.firstUpperBound[:0]
	return k
}

// Admission is the result of KeyLocks.AdmitAddition.
type Admission uint8

const (
	// AdmissionGranted means that the additions of all holders, and the new one, succeed in every subset and order.
	AdmissionGranted Admission = iota + 1
	// AdmissionDenied means that the new addition fails after every subset of the holders.
	AdmissionDenied
	// AdmissionUncertain means that it must wait.
	AdmissionUncertain
)

// AdmitAddition applies the escrow rule to a shared lock, on a key with value. k is shared, or nil for a key without intents.
// With AdmissionDenied, lock fails on failingValue, which is the reachable value that is nearest to its range.
func (k *KeyLocks) AdmitAddition(lock *Lock, value int64) (_ Admission, failingValue int64) {
	low, high, lowerBound, upperBound := value, value, int64(math.MinInt64), int64(math.MaxInt64)
	if k != nil {
		low, high, lowerBound, upperBound = value+k.debitSum, value+k.creditSum, k.lowerBounds.getMax(), k.upperBounds.getMin()
	}
	switch {
	case high < lock.Min:
		return AdmissionDenied, high
	case low > lock.Max:
		return AdmissionDenied, low
	case low < lock.Min || high > lock.Max:
		return AdmissionUncertain, 0
	case low+min(lock.Delta, 0) < lowerBound || high+max(lock.Delta, 0) > upperBound:
		return AdmissionUncertain, 0
	default:
		return AdmissionGranted, 0
	}
}

func (k *KeyLocks) addHolder(intent *Intent, lock *Lock) {
	k.Holders = append(k.Holders, intent)
	k.countHolder(lock, 1)
	if lock.IsShared {
		k.debitSum, k.creditSum = k.debitSum+min(lock.Delta, 0), k.creditSum+max(lock.Delta, 0)
		k.lowerBounds.addValue(lock.getLowerBound())
		k.upperBounds.addValue(lock.getUpperBound())
	}
}

func (k *KeyLocks) countHolder(lock *Lock, change int) {
	if lock.IsShared {
		k.sharedCount += change
	}
	if lock.IsWritten {
		k.writerCount += change
	}
	k.IsShared, k.IsWritten = k.sharedCount == len(k.Holders), k.writerCount > 0
}

// removeHolder moves only the older holders, because intents mostly end in the order of their prepares.
func (k *KeyLocks) removeHolder(intent *Intent, lock *Lock) {
	copy(k.Holders[1:], k.Holders[:slices.Index(k.Holders, intent)])
	k.Holders[0], k.Holders = nil, k.Holders[1:]
	k.countHolder(lock, -1)
	if lock.IsShared {
		k.debitSum, k.creditSum = k.debitSum-min(lock.Delta, 0), k.creditSum-max(lock.Delta, 0)
		k.lowerBounds.removeValue(lock.getLowerBound())
		k.upperBounds.removeValue(lock.getUpperBound())
	}
}
