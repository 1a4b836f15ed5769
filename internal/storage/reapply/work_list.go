package reapply

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// The work list of a shard has a WorkItem for each transaction with a conflict, and the writes of the open ones. It is
// replicated like the keys. No promotion, undo or expiry removes an item.

// WorkListStore holds the records of the work list, in the order of their keys.
type WorkListStore interface {
	// LoadWorkRecord returns nil for an absent key.
	LoadWorkRecord(key []byte) ([]byte, error)
	StoreWorkRecord(key, value []byte)
	DeleteWorkRecord(key []byte)
}

// The first byte of a key in a command.QueryWorkList.
const (
	// ItemPrefix is followed by a command.TransactionID. The value is a WorkItem.
	ItemPrefix = "i"
	// partPrefix is followed by that ID and an index. The value is a command.Reapplication.
	partPrefix = "p"
	// StateKey is no stored record. Its value is the encoded State.
	StateKey = "s"
)

const idSize = 4 + 8 + 8 + 1

// AppendID appends the form that id has in the key of a record.
func AppendID(buffer []byte, id command.TransactionID) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, uint32(id.Generation)), uint64(id.Version))
	return codec.AppendBool(binary.BigEndian.AppendUint64(buffer, id.Sequence), id.IsMerged)
}

// MakeItemKey returns the key of the WorkItem with id.
func MakeItemKey(id command.TransactionID) []byte { return AppendID([]byte(ItemPrefix), id) }

// MakePartKey returns the key of a part of an open WorkItem.
func MakePartKey(id command.TransactionID, index int) []byte {
	return binary.BigEndian.AppendUint32(AppendID([]byte(partPrefix), id), uint32(index))
}

// ItemState says whether a conflict has been resolved. The zero value stands for an absent WorkItem.
type ItemState uint8

const (
	// ItemOpen means that the transaction is absent, and awaits a resolution.
	ItemOpen ItemState = iota + 1
	// ItemApplied means that a resolution, a retry or another export has executed it.
	ItemApplied
	// ItemDiscarded means that nothing will execute it.
	ItemDiscarded
)

// Contents describes the parts of a transaction.
type Contents struct {
	// WriteCount omits conditions. Size is that of the keys and values.
	PartCount, WriteCount, Size int
	// HasRewind is set for a restore or a revert.
	HasRewind bool
}

// AddPart counts part.
func (c *Contents) AddPart(part *command.Reapplication) {
	c.PartCount, c.WriteCount, c.HasRewind = c.PartCount+1, c.WriteCount+part.CountWrites(), c.HasRewind || part.HasRewindRequest()
	c.HasRewind = c.HasRewind || slices.ContainsFunc(part.Requests, func(request command.RequestRecord) bool { return request.IsResolvedEnd() })
	for index := range part.Writes {
		c.Size += len(part.Writes[index].Key) + len(part.Writes[index].Value)
	}
}

// AppendTo appends the input of ReadContents.
func (c *Contents) AppendTo(buffer []byte) []byte {
	return codec.AppendBool(codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, c.PartCount), c.WriteCount), c.Size), c.HasRewind)
}

// ReadContents is the inverse of Contents.AppendTo.
func ReadContents(reader *codec.Reader) Contents {
	readCount := func() int { return int(reader.ReadBounded(math.MaxInt64)) }
	return Contents{readCount(), readCount(), readCount(), reader.ReadBool()}
}

// WorkItem is one transaction with a conflict.
type WorkItem struct {
	ID    command.TransactionID
	State ItemState
	// Generation and Version are those in the export that has listed the transaction first.
	Generation base.Generation
	Version    base.Version
	// Status is the conflict, and WriteIndex that of the write or condition which it concerns, if it concerns one.
	Status     command.Status
	WriteIndex int
	// IsWithheld is set if the shard has not decided the transaction.
	IsWithheld bool
	// Epoch and Rank are those rules of the transaction. They order it among the items of other shards.
	Epoch base.Epoch
	Rank  int
	Contents
	// Resolution is zero unless an operator has closed the item.
	Resolution command.Resolution
}

// EncodeValue returns the value that DecodeWorkItem takes.
func (w *WorkItem) EncodeValue() []byte {
	buffer := codec.AppendUvarint(codec.AppendUvarint([]byte{byte(w.State), byte(w.Status)}, w.Generation), w.Version)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, w.Epoch), w.Rank)
	return w.Resolution.AppendTo(w.AppendTo(codec.AppendBool(codec.AppendUvarint(buffer, w.WriteIndex), w.IsWithheld)))
}

