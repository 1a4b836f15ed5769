package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/intents"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// readSize is the entry data that one read returns.
const readSize = 4 << 20

// readEntries returns at least one entry starting at from, and their predecessor. lastIndex is at least log.sharedIndex.
func (r openReplica) readEntries(from, lastIndex base.LogIndex) (raft.EntryID, []raft.Entry, error) {
	if term, isLogged := r.group.GetEntryTerm(from - 1); isLogged {
		return raft.EntryID{Index: from - 1, Term: term}, r.group.GetEntries(from, lastIndex, readSize), nil
	}
	previous, entries, err := r.state.ReadArchive(r.shard, from, readSize)
	if len(entries) > 0 { // The next read meets the same damage.
		return previous, entries, nil
	}
	return previous, nil, cmp.Or(err, fmt.Errorf("the archive lacks index=%d", from))
}

// readSuccessors is readEntries for the entries after expected. It fails for a log that a forced recovery has replaced.
func (r openReplica) readSuccessors(expected raft.EntryID) ([]raft.Entry, error) {
	previous, entries, err := r.readEntries(expected.Index+1, r.log.sharedIndex)
	if err == nil && previous != expected && expected.Index != initialIndex {
		return nil, fmt.Errorf("index=%d has term=%d, expected %d", previous.Index, previous.Term, expected.Term)
	}
	return entries, err
}

func (r openReplica) copyEntries() error {
	for r.log.holdsIndex(r.getCopiedEnd() + 1) {
		last := r.cursor.EntryID
		if len(r.copied) > 0 {
			last = r.copied[len(r.copied)-1].GetID()
		}
		entries, err := r.readSuccessors(last)
		if err != nil {
			return err
		}
		r.copied = append(r.copied, entries...)
	}
	// The rest of the best log needs no keys if it has no command.
	hasCommand := slices.ContainsFunc(r.copied, func(entry raft.Entry) bool { return entry.Kind == raft.EntryNormal })
	for !hasCommand && len(r.copied) > 0 && r.getCopiedEnd() == r.logs[0].sharedIndex {
		r.advanceCursor(&r.copied[0])
	}
	return nil
}

func (r openReplica) copyEarlierEntries() error {
	var earlier []raft.Entry
	for last := r.next.laggingLog.getSharedID(); last.Index < r.cursor.Index; last = earlier[len(earlier)-1].GetID() {
		entries, err := r.readSuccessors(last)
		if err != nil {
			return err
		}
		earlier = append(earlier, entries[:min(len(entries), int(r.cursor.Index-last.Index))]...)
	}
	r.earlier, r.laggingLog = earlier, r.next.laggingLog
	return nil
}

// listEntriesToCursor returns the entries after applied, through the cursor's index, as far as the replica can get them.
func (r openReplica) listEntriesToCursor(applied base.LogIndex) []raft.Entry {
	switch shared := r.log.sharedIndex; {
	case r.log != r.laggingLog:
		return r.group.GetEntries(applied+1, r.cursor.Index, math.MaxInt)
	case applied < shared:
		return slices.Concat(r.group.GetEntries(applied+1, shared, math.MaxInt), r.earlier)
	default:
		return r.earlier[min(int(applied-shared), len(r.earlier)):]
	}
}

func (r openReplica) replayEntries() (err error) {
	for err == nil && (len(r.copied) > 0 || r.log.holdsIndex(r.cursor.Index+1)) {
		entries := r.copied
		if len(entries) == 0 {
			if entries, err = r.readSuccessors(r.cursor.EntryID); err != nil {
				return err
			}
		}
		applyError := r.applyEntries(entries) // The entries before a failure have a known effect.
		for index := 0; index < len(entries) && err == nil; index++ {
			err = r.replayEntry(&entries[index])
		}
		err = cmp.Or(applyError, err)
	}
	return err
}

