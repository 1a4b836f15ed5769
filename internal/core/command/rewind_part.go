package command

import (
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// RewindDescriptor is the JobCommand.Descriptor of a JobRewind.
type RewindDescriptor struct {
	// Target is the epoch of the snapshot that a revert returns to. It is zero in a restore.
	Target base.Epoch
	// ShardCount is the number of shards that have a job with this ID.
	ShardCount int
}

// Encode returns the input of DecodeRewindDescriptor.
func (d RewindDescriptor) Encode() []byte {
	return codec.AppendUvarint(codec.AppendUvarint(nil, d.Target), d.ShardCount)
}

// DecodeRewindDescriptor is the inverse of RewindDescriptor.Encode.
func DecodeRewindDescriptor(data []byte) (RewindDescriptor, error) {
	reader := codec.MakeReader(data)
	descriptor := RewindDescriptor{Target: base.ReadEpoch(&reader), ShardCount: int(uint32(reader.ReadUvarint()))}
	return descriptor, reader.Finish()
}

// RewindPart is a part of a JobRewind. No two writes of a job have the same key.
type RewindPart struct {
	// ComparedEpoch is that of the snapshot from which the writes were computed. The snapshot must have the JobBegin.
	ComparedEpoch base.Epoch
	Writes        []RewindWrite
	// Requests are the request IDs of a backup. It is a conflict if a client has sent one of them since ComparedEpoch.
	Requests []RequestRecord
	// Rewinds apply to the request IDs of the shard. Those that cover an epoch are in the last part.
	Rewinds    []Rewind
	Superseded []SupersededRange
	// HasMultiTagKeys is set if multi-tag transactions may have written the restored keys.
	HasMultiTagKeys bool
}

// RewindWrite is a put or a delete. It is a conflict if its key has been written or deleted since RewindPart.ComparedEpoch.
type RewindWrite struct {
	Write
	// ReplacedVersion is that of Key at RewindPart.ComparedEpoch, or zero if Key was absent.
	ReplacedVersion base.Version
}

// SupersededRange says that a restore or a revert has decided the outcome of the writes of Generation to the keys with
// Prefix, before the epoch End or through the version Last. Each later Reapplication of such a write is a conflict.
type SupersededRange struct {
	Generation base.Generation
	Prefix     []byte
	End        base.Epoch
	Last       base.Version
	// ExemptHashes are like Rewind.KeptHashes. They add to those of an equal range of the same job.
	ExemptHashes []uint64
}

// SupersedeGeneration returns the range of a revert, which decides all writes of generation to the keys with prefix.
func SupersedeGeneration(generation base.Generation, prefix []byte) SupersededRange {
	return SupersededRange{Generation: generation, Prefix: prefix, End: base.MaxEpoch, Last: math.MaxInt64}
}

// HasExpiry reports whether one of p.Writes has an Expiry.
func (p *RewindPart) HasExpiry() bool {
	return slices.ContainsFunc(p.Writes, func(write RewindWrite) bool { return write.Expiry.IsSet() })
}

// AppendRewindPart appends the encoding of part.
func AppendRewindPart(buffer []byte, part *RewindPart) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, part.ComparedEpoch), len(part.Writes))
	for index := range part.Writes {
		write := &part.Writes[index]
		if buffer = codec.AppendUvarint(codec.AppendBytes(buffer, write.Key), write.ReplacedVersion); write.Delete {
			buffer = append(buffer, writeDelete)
		} else {
			buffer = codec.AppendBytes(appendWriteKind(buffer, writePut, write.Expiry), write.Value)
		}
	}
	buffer = codec.AppendUvarint(appendRecords(buffer, part.Requests, true), len(part.Rewinds))
	for index := range part.Rewinds {
		buffer = codec.AppendBytes(buffer, part.Rewinds[index].appendTo(nil))
	}
	buffer = codec.AppendUvarint(buffer, len(part.Superseded))
	for _, superseded := range part.Superseded {
		buffer = codec.AppendBytes(codec.AppendUvarint(buffer, superseded.Generation), superseded.Prefix)
		buffer = appendHashes(codec.AppendUvarint(codec.AppendUvarint(buffer, superseded.End), superseded.Last), superseded.ExemptHashes)
	}
	return codec.AppendBool(buffer, part.HasMultiTagKeys)
}

// DecodeRewindPart is the inverse of AppendRewindPart. Every byte slice aliases data.
func DecodeRewindPart(data []byte) (*RewindPart, error) {
	reader := codec.MakeReader(data)
	part := &RewindPart{ComparedEpoch: base.ReadEpoch(&reader), Writes: make([]RewindWrite, readOperationCount(&reader))}
	for index := range part.Writes {
		write := &part.Writes[index]
		write.Key, write.ReplacedVersion = reader.ReadBytes(), base.Version(reader.ReadUvarint())
		switch kind := readWriteKind(&reader, &write.Expiry); {
		case len(write.Key) == 0 || kind > writeDelete:
			reader.Fail()
		case kind == writeDelete:
			write.Delete = true
		default:
			write.Value = reader.ReadBytes()
		}
	}
	part.Requests = readRecords(&reader, true)
	if slices.ContainsFunc(part.Requests, func(record RequestRecord) bool { return record.Rewind != nil }) {
		reader.Fail()
	}
	for range readOperationCount(&reader) {
		rewindReader := codec.MakeReader(reader.ReadBytes())
		if part.Rewinds = append(part.Rewinds, *readRewind(&rewindReader)); rewindReader.Finish() != nil {
			reader.Fail()
		}
	}
	for range readOperationCount(&reader) {
		part.Superseded = append(part.Superseded, SupersededRange{
			Generation: base.Generation(reader.ReadUvarint()), Prefix: reader.ReadBytes(), End: base.Epoch(reader.ReadBounded(uint64(base.MaxEpoch))),
			Last: base.Version(reader.ReadUvarint()), ExemptHashes: readHashes(&reader),
		})
	}
	part.HasMultiTagKeys = reader.ReadBool()
	return part, reader.Finish()
}
