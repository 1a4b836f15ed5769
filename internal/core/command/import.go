package command

import (
	"cmp"
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// importFormat is the first byte of an encoded Command that has only Imports. Such a Command has no Writes, so
// ValidateRequest refuses it from a client.
const importFormat = 2

// The byte that follows the version of an encoded RequestRecord.
const (
	resultApplied = iota
	resultConditionFailed
	resultCounterOutcome
)

// pastEpochsBit is added to that byte if RequestRecord.PastEpochs follows the result, which it does only without an annotation.
const pastEpochsBit = 1 << 7

// presenceOfKeyLists replaces the Presence in the encoding of a ScopeRule with list IDs.
const presenceOfKeyLists = 3

// presenceOfOrigin marks an Origin, which is encoded among the rules of a Scope, with an empty prefix.
const presenceOfOrigin = 4

// presenceOfImport marks RequestRecord.IsImported in the same way.
const presenceOfImport = 5

// presenceOfPastEpochs marks RequestRecord.PastEpochs and RequestRecord.ReappliedVersion in the same way.
const presenceOfPastEpochs = 6

// The bits of the byte that follows IsFinished in an encoded Rewind.
const (
	inexactBit = 1 << iota
	invertedBit
	endVersionBit
	firstVersionBit
	generationBit
)

// RequestRecord is the first result of a request ID, as a backup holds it, or else a Rewind.
type RequestRecord struct {
	RequestID []byte
	// Fingerprint is the hash of the encoded Command that had RequestID.
	Fingerprint uint64
	// Result has StatusApplied, StatusConditionFailed or the failure of an Addition.
	Result Result
	// Epoch is that of the entry that produced Result. An import does not carry it.
	Epoch base.Epoch
	// Scope is empty unless a restore has imported the record without all keys of its shard.
	Scope Scope
	// Origins restricts the record to the keys that belong to all these shards.
	Origins []Origin
	// IsImported is set from version.V4 on if a restore has stored the record, and no client's command.
	IsImported bool
	// PastEpochs is empty unless a promotion has dropped the request.
	PastEpochs PastEpochs
	// ReappliedVersion, unless it is zero, is that of the entry that has put the request back. An export does not carry it.
	ReappliedVersion base.Version
	// Rewind, unless it is nil, replaces all fields but Epoch, PastEpochs and Result.Version. As a record it expires with the
	// request IDs that it covers, and is copied with them.
	Rewind *Rewind
}

// IsRestricted reports whether a restore has limited r to some keys. An export cannot express that.
func (r *RequestRecord) IsRestricted() bool { return len(r.Origins)+len(r.Scope) > 0 }

// GetEntryVersion returns the version of the entry that has executed the request in this shard, unless r.IsImported is set.
func (r *RequestRecord) GetEntryVersion() base.Version {
	return cmp.Or(r.ReappliedVersion, r.Result.Version)
}

// EncodeAnnotation returns the encoding of the fields of r from Scope on, which is empty if all are.
func (r *RequestRecord) EncodeAnnotation() []byte {
	if !r.IsRestricted() && r.Rewind == nil && !r.IsImported && r.PastEpochs == "" {
		return nil
	}
	ruleCount := len(r.Origins) + len(r.Scope) + min(len(r.PastEpochs), 1)
	buffer := codec.AppendUvarint(nil, ruleCount)
	if r.IsImported {
		buffer = append(codec.AppendBytes(codec.AppendUvarint(buffer[:0], ruleCount+1), []byte{}), presenceOfImport)
	}
	if r.PastEpochs != "" {
		buffer = append(codec.AppendBytes(buffer, []byte{}), presenceOfPastEpochs)
		buffer = codec.AppendUvarint(codec.AppendBytes(buffer, r.PastEpochs), r.ReappliedVersion)
	}
	for _, origin := range r.Origins {
		buffer = append(codec.AppendBytes(buffer, []byte{}), presenceOfOrigin)
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, origin.Shard), origin.ShardCount)
	}
	for _, rule := range r.Scope {
		if buffer = codec.AppendBytes(buffer, rule.Prefix); rule.hasKeyLists() {
			buffer = appendHashes(appendHashes(append(buffer, presenceOfKeyLists), rule.UnknownListIDs), rule.RemovedListIDs)
		} else {
			buffer = append(buffer, byte(rule.Presence))
		}
	}
	if r.Rewind != nil {
		buffer = r.Rewind.appendTo(buffer)
	}
	return buffer
}

