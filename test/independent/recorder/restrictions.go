package recorder

import (
	"sync"
	"sync/atomic"
	"time"
)

// Restrictions let a fault driver narrow the workload. The zero value restricts nothing.
type Restrictions struct {
	site atomic.Value
	// writeGate is shared by the running writes, and exclusive during a suspension.
	writeGate sync.RWMutex
	// feedTimes maps each feedConsumer to the time of the snapshot of its last cursor.
	feedTimes sync.Map
}

// RestrictToSite sends all new requests by gRPC to the storage nodes of site, so that no client reports a state ID
// to the other site. The empty site ends the restriction.
func (r *Restrictions) RestrictToSite(site string) { r.site.Store(site) }

// SuspendWrites waits for the running writes. The recorder omits all others until resume is called.
func (r *Restrictions) SuspendWrites() (resume func()) {
	r.writeGate.Lock()
	return r.writeGate.Unlock
}

// runUnlessSuspended reports whether it has called write.
func (r *Restrictions) runUnlessSuspended(write func()) bool {
	if !r.writeGate.TryRLock() {
		return false
	}
	defer r.writeGate.RUnlock()
	write()
	return true
}

// HaveFeedsPassed reports whether each consumer of the feed has the cursor of a snapshot from after instant.
func (r *Restrictions) HaveFeedsPassed(instant time.Time) bool {
	for _, snapshotTime := range r.feedTimes.Range {
		if !snapshotTime.(time.Time).After(instant) {
			return false
		}
	}
	return true
}

func (r *Restrictions) getSite() string {
	site, _ := r.site.Load().(string)
	return site
}
