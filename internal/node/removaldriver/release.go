package removaldriver

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/removal"
)

// maxReleaseCount bounds the entries of one Release in a tick.
const maxReleaseCount = 64

// Release names the data that the promotion to Generation has made the shards keep.
type Release struct {
	Generation base.Generation
	// IsPin selects its pinned request IDs instead of its removed writes.
	IsPin bool
}

func (r Release) encodeCommand() []byte {
	if r.IsPin {
		return command.AppendPinRelease(nil, r.Generation)
	}
	return command.AppendRemovalRelease(nil, r.Generation)
}

// releaseQueue has the leaderships whose shard stores removed writes or pins request IDs.
type releaseQueue []*releaseHolders

// releaseHolders store the data of release. Some leaderships may have ended.
type releaseHolders struct {
	release     Release
	leaderships []Leadership
}

func (q *releaseQueue) addSets(leadership Leadership, sets []removal.Set) {
	for _, set := range sets {
		q.addHolder(leadership, Release{Generation: set.Generation})
	}
}

func (q *releaseQueue) addHolder(leadership Leadership, release Release) {
	index := slices.IndexFunc(*q, func(holders *releaseHolders) bool { return holders.release == release })
	if index < 0 {
		index, *q = len(*q), append(*q, &releaseHolders{release: release})
	}
	holders := (*q)[index]
	if len(holders.leaderships) == cap(holders.leaderships) {
		holders.leaderships = slices.DeleteFunc(holders.leaderships, Leadership.HasEnded)
	}
	holders.leaderships = append(holders.leaderships, leadership)
}

// WatchPins starts a leadership of the shard with id. unapplied are the entries of its log that follow the committed state.
func (d *Driver) WatchPins(id base.ShardID, leadership Leadership, unapplied []raft.Entry) {
	generations := d.store.ListPinningGenerations(id)
	for _, entry := range unapplied {
		if entry.Kind == raft.EntryNormal && command.IsPinningMarker(entry.Data) {
			generations = append(generations, base.Generation(entry.Term.CountPromotions()+1))
		}
	}
	for _, generation := range slices.Compact(generations) {
		d.releases.addHolder(leadership, Release{generation, true})
	}
}

// proposeReleases forgets a leadership once it has appended its release. If that entry is lost, so is the leadership.
func (q *releaseQueue) proposeReleases(host Host) {
	*q = slices.DeleteFunc(*q, func(holders *releaseHolders) bool {
		if !host.IsReleased(holders.release) {
			return false
		}
		release := holders.release.encodeCommand()
		for range min(len(holders.leaderships), maxReleaseCount) {
			next := holders.leaderships[0]
			holders.leaderships = holders.leaderships[1:]
			if !next.HasEnded() && next.ProposeCommand(release) == 0 {
				holders.leaderships = append(holders.leaderships, next)
			}
		}
		return len(holders.leaderships) == 0
	})
}
