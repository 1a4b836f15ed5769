package partition

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/removal"
)

// yieldIntervalSize is about a millisecond of reading removed writes.
const yieldIntervalSize = 256 << 10

// ReadRemovedWrites implements that method of participant.Host. Stored writes never change, so any replica may answer.
func (p *Partition) ReadRemovedWrites(request *failoverpb.ReadRemovedWrites, done func(*failoverpb.RemovedWrites, error)) {
	result, generation := &failoverpb.RemovedWrites{}, base.Generation(request.GetGeneration())
	if len(request.GetCursors()) == 0 {
		for r := range p.iterateReplicas {
			addRemovalStatus(result, p.store, r.shard, generation)
		}
		done(result, nil)
		return
	}
	cursors := slices.DeleteFunc(slices.Clone(request.Cursors), func(cursor *failoverpb.PartCursor) bool {
		return base.StoreID(cursor.Store) != p.identity.Store
	})
	var err error
	readParts := func() { err = addRemovedParts(result, p.environment, p.store, generation, cursors) }
	env.SubmitFunc(p.environment, env.QueueRemovedWrites, readParts, func() {
		done(result, err)
	})
}

// addRemovalStatus omits a replica that has not completed the promotion to generation.
func addRemovalStatus(result *failoverpb.RemovedWrites, store *kv.Store, shard base.ShardID, generation base.Generation) {
	state, _ := store.GetShardState(shard)
	removals, _ := store.GetRemovalState(shard) // This is at least as recent as state.
	set, isStored := removals.FindSet(generation)
	switch {
	case state.Applied.IsLogOnly || state.Fault != kv.FaultNone || lineage.PrecedesGeneration(state.Applied.Term, generation):
	case removals.IsRunning():
		result.Progress += uint64(state.Applied.Index)
	case isStored:
		result.StoredShards = append(result.StoredShards, uint32(shard))
		stored := &failoverpb.StoredRemoval{Term: uint64(state.Applied.Term), PartCount: uint32(set.PartCount)}
		result.StoredRemovals = append(result.StoredRemovals, stored)
	case slices.ContainsFunc(removal.ListPlannedSets(state.Applied.Config), func(set removal.Set) bool { return set.Generation == generation }):
		result.ReleasedShards = append(result.ReleasedShards, uint32(shard))
	default:
		result.UnaffectedShards = append(result.UnaffectedShards, uint32(shard))
	}
}

// addRemovedParts adds a part for each of the first cursors, until their total size reaches that of one full page. After
// each yieldIntervalSize, it gives its processor to other threads.
func addRemovedParts(
	result *failoverpb.RemovedWrites, environment env.Environment, store *kv.Store, generation base.Generation, cursors []*failoverpb.PartCursor,
) error {
	var yielder maintenance.Yielder
	for yieldSize := uint64(0); len(result.Parts) < len(cursors) && result.PartsSize < failoverpb.MaxRemovalPageSize; {
		if result.PartsSize >= yieldSize {
			yielder.YieldProcessor(environment, 0)
			yieldSize = result.PartsSize + yieldIntervalSize
		}
		cursor := cursors[len(result.Parts)]
		var page kv.RemovalPage
		view, err := store.OpenView(base.ShardID(cursor.Shard))
		if err == nil {
			page, err = view.ReadRemovedPart(generation, int(cursor.PartIndex))
			err = cmp.Or(err, view.Close())
		}
		isUnreadable := errors.Is(err, kv.ErrCorrupt) || errors.Is(err, kv.ErrRemovedWriteLost)
		if err != nil && !isUnreadable {
			return fmt.Errorf("read the removed writes of shard=%d: %w", cursor.Shard, err)
		}
		part := &failoverpb.RemovedPart{Shard: cursor.Shard, Pieces: page.EncodePieces(), HasMore: page.HasMore, Unreadable: isUnreadable}
		result.Parts, result.PartsSize = append(result.Parts, part), result.PartsSize+uint64(page.Size)
	}
	return nil
}
