package reapply

import (
	"crypto/sha256"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// Record is the stored form of each type in this file. It is the same since cluster version 2, because a shard can have
// millions, and one log entry could not convert them.
type Record struct {
	// Transaction is the version of the one that stored the record.
	Transaction base.Version
	Payload     uint64
	// Epoch is set by the RecordStore. An undo deletes the records from its target on.
	Epoch base.Epoch
	// IsPermanent makes the RecordStore store no Epoch.
	IsPermanent bool
}

// RecordReader reads the records of one shard.
type RecordReader interface {
	LoadRecord(id []byte) (record Record, isFound bool, err error)
}

// RecordStore holds the records of one shard.
type RecordStore interface {
	RecordReader
	StoreRecord(id []byte, record Record)
	DeleteRecord(id []byte)
}

// RecordClass is a set of the classes of records. A salvage can tell which ones a damaged range may include.
type RecordClass uint8

const (
	// ShardRecords concern no single key. Their IDs start with MakeShardPrefix.
	ShardRecords RecordClass = 1 << iota
	// KeyRecords are the other ones whose IDs start with MakeGenerationPrefix.
	KeyRecords
	// AllRecords has both classes.
	AllRecords = ShardRecords | KeyRecords
)

// MakeGenerationPrefix returns the start of the ID of each record for the exports of generation.
func MakeGenerationPrefix(generation base.Generation) []byte {
	return codec.AppendUvarint(nil, generation)
}

// MakeShardPrefix returns the start of the IDs of the ShardRecords of generation.
func MakeShardPrefix(generation base.Generation) []byte { return makeKeyPrefix(generation, nil) }

func makeKeyPrefix(generation base.Generation, key []byte) []byte {
	hash := sha256.Sum256(key)
	return append(MakeGenerationPrefix(generation), hash[:]...)
}

// recordSet accesses the records of one generation. It reads none of a class that was never stored.
type recordSet struct {
	store      RecordStore
	state      *State
	generation base.Generation
}

func (s recordSet) hasRecords(class RecordClass) bool {
	progress := s.state.FindProgress(s.generation)
	return progress != nil && progress.StoredRecords&class != 0
}

func (s recordSet) loadKeyRecord(key []byte, suffix string) (Record, bool, error) {
	if !s.hasRecords(KeyRecords) {
		return Record{}, false, nil
	}
	return s.store.LoadRecord(append(makeKeyPrefix(s.generation, key), suffix...))
}

func (s recordSet) storeKeyRecord(key []byte, suffix string, record Record) {
	s.state.MarkStored(s.generation, KeyRecords)
	s.store.StoreRecord(append(makeKeyPrefix(s.generation, key), suffix...), record)
}

func (s recordSet) loadShardRecord(suffix []byte) (Record, bool, error) {
	if !s.hasRecords(ShardRecords) {
		return Record{}, false, nil
	}
	return s.store.LoadRecord(append(MakeShardPrefix(s.generation), suffix...))
}

func (s recordSet) storeShardRecord(suffix []byte, record Record) {
	s.state.MarkStored(s.generation, ShardRecords)
	s.store.StoreRecord(append(MakeShardPrefix(s.generation), suffix...), record)
}

// keyMark is a fact about a key that has no further data. Its value ends the ID of its record.
type keyMark string

const (
	// markLaterDelete: a client's transaction in the export of the next promotion has done so.
	markLaterDelete keyMark = "\x08"
	// markLaterCondition: such a transaction had a condition on the key.
	markLaterCondition keyMark = "\x09"
	// markEarlierAbsence: a transaction in the export of the previous promotion required the key to be absent.
	markEarlierAbsence keyMark = "\x0c"
	// markLaterRejection: the key is a request ID that the export of the next promotion lists as rejected.
	markLaterRejection keyMark = "\x10"
	// markInstalled: the key is an encoded command.TransactionID that the other export has installed.
	markInstalled keyMark = "\x11"
)

func (s recordSet) findMark(key []byte, mark keyMark) (bool, error) {
	_, isFound, err := s.loadKeyRecord(key, string(mark))
	return isFound, err
}

func (s recordSet) storeMark(key []byte, mark keyMark, transaction base.Version) {
	s.storeKeyRecord(key, string(mark), Record{Transaction: transaction})
}

// makeAbsenceID names the record which says that a transaction with LastDiverged has deleted key, given it a ttl, or has had
// a conflict instead of creating it. Its loss can only add a conflict, so Progress.StoredRecords omits it.
func (s recordSet) makeAbsenceID(key []byte) []byte {
	return append(makeKeyPrefix(s.generation, key), 0)
}

func (s recordSet) findReappliedAbsence(key []byte) (bool, error) {
	_, isFound, err := s.store.LoadRecord(s.makeAbsenceID(key))
	return isFound, err
}

func (s recordSet) storeReappliedAbsence(key []byte, transaction base.Version) {
	s.store.StoreRecord(s.makeAbsenceID(key), Record{Transaction: transaction})
}

// keyConflict is the first conflict of a transaction that writes a key. The zero value is none.
type keyConflict struct {
	transaction base.Version
	status      command.Status
	// hasOnlyDeltas is set if every transaction with a conflict only added to the key. No commutative write depends on those.
	hasOnlyDeltas bool
}

func (s recordSet) loadKeyConflict(key []byte) (keyConflict, error) {
	record, _, err := s.loadKeyRecord(key, "")
	return keyConflict{record.Transaction, command.Status(record.Payload), record.Payload>>statusBitCount != 0}, err
}

func (s recordSet) storeKeyConflict(key []byte, conflict keyConflict) {
	record := Record{Transaction: conflict.transaction, Payload: uint64(conflict.status), IsPermanent: true}
	if conflict.hasOnlyDeltas {
		record.Payload |= 1 << statusBitCount
	}
	s.storeKeyRecord(key, "", record)
}

// overlapSuffix ends the ID of an overlap: the version that the export of another promotion gave a key. It is deleted once
// this export reaches the same write.
const overlapSuffix = "\x06"

// loadOverlap returns zero if there is none.
func (s recordSet) loadOverlap(key []byte) (base.Version, error) {
	record, _, err := s.loadKeyRecord(key, overlapSuffix)
	return base.Version(record.Payload), err
}

func (s recordSet) storeOverlap(write *command.ExportedWrite, transaction base.Version) {
	s.storeKeyRecord(write.Key, overlapSuffix, Record{Transaction: transaction, Payload: uint64(write.Version)})
}

func (s recordSet) deleteOverlap(key []byte) {
	s.store.DeleteRecord(append(makeKeyPrefix(s.generation, key), overlapSuffix...))
}

// conflict is the reason for which a transaction is not installed. The zero value is none.
type conflict struct {
	status command.Status
	// writeIndex is that of the write or condition which status concerns, if it concerns one.
	writeIndex int
}

func (c conflict) isSet() bool { return c.status != 0 }

// statusBitCount is the size of the status in the Payload of a conflict. The writeIndex has the higher bits.
const statusBitCount = 8

func makeConflictSuffix(transaction base.Version) []byte {
	const lastTypeByte = 0x0f // Each other suffix starts with a lower byte.
	if transaction <= lastTypeByte {
		return []byte{lastTypeByte, byte(transaction)}
	}
	return append(codec.AppendUvarint(nil, transaction), 0)
}

func (s recordSet) loadConflict(transaction base.Version) (conflict, error) {
	record, _, err := s.loadShardRecord(makeConflictSuffix(transaction))
	return conflict{command.Status(record.Payload), int(record.Payload >> statusBitCount)}, err
}

func (s recordSet) storeConflict(transaction base.Version, c conflict) {
	payload := uint64(c.writeIndex)<<statusBitCount | uint64(c.status)
	s.storeShardRecord(makeConflictSuffix(transaction), Record{Transaction: transaction, Payload: payload, IsPermanent: true})
}

// passedRange has the versions between after and before, exclusively, which the position has passed in one step. Another
// export can have a transaction at each of them. The ranges of a generation have consecutive indexes, in ascending order.
type passedRange struct {
	after, before base.Version
	// isAbsent is set if the shard lacks those transactions. Only cluster version 4 stored other ranges.
	isAbsent bool
}

func makeRangeSuffix(index int) []byte { return codec.AppendUvarint([]byte{0x0b}, index) }

// searchRanges returns the first range that ends after version, and its index. Without one, it returns the zero value and
// the number of ranges.
func (s recordSet) searchRanges(version base.Version) (found passedRange, index int, _ error) {
	for stride := 1; ; {
		record, isFound, err := s.loadShardRecord(makeRangeSuffix(index + stride - 1))
		switch {
		case err != nil:
			return passedRange{}, 0, err
		case isFound && record.Transaction <= version:
			index, stride = index+stride, 2*stride
		case stride > 1:
			stride = 1
		default:
			return passedRange{base.Version(record.Payload >> 1), record.Transaction, record.Payload&1 != 0}, index, nil
		}
	}
}

func (s recordSet) storeAbsentRange(index int, after, before base.Version) {
	s.storeShardRecord(makeRangeSuffix(index), Record{Transaction: before, Payload: uint64(after)<<1 | 1, IsPermanent: true})
}
