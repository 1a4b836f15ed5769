package command

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// The first byte of an encoded Command that has only Reapplication, or only IsPromotionMarker. Such a Command has no
// Writes, so ValidateRequest refuses it from a client. The first two exist from version.V5 on, and the others from version.V6 on.
const (
	version5ReapplicationFormat = 24
	version5MarkerFormat        = 25
	reapplicationFormat         = 26
	promotionMarkerFormat       = 27
)

// The kinds of an encoded ExportedWrite with IsCondition, without and with IsAbsent.
const (
	writeCondition = writeAdd + 1 + iota
	writeAbsentCondition
)

// MaxExportedWriteCount bounds Reapplication.Writes, which hold both the writes and the conditions of a Command.
const MaxExportedWriteCount = 2 * MaxOperationCount

// AppendPromotionMarker appends the encoding of a Command with IsPromotionMarker. pinnedRequestLimit must be positive.
func AppendPromotionMarker(buffer []byte, pinnedRequestLimit uint64) []byte {
	return codec.AppendUvarint(append(buffer, promotionMarkerFormat), pinnedRequestLimit)
}

// IsPinningMarker reports whether data is a result of AppendPromotionMarker.
func IsPinningMarker(data []byte) bool { return len(data) > 0 && data[0] == promotionMarkerFormat }

// ExportedWrite is a write that a promotion has dropped or removed.
type ExportedWrite struct {
	Write
	// Version is the one that its acknowledgment carried.
	Version base.Version
	// OriginalPosition belongs to a part of a multi-tag transaction that is exported again. It is the Version that the part had in the
	// generation of its TransactionID, or zero if version.V5 has put it back.
	OriginalPosition base.Version
	// IsUpdate is set if the transaction may depend on a value that the key had.
	IsUpdate bool
	// IsCondition is set if the transaction does not write Key, but had a condition on it. Key then has the conflicts of a
	// written key, and Version is that of the transaction.
	IsCondition bool
	// IsAbsent is set, with IsCondition, if Key is known to have been absent. A value with a ttl that the shard still has
	// had then expired, and is removed with the transaction.
	IsAbsent bool
	// Delta, unless it is nil, is the addition that produced Value.
	Delta *Addition
	// IsCommutative is set if the transaction only adds to Key, has no condition on it, and leaves it without a ttl. Delta can
	// then follow other additions, in any order.
	IsCommutative bool
	// HadTTL is set, in a part of a multi-tag transaction, if the stored value to which it first added had a ttl. With Delete, that
	// value has expired since, and the write stands for the additions.
	HadTTL bool
	// ExpiryOrigin belongs to the Delta of a transaction with one tag.
	ExpiryOrigin ExpiryOrigin
	// IsOverwritten is set, only in the history and in a piece of a removal, in a put whose key the transaction writes again, or in a piece
	// also a later one of its epoch. That put has its Value.
	IsOverwritten bool
	// IsValueUnknown is set in a put after which the transaction may have deleted Key. No shard installs it.
	IsValueUnknown bool
	// SumOrigin is that of a removed value, which has no Delta. The additions of an earlier export can then still follow it.
	SumOrigin SumOrigin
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
	const maxComparisonCount = 256
	if len(c.Conditions)*len(c.Writes) <= maxComparisonCount { // Most commands end here, without an allocation on any replica.
		for _, condition := range c.Conditions {
			if !slices.ContainsFunc(c.Writes, func(write Write) bool { return bytes.Equal(write.Key, condition.Key) }) {
				conditions = append(conditions, condition)
			}
		}
		return conditions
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
	// Replayed means that a later promotion has removed some of those transactions again. FailedCondition counts the intents
	// of that generation and of earlier ones.
	ReapplyQuery
	// ReapplyRelease is a ReapplyQuery that first ends StatusInterrupted, so that clients may write.
	ReapplyRelease
	// ReapplyForce resolves the open conflict of the transaction by executing it like a new command without conditions.
	ReapplyForce
	// ReapplyDiscard resolves that conflict without a write. It needs only the fields of GetID, and Resolution.
	ReapplyDiscard
	// ReapplyCheckPart is the dry run of the prepare of a part. It waits for a retained intent of that part. A WithheldStatus of
	// StatusPartsMissing says that the home is not asked, so that the part itself may have StatusRetried.
	ReapplyCheckPart
	// ReapplyListParts adds a multi-tag transaction to the work list of its home, with the Writes of all shards, unless it is
	// present. WithheldStatus and FirstWriteIndex are its conflict. With IsTentative a later run may still execute it.
	// StatusPartRecovered says that Writes are present instead, and closes a conflict that has no other write.
	ReapplyListParts
	// ReapplyBlockPart makes the transactions that depend on a part conflicts.
	ReapplyBlockPart
	// ReapplyExpireCounter removes the first value with a ttl that had expired before a part added to its key in the old site.
	ReapplyExpireCounter
	// ReapplyMarkReplacements is a dry run with the puts and deletes of a command. If a diverged entry has executed that, the earlier
	// transactions of those keys become conflicts. It needs version.V6.
	ReapplyMarkReplacements
)

// TransactionID identifies an exported transaction within its shard, also in the exports of later promotions.
type TransactionID struct {
	Generation base.Generation
	Version    base.Version
	// IsMerged distinguishes a merged transaction from the last one that it includes.
	IsMerged bool
	// Sequence is set only for a multi-tag transaction. See Attempt.GetID.
	Sequence uint64
}

// MaxResolutionTextSize bounds each string of a Resolution, in bytes.
const MaxResolutionTextSize = 1024

// Resolution is an operator's decision on a conflict.
type Resolution struct {
	Actor, Reason string
	UnixMilli     int64
}

// AppendTo appends the input of ReadResolution.
func (r *Resolution) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendBytes(codec.AppendBytes(buffer, r.Actor), r.Reason), r.UnixMilli)
}

