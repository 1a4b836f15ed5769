package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/membership"
)

// GetDiskTimeoutExtension returns the time to add to timing.DiskTimeout. Overload and shared storage slow down the disks
// of a whole site together. Elections would then only add writes, so a disk counts as stalled once it is also
// slowFactor times as slow as the median of the nodes that could take over.
func (d *Detector) GetDiskTimeoutExtension() time.Duration {
	// An overloaded node fills its disk's queue with flushes. A hung disk causes overload too, but is detected earlier.
	if d.overloadDuration > timing.ApplyTimeout {
		return timing.ApplyTimeout - timing.DiskTimeout
	}
	var latencies []time.Duration
	for _, p := range d.peers {
		if p.Site == d.site && p.health.Has(membership.Reachable) {
			latencies = append(latencies, p.syncLatency)
		}
	}
	if len(latencies) == 0 {
		return d.extension
	}
	slices.Sort(latencies)
	return min(d.extension+slowFactor*latencies[len(latencies)/2], timing.ApplyTimeout-timing.DiskTimeout)
}

func (d *Detector) measureOverload(now env.Instant) {
	if !d.isOverloadNearby(now) {
		d.overloadStart, d.overloadDuration = 0, 0
		return
	}
	d.overloadStart = cmp.Or(d.overloadStart, now)
	d.overloadDuration = now.Sub(d.overloadStart)
}
