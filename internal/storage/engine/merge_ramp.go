package engine

import "sync/atomic"

// mergeRampSegmentCount is the number of segments of the write buffer over which the debt of merges rises to MaxDebt.
const mergeRampSegmentCount = 24

// mergeRamp bounds the debt of a Work that has just become due. One flush can add more than a small merge has to read, and
// that merge would then run without pauses although the next one is due only after several more flushes.
type mergeRamp struct {
	// startSize is the result of writeBuffer.getTotalSize when the Work last had no debt.
	startSize atomic.Int64
}

// limitDebt takes the results of writeBuffer.getTotalSize and writeBuffer.flushSize.
func (r *mergeRamp) limitDebt(debt Debt, totalSize int64, flushSize int) Debt {
	return min(debt, minDebt+Debt(max(totalSize-r.startSize.Load(), 0))/Debt(mergeRampSegmentCount*flushSize))
}