// applyEntries brings the keys in memory to the end of entries, which follow the cursor.
func (r openReplica) applyEntries(entries []raft.Entry) error {
	state, _ := r.state.GetShardState(r.shard)
	if applied := state.Applied.Index; applied > r.cursor.Index {
		entries = entries[min(applied-r.cursor.Index, base.LogIndex(len(entries))):]
	} else if applied < r.cursor.Index {
		earlier := r.listEntriesToCursor(applied)
		if len(earlier) == 0 || earlier[len(earlier)-1].GetID() != r.cursor.EntryID {
			return fmt.Errorf("the log lacks index=%d of term=%d", r.cursor.Index, r.cursor.Term)
		}
		entries = slices.Concat(earlier, entries)
	}
	batch := r.state.NewBatch()
	return errors.Join(batch.Apply(r.shard, entries, nil), batch.Commit())
}

// replayEntry exports what the applied entry after the cursor wrote, and advances the cursor.
func (r openReplica) replayEntry(entry *raft.Entry) error {
	if entry.Kind == raft.EntryNormal && !r.isRetained(entry.GetID()) {
		effect, err := r.state.ReadEffect(r.shard, entry.Index)
		if err == nil && effect.HasWritten && intents.HasSteps(*entry) {
			err = r.exportSteps(entry)
		} else if err == nil && (effect.HasWritten || effect.Installed != nil) {
			decidingIndex := entry.Index
			if effect.Installed != nil {
				decidingIndex = effect.Installed.Job.Commit.Index
			}
			if !r.isCovered && decidingIndex > r.commitIndex && r.partial == nil {
				r.partial = &PartialShardError{r.shard, computeVersion(r.cursor.EntryID), ErrCommitUnproven}
			}
			err = r.exportEntry(entry, effect)
		} else if err == nil && effect.MayBeRejection && r.listsRejections && r.partial == nil && r.pending == nil {
			err = r.exportRejection(entry)
		}
		if err != nil {
			return err
		}
	}
	r.advanceCursor(entry)
	return nil
}

