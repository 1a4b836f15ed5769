package catchup

// snapshotEstimator corrects a source's estimates of snapshot sizes by the snapshots that have finished. The
// estimates count whole blocks of the storage engine, so they are several times too high for small shards.
type snapshotEstimator struct {
	// These are decaying sums over the finished snapshots.
	count, estimatedSize, actualSize float64
}

func (e *snapshotEstimator) recordSnapshot(estimatedSize, actualSize int64) {
	e.count = e.count*ratioDecay + 1
	e.estimatedSize = e.estimatedSize*ratioDecay + float64(estimatedSize)
	e.actualSize = e.actualSize*ratioDecay + float64(actualSize)
}

// correctEstimate scales estimatedSize down by the observed error, but not below the mean actual size. The largest
// estimates finish first, and they have the largest errors, so the ratio alone would be too low for the others.
func (e *snapshotEstimator) correctEstimate(estimatedSize int64) float64 {
	size := float64(estimatedSize)
	if e.estimatedSize == 0 {
		return size
	}
	return min(size, max(size*e.actualSize/e.estimatedSize, e.actualSize/e.count))
}
