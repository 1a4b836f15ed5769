package floor

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/epoch"
)

// feedCopies finds the epoch that a promotion keeps whichever secondary replica of a shard it continues from. Unlike the
// floor, it waits for a replica that is down or being built.
type feedCopies struct {
	primarySite base.SiteID
	// epochs has, for each shard, the highest epoch that all its secondary replicas have held at once. During a drain some
	// shard is always moving, so the current reports alone would stop the feed until the last move.
	epochs []base.Epoch
}

// advanceEpoch returns the lowest epoch of all shards. progress is indexed by node ID.
func (c *feedCopies) advanceEpoch(current *topology.Topology, progress []epoch.Progress) base.Epoch {
	if c.epochs == nil || c.primarySite != current.PrimarySite {
		*c = feedCopies{current.PrimarySite, make([]base.Epoch, len(current.Layouts))}
	}
	for shard := range current.Layouts {
		held := base.MaxEpoch
		for _, id := range current.Layouts[shard][topology.SlotSecondaryVoter:] {
			switch {
			case id == 0:
			case !progress[id].Snapshot.IsZero() && !progress[id].Missing.Contains(shard):
				held = min(held, progress[id].Snapshot.Epoch)
			default:
				held = 0
			}
		}
		if held != base.MaxEpoch {
			c.epochs[shard] = max(c.epochs[shard], held)
		}
	}
	return slices.Min(c.epochs)
}