// listEntries exports what the entries would have written if they took effect.
func (r openReplica) listEntries() error {
	r.copied = nil
	lastIndex := r.findLastListedIndex(r.log)
	for from := max(r.cursor.Index+1, r.log.firstIndex); from <= lastIndex; from = r.cursor.Index + 1 {
		_, entries, err := r.readEntries(from, lastIndex)
		if err != nil { // Only the archive can fail. Another store may have its entries.
			r.log.firstIndex = r.group.GetFirstIndex()
		}
		for index := 0; index < len(entries) && err == nil; index++ {
			switch entry := &entries[index]; {
			case entry.Kind != raft.EntryNormal || r.isRetained(entry.GetID()):
			case intents.HasSteps(*entry):
				err = r.listPrepares(entry)
			default:
				err = r.exportEntry(entry, r.computeUnsharedEffect(entry))
			}
			if entries[index].Index <= r.log.sharedIndex {
				r.advanceCursor(&entries[index])
			} else { // The entry proves nothing about r.diverged.
				r.cursor.Advance(&entries[index])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// computeUnsharedEffect returns the effect that the entry after the cursor has if it is in the best log. It returns
// the zero value if the keys of the replica do not decide that, or if replayEntries has already failed at entry.
func (r openReplica) computeUnsharedEffect(entry *raft.Entry) kv.Effect {
	previousTerm, _ := r.group.GetEntryTerm(entry.Index - 1)
	followsCursor := r.cursor.EntryID == raft.EntryID{Index: entry.Index - 1, Term: previousTerm}
	if entry.Index > r.log.sharedIndex && r.log.hasData() && followsCursor && r.applyEntries([]raft.Entry{*entry}) == nil {
		if effect, err := r.state.ReadEffect(r.shard, entry.Index); err == nil {
			return effect
		}
	}
	return kv.Effect{}
}

// exportEntry emits all writes of entry, or none. It omits the removal of expired keys, which the promoted shard repeats.
func (t *shardTask) exportEntry(entry *raft.Entry, effect kv.Effect) error {
	var decoded command.Command
	if err := command.DecodeCommand(entry.Data, &decoded); err != nil {
		return err
	}
	template := t.makeTemplate(entry)
	var writes []Write
	endIndex := slices.IndexFunc(decoded.Imports, func(record command.RequestRecord) bool { return record.IsRewindEnd() })
	switch reapplied := decoded.Reapplication; {
	case effect.Installed != nil:
		return t.exportInstalledPart(effect.Installed, template)
	case reapplied != nil && (reapplied.Action == command.ReapplyDiscard || reapplied.IsDecision() && reapplied.IsDroppedDiscard()):
		template.Rules.SetID(reapplied.GetID())
		template.Version, template.Rules.IsRejection, template.Discard = template.Transaction, true, reapplied.Resolution
		writes = []Write{template}
	case reapplied != nil && (reapplied.IsRejection || !reapplied.IsDecision() && reapplied.Action != command.ReapplyForce):
	case reapplied != nil:
		part := pendingTransaction{version: reapplied.Version, start: t.cursor, id: entry.GetID(), writes: listReappliedWrites(reapplied, effect, template)}
		return t.addPending(part, reapplied.Legacy == nil || reapplied.Legacy.RemainingPartCount == 0)
	case endIndex >= 0:
		writes = []Write{makeRequestWrite(new(command.MakeRewindEnd(decoded.Imports[endIndex].Rewind, template.Transaction)), template)}
	default:
		template.RequestID, template.Fingerprint, template.Counters = decoded.RequestID, command.ComputeFingerprint(entry.Data), effect.Sums
		for index := range decoded.Writes {
			decoded.Writes[index].Expiry = decoded.Stamp.ResolveExpiry(decoded.Writes[index].Expiry)
		}
		writes = listClientWrites(&decoded, effect.Expiries, template)
	}
	if t.partial == nil && slices.ContainsFunc(writes, func(write Write) bool { return write.Add != nil }) {
		return fmt.Errorf("the sum of an addition at index=%d is not stored", entry.Index)
	}
	if len(writes) == 0 {
		return nil
	}
	if err := t.emitPending(); err != nil { // The old site has served clients without the remaining parts.
		return err
	}
	return t.emitWrites(writes, entry.GetID())
}

// exportRejection emits the request ID of an entry with kv.Effect.MayBeRejection.
func (t *shardTask) exportRejection(entry *raft.Entry) error {
	var decoded command.Command
	err := command.DecodeCommand(entry.Data, &decoded)
	if err == nil && decoded.ReplayOnly != nil {
		err = command.DecodeCommand(decoded.ReplayOnly.Command, &decoded)
	}
	if err != nil || len(decoded.RequestID) == 0 {
		return err
	}
	version := computeVersion(entry.GetID())
	return t.emitWrite(Write{
		ExportedWrite: command.ExportedWrite{Version: version}, RequestID: decoded.RequestID, Rules: command.ReapplicationRules{IsRejection: true},
		Time: convertEntryTime(entry.Time), Committed: entry.Index <= t.commitIndex,
	}, entry.GetID())
}

func (t *shardTask) emitWrites(writes []Write, end raft.EntryID) error {
	for _, write := range writes {
		if err := t.emitWrite(write, end); err != nil {
			return err
		}
	}
	return nil
}

// listClientWrites replaces each addition by the put of its sum, if template.Counters has that. expiries is kv.Effect.Expiries.
func listClientWrites(decoded *command.Command, expiries []command.Expiry, template Write) (writes []Write) {
	template.Rules.IsUnconditional = len(decoded.Conditions) == 0 && decoded.CountAdditions() == 0
	template.Rules.IsCommand = !command.IsRewindRequestID(decoded.RequestID)
	exported := decoded.ListExportedWrites(template.Transaction)
	command.SetSums(exported, template.Counters)
	command.SetStoredExpiries(exported, expiries)
	for index, write := range exported {
		next := template
		if next.ExportedWrite = write; write.IsCondition {
			next.RequestID = nil
		}
		if index != len(decoded.Writes)-1 { // The last line with the request ID decides. On each line, 10,000 sums would take 200 MB.
			next.Counters = ""
		}
		writes = append(writes, next)
	}
	return writes
}

// makeRequestWrite returns the Write without a key that holds request.
func makeRequestWrite(request *command.RequestRecord, template Write) Write {
	template.ExportedWrite = command.ExportedWrite{Version: request.Result.Version}
	template.RequestID, template.Fingerprint, template.Counters = request.RequestID, request.Fingerprint, request.Result.Counters
	template.PastEpochs = request.PastEpochs
	return template
}
