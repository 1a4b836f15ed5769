package command

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// reapplicationFormat is the first byte of an encoded Command that has only Reapplication. Such a Command has no
// Writes, so ValidateRequest refuses it from a client.
const reapplicationFormat = 4

// ExportedWrite is a write that a promotion has dropped or removed.
type ExportedWrite struct {
	Write
	// Version is the one that its acknowledgment carried.
	Version base.Version
}

// Reapplication puts one exported transaction back, with its original versions and request IDs, unless one of its keys
// has changed since the promotion. A shard processes each one once, in the order of their positions.
type Reapplication struct {
	// Version and then RemainingPartCount, which descends, are the position. No write has a higher Version.
	Version            base.Version
	RemainingPartCount uint64
	// IsPart is set if the transaction is too large for one Command. Any client write to the shard is then a conflict.
	IsPart bool
	// After, unless zero, is the Version of a transaction that the shard must have processed.
	After base.Version
	// IsDryRun changes nothing.
	IsDryRun bool
	Writes   []ExportedWrite
	Requests []RequestRecord
}

// AppendReapplication appends the encoding of a Command that has only r.
func AppendReapplication(buffer []byte, r *Reapplication) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(append(buffer, reapplicationFormat), r.Version), r.RemainingPartCount)
	buffer = codec.AppendBool(codec.AppendUvarint(codec.AppendBool(buffer, r.IsPart), r.After), r.IsDryRun)
	buffer = codec.AppendUvarint(buffer, len(r.Writes))
	for _, write := range r.Writes {
		buffer = codec.AppendBool(codec.AppendBytes(codec.AppendBytes(buffer, write.Key), write.Value), write.Delete)
		buffer = codec.AppendUvarint(buffer, write.Version)
	}
	return AppendImport(buffer, r.Requests)
}

func readReapplication(reader *codec.Reader) *Reapplication {
	r := &Reapplication{
		Version: base.Version(reader.ReadUvarint()), RemainingPartCount: reader.ReadUvarint(), IsPart: reader.ReadBool(),
		After: base.Version(reader.ReadUvarint()), IsDryRun: reader.ReadBool(),
	}
	for range readOperationCount(reader) {
		write := ExportedWrite{
			Write:   Write{Key: reader.ReadBytes(), Value: reader.ReadBytes(), Delete: reader.ReadBool()},
			Version: base.Version(reader.ReadUvarint()),
		}
		if len(write.Key) == 0 || write.Version == 0 || write.Version > r.Version {
			reader.Fail()
		}
		r.Writes = append(r.Writes, write)
	}
	if reader.ReadUint8() != importFormat {
		reader.Fail()
	}
	r.Requests = readImports(reader)
	return r
}

// DecodeReapplication is the inverse of AppendReapplication. Every byte slice aliases data.
func DecodeReapplication(data []byte) (*Reapplication, error) {
	reader := codec.MakeReader(data)
	if reader.ReadUint8() != reapplicationFormat {
		reader.Fail()
	}
	decoded := readReapplication(&reader)
	return decoded, reader.Finish()
}

// ValidateExportedWrite checks the limits of write, and that its key belongs to shard.
func ValidateExportedWrite(write *ExportedWrite, shard base.ShardID, shardCount int) error {
	if _, err := ValidateCommand(&Command{Writes: []Write{write.Write}}, shardCount); err != nil {
		return err
	}
	return checkShard(write.Key, shard, shardCount)
}