// DecodeWorkItem takes a record with ItemPrefix.
func DecodeWorkItem(key, value []byte) (w WorkItem, _ error) {
	if len(key) != len(ItemPrefix)+idSize {
		return w, fmt.Errorf("work list key size=%d, expected %d", len(key), len(ItemPrefix)+idSize)
	}
	id := key[len(ItemPrefix):]
	w.ID = command.TransactionID{
		Generation: base.Generation(binary.BigEndian.Uint32(id)), Version: base.Version(binary.BigEndian.Uint64(id[4:])), IsMerged: id[idSize-1] != 0,
		Sequence: binary.BigEndian.Uint64(id[12:]),
	}
	reader := codec.MakeReader(value)
	w.State, w.Status = ItemState(reader.ReadBounded(uint64(ItemDiscarded))), command.Status(reader.ReadUint8())
	w.Generation, w.Version = base.Generation(reader.ReadUvarint()), base.Version(reader.ReadUvarint())
	w.Epoch, w.Rank = base.ReadEpoch(&reader), int(reader.ReadBounded(math.MaxInt32))
	w.WriteIndex, w.IsWithheld = int(reader.ReadBounded(math.MaxInt32)), reader.ReadBool()
	w.Contents, w.Resolution = ReadContents(&reader), command.ReadResolution(&reader)
	return w, reader.Finish()
}

// loadWorkItem omits the item that t has closed before a promotion removed its writes. A new conflict replaces that item.
func (t *Transaction) loadWorkItem() (WorkItem, error) {
	item, err := t.loadItemByID(t.header.GetID())
	if t.header.WasResolution && item.State == ItemApplied && item.Generation < t.header.Generation {
		return WorkItem{}, err
	}
	return item, err
}

// findResolvedState takes the first decision on t. Without an item of its own, t has the state of a merged one that includes it.
func (t *Transaction) findResolvedState(decided conflict) (ItemState, error) {
	if t.item.State != 0 || t.header.IsMerged && decided.status != command.StatusMergedConflict {
		return t.item.State, nil
	}
	merged := command.TransactionID{Generation: t.header.Generation, Version: t.header.Version, IsMerged: true}
	if decided.status == command.StatusMergedConflict {
		passed, _, err := t.records.searchRanges(t.header.Version)
		if merged.Version = passed.before; err != nil {
			return 0, err
		}
	}
	item, err := t.loadItemByID(merged)
	return item.State, err
}

func (t *Transaction) loadItemByID(id command.TransactionID) (WorkItem, error) {
	if !t.state.HasWorkItems {
		return WorkItem{}, nil
	}
	key := MakeItemKey(id)
	value, err := t.shard.LoadWorkRecord(key)
	if err != nil || value == nil {
		return WorkItem{}, err
	}
	item, err := DecodeWorkItem(key, value)
	if err != nil {
		return WorkItem{}, schema.MakeRecordError([]byte{byte(schema.KindInternal)})
	}
	return item, nil
}

// isListedAsRemovedResolution reports whether a later export has listed the resolution of t. Only that listing has the position
// of the writes among those of the later generation.
func (t *Transaction) isListedAsRemovedResolution() (bool, error) {
	if t.item.State != ItemOpen || t.item.Generation <= t.header.Generation {
		return false, nil
	}
	stored, err := t.shard.LoadWorkRecord(MakePartKey(t.item.ID, 0))
	if err != nil || stored == nil {
		return false, err
	}
	listed, err := command.DecodeStoredReapplication(stored)
	if err != nil {
		return false, schema.MakeRecordError([]byte{byte(schema.KindInternal)})
	}
	return listed.WasResolution, nil
}

// needsWorkItem follows the validation of all parts.
func (t *Transaction) needsWorkItem() bool {
	return t.Verdict.isRejected() && t.Verdict.conflict.status != command.StatusDiscarded
}