// ReadResolution returns a value that aliases no input.
func ReadResolution(reader *codec.Reader) Resolution {
	r := Resolution{Actor: string(reader.ReadBytes()), Reason: string(reader.ReadBytes()), UnixMilli: int64(reader.ReadUvarint())}
	if max(len(r.Actor), len(r.Reason)) > MaxResolutionTextSize {
		reader.Fail()
	}
	return r
}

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
	// IsDryRun changes no key, request ID or position. It must be set for ReapplyQuery and ReapplyRelease.
	IsDryRun bool
	// IsTentative makes a conflict change nothing either, so that the sender can divide the transaction.
	IsTentative bool
	// WithheldStatus, unless zero, adds an undecided transaction to the work list with that conflict, and leaves it undecided.
	WithheldStatus Status
	// Reverted belongs to a transaction with the end of one revert. It is used only after a promotion of version.V5 or earlier.
	Reverted RevertedVersions
	// ReceiptEpochs belongs to a part of a multi-tag transaction. It is the PastEpochs of the request, which only the home has.
	ReceiptEpochs PastEpochs
	// OriginalPosition is that field of the writes of a part, which the header of an intent omits.
	OriginalPosition base.Version
	// Resolution belongs to ReapplyForce and ReapplyDiscard, and to a transaction with IsDroppedDiscard.
	Resolution Resolution
	// OverridesRejection belongs to ReapplyForce. It is set if the operator has seen the conflict as StatusRequestIDReused.
	OverridesRejection bool
	// IsRepair belongs to the ReapplyForce of a multi-tag transaction that has had StatusRetried. It executes only erased writes.
	// In a ReapplyListParts it says that the promoted site has executed all Writes.
	IsRepair bool
	// FollowsDiscardedRewind belongs to the ReapplyForce of a revert. Its writes lead to its target only from the result of the discarded one.
	FollowsDiscardedRewind bool
	// FollowsRefusedRewind is set if an earlier restore or revert of the export has not returned. That may have removed an
	// execution of the same request, even without a write to its keys.
	FollowsRefusedRewind bool
	// EmptyPartShards belongs to a listed multi-tag transaction that a resolution had executed without any write in those shards.
	// A retry needs their receipts, so the next resolution has a part in each. It exists from version.V6 on.
	EmptyPartShards []base.ShardID
	// FirstWriteIndex is the number of writes in the earlier parts of a dry run of a large transaction.
	FirstWriteIndex int
	Writes          []ExportedWrite
	Requests        []RequestRecord
	ReapplicationRules
	// IsVersion5 is set in the encoding of version.V5, which selects the rules of package reapplyv5 in a command, a job or an intent.
	IsVersion5 bool
	// Legacy is nil except in an entry from below version.V5.
	Legacy *LegacyReapplication
}

