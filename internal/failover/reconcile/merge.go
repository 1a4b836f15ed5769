package reconcile

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// ErrApplyFirst reports that the promoted shard does not have the keys yet that the export must be compared with.
var ErrApplyFirst = errors.New("the deleted keys can be found only after the earlier writes are back; " +
	"apply this export and that of the promotion while writes are held, and export again")

// ErrPartsMerged leaves only an unproven transaction, because its values may include parts of multi-tag transactions.
var ErrPartsMerged = errors.New("the replica has neither the entries nor the history to separate its multi-tag transactions")

// keyDifference is what the entries from the cursor to the applied state of a replica changed together. It replaces
// entries that no store has, and is whole only as one transaction with its deletes.
type keyDifference struct {
	openReplica
	// start is the last entry that is retained or emitted.
	start    raft.ImageMeta
	image    *kv.Image
	template Write
	// deletedKeys are absent from image. They include every such key that existed at start, unless it has only expired.
	deletedKeys [][]byte
	// conditionKeys are known only from the history. Without that, any client command is a conflict.
	conditionKeys [][]byte
}

// exportKeys runs a step of one of the kinds mergeByHistory, mergeByComparison and listKeys.
func (r openReplica) exportKeys(kind stepKind) error {
	if kind != listKeys {
		if err := r.applyRemainingParts(); err != nil {
			return err
		}
	}
	image, err := r.state.OpenImage(r.shard)
	if err != nil {
		return err
	}
	defer image.Close()
	r.findSharedVersions(image)
	end := image.GetMeta()
	template := Write{Transaction: computeVersion(end.EntryID), Committed: true, Rules: command.ReapplicationRules{IsMerged: true}}
	template.LacksConditions = !r.historyHasConditions
	difference := keyDifference{openReplica: r, start: r.findMergeStart(image), image: image, template: template}
	visitWrites, isDivided := difference.visitWrites, kind == mergeByHistory && difference.isDivisible()
	if !isDivided && r.partial == nil && difference.mayHaveParts() {
		return ErrPartsMerged
	}
	switch {
	case isDivided:
		visitWrites = difference.visitTransactions
	case difference.start.Index == initialIndex: // The shard had no key to delete.
	case kind == mergeByHistory:
		err = difference.findDeletesInHistory()
	case kind == mergeByComparison:
		err = difference.findDeletesByComparison()
	}
	if err == nil { // Damage must be found before the first write is emitted.
		err = visitWrites(func(*Write) error { return nil })
	}
	if err != nil {
		return err
	}
	previousWriteCount := r.writeCount
	r.outputError = visitWrites(func(write *Write) error {
		if isDivided {
			return r.emitPositionedWrite(*write)
		}
		return r.emitWrite(*write, end.EntryID)
	})
	if r.writeCount > previousWriteCount { // Only an entry has the time of its write.
		r.period.addPeriod(writePeriod{last: convertEntryTime(image.GetLastCommandTime()), isFirstUnknown: true})
	}
	r.cursor, r.copied, r.pending, r.mergedIndex = end, nil, nil, end.Index
	r.trimDiverged()
	return r.outputError
}

func (t *shardTask) findMergeStart(image *kv.Image) raft.ImageMeta {
	start, state := t.cursor, image.GetState()
	if t.pending != nil {
		start = t.pending.start
	}
	recoveries := state.Applied.Config.Recoveries
	if start.Epoch == 0 && len(recoveries) > 0 && recoveries[len(recoveries)-1].GetLastID() == start.EntryID {
		start.Epoch = state.RecoveredEpoch // t.branch has no epoch.
	}
	if t.branch.Index == 0 && state.HistoryStart <= t.completeEpoch { // The history of an idle shard has expired beyond its last entry.
		start.Epoch = max(start.Epoch, state.HistoryStart)
	}
	return start
}

