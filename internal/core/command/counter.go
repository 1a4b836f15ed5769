package command

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

const (
	// MaxAdditionCount bounds the Writes of one Command that have an Addition, and so the size of its Result.
	MaxAdditionCount = MaxOperationCount
	// Version4MaxAdditionCount replaces it below version.V5, whose binaries decode no larger Result.
	Version4MaxAdditionCount = 100
	// maxCounterTextSize is the size of the lowest 64-bit integer in decimal.
	maxCounterTextSize = 20
	counterSize        = 8
)

// Addition adds Amount to the decimal 64-bit integer that a key holds. An absent key counts as zero. Unless the sum
// is from Min to Max, inclusive, the whole Command writes nothing.
type Addition struct{ Amount, Min, Max int64 }

// ComputeSum returns the new value of a counter with StatusApplied, or else current with the reason.
func (a *Addition) ComputeSum(current int64) (int64, Status) {
	switch sum := current + a.Amount; {
	case (sum < current) != (a.Amount < 0):
		return current, StatusOverflow
	case sum < a.Min || sum > a.Max:
		return current, StatusOutOfBounds
	default:
		return sum, StatusApplied
	}
}

// GetBounds returns nil for a bound that every sum meets.
func (a *Addition) GetBounds() (minimum, maximum *int64) {
	if a.Min != math.MinInt64 {
		minimum = new(a.Min)
	}
	if a.Max != math.MaxInt64 {
		maximum = new(a.Max)
	}
	return minimum, maximum
}

// SumOrigin proves that a key has only been added to since some write. Only a shard that was promoted under version.V5 or
// later stores it. The zero value proves nothing.
type SumOrigin struct {
	// Version is that of the value that the first of those additions read or, with WasAbsent, of that addition. An addition
	// with a condition on its key counts as such a value.
	Version   base.Version
	WasAbsent bool
}

// ParseCounter accepts an optional sign and decimal digits, of at most maxCounterTextSize bytes together.
func ParseCounter(value []byte) (counter int64, isInteger bool) {
	if len(value) > maxCounterTextSize {
		return 0, false
	}
	counter, err := strconv.ParseInt(string(value), 10, 64)
	return counter, err == nil
}

// SetCounter turns w into the put of counter.
func (w *Write) SetCounter(counter int64) { w.Value, w.Add = strconv.AppendInt(nil, counter, 10), nil }

// CountAdditions returns the number of Writes with an Addition.
func (c *Command) CountAdditions() (count int) {
	for index := range c.Writes {
		if c.Writes[index].Add != nil {
			count++
		}
	}
	return count
}

// FindLastWrite returns the last of writes that has key, or nil.
func FindLastWrite(writes []Write, key []byte) *Write {
	for index := range slices.Backward(writes) {
		if bytes.Equal(writes[index].Key, key) {
			return &writes[index]
		}
	}
	return nil
}

func validateAddition(write *Write, index int) error {
	switch {
	case write.Delete || len(write.Value) > 0:
		return fmt.Errorf("%w: write index=%d has add together with a value or delete", ErrInvalid, index)
	case write.Add.Min > write.Add.Max:
		return fmt.Errorf("%w: write index=%d has min=%d above max=%d", ErrInvalid, index, write.Add.Min, write.Add.Max)
	default:
		return nil
	}
}

// Counters is a list of 64-bit integers. As a string it is immutable and keeps Result comparable.
type Counters string

// MakeCounters encodes values.
func MakeCounters(values ...int64) Counters {
	data := make([]byte, 0, 4*counterSize)
	for _, value := range values {
		data = codec.AppendUint64(data, value)
	}
	return Counters(data)
}

// ListValues is the inverse of MakeCounters. It returns nil for an empty list.
func (c Counters) ListValues() (values []int64) {
	for ; len(c) >= counterSize; c = c[counterSize:] {
		values = append(values, int64(binary.LittleEndian.Uint64([]byte(c[:counterSize]))))
	}
	return values
}

// IsAdditionFailure reports whether s means that an Addition was refused.
func (s Status) IsAdditionFailure() bool {
	return s == StatusOutOfBounds || s == StatusOverflow || s == StatusNotInteger
}

// HasCounterOutcome reports whether an Addition was evaluated for r, or r has the Parts that replace its Counters.
func (r *Result) HasCounterOutcome() bool {
	return r.Counters != "" || r.Parts != "" || r.Status.IsAdditionFailure()
}

// AppendCounterOutcome appends the Status and the Counters of a Result that HasCounterOutcome.
func (r *Result) AppendCounterOutcome(buffer []byte) []byte {
	if buffer = codec.AppendBytes(append(buffer, byte(r.Status)), r.Counters); r.Parts != "" {
		return codec.AppendBytes(buffer, r.Parts)
	}
	return buffer
}

// ReadCounterOutcome is the inverse of AppendCounterOutcome.
func (r *Result) ReadCounterOutcome(reader *codec.Reader) {
	r.Status, r.Counters = Status(reader.ReadUint8()), ReadCounters(reader)
	if r.Status == StatusApplied && r.Counters == "" {
		r.Parts = ReadParts(reader)
	}
	isApplied := r.Status == StatusApplied && r.HasCounterOutcome()
	if !isApplied && !r.Status.IsAdditionFailure() {
		reader.Fail()
	}
}

// ReadCounters reads Counters that codec.AppendBytes wrote.
func ReadCounters(reader *codec.Reader) Counters {
	data := reader.ReadBytes()
	if len(data)%counterSize != 0 || len(data) > MaxAdditionCount*counterSize {
		reader.Fail()
		return ""
	}
	return Counters(data)
}
