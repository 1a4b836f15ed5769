package removaldriver

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/removal"
)

// maxReleaseCount bounds the releases of one generation in a tick.
const maxReleaseCount = 64

// releaseQueue has the leaderships whose shard stores removed writes.
type releaseQueue []*generationHolders

// generationHolders store the writes that the promotion to generation has removed. Some leaderships may have ended.
type generationHolders struct {
	generation  base.Generation
	leaderships []Leadership
}

func (q *releaseQueue) addSets(leadership Leadership, sets []removal.Set) {
	for _, set := range sets {
		index := slices.IndexFunc(*q, func(holders *generationHolders) bool { return holders.generation == set.Generation })
		if index < 0 {
			index, *q = len(*q), append(*q, &generationHolders{generation: set.Generation})
		}
		holders := (*q)[index]
		if len(holders.leaderships) == cap(holders.leaderships) {
			holders.leaderships = slices.DeleteFunc(holders.leaderships, Leadership.HasEnded)
		}
		holders.leaderships = append(holders.leaderships, leadership)
	}
}

// proposeReleases forgets a leadership once it has appended its release. If that entry is lost, so is the leadership.
func (q *releaseQueue) proposeReleases(host Host) {
	*q = slices.DeleteFunc(*q, func(holders *generationHolders) bool {
		if !host.IsReleased(holders.generation) {
			return false
		}
		release := command.AppendRemovalRelease(nil, holders.generation)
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
