package kv

import (
	"iter"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// NeedsOrderAfter reports whether the last write of each key may not stand for the entries after start. That is so if the
// history has an addition, a part of a multi-tag transaction, a restore or a revert.
func (s *Image) NeedsOrderAfter(start raft.ImageMeta) (bool, error) {
	if err := s.record.checkReadable(start.Epoch); err != nil {
		return false, err
	}
	changes := makeChangeScanner(s.view, &s.record, start.Epoch)
	for changes.includesConditions = true; ; {
		next, isFound, err := changes.readNext()
		if !isFound {
			return false, err
		}
		if next.kind == changeParts || next.kind == changeRewind {
			return true, nil
		}
		if next.kind != changeTransaction {
			continue
		}
		transaction, err := command.DecodeReapplication(next.key)
		if err != nil || transaction.HasDelta() && transaction.Version > base.ComputeVersion(start.Term, start.Index) {
			return err == nil, err
		}
	}
}

// IterateTransactionsAfter yields, from the history, what the entries after start have changed. Each element has one write,
// condition or request ID, or is a part without any. Consecutive ones with the same Version are one transaction. That is exact if
// it was recorded or has IsCommand, and otherwise has IsMerged. The sequence stops after an error.
func (s *Image) IterateTransactionsAfter(start raft.ImageMeta) iter.Seq2[*command.Reapplication, error] {
	return func(yield func(*command.Reapplication, error) bool) {
		if err := s.visitTransactionsAfter(start, func(piece *command.Reapplication) bool { return yield(piece, nil) }); err != nil {
			yield(nil, s.damage.observeError(s.record.Shard, err))
		}
	}
}

func (s *Image) visitTransactionsAfter(start raft.ImageMeta, visit func(*command.Reapplication) bool) error {
	units, err := openUnitReader(s, start.Epoch, base.ComputeVersion(s.record.Applied.Term, s.record.Applied.Index))
	for err == nil && units.hasMore() {
		var items []removalItem
		items, err = units.readEpoch()
		for index := range items {
			item := &items[index]
			if item.unit <= base.ComputeVersion(start.Term, start.Index) {
				continue
			}
			piece, isRecorded := item.makePiece(), item.transaction != nil
			if item.isMerged {
				piece.Epoch = 0
			}
			var version base.Version
			if item.request != nil {
				piece.Requests, version = []command.RequestRecord{*item.request}, item.request.Result.Version
			} else if !item.isEmptyPart() {
				write, _, err := units.exportWrite(item, true)
				if err != nil {
					return err
				}
				piece.Writes, version = []command.ExportedWrite{write}, write.Version
			}
			if piece.IsMerged = piece.IsMerged || !isRecorded && !piece.IsCommand; (isRecorded || IsWrittenAfter(start, version, item.epoch)) && !visit(&piece) {
				return nil
			}
		}
	}
	return err
}