// findSharedVersions advances the cursor over the retained entries that image proves to be in the best log. A stored
// version of a term shows that the log has all entries of that term up to it.
func (t *shardTask) findSharedVersions(image *kv.Image) {
	if len(t.diverged) == 0 || t.diverged[0].Index != t.cursor.Index+1 {
		return
	}
	known := knownTerms{}
	for _, entry := range t.diverged {
		known[entry.Term] = 0
	}
	terms := slices.Sorted(maps.Keys(known))
	// Damage only hides evidence, which leaves more entries diverged.
	_ = image.VisitVersions(func(version base.Version) {
		for _, term := range terms {
			if first := base.ComputeVersion(term, t.cursor.Index); version > first && version <= first+base.VersionsPerTerm {
				known.addEntry(raft.EntryID{Term: term, Index: t.cursor.Index + base.LogIndex(version-first)})
			}
		}
	})
	for _, entry := range t.diverged[:known.countSharedEntries(t.diverged)] {
		t.advanceCursor(&entry)
	}
}

func (d *keyDifference) findDeletesInHistory() error {
	if d.start.Epoch == 0 {
		return fmt.Errorf("%w: the entries after index=%d may have no epoch", kv.ErrHistoryExpired, d.start.Index)
	}
	writtenKeys, conditionKeys, err := d.image.ListKeysUsedAfter(d.start)
	for _, key := range writtenKeys {
		stored, err := d.image.Query(&command.Query{Kind: command.QueryGet, Key: key})
		if err != nil {
			return err
		}
		if len(stored.Items) == 0 {
			d.deletedKeys = append(d.deletedKeys, key)
		}
	}
	d.conditionKeys = conditionKeys
	return err
}

// findDeletesByComparison takes the keys that the promoted shard has and the image lacks. That shard must have reached
// the cursor. A client may since have replaced or deleted such a key, which ComparedAt makes a conflict.
func (d *keyDifference) findDeletesByComparison() error {
	position, err := d.promoted.ReadPosition(d.shard)
	if err != nil {
		return fmt.Errorf("compare with the promoted shard: %w", err)
	}
	if position < max(d.removedVersion, d.lastTransaction) {
		return ErrApplyFirst
	}
	d.template.Rules.ComparedAt = max(position, 1)
	var after []byte
	for hasMore := true; hasMore; {
		page, err := d.promoted.ListKeys(d.shard, after)
		if err != nil {
			return fmt.Errorf("compare with the promoted shard: %w", err)
		}
		for _, item := range page.Items {
			stored, err := d.image.Query(&command.Query{Kind: command.QueryGet, Key: item.Key})
			if err != nil {
				return err
			}
			if after = item.Key; len(stored.Items) == 0 && item.Version <= d.template.Transaction {
				d.deletedKeys = append(d.deletedKeys, item.Key)
			}
		}
		hasMore = page.HasMore
	}
	return nil
}

// isDivisible reports whether the order of the transactions matters, and the history can give each the position of its log entry.
// Otherwise the last write of each key has the same effect, and is smaller.
func (d *keyDifference) isDivisible() bool {
	start := d.getHistoryStart()
	if needsOrder, _ := d.image.NeedsOrderAfter(start); !needsOrder || d.start.Epoch == 0 && d.start.Index != initialIndex {
		return false // The caller meets any error again.
	}
	for first, err := range d.image.IterateTransactionsAfter(start) {
		lowestEnd := raft.EntryID{Index: d.image.GetMeta().Index, Term: d.retained.GetLastID().Term}
		return err == nil && first.Version > d.removedVersion && (d.branch.Index == 0 || first.Version > d.computePosition(lowestEnd))
	}
	return false
}

// mayHaveParts reports whether the shard may have written a part of a multi-tag transaction after start.
func (d *keyDifference) mayHaveParts() bool {
	if !d.image.GetTransactionSummary().IsUsed {
		return false
	}
	for commit, err := range d.image.IterateCommits(d.start.Epoch) {
		if err != nil || commit.Position.Index > d.start.Index {
			return true
		}
	}
	return d.start.Epoch == 0
}

func (d *keyDifference) getHistoryStart() raft.ImageMeta {
	start := d.start
	start.Epoch = max(start.Epoch, 1)
	return start
}

