package engine

import (
	"errors"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// ErrCorrupt reports damage in the applied state. It fails only the call that returns it.
var ErrCorrupt = errors.New("applied state is corrupt")

// Reader reads an ordered key space. It is safe for concurrent use.
type Reader interface {
	// Get appends the value of key to buffer.
	Get(key, buffer []byte) (value []byte, found bool, err error)
	// GetRecord returns the record of key in the array of buffer. Unlike Get, it reads no separated body.
	GetRecord(key, buffer []byte) (Record, error)
	// ScanRecords visits a consistent view of the keys from start up to but excluding end, until visit returns false.
	ScanRecords(start, end []byte, visit func(Cursor) bool) error
}

// WaitHook is called, with no lock held, before an operation that may wait for the disk or take long. It may be nil.
type WaitHook func()

// Call calls h unless it is nil.
func (h WaitHook) Call() {
	if h != nil {
		h()
	}
}

// Cursor is the position of a scan. It and its results are valid until the visit function returns.
type Cursor interface {
	GetKey() []byte
	GetRecord() Record
	// ReadValue returns the header and the body. An error does not end the scan.
	ReadValue() ([]byte, error)
	// ReadBodies appends the bodies of a list from position start up to but excluding end, as far as it has them. With an
	// error it has appended those before the damage. It appends nothing for any other record.
	ReadBodies(buffer []byte, start, end int) ([]byte, error)
	// SkipTo allows the scan to omit the keys below key, which is a higher one of the same Kind.
	SkipTo(key []byte)
	// SkipOtherEpochs allows the scan to omit the records whose Lifetime lacks epoch. It may then also visit deleted
	// records with such a Lifetime, whose values must not be read.
	SkipOtherEpochs(epoch base.Epoch)
}

// View is a Reader of the state at one instant. While it is open, the engine keeps the files of that state.
type View interface {
	Reader
	Close() error
}

// ShardView is a View of one shard.
type ShardView interface {
	View
	// AllowRevocation subjects the view to Conditions.ViewLimit. Any later read may fail with ErrViewRevoked.
	AllowRevocation()
}

// Writer collects changes, which take effect in order. It copies its arguments.
type Writer interface {
	// Set stores the concatenation of header and body. If the Kind of key separates values, a large body is stored
	// outside the index, and header must then be shorter than 256 bytes.
	Set(key, header, body []byte)
	Delete(key []byte)
	// DeleteRange also removes any damage within the range.
	DeleteRange(start, end []byte)
}

// WriteBatch is a Writer for an Engine.
type WriteBatch interface {
	Writer
	// SetLogged is Set for a body that is a part of a log entry of the key's shard. The body is not written again.
	SetLogged(key, header, body []byte, origin Origin)
	// SetList stores header as the value of key, and bodies for Cursor.ReadBodies. It copies neither bodies nor their data,
	// which must not change any more. Their memory does not count towards a flush, so the caller must request one.
	SetList(key, header []byte, bodies []ListedBody)
	// SetRecord gives key the value of record without reading its body. record must be no list, and that of a key of the same shard,
	// which no other batch has changed between the call of GetRecord and the Commit of this batch.
	SetRecord(key []byte, record Record)
	// FindChange reports whether an uncommitted change affects key, and returns the record that it leaves.
	FindChange(key []byte) (record Record, isChanged bool)
	// GetSize returns the bytes of the keys and records of the uncommitted changes.
	GetSize() int
	// DeferRecord makes a change of record part of the batch. Only DeleteRange may change its key in another way.
	DeferRecord(record DeferredRecord)
	// SetWaitHook applies to the later calls of Commit.
	SetWaitHook(beforeWait WaitHook)
	// Commit makes the changes visible atomically, but not durable, and empties the WriteBatch.
	Commit() error
}

// Engine is an ordered key-value store. After a crash it holds a prefix of the committed batches.
type Engine interface {
	Base
	Maintainer
	// MarkPossibleKeys sets isPossible[i] unless keys[i] is certainly absent. The keys have one Kind. It does no I/O,
	// and its cache misses overlap, so it is much cheaper than a Get of each key.
	MarkPossibleKeys(keys [][]byte, isPossible []bool)
	// CollectRecords adds the results of GetRecord to records, for the keys that are readable and that the write buffer
	// does not change. Sorted keys share the reads of their blocks.
	CollectRecords(keys [][]byte, records *ChangeList)
	NewWriteBatch() WriteBatch
	// NewHookedReader returns a reader of the current state whose reads call beforeWait. It bypasses the methods of a
	// type that embeds the Engine.
	NewHookedReader(beforeWait WaitHook) Base
	// OpenView returns a View in which only the keys of shard may be read. It may stay open for a long time.
	OpenView(shard base.ShardID) ShardView
	// OpenReadSession returns a View of all shards, for one goroutine and a short time. Its gets may see later batches,
	// and it may lack changes of a DeferredRecord. Its scans are cheaper if each range follows the previous one closely.
	// A caller with many reads overlaps their waits for the disk by repeating those that fail with ErrNotCached.
	OpenReadSession(mayWait WaitPolicy) View
	// EstimateSize returns the approximate size of the flushed records and values of a range, whose bounds have at most one
	// byte after the shard. It does no I/O.
	EstimateSize(start, end []byte) int64
	// GetUsage does no I/O.
	GetUsage() Usage
	// StartReadGeneration is disk.ReadMonitor.StartGeneration for the files of the engine.
	StartReadGeneration() bool
	// Flush makes every batch that was committed before the call durable.
	Flush() error
	// TakeDamage does no I/O. It returns each of Damage.Keys and Damage.RecoveredRanges once, and Damage.Ranges until
	// their deletion is flushed or RecheckDamagedRanges has read them.
	TakeDamage() Damage
	// RecheckDamagedRanges reads the blocks of Damage.Ranges again, and returns the ranges that are still unreadable.
	RecheckDamagedRanges() RangeSet
	// ListIntactKeys returns the sorted keys of a range that have a record outside unreadable blocks, even a replaced one.
	// A scan of the range may fail, but a Get of such a key succeeds unless the key may be in an unreadable block too.
	ListIntactKeys(searched KeyRange) ([][]byte, error)
	// NoteEntries tells the engine where the log has durably stored entries. It does no I/O.
	NoteEntries(segment wal.SegmentNumber, entries []LoggedEntry)
	// AdoptSegments makes the engine the owner of the segments that log has released. It does no I/O.
	AdoptSegments(log *wal.Log)
	// Close does not flush. No other call may be in progress.
	Close() error
}

// Damage is what reads, merges, the cleaner and the scrub have found to be unreadable.
type Damage struct {
	// Keys have unreadable values. Overwriting or deleting such a key removes the damage.
	Keys [][]byte
	// Ranges have unreadable keys. They are sorted and disjoint.
	Ranges []KeyRange
	// RecoveredRanges were in Ranges until RecheckDamagedRanges has read their blocks.
	RecoveredRanges []KeyRange
	// FileCount is the number of damaged files since the engine was opened, including those that are gone.
	FileCount int
}

// Usage describes the files of an Engine.
type Usage struct {
	// FileSize is the size of the tables, the value files and the retained log segments.
	FileSize int64
	// CompactionDebt estimates the bytes that the merges and the cleaning that are due must read.
	CompactionDebt int64
	// RunCount is the highest number of runs that a lookup may have to test.
	RunCount int
}

// ScanValues is Reader.ScanRecords for a caller that needs every value. It ends at the first error.
func ScanValues(reader Reader, start, end []byte, visit func(key, value []byte) (proceed bool, err error)) error {
	return ScanUntilError(reader, start, end, func(cursor Cursor) (bool, error) {
		value, err := cursor.ReadValue()
		if err != nil {
			return false, err
		}
		return visit(cursor.GetKey(), value)
	})
}

// ScanUntilError is Reader.ScanRecords with a visit function that may fail.
func ScanUntilError(reader Reader, start, end []byte, visit func(Cursor) (proceed bool, err error)) error {
	var visitErr error
	err := reader.ScanRecords(start, end, func(cursor Cursor) (proceed bool) {
		proceed, visitErr = visit(cursor)
		return proceed && visitErr == nil
	})
	if err != nil {
		return err
	}
	return visitErr
}

// FindUnreadableValues returns their keys. It fails with ErrCorrupt if a key in the range is itself unreadable.
func FindUnreadableValues(reader Reader, searched KeyRange) (keys [][]byte, err error) {
	err = ScanUntilError(reader, searched.Start, searched.End, func(cursor Cursor) (bool, error) {
		err := VerifyValue(cursor)
		if errors.Is(err, ErrCorrupt) {
			keys, err = append(keys, append([]byte(nil), cursor.GetKey()...)), nil
		}
		return true, err
	})
	return keys, err
}
