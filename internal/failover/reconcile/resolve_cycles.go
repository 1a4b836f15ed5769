package reconcile

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

// ErrMergedCycle refuses a resolution for which no order gives the acknowledged values.
var ErrMergedCycle = errors.New("the conflict follows a restore or a revert, but writes a key that one of its merged conflicts wrote later, so nothing is resolved; " +
	"--discard it, --apply the others, and repeat in the application what the keys then lack")

// deferredWriter is an item that returns after a member, although it has written a key before that.
type deferredWriter struct {
	id            ConflictID
	isCommutative bool
}

// checkMergedCycles returns ErrMergedCycle if an item of segments would replace a later write of a merged member that returns before it.
func (l *WorkList) checkMergedCycles(rewinds rewindSequence, members map[*droppedRewind][]WorkItem, segments [][]WorkItem) error {
	for index, rewind := range rewinds {
		if !slices.ContainsFunc(rewind.members, func(member *rewindMember) bool { return member.isMerged }) {
			continue
		}
		writersByHash := map[uint64]deferredWriter{}
		err := l.visitWrites(slices.Concat(segments[index+1:]...), func(item *WorkItem, write *command.ExportedWrite, isCommutative bool) error {
			member := rewind.membersByShard[topology.ComputeShard(write.Key, l.shardCount)]
			if member == nil || !member.isMerged || item.Generation != members[rewind][0].Generation || !precedesMember(item, write, member) {
				return nil
			}
			hash := xxhash.Sum64(write.Key)
			if previous, isFound := writersByHash[hash]; !isFound || previous.isCommutative {
				writersByHash[hash] = deferredWriter{item.GetID(), isCommutative}
			}
			return nil
		})
		if err == nil && len(writersByHash) > 0 {
			err = l.visitWrites(members[rewind], func(_ *WorkItem, write *command.ExportedWrite, isCommutative bool) error {
				if writer, isFound := writersByHash[xxhash.Sum64(write.Key)]; isFound && (!writer.isCommutative || !isCommutative) {
					return fmt.Errorf("ID=%s: %w", writer.id, ErrMergedCycle)
				}
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// precedesMember reports whether the shard of member is known to have applied write before member. item has write, and the
// generation of member.
func precedesMember(item *WorkItem, write *command.ExportedWrite, member *rewindMember) bool {
	// What `apply` has returned keeps the versions of its first generation, which say nothing about its position. After a
	// removal, its ID does not show that.
	isComparable := item.ID.Generation == item.Generation && write.Version != 0 &&
		write.Version/base.VersionsPerGeneration == member.version/base.VersionsPerGeneration
	if item.ID.Sequence == 0 {
		return isComparable && item.Version < member.version
	}
	return isComparable && write.Version < member.version
}

// visitWrites omits conditions, which a resolution ignores, and the resolved elements of items.
func (l *WorkList) visitWrites(items []WorkItem, visit func(item *WorkItem, write *command.ExportedWrite, isCommutative bool) error) error {
	return l.VisitTransactions(items, func(item *WorkItem, t *Transaction) error {
		if t == nil {
			return nil
		}
		for piece, err := range t.IteratePieces {
			for index := 0; err == nil && index < len(piece.Writes); index++ {
				if write := &piece.Writes[index]; !write.IsCondition {
					err = visit(item, write, t.isCommutative(write))
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