// storeWorkPart adds part to the work list. The last part opens the item, or replaces an open one.
func (t *Transaction) storeWorkPart(part *command.Reapplication, isLast bool) {
	id := t.header.GetID()
	stored := command.Reapplication{Version: t.header.Version, Writes: part.Writes, Requests: part.Requests, EmptyPartShards: part.EmptyPartShards}
	stored.Generation, stored.IsCommand, stored.WasResolution = t.header.Generation, t.header.IsCommand, t.header.WasResolution
	t.shard.StoreWorkRecord(MakePartKey(id, t.PartIndex), command.AppendStoredReapplication(nil, &stored))
	if !isLast {
		return
	}
	t.deleteWorkParts(t.PartIndex + 1)
	isWithheld := t.header.IsTentative
	if !t.header.IsMultiTag() {
		isWithheld = t.header.WithheldStatus != 0 && t.header.Version > t.progress.Position
	}
	t.state.HasWorkItems, t.item = true, WorkItem{
		ID: id, State: ItemOpen, Generation: cmp.Or(t.item.Generation, t.header.Generation), Version: cmp.Or(t.item.Version, t.header.Version),
		Status: t.Verdict.conflict.status, WriteIndex: t.Verdict.conflict.writeIndex, Contents: t.Verdict.contents,
		IsWithheld: isWithheld, Epoch: t.header.Epoch, Rank: t.header.Rank,
	}
	t.shard.StoreWorkRecord(MakeItemKey(id), t.item.EncodeValue())
}

func (t *Transaction) deleteWorkParts(firstIndex int) {
	for index := firstIndex; index < t.item.PartCount; index++ {
		t.shard.DeleteWorkRecord(MakePartKey(t.item.ID, index))
	}
}

func (t *Transaction) closeWorkItem(state ItemState) {
	t.deleteWorkParts(0)
	closed := t.item
	closed.State, closed.Resolution = state, t.header.Resolution
	t.shard.StoreWorkRecord(MakeItemKey(closed.ID), closed.EncodeValue())
}

// wasResolvedWithoutWrites reports whether an operator has closed w while it had no key. An apply of version.V5 could erase them.
func (w *WorkItem) wasResolvedWithoutWrites() bool {
	return w.Resolution != command.Resolution{} && w.PartCount == 1 && w.Size == 0
}

// IsErased reports whether w may be a conflict whose writes an apply of version.V5 has erased, and that nobody has discarded.
func (w *WorkItem) IsErased() bool {
	isUnresolved := w.State == ItemOpen || w.State == ItemApplied && w.wasResolvedWithoutWrites()
	return isUnresolved && w.PartCount == 1 && w.Size == 0 && w.Status != command.StatusProgressLost
}

// restoresErasedItem reports whether t is a job that only stores the writes of its decided conflict again.
func (t *Transaction) restoresErasedItem(part *command.Reapplication) bool {
	return part != t.header && t.header.IsDecision() && !t.header.IsTentative && t.header.Version <= t.progress.Position && t.item.IsErased()
}

// correctEmptyResolution takes a part with the writes that the item lacked at its resolution. An execution has then written none
// of them, so the item counts as absent. A discard stands, and gets their count if canStore is set.
func (t *Transaction) correctEmptyResolution(part *command.Reapplication, canStore bool) {
	if t.item.State == ItemApplied {
		t.item.State = 0
	} else if canStore {
		t.item.Contents = Contents{}
		t.item.AddPart(part)
		t.shard.StoreWorkRecord(MakeItemKey(t.item.ID), t.item.EncodeValue())
	}
}

// repeatDiscard takes a transaction with IsDroppedDiscard. If the promotion has dropped the item too, that lacks its Status.
func (t *Transaction) repeatDiscard() {
	if id := t.header.GetID(); t.item.State == 0 {
		t.state.HasWorkItems, t.item = true, WorkItem{ID: id, State: ItemOpen, Generation: id.Generation, Version: id.Version}
	}
	if t.item.State == ItemOpen {
		t.closeWorkItem(ItemDiscarded)
	}
}

// updateWorkItem follows the decision on a transaction that needs no open item.
func (t *Transaction) updateWorkItem() {
	switch {
	case t.header.IsDroppedDiscard():
		t.repeatDiscard()
	case t.item.State == ItemOpen && (t.Verdict.isPresent || !t.Verdict.isRepeated()):
		t.closeWorkItem(ItemApplied)
	case t.item.State == ItemDiscarded && t.item.PartCount == 0: // repeatDiscard has created it.
		t.item.Contents = t.Verdict.contents
		t.shard.StoreWorkRecord(MakeItemKey(t.item.ID), t.item.EncodeValue())
	}
}

