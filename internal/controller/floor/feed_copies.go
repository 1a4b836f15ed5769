package floor

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/epoch"
)

// feedPauseThreshold is the delay of the feed behind the secondary site's snapshot from which the status reports a pause.
const feedPauseThreshold = 10 * time.Second

// feedCopies finds the epoch that a promotion keeps whichever secondary replica of a shard it continues from. Unlike the
// floor, it waits for a replica that is down or being built.
type feedCopies struct {
	primarySite base.SiteID
	// epochs has, for each shard, the highest epoch that all its secondary replicas have held at once. During a drain some
	// shard is always moving, so the current reports alone would stop the feed until the last move.
	epochs []base.Epoch
	// The secondary site has had awaitedEpoch since awaitedSince, and the feed has not reached it.
	awaitedEpoch base.Epoch
	awaitedSince env.Instant
	// awaitedNodes is empty unless that has lasted for feedPauseThreshold. It is sorted.
	awaitedNodes []base.NodeID
}

// advanceEpoch returns the lowest epoch of all shards. progress is indexed by node ID.
func (c *feedCopies) advanceEpoch(current *topology.Topology, progress []epoch.Progress) base.Epoch {
	if c.epochs == nil || c.primarySite != current.PrimarySite {
		*c = feedCopies{primarySite: current.PrimarySite, epochs: make([]base.Epoch, len(current.Layouts))}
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

// updateAwaitedNodes follows advanceEpoch. siteEpoch is that of the newest snapshot of which each shard has a complete replica.
func (c *feedCopies) updateAwaitedNodes(now env.Instant, current *topology.Topology, progress []epoch.Progress, siteEpoch base.Epoch) {
	if c.awaitedNodes = nil; slices.Min(c.epochs) >= c.awaitedEpoch {
		c.awaitedEpoch, c.awaitedSince = siteEpoch, now
	}
	if now.Sub(c.awaitedSince) < feedPauseThreshold {
		return
	}
	for shard := range current.Layouts {
		for _, id := range current.Layouts[shard][topology.SlotSecondaryVoter:] {
			isBehind := id != 0 && (progress[id].Snapshot.Epoch < c.awaitedEpoch || progress[id].Missing.Contains(shard))
			if isBehind && c.epochs[shard] < c.awaitedEpoch && !slices.Contains(c.awaitedNodes, id) {
				c.awaitedNodes = append(c.awaitedNodes, id)
			}
		}
	}
	slices.Sort(c.awaitedNodes)
}