// appendTo appends an encoding that no other data may follow.
func (r *Rewind) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendBytes(buffer, r.Prefix), r.First), r.End)
	if buffer = codec.AppendBool(codec.AppendBool(buffer, r.IsFinished), r.IsInexact); r.IsInverted {
		buffer[len(buffer)-1] |= invertedBit
	}
	flagsIndex := len(buffer) - 1
	if r.EndVersion != 0 {
		buffer[flagsIndex] |= endVersionBit
		buffer = codec.AppendUvarint(buffer, r.EndVersion)
	}
	if r.FirstVersion != 0 {
		buffer[flagsIndex] |= firstVersionBit
		buffer = codec.AppendUvarint(buffer, r.FirstVersion)
	}
	if r.Generation != 0 {
		buffer[flagsIndex] |= generationBit
		buffer = codec.AppendUvarint(buffer, r.Generation)
	}
	return appendBounds(appendHashes(buffer, r.KeptHashes), r.Bounds)
}

// readRewind reads all remaining bytes.
func readRewind(reader *codec.Reader) *Rewind {
	r := &Rewind{Prefix: reader.ReadBytes(), First: base.ReadEpoch(reader), End: base.ReadEpoch(reader), IsFinished: reader.ReadBool()}
	flags := reader.ReadBounded(inexactBit | invertedBit | endVersionBit | firstVersionBit | generationBit)
	if flags&endVersionBit != 0 {
		r.EndVersion = base.Version(reader.ReadUvarint())
	}
	if flags&firstVersionBit != 0 {
		r.FirstVersion = base.Version(reader.ReadUvarint())
	}
	if flags&generationBit != 0 {
		r.Generation = base.Generation(reader.ReadBounded(math.MaxUint32))
	}
	r.IsInexact, r.IsInverted, r.KeptHashes = flags&inexactBit != 0, flags&invertedBit != 0, readHashes(reader)
	for reader.GetRemaining() > 0 {
		r.Bounds = append(r.Bounds, reader.ReadBytes())
	}
	return r
}

func appendHashes(buffer []byte, hashes []uint64) []byte {
	buffer = codec.AppendUvarint(buffer, len(hashes))
	for _, hash := range hashes {
		buffer = codec.AppendUint64(buffer, hash)
	}
	return buffer
}

func readHashes(reader *codec.Reader) (hashes []uint64) {
	for range readOperationCount(reader) {
		hashes = append(hashes, reader.ReadUint64())
	}
	return hashes
}

func appendBounds(buffer []byte, bounds [][]byte) []byte {
	for _, bound := range bounds {
		buffer = codec.AppendBytes(buffer, bound)
	}
	return buffer
}

func readOrigin(reader *codec.Reader) Origin {
	shard, shardCount := reader.ReadUvarint(), reader.ReadUvarint()
	if shard >= shardCount || shardCount > math.MaxInt32 {
		reader.Fail()
	}
	return Origin{Shard: base.ShardID(shard), ShardCount: int(shardCount)}
}

