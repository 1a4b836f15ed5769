package partition

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// maxChangesSize ends the result of ReadChanges.
const maxChangesSize = 16 << 20

// SurveyEpochs implements that method of failover.Host.
func (p *Partition) SurveyEpochs(request *failoverpb.Survey, done func(*failoverpb.SurveyResult)) {
	p.callAfterApply(func() {
		result := &failoverpb.SurveyResult{SyncEpoch: uint64(base.MaxEpoch - 1)}
		result.FloorEpoch = uint64(p.snapshots.machine.GetStoredFloor().Epoch)
		maxEpoch := base.Epoch(request.GetMaxSnapshotEpoch())
		if snapshot := p.GetSnapshotCatalog().FindByEpoch(cmp.Or(maxEpoch, base.MaxEpoch)); !snapshot.IsZero() {
			result.Snapshot = snapshot.String()
		}
		for r := range p.iterateReplicas {
			if maxEpoch == 0 && !r.group.IsLogOnly() {
				result.Replicas = append(result.Replicas, r.describeEpochs(base.StateID(request.GetAsyncStateId())))
			}
		}
		done(result)
	})
}

// listUnappliedEntries returns the entries that follow state, committed or not.
func (r *replica) listUnappliedEntries(state *kv.ShardState) []raft.Entry {
	return r.group.GetEntries(max(state.Applied.Index+1, r.group.GetFirstIndex()), r.group.GetLastID().Index, math.MaxInt)
}

func (r *replica) describeEpochs(asyncID base.StateID) *failoverpb.ReplicaEpochs {
	state, _ := r.partition.store.GetShardState(r.shard)
	epochs := &failoverpb.ReplicaEpochs{
		Shard: uint32(r.shard), Complete: uint64(r.epochs.GetCompleteEpoch()), LastCommand: uint64(state.GetLastCommandEpoch()),
		Pinned: uint64(state.PinnedEpoch), HistoryStart: uint64(state.HistoryStart), Recovered: uint64(state.RecoveredEpoch),
		HasLeaseProof: r.partition.lease.hasLeaseProof(r.shard, asyncID),
	}
	for _, entry := range r.listUnappliedEntries(&state) {
		if entry.Term.GetRecoveryNumber() != state.Applied.Term.GetRecoveryNumber() {
			epochs.Recovered = uint64(entry.Epoch)
		}
		if entry.Kind == raft.EntryNormal {
			epochs.LastCommand = uint64(entry.Epoch)
		}
		epochs.Pinned = max(epochs.Pinned, uint64(kv.ComputePinnedEpoch(&entry, base.Epoch(epochs.LastCommand))))
	}
	return epochs
}

// ReadChanges implements that method of failover.Host.
func (p *Partition) ReadChanges(cursors []*failoverpb.ChangeCursor, done func([]*failoverpb.ChangePage, error)) {
	p.callAfterApply(func() {
		var reads []changeRead
		for _, cursor := range cursors {
			if r := p.findReplica(base.ShardID(cursor.Shard)); r != nil && base.StoreID(cursor.Store) == p.identity.Store {
				state, _ := p.store.GetShardState(r.shard)
				reads = append(reads, changeRead{cursor, r.listUnappliedEntries(&state)})
			}
		}
		var pages []*failoverpb.ChangePage
		var err error
		env.SubmitFunc(p.environment, env.QueueHistory,
			func() { pages, err = readChangePages(p.store, reads) }, func() { done(pages, err) })
	})
}

type changeRead struct {
	cursor    *failoverpb.ChangeCursor
	unapplied []raft.Entry
}

func readChangePages(store *kv.Store, reads []changeRead) (pages []*failoverpb.ChangePage, err error) {
	overlay, err := store.OpenOverlay()
	if err != nil {
		return nil, err
	}
	for size := 0; len(pages) < len(reads) && size < maxChangesSize; {
		read := reads[len(pages)]
		page, err := read.readPage(overlay)
		// A page without data reports that the replica cannot return to the epoch, which no retry changes. HistoryStart
		// exceeds the surveyed one if an unapplied entry overwrites an unreadable value, or if the disk has become full.
		if errors.Is(err, kv.ErrCorrupt) || errors.Is(err, kv.ErrHistoryExpired) {
			page = &failoverpb.ChangePage{Shard: read.cursor.Shard}
		} else if err != nil {
			return nil, fmt.Errorf("read the changes of shard=%d from epoch=%d: %w", read.cursor.Shard, read.cursor.Epoch, err)
		}
		pages, size = append(pages, page), size+len(page.Data)
	}
	return pages, nil
}

func (c changeRead) readPage(overlay *kv.Store) (*failoverpb.ChangePage, error) {
	shard, batch := base.ShardID(c.cursor.Shard), overlay.NewBatch()
	if err := errors.Join(batch.Apply(shard, c.unapplied, nil), batch.Commit()); err != nil {
		return nil, err
	}
	view, err := overlay.OpenView(shard)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	page, err := view.ReadRemoval(base.Epoch(c.cursor.Epoch), int(c.cursor.Offset))
	return &failoverpb.ChangePage{
		Shard: c.cursor.Shard, Data: command.AppendReapplication(nil, &page.Reapplication),
		FirstVersion: uint64(page.FirstVersion), FirstEpoch: uint64(page.FirstEpoch), HasMore: page.HasMore,
	}, err
}
