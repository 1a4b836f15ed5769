package recoverytoken

import (
	"sync/atomic"
	"time"
)

// Tracker holds the highest Token that a client has received. It is safe for concurrent use. All times are readings of one
// monotonic clock.
type Tracker struct {
	latest atomic.Pointer[observation]
}

type observation struct {
	token      Token
	observedAt time.Duration
}

// ObserveToken takes the Token of a response or of a topology. It calls getTime only if token is the highest so far.
func (t *Tracker) ObserveToken(token Token, getTime func() time.Duration) {
	for known := t.latest.Load(); token > First && (known == nil || known.token < token); known = t.latest.Load() {
		t.latest.CompareAndSwap(known, &observation{token, getTime()})
	}
}

// MakeClaim returns the Claim of a write that began at startedAt. A later Token proves nothing about such a write.
func (t *Tracker) MakeClaim(startedAt time.Duration) Claim {
	if known := t.latest.Load(); known != nil && known.observedAt <= startedAt {
		return Claim{Token: known.token}
	}
	return Claim{Token: First}
}
