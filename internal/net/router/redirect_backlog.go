package router

import "github.com/puvela/twinkv/internal/core/command"

// redirectBacklog detects attempts that wait behind a narrow port only to be redirected. The node has given up its leaderships,
// but keeps answering, so the connection is never silent.
type redirectBacklog struct {
	// lastTag is the last attempt that was sent before the current series of redirects. It is zero once that attempt has an answer.
	lastTag uint64
	// sweepCount is the number of sweeps at which that series had grown, and hasRedirect is set if it has since the last one.
	sweepCount  int
	hasRedirect bool
}

// observeResponse takes the response to the attempt tag. sentTag is the latest attempt of the connection.
func (b *redirectBacklog) observeResponse(code command.Code, tag, sentTag uint64) {
	if code != command.CodeNotLeader {
		*b = redirectBacklog{}
		return
	}
	if b.lastTag == 0 {
		b.lastTag = sentTag
	}
	b.hasRedirect = true
	if tag >= b.lastTag {
		*b = redirectBacklog{}
	}
}

// countSweep reports whether the connection has delivered only redirects for so long that its other attempts should be repeated elsewhere.
func (b *redirectBacklog) countSweep() bool {
	if b.hasRedirect {
		b.sweepCount, b.hasRedirect = b.sweepCount+1, false
	}
	if b.sweepCount < fastFailureSweepCount {
		return false
	}
	*b = redirectBacklog{}
	return true
}
