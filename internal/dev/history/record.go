package history

import (
	"fmt"
	"iter"
	"math"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
)

// WriteID identifies one write request of a run, from 1. The keys of a transaction share it.
type WriteID uint64

// CorruptValue is the WriteID of a value that no write of the run has.
const CorruptValue WriteID = math.MaxUint64

// Kind is the type of an operation on one key.
type Kind uint8

// The kinds.
const (
	KindGet Kind = iota
	KindPut
	KindDelete
	// KindReadBack is a get that was sent after all writes had ended.
	KindReadBack
	// KindAdd adds WriteID.ComputeAmount to a counter. It has OutcomeConditionFailed below CounterMinimum.
	KindAdd
	kindCount
)

func (k Kind) String() string { return [...]string{"get", "put", "delete", "read-back", "add"}[k] }

// IsWrite reports whether the operation can change its key.
func (k Kind) IsWrite() bool { return k == KindPut || k == KindDelete || k == KindAdd }

// Outcome is how an operation ended.
type Outcome uint8

// The outcomes. A get of an absent key has OutcomeOK and version zero.
const (
	OutcomeOK Outcome = iota
	OutcomeConditionFailed
	OutcomeNotApplied
	OutcomeUnknown
	outcomeCount
)

func (o Outcome) String() string {
	return [...]string{"ok", "condition-failed", "not-applied", "outcome-unknown"}[o]
}

// Record is one completed operation on one key. It holds no pointer, so the garbage collector does not
// scan a History.
type Record struct {
	Key KeyID
	// Write is the ID of this write, or of the write whose value a get returned.
	Write WriteID
	// Call and Return are monotonic times since the start of the run.
	Call, Return time.Duration
	// Version is the version written or read, or the current version when a condition failed.
	Version base.Version
	// Expected is the version that a Conditional write requires. Zero requires absence. See also SetCounter.
	Expected base.Version
	StateID  base.StateID
	// Generation is the cluster's generation when the operation returned.
	Generation  base.Generation
	Kind        Kind
	Outcome     Outcome
	Conditional bool
	// BothSites is the acknowledgment's flag. With a failed condition, it means that no promotion can apply
	// an earlier attempt of the write.
	BothSites bool
}

// IsAcknowledgedWrite reports whether the record is a write that succeeded.
func (r *Record) IsAcknowledgedWrite() bool { return r.Kind.IsWrite() && r.Outcome == OutcomeOK }

func (r *Record) String() string {
	text := fmt.Sprintf("%s write_id=%d", r.Kind, r.Write)
	if r.Write == CorruptValue {
		text = fmt.Sprintf("%s of a corrupt value", r.Kind)
	}
	if r.Kind == KindAdd {
		text += fmt.Sprintf(" amount=%d", r.Write.ComputeAmount())
	}
	if r.Key.GetClass() == ClassBalance {
		text += fmt.Sprintf(" counter=%d", r.GetCounter())
	}
	if r.Conditional {
		text += fmt.Sprintf(" if_version=%d", r.Expected)
	}
	return fmt.Sprintf("[%s: %s version=%d state_id=%d call=%s return=%s]",
		text, r.Outcome, r.Version, r.StateID, r.Call, r.Return)
}

// chunkRecordCount keeps Append's allocations small, so that it never pauses a run to copy or clear memory.
const chunkRecordCount = 4096

// History is the list of the operations of one run. It is not safe for concurrent modification.
type History struct {
	Dataset Dataset
	chunks  [][]Record
}

// Append adds a record.
func (h *History) Append(record Record) {
	if len(h.chunks) == 0 || len(h.chunks[len(h.chunks)-1]) == cap(h.chunks[len(h.chunks)-1]) {
		h.chunks = append(h.chunks, make([]Record, 0, chunkRecordCount))
	}
	last := &h.chunks[len(h.chunks)-1]
	*last = append(*last, record)
}

// Fork returns a History that shares the present records. Appending to either does not affect the other.
func (h *History) Fork() *History {
	fork := &History{Dataset: h.Dataset}
	for _, chunk := range h.chunks {
		fork.chunks = append(fork.chunks, chunk[:len(chunk):len(chunk)])
	}
	return fork
}

// GetRecordCount returns the number of records.
func (h *History) GetRecordCount() (count int) {
	for _, chunk := range h.chunks {
		count += len(chunk)
	}
	return count
}

// IterateRecords yields the records in the order of Append.
func (h *History) IterateRecords() iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for _, chunk := range h.chunks {
			for index := range chunk {
				if !yield(&chunk[index]) {
					return
				}
			}
		}
	}
}
