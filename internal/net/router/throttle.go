package router

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
)

const (
	// throttleDuration is how long a node's refusal limits the attempts in flight to it.
	throttleDuration = timing.ClientThrottleDuration
	minInFlightLimit = 32
	// maxInFlightReadCount holds three of the largest batches, and is below what a node accepts. A node that is flooded
	// with reads receives them no faster than it serves them, so it refuses none, and the excess would wait in the socket.
	maxInFlightReadCount = 3 * command.MaxOperationCount
	// answersPerIncrease raises the limit by an eighth per round trip, until the node refuses again.
	answersPerIncrease = 8
)

// ErrThrottled ends a Call that was not sent, because its leader has just refused others as overloaded.
var ErrThrottled = errors.New("the shard's leader is overloaded, and this client has its share of requests there")

// throttle keeps the excess of an overloaded node in the client. Receiving a request only to refuse it would
// take CPU time from the accepted ones, and would queue them in the sockets, where nothing sheds load.
type throttle struct {
	inFlightCount atomic.Int64
	// scaledLimit is in units of 1/answersPerIncrease attempts. It applies before expiry, which is on
	// Router.getTime's clock.
	scaledLimit  atomic.Int64
	expiry       atomic.Int64
	hasNewAnswer atomic.Bool
}

func (t *throttle) shouldRefuse(now time.Duration) bool {
	if !t.isActive(now) || t.inFlightCount.Load() < t.scaledLimit.Load()/answersPerIncrease {
		return false
	}
	// While there is an excess and the node answers, the limit only grows gradually.
	if t.hasNewAnswer.Swap(false) {
		t.expiry.Store(int64(now + throttleDuration))
	}
	return true
}

func (t *throttle) isActive(now time.Duration) bool { return int64(now) < t.expiry.Load() }

// observeRefusal lowers the limit to what is in flight. As the refusals arrive, that falls to what the node accepted.
func (t *throttle) observeRefusal(now time.Duration) {
	t.scaledLimit.Store(max(t.inFlightCount.Add(-1), minInFlightLimit) * answersPerIncrease)
	t.expiry.Store(int64(now + throttleDuration))
}

func (t *throttle) observeAnswer() {
	t.inFlightCount.Add(-1)
	if t.expiry.Load() != 0 {
		t.scaledLimit.Add(1)
		t.hasNewAnswer.Store(true)
	}
}