// ReapplicationRules say what, besides a changed key, is a conflict of a Reapplication.
type ReapplicationRules struct {
	// Generation is the one that acknowledged the writes.
	Generation base.Generation
	// OriginalGeneration and OriginalVersion, unless they are zero, identify the transaction in the export of an earlier
	// promotion. Generation has only put it back.
	OriginalGeneration base.Generation
	OriginalVersion    base.Version
	OriginalSequence   uint64
	Part               ExportedPart
	// Rank orders the transactions that one run executes in different shards. A WorkItem keeps it.
	Rank int
	// IsCommand is set if the transaction is exactly one command of a client.
	IsCommand bool
	// WasResolution is set, in the history and in the export of a consistent promotion, if Generation executed the transaction as a
	// resolution under version.V6. No undo reopens the WorkItem that this has closed.
	WasResolution bool
	// IsRejection is set if the transaction has no write, and Generation may have rejected its request. See also IsDroppedDiscard.
	IsRejection bool
	// IsUnconditional is set if the client's command had no condition and no addition. Its writes then depend on no
	// other write, and no retry of it can have been rejected.
	IsUnconditional bool
	// IsMerged is set if the transaction stands for several entries, and has the last write of each of their keys. It
	// lacks the request IDs that had expired.
	IsMerged bool
	// LacksRejections is set if the transaction is from the history, so that its export may lack a rejection before it.
	LacksRejections bool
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

// GetID returns the identity of the transaction.
func (r *Reapplication) GetID() TransactionID {
	if r.Part.Term != 0 && r.OriginalGeneration == 0 {
		return r.Part.GetID()
	}
	return TransactionID{cmp.Or(r.OriginalGeneration, r.Generation), cmp.Or(r.OriginalVersion, r.Version), r.IsMerged, r.OriginalSequence}
}

// IsDroppedDiscard reports whether the transaction stands for a ReapplyDiscard of the original one.
func (r *ReapplicationRules) IsDroppedDiscard() bool {
	return r.IsRejection && r.OriginalGeneration != 0
}

// IsResolution reports whether r is an operator's command on the work list.
func (r *Reapplication) IsResolution() bool {
	return r.Action == ReapplyForce || r.Action == ReapplyDiscard
}

// SetOrigin makes r describe the execution of header, which is from an export or the work list.
func (r *ReapplicationRules) SetOrigin(header *Reapplication) {
	r.SetID(header.GetID())
	r.WasResolution = header.IsResolution() && !header.IsVersion5 && header.Legacy == nil
}

// IsDecision reports whether r can advance the position of its Generation.
func (r *Reapplication) IsDecision() bool {
	return r.Action == ReapplyTransaction && !r.IsDryRun && r.WithheldStatus == 0 && (!r.IsMultiTag() || r.IsRejection)
}

// IsReapplication reports whether the encoded command in data has a Reapplication and no Stamp.
func IsReapplication(data []byte) bool {
	return len(data) > 0 && (data[0] == reapplicationFormat || data[0] == version5ReapplicationFormat || isLegacyReapplicationFormat(data[0]))
}

func (r *Reapplication) listVersions() [9]*base.Version {
	return [...]*base.Version{
		&r.Version, &r.After, &r.Previous, &r.ComparedAt, &r.FirstDiverged, &r.LastDiverged, &r.OriginalVersion, &r.Reverted.First, &r.Reverted.End,
	}
}

func (r *Reapplication) listFlags() [13]*bool {
	return [...]*bool{
		&r.IsDryRun, &r.IsTentative, &r.IsUnconditional, &r.IsMerged, &r.IsRefused, &r.NeedsUnchangedShard, &r.IsCommand, &r.IsRejection, &r.LacksRejections,
		&r.IsRepair, &r.FollowsDiscardedRewind, &r.FollowsRefusedRewind, &r.WasResolution,
	}
}

// AppendReapplication appends the encoding of a Command that has only r. It ignores r.Legacy.
func AppendReapplication(buffer []byte, r *Reapplication) []byte {
	var flags uint64
	for bit, flag := range r.listFlags() {
		if *flag {
			flags |= 1 << bit
		}
	}
	if len(r.EmptyPartShards) > 0 {
		flags |= 1 << len(r.listFlags())
	}
	format := byte(reapplicationFormat)
	if r.IsVersion5 {
		format = version5ReapplicationFormat
	}
	buffer = codec.AppendUvarint(append(buffer, format, byte(r.Action)), flags)
	if len(r.EmptyPartShards) > 0 {
		buffer = codec.AppendUvarint(buffer, len(r.EmptyPartShards))
		for _, shard := range r.EmptyPartShards {
			buffer = codec.AppendUvarint(buffer, shard)
		}
	}
	buffer = codec.AppendUvarint(append(buffer, byte(r.WithheldStatus)), r.Generation)
	if buffer = codec.AppendUvarint(buffer, r.OriginalGeneration); r.IsResolution() || r.IsDroppedDiscard() {
		buffer = codec.AppendBool(r.Resolution.AppendTo(buffer), r.OverridesRejection)
	}
	buffer = r.Part.appendTo(codec.AppendUvarint(codec.AppendUvarint(buffer, r.OriginalSequence), r.Rank))
	if r.Part.IsSet() && !r.IsVersion5 {
		buffer = codec.AppendUvarint(buffer, r.Part.Fingerprint)
	}
	if !r.IsVersion5 {
		buffer = codec.AppendUvarint(codec.AppendBytes(buffer, r.ReceiptEpochs), r.OriginalPosition)
	}
	for _, version := range r.listVersions() {
		buffer = codec.AppendUvarint(buffer, *version)
	}
	buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, r.Epoch), r.FirstWriteIndex), len(r.Writes))
	for index := range r.Writes {
		write := &r.Writes[index]
		if buffer = write.appendDependencies(write.appendTo(buffer)); r.IsDryRun {
			buffer = codec.AppendUvarint(codec.AppendBool(buffer, write.IsRewritten), write.PreviewedVersion)
		}
	}
	return AppendImport(buffer, r.Requests)
}

