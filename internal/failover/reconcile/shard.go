package reconcile

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// readSize is the entry data that one read returns.
const readSize = 4 << 20

// shardExport exports one shard from the store with its best log.
type shardExport struct {
	shard base.ShardID
	// retained is the promoted log. It is zero if no replica survived.
	retained failover.ReplicaLog
	// commit is the highest commit index in any store.
	commit base.LogIndex
	emit   func(*Write) error

	state       *kv.Store
	group       *raft.Group
	isCompacted bool
}

func (e *shardExport) run(store *offline.Store) (err error) {
	e.group, err = store.LoadGroup(e.shard)
	if err != nil {
		return err
	}
	e.state = store.State
	state, _ := e.state.GetShardState(e.shard)
	first, last := e.group.GetFirstIndex(), e.group.GetLastID().Index
	if state.ArchiveFirst != 0 && state.ArchiveLast+1 >= first {
		first = min(first, state.ArchiveFirst)
	}
	first = max(first, e.retained.Committed.Index+1)
	previous, _, err := e.readEntries(first)
	if err == nil && !e.isRetained(previous) {
		err = e.exportState(previous)
	}
	if err == nil {
		err = offline.ApplyWholeLog(e.state, e.shard, e.group)
	}
	for err == nil && first <= last {
		var entries []raft.Entry
		_, entries, err = e.readEntries(first)
		for i := 0; i < len(entries) && err == nil; i++ {
			err = e.exportEntry(&entries[i])
		}
		first += base.LogIndex(len(entries))
	}
	return err
}

// readEntries returns the entries that start at from, with their predecessor. It returns at least one
// unless from follows the last.
func (e *shardExport) readEntries(from base.LogIndex) (raft.EntryID, []raft.Entry, error) {
	if term, isLogged := e.group.GetEntryTerm(from - 1); isLogged {
		return raft.EntryID{Index: from - 1, Term: term}, e.group.GetEntries(from, math.MaxUint64, readSize), nil
	}
	previous, entries, err := e.state.ReadArchive(e.shard, from, readSize)
	if err == nil && len(entries) == 0 {
		err = fmt.Errorf("the archive lacks index=%d", from)
	}
	return previous, entries, err
}

func (e *shardExport) exportEntry(entry *raft.Entry) error {
	if entry.Kind != raft.EntryNormal || e.isRetained(entry.GetID()) {
		return nil
	}
	hasEffect, sums, err := e.state.ReadEffect(e.shard, entry.Index)
	if errors.Is(err, kv.ErrEffectUnknown) {
		return e.exportCurrentWrites(entry)
	}
	if err != nil || !hasEffect {
		return err
	}
	remainingSums := sums.ListValues()
	return e.exportWrites(entry, sums, func(write *command.Write) (bool, error) {
		if write.Add == nil {
			return true, nil
		}
		if len(remainingSums) == 0 {
			return false, fmt.Errorf("the sum of an addition at index=%d is not stored", entry.Index)
		}
		write.SetCounter(remainingSums[0])
		remainingSums = remainingSums[1:]
		return true, nil
	})
}

// exportCurrentWrites exports the writes of an entry with an unknown outcome that the applied state proves.
func (e *shardExport) exportCurrentWrites(entry *raft.Entry) error {
	e.isCompacted = true
	return e.exportWrites(entry, "", func(write *command.Write) (bool, error) {
		page, err := e.state.Query(e.shard, &command.Query{Kind: command.QueryGet, Key: write.Key})
		isCurrent := len(page.Items) > 0 && page.Items[0].Version == base.ComputeVersion(entry.Term, entry.Index)
		if isCurrent && write.Add != nil {
			write.Value, write.Add = page.Items[0].Value, nil
		}
		return isCurrent, err
	})
}

// exportWrites exports the writes that resolveWrite includes. That also replaces an addition by the put of its sum.
func (e *shardExport) exportWrites(
	entry *raft.Entry, sums command.Counters, resolveWrite func(*command.Write) (isIncluded bool, err error),
) error {
	var decoded command.Command
	err := command.DecodeCommand(entry.Data, &decoded)
	if decoded.Reapplication != nil {
		for _, write := range decoded.Reapplication.Writes {
			decoded.Writes = append(decoded.Writes, write.Write)
		}
	}
	version, fingerprint := base.ComputeVersion(entry.Term, entry.Index), xxhash.Sum64(entry.Data)
	for i := 0; i < len(decoded.Writes) && err == nil; i++ {
		var included bool
		addition := decoded.Writes[i].Add
		if included, err = resolveWrite(&decoded.Writes[i]); included && err == nil {
			err = e.emit(&Write{
				ExportedWrite: command.ExportedWrite{Write: decoded.Writes[i], Version: version},
				Shard:         e.shard, Transaction: version, Fingerprint: fingerprint, Counters: sums, Addition: addition,
				RequestID: decoded.RequestID, Time: time.Unix(int64(entry.Time), 0).UTC(), Committed: entry.Index <= e.commit,
			})
		}
	}
	return err
}

// exportState exports the keys that the entries up to through wrote and the promoted log may lack.
func (e *shardExport) exportState(through raft.EntryID) error {
	after := e.retained.Committed.EntryID
	if last := e.retained.GetLastID(); last.Term == through.Term {
		after = last // Within one term, the shorter log is a prefix of the longer.
	}
	e.isCompacted = through.Index > 1 // Index 1 is the empty initial state.
	query := &command.Query{Kind: command.QueryScan}
	for {
		page, err := e.state.Query(e.shard, query)
		for i := 0; i < len(page.Items) && err == nil; i++ {
			item := &page.Items[i]
			if item.Version > base.ComputeVersion(after.Term, after.Index) && item.Version <= base.ComputeVersion(through.Term, through.Index) {
				err = e.emit(&Write{
					ExportedWrite: command.ExportedWrite{
						Write: command.Write{Key: item.Key, Value: item.Value}, Version: item.Version,
					},
					Shard: e.shard, Transaction: base.ComputeVersion(through.Term, through.Index), Committed: true,
				})
			}
			query.After = item.Key
		}
		if err != nil || !page.HasMore {
			return err
		}
	}
}
