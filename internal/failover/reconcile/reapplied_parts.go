package reconcile

import (
	"errors"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// errPartsMissing is the cause of a PartialShardError if the best log ends between two parts of a transaction.
var errPartsMissing = errors.New("these stores have only the first parts of a transaction that `dr reconcile apply` was putting back")

// reappliedParts collects the commands of a transaction that two promotions in a row have dropped, so that the export
// has them as one transaction again.
type reappliedParts struct {
	// version is that of each command.Reapplication.
	version base.Version
	// start precedes the first part, and end is the entry of the latest.
	start  raft.ImageMeta
	end    raft.EntryID
	writes []Write
}

// addPart keeps the versions and request IDs of reapplied, the command of the entry id. It emits them with the last part.
func (t *shardTask) addPart(id raft.EntryID, reapplied *command.Reapplication, template Write) error {
	if reapplied.IsDryRun {
		return nil
	}
	if t.parts == nil || t.parts.version != reapplied.Version {
		if err := t.emitParts(); err != nil {
			return err
		}
		t.parts = &reappliedParts{version: reapplied.Version, start: t.cursor}
	}
	parts := t.parts
	parts.end, template.Rules.IsMerged = id, reapplied.IsMerged
	template.LacksConditions = !reapplied.HasVersion4 && !reapplied.IsUnconditional
	for _, template.ExportedWrite = range reapplied.Writes {
		template.IsUpdate = !reapplied.IsUnconditional // The entry lacks the versions that the conditions required.
		parts.writes = append(parts.writes, template)
	}
	for index := range reapplied.Requests {
		parts.writes = append(parts.writes, makeRequestWrite(&reapplied.Requests[index], template))
	}
	if reapplied.RemainingPartCount > 0 {
		return nil
	}
	return t.emitParts()
}

func (t *shardTask) emitParts() error {
	parts := t.parts
	if t.parts = nil; parts == nil {
		return nil
	}
	return t.emitWrites(parts.writes, parts.end)
}

// applyRemainingParts advances the keys in memory until they have no transaction in part.
func (r openReplica) applyRemainingParts() error {
	for {
		image, err := r.state.OpenView(r.shard)
		if err != nil {
			return err
		}
		isWhole, next := !image.IsWithinReapplication(), image.GetMeta().Index+1
		if err := image.Close(); err != nil || isWhole {
			return err
		}
		if next > r.log.sharedIndex || !r.isCovered && next > r.commitIndex {
			return errPartsMissing
		}
		batch := r.state.NewBatch()
		if err := errors.Join(batch.Apply(r.shard, r.group.GetEntries(next, next, readSize), nil), batch.Commit()); err != nil {
			return err
		}
	}
}