// AppendStoredReapplication is AppendReapplication for a record that describes a transaction, and selects no rules. A replica of
// version.V5 stores the same bytes.
func AppendStoredReapplication(buffer []byte, r *Reapplication) []byte {
	stored := *r
	stored.IsVersion5 = true
	return AppendReapplication(buffer, &stored)
}

// readReapplication decodes what follows the byte format.
func readReapplication(reader *codec.Reader, format uint8) *Reapplication {
	if format != reapplicationFormat && format != version5ReapplicationFormat {
		return readLegacyReapplication(reader, format)
	}
	r := &Reapplication{Action: ReapplyAction(reader.ReadBounded(uint64(ReapplyMarkReplacements))), IsVersion5: format == version5ReapplicationFormat}
	flags := reader.ReadBounded(2<<len(r.listFlags()) - 1)
	for bit, flag := range r.listFlags() {
		*flag = flags&(1<<bit) != 0
	}
	if flags>>len(r.listFlags()) != 0 {
		for range reader.ReadBounded(uint64(reader.GetRemaining())) {
			r.EmptyPartShards = append(r.EmptyPartShards, base.ShardID(reader.ReadBounded(math.MaxUint32)))
		}
	}
	r.WithheldStatus, r.Generation = Status(reader.ReadUint8()), base.Generation(reader.ReadBounded(math.MaxUint32))
	if r.OriginalGeneration = base.Generation(reader.ReadBounded(math.MaxUint32)); r.IsResolution() || r.IsDroppedDiscard() {
		r.Resolution, r.OverridesRejection = ReadResolution(reader), reader.ReadBool()
	}
	if r.WithheldStatus == StatusApplied || r.WithheldStatus == StatusApplicable || r.Action == ReapplyMarkReplacements && (r.IsVersion5 || !r.IsDryRun) {
		reader.Fail()
	}
	r.OriginalSequence, r.Rank, r.Part = reader.ReadUvarint(), int(reader.ReadBounded(math.MaxInt32)), readExportedPart(reader)
	if r.Part.IsSet() && !r.IsVersion5 {
		r.Part.Fingerprint = reader.ReadUvarint()
	}
	if !r.IsVersion5 {
		r.ReceiptEpochs, r.OriginalPosition = ReadPastEpochs(reader), base.Version(reader.ReadUvarint())
	}
	for _, version := range r.listVersions() {
		*version = base.Version(reader.ReadUvarint())
	}
	r.Epoch, r.FirstWriteIndex = base.ReadEpoch(reader), int(reader.ReadBounded(math.MaxInt32))
	for range readExportedWriteCount(reader) {
		write := readExportedWrite(reader, r.Version)
		if write.readDependencies(reader); r.IsDryRun {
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

// The bits of the varint that follows the result of ExportedWrite.appendTo. Those after hadTTLBit exist from version.V6 on.
const (
	updateBit = 1 << iota
	deltaBit
	commutativeBit
	sumOriginBit
	hadTTLBit
	// expiryOriginBit is the lower of two that hold an ExpiryOrigin.
	expiryOriginBit
	_
	overwrittenBit
	valueUnknownBit
	originalPositionBit
)

// appendDependencies appends the fields from OriginalPosition to SumOrigin, except for the kind of a condition.
func (w *ExportedWrite) appendDependencies(buffer []byte) []byte {
	flags := uint64(w.ExpiryOrigin) * expiryOriginBit
	if w.IsUpdate {
		flags |= updateBit
	}
	if w.HadTTL {
		flags |= hadTTLBit
	}
	if w.IsOverwritten {
		flags |= overwrittenBit
	}
	if w.IsValueUnknown {
		flags |= valueUnknownBit
	}
	if w.Delta == nil && w.SumOrigin.Version != 0 {
		return codec.AppendBool(codec.AppendUvarint(w.appendFlags(buffer, flags|sumOriginBit), w.SumOrigin.Version), w.SumOrigin.WasAbsent)
	}
	if w.Delta == nil {
		return w.appendFlags(buffer, flags)
	}
	if w.IsCommutative {
		flags |= commutativeBit
	}
	buffer = codec.AppendUint64(w.appendFlags(buffer, flags|deltaBit), uint64(w.Delta.Amount))
	return codec.AppendUint64(codec.AppendUint64(buffer, uint64(w.Delta.Min)), uint64(w.Delta.Max))
}

// appendFlags also appends a nonzero OriginalPosition.
func (w *ExportedWrite) appendFlags(buffer []byte, flags uint64) []byte {
	if w.OriginalPosition == 0 {
		return codec.AppendUvarint(buffer, flags)
	}
	return codec.AppendUvarint(codec.AppendUvarint(buffer, flags|originalPositionBit), w.OriginalPosition)
}

func (w *ExportedWrite) readDependencies(reader *codec.Reader) {
	flags := reader.ReadBounded(2*originalPositionBit - 1)
	if flags&originalPositionBit != 0 {
		w.OriginalPosition = base.Version(reader.ReadBounded(math.MaxInt64))
	}
	w.ExpiryOrigin, w.IsOverwritten, w.IsValueUnknown = ExpiryOrigin(flags%overwrittenBit/expiryOriginBit), flags&overwrittenBit != 0, flags&valueUnknownBit != 0
	w.IsUpdate, w.IsCommutative, w.HadTTL = flags&updateBit != 0, flags&commutativeBit != 0, flags&hadTTLBit != 0
	if flags&deltaBit != 0 {
		w.Delta = &Addition{Amount: int64(reader.ReadUint64()), Min: int64(reader.ReadUint64()), Max: int64(reader.ReadUint64())}
	}
	if flags&sumOriginBit != 0 {
		w.SumOrigin = SumOrigin{base.Version(reader.ReadBounded(math.MaxInt64)), reader.ReadBool()}
	}
	if w.Delta == nil && w.IsCommutative || w.Delta != nil && (w.Delete || w.IsCondition) || w.ExpiryOrigin > ExpiryOfCounter {
		reader.Fail()
	}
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

// HasDelta reports whether one of r.Writes has a Delta.
func (r *Reapplication) HasDelta() bool {
	return slices.ContainsFunc(r.Writes, func(write ExportedWrite) bool { return write.Delta != nil })
}

// RebasedSum is the new value of a counter whose ExportedWrite.Delta was added to another value than in the old site. That
// write has the version of its log entry.
type RebasedSum struct {
	WriteIndex int
	Sum        int64
}

// AllWrites is the WriteIndex of a RebasedSum which only says that every write has the version of the entry.
const AllWrites = -1

// EncodeRebasedSums returns the Result.Counters of an applied Reapplication.
func EncodeRebasedSums(sums []RebasedSum) Counters {
	var values []int64
	for _, rebased := range sums {
		values = append(values, int64(rebased.WriteIndex), rebased.Sum)
	}
	return MakeCounters(values...)
}

// ComputeInstalledForm returns r as the entry with version has applied it. sums is a result of EncodeRebasedSums.
func (r *Reapplication) ComputeInstalledForm(sums Counters, version base.Version) *Reapplication {
	if sums == "" && r.Action != ReapplyForce {
		return r
	}
	installed := *r
	installed.Writes = slices.Clone(r.Writes)
	for pair := range slices.Chunk(sums.ListValues(), 2) {
		if pair[0] == AllWrites {
			for index := range installed.Writes {
				installed.Writes[index].Version = version
			}
			continue
		}
		installed.Writes[pair[0]].SetCounter(pair[1])
		installed.Writes[pair[0]].Version = version
	}
	if r.Action != ReapplyForce {
		return &installed
	}
	// The writes of a restore or a revert return as a client's, which decide the retry of no other request.
	installed.Version, installed.Writes = version, slices.DeleteFunc(installed.Writes, func(write ExportedWrite) bool { return write.IsCondition })
	installed.Requests = nil
	for _, request := range r.Requests {
		if request.IsRestoreEnd() || request.IsRevertEnd() {
			request = request.MakeResolvedEnd()
		}
		if request.Result.Version = version; !IsRewindRequestID(request.RequestID) {
			installed.Requests = append(installed.Requests, request)
		}
	}
	for index := range installed.Writes {
		write := &installed.Writes[index]
		if write.Version, write.SumOrigin = version, (SumOrigin{}); write.ExpiryOrigin == ExpiryOfCounter { // The sum keeps the current expiry.
			write.Expiry, write.ExpiryOrigin = Expiry{}, ExpiryOfCommand
		}
	}
	return &installed
}

// CountWrittenBytes returns the size of the keys and values of the writes that CountWrites counts.
func (r *Reapplication) CountWrittenBytes() (size int) {
	for index := range r.Writes {
		if write := &r.Writes[index]; !write.IsCondition {
			size += len(write.Key) + len(write.Value)
		}
	}
	return size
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

// DecodeStoredReapplication is the inverse of AppendStoredReapplication. A command that is made from its result has the current rules.
func DecodeStoredReapplication(data []byte) (*Reapplication, error) {
	decoded, err := DecodeReapplication(data)
	decoded.IsVersion5 = false
	return decoded, err
}

// EncodeRemovalPiece encodes a part of the export of a consistent promotion.
func EncodeRemovalPiece(piece Reapplication) []byte {
	const likelyHeaderSize, likelyItemSize = 64, 48
	size := likelyHeaderSize + likelyItemSize*(len(piece.Writes)+len(piece.Requests))
	for index := range piece.Writes {
		size += len(piece.Writes[index].Key) + len(piece.Writes[index].Value)
	}
	return AppendStoredReapplication(make([]byte, 0, size), &piece)
}

// DecodeRemovalPiece is the inverse of EncodeRemovalPiece. Every byte slice aliases data.
func DecodeRemovalPiece(data []byte) (*Reapplication, error) {
	piece, err := DecodeStoredReapplication(data)
	piece.Generation, piece.Legacy = 0, nil // A node of version.V4 sends both.
	return piece, err
}

// ValidateExportedWrite checks the limits of write, and that its key belongs to shard.
func ValidateExportedWrite(write *ExportedWrite, shard base.ShardID, shardCount int) error {
	if _, err := ValidateTransaction(&Command{Writes: []Write{write.Write}}, shardCount); err != nil {
		return err
	}
	return checkShard(write.Key, shard, shardCount)
}
