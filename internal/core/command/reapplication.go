package command

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// The first byte of an encoded Command that has only Reapplication, or only IsPromotionMarker. Such a Command has no
// Writes, so ValidateRequest refuses it from a client.
const (
	// legacyReapplicationFormat has no ReapplicationRules. The other two formats exist from version.V3 on.
	legacyReapplicationFormat = 4
	reapplicationFormat       = 8
	promotionMarkerFormat     = 9
	// version4ReapplicationFormat replaces reapplicationFormat if ReapplicationRules.HasVersion4 is set.
	version4ReapplicationFormat = 12
	// version4MarkerFormat replaces promotionMarkerFormat if Command.TracksConditions is set.
	version4MarkerFormat = 13
)

// The kinds of an encoded ExportedWrite with IsCondition, without and with IsAbsent.
const (
	writeCondition = writeAdd + 1 + iota
	writeAbsentCondition
)

// MaxExportedWriteCount bounds Reapplication.Writes, which hold both the writes and the conditions of a Command.
const MaxExportedWriteCount = 2 * MaxOperationCount

// A part of a transaction that is too large for one command ends once it reaches MinPartSize. Each write and request ID counts
// as at least MinPartItemSize.
const (
	MinPartSize     = 1 << 20
	MinPartItemSize = MinPartSize / 1000
)

// AppendPromotionMarker appends the encoding of a Command with IsPromotionMarker.
func AppendPromotionMarker(buffer []byte) []byte { return append(buffer, promotionMarkerFormat) }

// AppendVersion4PromotionMarker is AppendPromotionMarker for a Command with TracksConditions.
func AppendVersion4PromotionMarker(buffer []byte) []byte { return append(buffer, version4MarkerFormat) }

// ExportedWrite is a write that a promotion has dropped or removed.
type ExportedWrite struct {
	Write
	// Version is the one that its acknowledgment carried.
	Version base.Version
	// IsUpdate is set if the transaction may depend on a value that the key had. It is encoded only with LastDiverged
	// or HasVersion4.
	IsUpdate bool
	// IsCondition is set if the transaction does not write Key, but had a condition on it. Key then has the conflicts of a
	// written key, and Version is that of the transaction. It needs version.V4.
	IsCondition bool
	// IsAbsent is set, with IsCondition, if Key is known to have been absent. A value with a ttl that the shard still has
	// had then expired, and is removed with the transaction.
	IsAbsent bool
	// IsRewritten is set in a dry run if an earlier transaction with the same LastDiverged would have written Key. It is
	// encoded only with HasVersion4.
	IsRewritten bool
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

// HoldAction concerns the refusal of clients with StatusWritesHeld.
type HoldAction uint8

const (
	// HoldQuery returns StatusRefused if a client would be refused. For the Generation of an earlier promotion, it does so if
	// the shard has only the first parts of a transaction or a revert, and no client's command since.
	HoldQuery HoldAction = iota + 1
	// HoldRelease lets clients write, although the current transaction lacks its last parts.
	HoldRelease
)

// Reapplication puts one exported transaction back, with its original versions and request IDs, unless one of its keys
// has changed since the promotion. A shard processes each one once, in the order of their positions.
type Reapplication struct {
	// Version and then RemainingPartCount, which descends, are the position. No write has a higher Version.
	Version            base.Version
	RemainingPartCount uint64
	// IsPart is set if the transaction is too large for one Command, and the shard has processed none of its parts. Any
	// client write to the shard is then a conflict.
	IsPart bool
	// After, unless zero, is the Version of a transaction that the shard must have processed.
	After base.Version
	// IsDryRun changes no key, request ID or position.
	IsDryRun bool
	// HoldAction, unless it is zero, replaces the transaction. It needs IsDryRun and HasVersion4.
	HoldAction HoldAction
	// IsWithinRevert is set from the first write of a revert until before its last. The shard applies the first only if no later
	// one can have a conflict, and then refuses clients as between the parts of a transaction. It needs HasVersion4.
	IsWithinRevert bool
	Writes         []ExportedWrite
	Requests       []RequestRecord
	ReapplicationRules
}

// ReapplicationRules say what, besides a changed key, is a conflict of a Reapplication.
type ReapplicationRules struct {
	// Generation is the one that acknowledged the writes. Below version.V3 it must be zero, which stands for the
	// previous generation and omits all rules from the encoding.
	Generation base.Generation
	// HasVersion4 makes the shard store the conflict of each command, and not only that of each key.
	HasVersion4 bool
	// IsUnconditional is set if the client's command had no condition and no addition. Its writes then depend on no
	// other write, and no retry of it can have been rejected.
	IsUnconditional bool
	// IsMerged is set if the transaction stands for several entries, and has the last write of each of their keys. It
	// lacks the request IDs that had expired.
	IsMerged bool
	// IsRefused makes the transaction a conflict, so that the later writes of its keys are conflicts too.
	IsRefused bool
	// ComparedAt, unless zero, says that the export found the deletes by a comparison with the keys of the promoted
	// shard, at that position. Any client write to the shard, and any later position, is then a conflict.
	ComparedAt base.Version
	// The versions from FirstDiverged to LastDiverged, unless those are zero, belong to uncommitted entries that the
	// promotion retained and the old site replaced. The writes were computed without those entries.
	FirstDiverged, LastDiverged base.Version
	// Epoch, unless it is zero, is that in which Generation applied the transaction. It is encoded only with HasVersion4.
	Epoch base.Epoch
}

func (r *ReapplicationRules) encodesVersion4() bool { return r.Generation != 0 && r.HasVersion4 }

func (r *ReapplicationRules) encodesUpdates() bool {
	return r.Generation != 0 && (r.LastDiverged != 0 || r.HasVersion4)
}

// IsReapplication reports whether the encoded command in data has a Reapplication and no Stamp.
func IsReapplication(data []byte) bool {
	return len(data) > 0 && (data[0] == legacyReapplicationFormat || data[0] == reapplicationFormat || data[0] == version4ReapplicationFormat)
}

// AppendReapplication appends the encoding of a Command that has only r.
func AppendReapplication(buffer []byte, r *Reapplication) []byte {
	if r.Generation == 0 {
		buffer = append(buffer, legacyReapplicationFormat)
	} else {
		format := byte(reapplicationFormat)
		if r.HasVersion4 {
			format = version4ReapplicationFormat
		}
		buffer = codec.AppendBool(codec.AppendUvarint(append(buffer, format), r.Generation), r.IsMerged)
		buffer = codec.AppendUvarint(codec.AppendBool(codec.AppendBool(buffer, r.IsUnconditional), r.IsRefused), r.ComparedAt)
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, r.FirstDiverged), r.LastDiverged)
	}
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, r.Version), r.RemainingPartCount)
	buffer = codec.AppendBool(codec.AppendUvarint(codec.AppendBool(buffer, r.IsPart), r.After), r.IsDryRun)
	if r.encodesVersion4() {
		buffer = codec.AppendUvarint(codec.AppendBool(codec.AppendUvarint(buffer, r.HoldAction), r.IsWithinRevert), r.Epoch)
	}
	buffer = codec.AppendUvarint(buffer, len(r.Writes))
	for _, write := range r.Writes {
		kind := byte(writePut)
		switch {
		case write.Delete:
			kind = writeDelete
		case write.IsAbsent:
			kind = writeAbsentCondition
		case write.IsCondition:
			kind = writeCondition
		}
		buffer = appendWriteKind(codec.AppendBytes(codec.AppendBytes(buffer, write.Key), write.Value), kind, write.Expiry)
		if buffer = codec.AppendUvarint(buffer, write.Version); r.encodesUpdates() {
			buffer = codec.AppendBool(buffer, write.IsUpdate)
		}
		if r.encodesVersion4() && r.IsDryRun {
			buffer = codec.AppendBool(buffer, write.IsRewritten)
		}
	}
	return AppendImport(buffer, r.Requests)
}

