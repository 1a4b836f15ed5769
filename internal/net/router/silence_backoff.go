package router

import (
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/timing"
)

// silenceBackoff is a period in which timing.ClientFastSilenceTimeout does not apply.
type silenceBackoff struct {
	// expiry is on the clock of Router.getTime.
	expiry atomic.Int64
}

// startPeriod does nothing, and returns false, if the previous period has not expired.
func (b *silenceBackoff) startPeriod(now time.Duration) bool {
	if int64(now) < b.expiry.Load() {
		return false
	}
	b.expiry.Store(int64(now + timing.ClientFastSilenceTimeout + timing.FastDetectionBackoff))
	return true
}

// isActive is false at the start of a period, so connections that fall silent together have the same timeout.
func (b *silenceBackoff) isActive(now time.Duration) bool {
	remaining := time.Duration(b.expiry.Load()) - now
	return remaining > 0 && remaining <= timing.FastDetectionBackoff
}

// allowsFastFailure reports whether timing.ClientFastSilenceTimeout applies to the node.
func (p *peer) allowsFastFailure(now time.Duration) bool {
	return !p.backoff.isActive(now) && !p.router.sharedBackoff.isActive(now)
}

// recordSilence notes that a silent connection to the node is abandoned at now. One silent node is no evidence about
// the others. Two suggest a busy host, where the short timeout would send the same Calls again and again.
func (p *peer) recordSilence(now time.Duration) {
	if p.backoff.startPeriod(now) && !p.router.firstBackoff.startPeriod(now) {
		p.router.sharedBackoff.startPeriod(now)
	}
}