// validateResolution is ValidatePart for command.ReapplyForce and command.ReapplyDiscard. Replayed means that the item had
// been closed, and the status says how.
func (t *Transaction) validateResolution(part *command.Reapplication) (result command.Result, isFinal bool, err error) {
	switch t.item.State {
	case ItemOpen:
	case ItemApplied:
		return command.Result{Status: command.StatusApplied, Replayed: true}, true, nil
	case ItemDiscarded:
		return command.Result{Status: command.StatusDiscarded, Replayed: true}, true, nil
	default:
		return command.Result{Status: command.StatusConflictUnknown}, true, nil
	}
	if t.header.Action == command.ReapplyDiscard {
		return command.Result{}, false, nil
	}
	t.recordResolvedRequest(part)
	var obsolete conflict
	var isRepair bool
	if t.lastRetry != 0 {
		if obsolete, isRepair, err = t.checkRepair(part); err != nil {
			return command.Result{}, false, err
		}
	}
	if isRepair && (obsolete.status == command.StatusPresenceUnknown || t.item.PartCount > 1) {
		return t.relistItem(command.StatusPresenceUnknown), true, nil
	} else if isRepair {
		t.presence = presenceAbsent
	}
	// A later export has decided the range of a withheld transaction, and has it if it took effect.
	listing := t.state.FindProgress(t.item.Generation)
	if t.Verdict.isPresent = t.presence == presenceWhole || t.item.IsWithheld && listing != nil && listing.Position >= t.item.Version; t.Verdict.isPresent {
		return command.Result{}, false, nil
	}
	if t.isUnsafeToRepeat(part) {
		return t.relistItem(command.StatusPresenceUnknown), true, nil
	}
	if t.header.IsCommand && !t.header.OverridesRejection && !isRepair {
		if retry, err := t.checkRequests(part); err != nil {
			return command.Result{}, false, err
		} else if retry.isSet() { // Its client has got a final rejection, and may have sent a new transaction instead.
			return t.relistItem(retry.status), true, nil
		}
	}
	if !isRepair {
		obsolete, err = t.checkOverwrittenAdditions(part)
	}
	if obsolete.isSet() || err != nil {
		return command.Result{Status: obsolete.status, FailedCondition: obsolete.writeIndex}, true, err
	}
	if restored, err := t.checkRestoredAdditions(part, t.item.Epoch); restored.isSet() || err != nil {
		return command.Result{Status: restored.status}, restored.isSet(), err
	}
	if unknown, err := t.checkUnknownResolution(part); unknown.isSet() || err != nil {
		return command.Result{Status: unknown.status, FailedCondition: unknown.writeIndex}, unknown.isSet(), err
	}
	if replaced, err := t.checkReplacedCounters(part); replaced.isSet() || err != nil {
		return command.Result{Status: replaced.status, FailedCondition: replaced.writeIndex}, replaced.isSet(), err
	}
	if expiring, err := t.checkExpiringCounters(part); expiring.isSet() || err != nil {
		return command.Result{Status: expiring.status, FailedCondition: expiring.writeIndex}, expiring.isSet(), err
	}
	sums, failure, err := t.computeSums(part, func(write *command.ExportedWrite) bool { return write.Delta != nil })
	t.sums = sums
	return command.Result{Status: failure.status, FailedCondition: failure.writeIndex}, failure.isSet(), err
}

// relistItem gives the open item the conflict that a resolution has found, and returns the result of that.
func (t *Transaction) relistItem(status command.Status) command.Result {
	t.item.Status = status
	t.shard.StoreWorkRecord(MakeItemKey(t.item.ID), t.item.EncodeValue())
	return command.Result{Status: status}
}

func (t *Transaction) getResolutionResult() command.Result {
	return command.Result{Status: command.StatusApplied, Version: t.context.Version, Replayed: t.Verdict.isPresent, Counters: command.EncodeRebasedSums(t.sums)}
}

func (t *Transaction) installResolution(part *command.Reapplication, isLast bool) error {
	if t.header.Action == command.ReapplyDiscard {
		t.closeWorkItem(ItemDiscarded)
		return nil
	}
	if !t.Verdict.isPresent {
		recordSums, err := t.planExpiringSums(part)
		if err != nil {
			return err
		}
		if err := t.shard.InstallContents(t.rebasePart(part), t.describeInstallation(part)); err != nil {
			return err
		}
		recordSums()
		t.recordWrittenKeys(part, nil)
	}
	if isLast {
		t.closeWorkItem(ItemApplied)
	}
	return nil
}
