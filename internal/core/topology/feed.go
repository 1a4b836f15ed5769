package topology

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
)

// The range of a Settings.FeedRetention that is not zero. It has the reason of MaxHistoryRetention.
const (
	MinFeedRetention = time.Second
	MaxFeedRetention = MaxHistoryRetention
)

// RetainedEpochs has an epoch for each of the last promotions, newest first. That promotion has kept the snapshots up to it,
// with the outcome of each of their transactions. Zero means none.
type RetainedEpochs [4]base.Epoch

// AddPromotion returns the value for the next generation.
func (r RetainedEpochs) AddPromotion(retained base.Epoch) RetainedEpochs {
	copy(r[1:], r[:])
	r[0] = retained
	return r
}

// FindRetainedEpoch returns the highest epoch of a snapshot of generation that all promotions since have kept. current is the
// generation of r.
func (r RetainedEpochs) FindRetainedEpoch(generation, current base.Generation) base.Epoch {
	if int(current-generation) > len(r) {
		return 0
	}
	retained := base.MaxEpoch
	for _, epoch := range r[:current-generation] {
		retained = min(retained, epoch)
	}
	return retained
}
