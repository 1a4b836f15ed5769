package command

import (
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// The first byte of an encoded Command that has only Reapplication, or only IsPromotionMarker. Such a Command has no
// Writes, so ValidateRequest refuses it from a client. Both exist from version.V5 on.
const (
	reapplicationFormat   = 24
	promotionMarkerFormat = 25
)

// The kinds of an encoded ExportedWrite with IsCondition, without and with IsAbsent.
const (
	writeCondition = writeAdd + 1 + iota
	writeAbsentCondition
)

// MaxExportedWriteCount bounds Reapplication.Writes, which hold both the writes and the conditions of a Command.
const MaxExportedWriteCount = 2 * MaxOperationCount

// AppendPromotionMarker appends the encoding of a Command with IsPromotionMarker.
func AppendPromotionMarker(buffer []byte) []byte { return append(buffer, promotionMarkerFormat) }

// ExportedWrite is a write that a promotion has dropped or removed.
type ExportedWrite struct {
	Write
	// Version is the one that its acknowledgment carried.
	Version base.Version
	// IsUpdate is set if the transaction may depend on a value that the key had.
	IsUpdate bool
	// IsCondition is set if the transaction does not write Key, but had a condition on it. Key then has the conflicts of a
	// written key, and Version is that of the transaction.
	IsCondition bool
	// IsAbsent is set, with IsCondition, if Key is known to have been absent. A value with a ttl that the shard still has
	// had then expired, and is removed with the transaction.
	IsAbsent bool
	// IsRewritten is set in a dry run if an earlier transaction with the same LastDiverged would have written Key.
	IsRewritten bool
	// PreviewedVersion is, in a dry run, the version that the earlier transactions would have given Key, or zero.
	PreviewedVersion base.Version
}

// ListUnwrittenConditions returns the Conditions whose keys c does not write.
func (c *Command) ListUnwrittenConditions() (conditions []Condition) {
	if len(c.Conditions) == 0 {
		return nil
	}
	isWritten := make(map[string]bool, len(c.Writes))
	for index := range c.Writes {
		isWritten[string(c.Writes[index].Key)] = true
	}
	for _, condition := range c.Conditions {
		if !isWritten[string(condition.Key)] {
			conditions = append(conditions, condition)
		}
	}
	return conditions
}

// ReapplyAction selects what a Reapplication does.
type ReapplyAction uint8

const (
	// ReapplyTransaction decides the transaction.
	ReapplyTransaction ReapplyAction = iota
	// ReapplyQuery needs only Generation. The result has the version of the last decided transaction. Its status is
	// StatusShardChanged after a client's command since that generation, else StatusInterrupted or StatusApplicable.
	ReapplyQuery
	// ReapplyRelease is a ReapplyQuery that first ends StatusInterrupted, so that clients may write.
	ReapplyRelease
)

// Reapplication puts one exported transaction back, with its original versions and request IDs, unless it has a conflict.
// Package reapply has the contract. The descriptor of a JobReapplication is one without Writes and Requests, and each
// of its parts has only those.
type Reapplication struct {
	Action ReapplyAction
	// Version is the position of the transaction. No write has a higher one.
	Version base.Version
	// After, unless zero, is the Version of a transaction that the shard must have decided.
	After base.Version
	// Previous, unless zero, is the Version of the preceding transaction of the export. If the shard has not decided that,
	// it has been deleted from the file, and becomes a conflict.
	Previous base.Version
	// IsDryRun changes no key, request ID or position. It must be set unless Action is ReapplyTransaction.
	IsDryRun bool
	// IsTentative makes a conflict change nothing either, so that the sender can divide the transaction.
	IsTentative bool
	// FirstWriteIndex is the number of writes in the earlier parts of a dry run of a large transaction.
	FirstWriteIndex int
	Writes          []ExportedWrite
	Requests        []RequestRecord
	ReapplicationRules
	// Legacy is nil except in an entry from below version.V5.
	Legacy *LegacyReapplication
}

// ReapplicationRules say what, besides a changed key, is a conflict of a Reapplication.
type ReapplicationRules struct {
	// Generation is the one that acknowledged the writes.
	Generation base.Generation
	// IsUnconditional is set if the client's command had no condition and no addition. Its writes then depend on no
	// other write, and no retry of it can have been rejected.
	IsUnconditional bool
	// IsMerged is set if the transaction stands for several entries, and has the last write of each of their keys. It
	// lacks the request IDs that had expired.
	IsMerged bool
	// IsRefused makes the transaction a conflict, so that the later writes of its keys are conflicts too.
	IsRefused bool
	// NeedsUnchangedShard makes any client's command since the promotion a conflict.
	NeedsUnchangedShard bool
	// ComparedAt, unless zero, says that the export found the deletes by a comparison with the keys of the promoted
	// shard, at that position. Any client write to the shard, and any later position, is then a conflict.
	ComparedAt base.Version
	// The versions from FirstDiverged to LastDiverged, unless those are zero, belong to uncommitted entries that the
	// promotion retained and the old site replaced. The writes were computed without those entries.
	FirstDiverged, LastDiverged base.Version
	// Epoch, unless it is zero, is that in which Generation applied the transaction.
	Epoch base.Epoch
}

// IsReapplication reports whether the encoded command in data has a Reapplication and no Stamp.
func IsReapplication(data []byte) bool {
	return len(data) > 0 && (data[0] == reapplicationFormat || isLegacyReapplicationFormat(data[0]))
}

func (r *Reapplication) listVersions() [6]*base.Version {
	return [...]*base.Version{&r.Version, &r.After, &r.Previous, &r.ComparedAt, &r.FirstDiverged, &r.LastDiverged}
}

func (r *Reapplication) listFlags() [6]*bool {
	return [...]*bool{&r.IsDryRun, &r.IsTentative, &r.IsUnconditional, &r.IsMerged, &r.IsRefused, &r.NeedsUnchangedShard}
}

// AppendReapplication appends the encoding of a Command that has only r. It ignores r.Legacy.
func AppendReapplication(buffer []byte, r *Reapplication) []byte {
	var flags byte
	for bit, flag := range r.listFlags() {
		if *flag {
			flags |= 1 << bit
		}
	}
	buffer = codec.AppendUvarint(append(buffer, reapplicationFormat, byte(r.Action), flags), r.Generation)
	for _, version := range r.listVersions() {
		buffer = codec.AppendUvarint(buffer, *version)
	}
	buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, r.Epoch), r.FirstWriteIndex), len(r.Writes))
	for index := range r.Writes {
		write := &r.Writes[index]
		if buffer = codec.AppendBool(write.appendTo(buffer), write.IsUpdate); r.IsDryRun {
			buffer = codec.AppendUvarint(codec.AppendBool(buffer, write.IsRewritten), write.PreviewedVersion)
		}
	}
	return AppendImport(buffer, r.Requests)
}