// readReapplication decodes what follows the byte format.
func readReapplication(reader *codec.Reader, format uint8) *Reapplication {
	var rules ReapplicationRules
	if format == reapplicationFormat || format == version4ReapplicationFormat {
		rules = ReapplicationRules{
			HasVersion4: format == version4ReapplicationFormat,
			Generation:  base.Generation(reader.ReadUvarint()), IsMerged: reader.ReadBool(),
			IsUnconditional: reader.ReadBool(), IsRefused: reader.ReadBool(),
			ComparedAt:    base.Version(reader.ReadUvarint()),
			FirstDiverged: base.Version(reader.ReadUvarint()), LastDiverged: base.Version(reader.ReadUvarint()),
		}
	}
	if rules.Generation == 0 && format != legacyReapplicationFormat {
		reader.Fail()
	}
	r := &Reapplication{
		Version: base.Version(reader.ReadUvarint()), RemainingPartCount: reader.ReadUvarint(), IsPart: reader.ReadBool(),
		After: base.Version(reader.ReadUvarint()), IsDryRun: reader.ReadBool(), ReapplicationRules: rules,
	}
	if r.HasVersion4 {
		r.HoldAction, r.IsWithinRevert, r.Epoch = HoldAction(reader.ReadBounded(uint64(HoldRelease))), reader.ReadBool(), base.ReadEpoch(reader)
	}
	for range reader.ReadBounded(uint64(min(MaxExportedWriteCount, reader.GetRemaining()))) {
		write := ExportedWrite{Write: Write{Key: reader.ReadBytes(), Value: reader.ReadBytes()}}
		kind := readWriteKind(reader, &write.Expiry)
		write.Delete, write.Version = kind == writeDelete, base.Version(reader.ReadUvarint())
		write.IsUpdate, write.IsAbsent = r.encodesUpdates() && reader.ReadBool(), kind == writeAbsentCondition
		write.IsRewritten = r.HasVersion4 && r.IsDryRun && reader.ReadBool()
		write.IsCondition = kind == writeCondition || write.IsAbsent
		if kind > writeDelete && !write.IsCondition || len(write.Key) == 0 || write.Version == 0 || write.Version > r.Version {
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
func EncodeRemovalPiece(piece Reapplication) []byte {
	if piece.Epoch != 0 { // Any positive Generation selects the format.
		piece.Generation, piece.HasVersion4 = 1, true
	}
	return AppendReapplication(nil, &piece)
}

// DecodeRemovalPiece is the inverse of EncodeRemovalPiece. Every byte slice aliases data.
func DecodeRemovalPiece(data []byte) (*Reapplication, error) {
	piece, err := DecodeReapplication(data)
	piece.ReapplicationRules = ReapplicationRules{Epoch: piece.Epoch}
	return piece, err
}

// ValidateExportedWrite checks the limits of write, and that its key belongs to shard.
func ValidateExportedWrite(write *ExportedWrite, shard base.ShardID, shardCount int) error {
	if _, err := ValidateCommand(&Command{Writes: []Write{write.Write}}, shardCount); err != nil {
		return err
	}
	return checkShard(write.Key, shard, shardCount)
}
