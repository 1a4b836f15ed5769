package catchup

// imageEstimator corrects a source's estimates of image sizes by the images that have finished. The
// estimates count whole blocks of the storage engine, so they are several times too high for small shards. They also
// omit the data that is not flushed, which may be all of a shard.
type imageEstimator struct {
	// These are decaying sums over the finished images.
	count, estimatedSize, actualSize float64
}

func (e *imageEstimator) recordImage(estimatedSize, actualSize int64) {
	e.count = e.count*ratioDecay + 1
	e.estimatedSize = e.estimatedSize*ratioDecay + float64(estimatedSize)
	e.actualSize = e.actualSize*ratioDecay + float64(actualSize)
}

// correctEstimate scales estimatedSize down by the observed error, but not below the mean actual size. The largest
// estimates finish first, and they have the largest errors, so the ratio alone would be too low for the others.
//
// An estimate of at most minImageEstimate says nothing. Unflushed data does not grow with a shard's size, so
// estimates that were too low are corrected by a sum, not by a ratio.
func (e *imageEstimator) correctEstimate(estimatedSize int64) float64 {
	size := float64(estimatedSize)
	switch {
	case e.estimatedSize == 0:
		return size
	case estimatedSize <= minImageEstimate:
		return e.actualSize / e.count
	case e.actualSize > e.estimatedSize:
		return size + (e.actualSize-e.estimatedSize)/e.count
	default:
		return min(size, max(size*e.actualSize/e.estimatedSize, e.actualSize/e.count))
	}
}