// visitTransactions is visitWrites for the transactions in the history.
func (d *keyDifference) visitTransactions(visit func(*Write) error) error {
	for piece, err := range d.image.IterateTransactionsAfter(d.getHistoryStart()) {
		if err != nil {
			return err
		}
		write := d.template
		write.Transaction, write.Rules, write.Rules.LacksRejections = piece.Version, piece.ReapplicationRules, true
		if len(piece.Writes) > 0 {
			write.ExportedWrite = piece.Writes[0]
			write.IsUpdate = write.IsUpdate || piece.IsMerged && !write.Delete // The conditions are unknown.
		} else if len(piece.Requests) > 0 {
			write = makeRequestWrite(new(d.image.CompleteRewindEnd(piece.Requests[0])), write)
		} else {
			write.Version = piece.Version
		}
		if err := visit(&write); err != nil {
			return err
		}
	}
	return nil
}

// visitWrites visits the puts, the deletes, the conditions, and the request IDs that the replica still remembers.
func (d *keyDifference) visitWrites(visit func(*Write) error) error {
	write := d.template
	for item, err := range d.image.IterateWritesAfter(d.start) {
		if err != nil {
			return err
		}
		write.Write, write.Version = command.Write{Key: item.Key, Value: item.Value, Expiry: item.Expiry}, item.Version
		write.IsUpdate = true // The conditions are unknown.
		if err := visit(&write); err != nil {
			return err
		}
	}
	for _, key := range d.deletedKeys {
		write.ExportedWrite = command.ExportedWrite{Write: command.Write{Key: key, Delete: true}, Version: write.Transaction}
		if err := visit(&write); err != nil {
			return err
		}
	}
	for _, key := range d.conditionKeys {
		stored, err := d.image.Query(&command.Query{Kind: command.QueryGet, Key: key})
		if err != nil {
			return err
		}
		write.ExportedWrite = command.ExportedWrite{
			Write: command.Write{Key: key}, Version: write.Transaction, IsUpdate: true, IsCondition: true, IsAbsent: len(stored.Items) == 0,
		}
		if err := visit(&write); err != nil {
			return err
		}
	}
	return d.visitRequests(visit)
}

// visitRequests also visits the end of each restore or revert whose request IDs have expired.
func (d *keyDifference) visitRequests(visit func(*Write) error) error {
	expiredEnds := d.image.ListRewindEnds(computeVersion(d.start.EntryID))
	for request, err := range d.image.IterateRequestsAndRewinds(d.start.Epoch, base.MaxEpoch) {
		if request.IsRewindEnd() {
			expiredEnds = slices.DeleteFunc(expiredEnds, func(end command.RequestRecord) bool { return end.Result.Version == request.Result.Version })
			end := d.image.CompleteRewindEnd(command.MakeRewindEnd(request.Rewind, request.Result.Version))
			end.Epoch = request.Epoch
			request.RequestRecord = end
		}
		if err == nil && request.Rewind == nil && d.includesRequest(&request) {
			request.PastEpochs = request.PastEpochs.AddEpoch(d.generation, request.Epoch)
			err = visit(new(makeRequestWrite(&request.RequestRecord, d.template)))
		}
		if err != nil {
			return err
		}
	}
	for index := range expiredEnds {
		if err := visit(new(makeRequestWrite(&expiredEnds[index], d.template))); err != nil {
			return err
		}
	}
	return nil
}

// includesRequest reports whether request belongs to a successful write after the cursor.
func (d *keyDifference) includesRequest(request *kv.StoredRequest) bool {
	version := request.Result.Version
	if request.Result.Status != command.StatusApplied || request.IsRestricted() || version == 0 || version > d.template.Transaction {
		return false
	}
	// A restore imports records with old versions too. Below version.V4 it does not mark them, and only
	// IsInLaterSlot shows some. The request ID of a retained rewind would make the transaction a conflict.
	if request.ReappliedVersion != 0 || request.IsImported || request.IsInLaterSlot || command.IsRewindRequestID(request.RequestID) {
		return request.GetEntryVersion() > computeVersion(d.start.EntryID)
	}
	return kv.IsWrittenAfter(d.start, version, request.Epoch)
}
