package jobdriver

import (
	"cmp"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// Reservation is the disk space that the jobs of a node will finally take in addition to their parts.
type Reservation struct {
	size int64
	// startedSize is that of the jobs that no refusal can stop. A restore or a revert has one ID in all its shards.
	startedSize int64
	stagedSizes map[command.JobID]int64
}

func (r *Reservation) addJobs(jobs *staging.Table) {
	for job := range jobs.IterateActiveJobs {
		size := job.EstimateGrowth()
		switch r.size += size; {
		case job.Phase != staging.PhaseStaging:
			r.startedSize += size
		case size > 0:
			if r.stagedSizes == nil {
				r.stagedSizes = map[command.JobID]int64{}
			}
			r.stagedSizes[job.ID] += size
		}
	}
}

// GetSize returns the sum of all jobs.
func (r *Reservation) GetSize() int64 { return r.size }

// ListExcessJobs returns the largest staged jobs without which the others fit. It returns nil if those that have started do not.
func (r *Reservation) ListExcessJobs(hasSpaceFor func(size int64) bool) []command.JobID {
	size := r.startedSize
	if size > 0 && !hasSpaceFor(size) {
		return nil
	}
	ids := slices.SortedFunc(maps.Keys(r.stagedSizes), func(a, b command.JobID) int {
		return cmp.Or(cmp.Compare(r.stagedSizes[a], r.stagedSizes[b]), cmp.Compare(a, b))
	})
	for index, id := range ids {
		if size += r.stagedSizes[id]; !hasSpaceFor(size) {
			return ids[index:]
		}
	}
	return nil
}
