package command

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// This file decodes the entries that `dr reconcile apply` and a promotion appended below version.V5.

const (
	// version2ReapplicationFormat has no ReapplicationRules. Its zero Generation stands for the previous one.
	version2ReapplicationFormat = 4
	version3ReapplicationFormat = 8
	version3MarkerFormat        = 9
	version4ReapplicationFormat = 12
	version4MarkerFormat        = 13
)

func isLegacyReapplicationFormat(format uint8) bool {
	return format == version2ReapplicationFormat || format == version3ReapplicationFormat || format == version4ReapplicationFormat
}

// AppendVersion3PromotionMarker is AppendVersion5PromotionMarker without Command.TracksConditions and Command.StartsProgress.
func AppendVersion3PromotionMarker(buffer []byte) []byte { return append(buffer, version3MarkerFormat) }

// AppendVersion4PromotionMarker is AppendVersion5PromotionMarker without Command.StartsProgress. A shard that resumes from a
// returning node needs it before the finalization of version.V5.
func AppendVersion4PromotionMarker(buffer []byte) []byte { return append(buffer, version4MarkerFormat) }

// AppendVersion5PromotionMarker is AppendPromotionMarker without Command.PinnedRequestLimit. Such a shard needs it before the
// finalization of version.V6.
func AppendVersion5PromotionMarker(buffer []byte) []byte { return append(buffer, version5MarkerFormat) }

// HoldAction concerns the refusal of clients with StatusWritesHeld.
type HoldAction uint8

const (
	// HoldQuery returns StatusRefused if a client would be refused. For the Generation of an earlier promotion, it does so if
	// the shard has only the first parts of a transaction or a revert, and no client's command since.
	HoldQuery HoldAction = iota + 1
	// HoldRelease lets clients write, although the current transaction lacks its last parts.
	HoldRelease
)

// LegacyReapplication has the other fields of a Reapplication from below version.V5, where each part of a large
// transaction was a command that wrote its keys at once.
type LegacyReapplication struct {
	// TracksCommandConflicts makes the shard store the conflict of each command, and not only that of each key.
	// It selects all rules that version.V4 added. The last two fields need it.
	TracksCommandConflicts bool
	// RemainingPartCount descends to zero within a transaction.
	RemainingPartCount uint64
	// HoldAction, unless it is zero, replaces the transaction.
	HoldAction HoldAction
	// IsWithinRevert is set from the first write of a revert until before its last. The shard applies the first only if no later
	// one can have a conflict, and then refuses clients as between the parts of a transaction.
	IsWithinRevert bool
}

func (r *Reapplication) hasLegacyUpdates() bool {
	return r.Generation != 0 && (r.LastDiverged != 0 || r.Legacy.TracksCommandConflicts)
}

// AppendLegacyReapplication is AppendReapplication for the format that r.Legacy and r.Generation select. It builds the logs
// of earlier releases in tests: no node accepts the result.
func AppendLegacyReapplication(buffer []byte, r *Reapplication) []byte {
	tracksCommandConflicts := r.Generation != 0 && r.Legacy.TracksCommandConflicts
	if r.Generation == 0 {
		buffer = append(buffer, version2ReapplicationFormat)
	} else {
		format := byte(version3ReapplicationFormat)
		if tracksCommandConflicts {
			format = version4ReapplicationFormat
		}
		buffer = codec.AppendBool(codec.AppendUvarint(append(buffer, format), r.Generation), r.IsMerged)
		buffer = codec.AppendUvarint(codec.AppendBool(codec.AppendBool(buffer, r.IsUnconditional), r.IsRefused), r.ComparedAt)
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, r.FirstDiverged), r.LastDiverged)
	}
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, r.Version), r.Legacy.RemainingPartCount)
	buffer = codec.AppendBool(codec.AppendUvarint(codec.AppendBool(buffer, r.NeedsUnchangedShard), r.After), r.IsDryRun)
	if tracksCommandConflicts {
		buffer = codec.AppendUvarint(codec.AppendBool(codec.AppendUvarint(buffer, r.Legacy.HoldAction), r.Legacy.IsWithinRevert), r.Epoch)
	}
	buffer = codec.AppendUvarint(buffer, len(r.Writes))
	for _, write := range r.Writes {
		if buffer = write.appendTo(buffer); r.hasLegacyUpdates() {
			buffer = codec.AppendBool(buffer, write.IsUpdate)
		}
		if tracksCommandConflicts && r.IsDryRun {
			buffer = codec.AppendBool(buffer, write.IsRewritten)
		}
	}
	return AppendImport(buffer, r.Requests)
}

func readLegacyReapplication(reader *codec.Reader, format uint8) *Reapplication {
	legacy := &LegacyReapplication{TracksCommandConflicts: format == version4ReapplicationFormat}
	r := &Reapplication{Legacy: legacy}
	if format == version3ReapplicationFormat || legacy.TracksCommandConflicts {
		r.ReapplicationRules = ReapplicationRules{
			Generation: base.Generation(reader.ReadUvarint()), IsMerged: reader.ReadBool(),
			IsUnconditional: reader.ReadBool(), IsRefused: reader.ReadBool(), ComparedAt: base.Version(reader.ReadUvarint()),
			FirstDiverged: base.Version(reader.ReadUvarint()), LastDiverged: base.Version(reader.ReadUvarint()),
		}
	}
	if r.Generation == 0 && format != version2ReapplicationFormat {
		reader.Fail()
	}
	r.Version, legacy.RemainingPartCount, r.NeedsUnchangedShard = base.Version(reader.ReadUvarint()), reader.ReadUvarint(), reader.ReadBool()
	r.After, r.IsDryRun = base.Version(reader.ReadUvarint()), reader.ReadBool()
	if legacy.TracksCommandConflicts {
		legacy.HoldAction, legacy.IsWithinRevert = HoldAction(reader.ReadBounded(uint64(HoldRelease))), reader.ReadBool()
		r.Epoch = base.ReadEpoch(reader)
	}
	for range readExportedWriteCount(reader) {
		write := readExportedWrite(reader, r.Version)
		write.IsUpdate = r.hasLegacyUpdates() && reader.ReadBool()
		write.IsRewritten = legacy.TracksCommandConflicts && r.IsDryRun && reader.ReadBool()
		r.Writes = append(r.Writes, write)
	}
	r.Requests = readExportedRequests(reader)
	return r
}
