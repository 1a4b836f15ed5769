package partition

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// Replay only. A replica stops before a held undo of a log from below version.V5 until kv.ResolveHeldUndo is final. If the
// promoting command never released that undo, the leader continues the removal with steps once the version allows them.

const alarmRemovalHeld alarm.Kind = "removal-held"

// applyHeldUndo takes the unapplied committed entries, of which the first is a held undo.
func (r *replica) applyHeldUndo(entries []raft.Entry) (isQueued bool) {
	resolved, isFinal := kv.ResolveHeldUndo(entries)
	if isFinal {
		r.group.TakeCommitted(1)
		r.applyEntries(r.describeEntries([]raft.Entry{resolved}))
	}
	return isFinal
}

// heldUndos are the leaderships whose log has a held undo that no later entry resolves.
type heldUndos []removalLeadership

func (h *heldUndos) watchLeadership(l removalLeadership, unapplied []raft.Entry) {
	if index := slices.IndexFunc(unapplied, kv.IsHeldUndo); index >= 0 {
		if _, isFinal := kv.ResolveHeldUndo(unapplied[index:]); !isFinal {
			*h = append(*h, l)
		}
	}
}

// resumeRemovals runs at every tick. An empty step resolves a held undo.
func (h *heldUndos) resumeRemovals(alarms *alarm.Set) {
	*h = slices.DeleteFunc(*h, func(l removalLeadership) bool {
		return l.HasEnded() || l.ProposeCommand(command.AppendRemovalStep(nil, &command.RemovalStep{Phase: command.RemovalStoring})) != 0
	})
	if len(*h) == 0 {
		alarms.Clear(alarmRemovalHeld)
		return
	}
	var shards []base.ShardID
	for _, l := range (*h)[:min(len(*h), alarm.MaxNamedShardCount)] {
		shards = append(shards, l.replica.shard)
	}
	alarms.Raise(alarmRemovalHeld, fmt.Sprintf("%d shards serve no request, because an earlier release has not completed "+
		"their removal; run 'twinkv upgrade finalize': shards %v", len(*h), shards))
}