// readReapplication decodes what follows the byte format.
func readReapplication(reader *codec.Reader, format uint8) *Reapplication {
	if format != reapplicationFormat {
		return readLegacyReapplication(reader, format)
	}
	r := &Reapplication{Action: ReapplyAction(reader.ReadBounded(uint64(ReapplyRelease)))}
	flags := reader.ReadBounded(1<<len(r.listFlags()) - 1)
	for bit, flag := range r.listFlags() {
		*flag = flags&(1<<bit) != 0
	}
	r.Generation = base.Generation(reader.ReadBounded(math.MaxUint32))
	for _, version := range r.listVersions() {
		*version = base.Version(reader.ReadUvarint())
	}
	r.Epoch, r.FirstWriteIndex = base.ReadEpoch(reader), int(reader.ReadBounded(math.MaxInt32))
	for range readExportedWriteCount(reader) {
		write := readExportedWrite(reader, r.Version)
		if write.IsUpdate = reader.ReadBool(); r.IsDryRun {
			write.IsRewritten, write.PreviewedVersion = reader.ReadBool(), base.Version(reader.ReadUvarint())
		}
		r.Writes = append(r.Writes, write)
	}
	r.Requests = readExportedRequests(reader)
	return r
}

// appendTo appends the fields that every format has.
func (w *ExportedWrite) appendTo(buffer []byte) []byte {
	kind := byte(writePut)
	switch {
	case w.Delete:
		kind = writeDelete
	case w.IsAbsent:
		kind = writeAbsentCondition
	case w.IsCondition:
		kind = writeCondition
	}
	return codec.AppendUvarint(appendWriteKind(codec.AppendBytes(codec.AppendBytes(buffer, w.Key), w.Value), kind, w.Expiry), w.Version)
}

func readExportedWrite(reader *codec.Reader, maxVersion base.Version) ExportedWrite {
	write := ExportedWrite{Write: Write{Key: reader.ReadBytes(), Value: reader.ReadBytes()}}
	kind := readWriteKind(reader, &write.Expiry)
	write.Delete, write.IsAbsent, write.Version = kind == writeDelete, kind == writeAbsentCondition, base.Version(reader.ReadUvarint())
	write.IsCondition = kind == writeCondition || write.IsAbsent
	if kind > writeDelete && !write.IsCondition || len(write.Key) == 0 || write.Version == 0 || write.Version > maxVersion {
		reader.Fail()
	}
	return write
}

func readExportedWriteCount(reader *codec.Reader) uint64 {
	return reader.ReadBounded(uint64(min(MaxExportedWriteCount, reader.GetRemaining())))
}

func readExportedRequests(reader *codec.Reader) []RequestRecord {
	if reader.ReadUint8() != importFormat {
		reader.Fail()
	}
	return readImports(reader)
}

// HasExpiry reports whether one of r.Writes has an Expiry.
func (r *Reapplication) HasExpiry() bool {
	return slices.ContainsFunc(r.Writes, func(write ExportedWrite) bool { return write.Expiry.IsSet() })
}

// CountWrites returns the number of r.Writes without IsCondition.
func (r *Reapplication) CountWrites() (count int) {
	for index := range r.Writes {
		if !r.Writes[index].IsCondition {
			count++
		}
	}
	return count
}

// DecodeReapplication is the inverse of AppendReapplication. Every byte slice aliases data.
func DecodeReapplication(data []byte) (*Reapplication, error) {
	reader := codec.MakeReader(data)
	decoded := readReapplication(&reader, reader.ReadUint8())
	return decoded, reader.Finish()
}

// EncodeRemovalPiece encodes a part of the export of a consistent promotion, whose only rule is Epoch.
func EncodeRemovalPiece(piece Reapplication) []byte { return AppendReapplication(nil, &piece) }

// DecodeRemovalPiece is the inverse of EncodeRemovalPiece. Every byte slice aliases data.
func DecodeRemovalPiece(data []byte) (*Reapplication, error) {
	piece, err := DecodeReapplication(data)
	piece.Generation, piece.Legacy = 0, nil // A node of version.V4 sends both.
	return piece, err
}

// ValidateExportedWrite checks the limits of write, and that its key belongs to shard.
func ValidateExportedWrite(write *ExportedWrite, shard base.ShardID, shardCount int) error {
	if _, err := ValidateCommand(&Command{Writes: []Write{write.Write}}, shardCount); err != nil {
		return err
	}
	return checkShard(write.Key, shard, shardCount)
}