// DecodeAnnotation is the inverse of EncodeAnnotation. The prefixes alias data.
func (r *RequestRecord) DecodeAnnotation(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	reader := codec.MakeReader(data)
	for range readOperationCount(&reader) {
		rule := ScopeRule{Prefix: reader.ReadBytes(), Presence: Presence(reader.ReadUint8())}
		if rule.Presence == presenceOfImport {
			r.IsImported = true
			continue
		}
		if rule.Presence == presenceOfPastEpochs {
			r.PastEpochs, r.ReappliedVersion = ReadPastEpochs(&reader), base.Version(reader.ReadUvarint())
			continue
		}
		if rule.Presence == presenceOfOrigin {
			r.Origins = append(r.Origins, readOrigin(&reader))
			continue
		}
		if rule.Presence == presenceOfKeyLists {
			rule.Presence, rule.UnknownListIDs, rule.RemovedListIDs = PresenceUnknown, readHashes(&reader), readHashes(&reader)
		} else if rule.Presence > PresenceRemoved {
			reader.Fail()
		}
		r.Scope = append(r.Scope, rule)
	}
	if reader.GetRemaining() > 0 {
		r.Rewind = readRewind(&reader)
	}
	return reader.Finish()
}

// GetSize returns the bytes of the fields of r that have a variable size.
func (r *RequestRecord) GetSize() int {
	return len(r.RequestID) + len(r.Result.Counters) + len(r.Result.Parts) + len(r.PastEpochs)
}

// AppendImport appends the encoding of a Command whose Imports are records.
func AppendImport(buffer []byte, records []RequestRecord) []byte {
	return appendRecords(append(buffer, importFormat), records, false)
}

func appendRecords(buffer []byte, records []RequestRecord, hasAnnotations bool) []byte {
	buffer = codec.AppendUvarint(buffer, len(records))
	for _, record := range records {
		buffer = codec.AppendUint64(codec.AppendBytes(buffer, record.RequestID), record.Fingerprint)
		buffer = codec.AppendUvarint(buffer, record.Result.Version)
		kindIndex := len(buffer)
		switch result := &record.Result; {
		case result.HasCounterOutcome():
			buffer = codec.AppendUvarint(append(buffer, resultCounterOutcome), result.FailedCondition)
			buffer = result.AppendCounterOutcome(buffer)
		case result.Status == StatusConditionFailed:
			buffer = codec.AppendUvarint(append(buffer, resultConditionFailed), result.FailedCondition)
		default:
			buffer = append(buffer, resultApplied)
		}
		if hasAnnotations {
			buffer = codec.AppendBytes(buffer, record.EncodeAnnotation())
		} else if record.PastEpochs != "" {
			buffer[kindIndex] |= pastEpochsBit
			buffer = codec.AppendBytes(buffer, record.PastEpochs)
		}
	}
	return buffer
}

func readImports(reader *codec.Reader) []RequestRecord { return readRecords(reader, false) }

func readRecords(reader *codec.Reader, hasAnnotations bool) []RequestRecord {
	records := make([]RequestRecord, readOperationCount(reader))
	for index := range records {
		record := RequestRecord{RequestID: reader.ReadBytes(), Fingerprint: reader.ReadUint64()}
		record.Result = Result{Status: StatusApplied, Version: base.Version(reader.ReadUvarint())}
		var failedCondition uint64
		flaggedKind := reader.ReadUint8()
		resultKind := flaggedKind &^ pastEpochsBit
		if resultKind != resultApplied {
			failedCondition = reader.ReadUvarint()
			record.Result.Status, record.Result.FailedCondition = StatusConditionFailed, int(failedCondition)
		}
		if resultKind == resultCounterOutcome {
			record.Result.ReadCounterOutcome(reader)
		}
		if flaggedKind&pastEpochsBit != 0 {
			record.PastEpochs = ReadPastEpochs(reader)
		}
		if hasAnnotations && record.DecodeAnnotation(reader.ReadBytes()) != nil {
			reader.Fail()
		}
		size := len(record.RequestID)
		if (size == 0) != (record.Rewind != nil) || size > MaxRequestIDSize || failedCondition >= MaxOperationCount {
			reader.Fail()
		}
		records[index] = record
	}
	return records
}
