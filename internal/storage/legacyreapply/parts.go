package legacyreapply

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// These follow the ID of a position in the records that the package comment describes.
const (
	ReleaseSuffix = iota + 1
	PartialRevertSuffix
	FirstConflictSuffix
	RewindConflictSuffix
	RecordedPartsSuffix
	OverlapSuffix
	ExpiryTrackingSuffix
	LaterDeleteSuffix
	LaterConditionSuffix
	LaterTransactionSuffix
	MergedRangeSuffix
	EarlierAbsenceSuffix
	LostPositionSuffix
	LostConflictsSuffix
)

func (r reapplier) makePartsKey(transaction base.Version) []byte {
	return codec.AppendUvarint(append(r.makeRecordKey(nil), 0), transaction)
}

// recordPart notes the epoch of one part of a transaction. It changes nothing if it fails.
func (r reapplier) recordPart() error {
	key := r.makePartsKey(r.Version)
	parts, found, err := r.shard.LoadRecord(key)
	if err != nil {
		return err
	}
	if !found {
		parts.Payload = uint64(r.context.Epoch)
	}
	r.saveRecord(key, parts.Payload)
	return nil
}

// findPartialTransaction returns the version of the transaction or revert of which the shard has only the first parts, or zero.
// A client's write could make a later part a conflict, so isHeld is set until a command.HoldRelease or a later promotion.
func (r reapplier) findPartialTransaction() (transaction base.Version, isHeld bool, err error) {
	position, err := r.loadRecord(nil)
	if err != nil || position.Transaction == 0 || r.hasClientCommand() {
		return 0, false, err
	}
	parts, err := r.loadSuffixedRecord(PartialRevertSuffix)
	if err == nil && parts.Transaction == 0 && position.Payload > 0 {
		parts, _, err = r.shard.LoadRecord(r.makePartsKey(position.Transaction))
	}
	if parts.Transaction == 0 || err != nil {
		return 0, false, err
	}
	release, err := r.loadSuffixedRecord(ReleaseSuffix)
	return parts.Transaction, release.Transaction != parts.Transaction && r.promotionCount == r.context.PromotionCount, err
}

// saveRelease gives the record no epoch, because an undo does not take back the clock's note of a client's command either.
func (r reapplier) saveRelease(transaction base.Version, clientEpoch base.Epoch) {
	record := reapply.Record{Transaction: transaction, Payload: uint64(clientEpoch), IsPermanent: true}
	r.shard.StoreRecord(append(r.makeRecordKey(nil), ReleaseSuffix), record)
}

func (r reapplier) runHoldAction() (command.Result, error) {
	transaction, isHeld, err := r.findPartialTransaction()
	if transaction == 0 && err == nil {
		transaction, isHeld, err = r.findLostTransaction()
	}
	switch {
	case err != nil:
		return command.Result{}, err
	case r.HoldAction == command.HoldQuery && (isHeld || transaction != 0 && r.promotionCount != r.context.PromotionCount):
		return command.Result{Status: command.StatusRefused}, nil
	case isHeld:
		r.saveRelease(transaction, 0)
	}
	return command.Result{Status: command.StatusApplicable}, nil
}

// findLostTransaction is findPartialTransaction after a salvage of the last promotion's position, which may have been within
// a transaction. It returns the version of the mark. A client's command must not depend on it, because version.V3 ignores the mark.
func (r reapplier) findLostTransaction() (transaction base.Version, isHeld bool, err error) {
	mark, err := r.loadSuffixedRecord(LostPositionSuffix)
	if err != nil || mark.Transaction == 0 || r.hasClientCommand() || r.promotionCount != r.context.PromotionCount {
		return 0, false, err
	}
	release, err := r.loadSuffixedRecord(ReleaseSuffix)
	return mark.Transaction, release.Transaction != mark.Transaction, err
}

// ReleaseHold ends any refusal of clients by CheckPartialTransaction.
func ReleaseHold(shard Shard, context Context, generation base.Generation) error {
	r := reapplier{shard: shard, context: context, promotionCount: uint32(generation)}
	transaction, isHeld, err := r.findPartialTransaction()
	if isHeld && err == nil {
		r.saveRelease(transaction, 0)
	}
	return err
}

// CheckPartialTransaction precedes a client's command, and reads only until the first one since a promotion has executed.
// That one ends the partial epochs of an unfinished transaction.
func CheckPartialTransaction(shard Shard, context Context) (isHeld bool, _ error) {
	for count := context.PromotionCount; count > context.LastClientTerm.CountPromotions(); count-- {
		r := reapplier{shard: shard, context: context, promotionCount: count}
		if transaction, isHeld, err := r.findPartialTransaction(); isHeld || err != nil {
			return isHeld, err
		} else if transaction != 0 {
			r.saveRelease(transaction, context.Epoch)
		}
		// An export starts with any parts that its promotion has dropped, so only the latest position counts.
		if position, err := r.loadRecord(nil); position.Transaction != 0 || err != nil {
			return false, err
		}
	}
	return false, nil
}
