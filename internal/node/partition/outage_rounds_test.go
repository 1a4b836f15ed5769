package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
)

// measureRoundInterval returns the leader's interval in mode, after seconds of writes at writeRate with latency.
func measureRoundInterval(t *testing.T, mode base.Mode, writeRate int, latency time.Duration) time.Duration {
	c := newTestCluster(t)
	leader := c.leader
	for tick := range 8 * time.Second / timing.TickInterval {
		if tick == 6*time.Second/timing.TickInterval && mode != base.ModeSync {
			for _, m := range c.members {
				identity := m.identity
				identity.StateID = identity.StateID.GetNextAsync()
				m.SetIdentity(identity)
			}
		}
		for range writeRate / int(time.Second/timing.TickInterval) {
			leader.traffic.RecordWrite(&command.Response{}, latency)
			leader.scheduler.ObserveWrite(latency)
		}
		leader.scheduler.RunTick(leader.now, 0, leader.isInSync())
		c.runFor(timing.TickInterval)
	}
	return leader.getRoundInterval()
}

func TestBusyNodeLengthensRoundsOutsideSync(t *testing.T) {
	for _, test := range []struct {
		name              string
		mode              base.Mode
		writeRate         int
		latency, expected time.Duration
	}{
		{"sync", base.ModeSync, 10000, 20 * time.Millisecond, 0},
		{"limited by the rate", base.ModeAsync, 10000, 30 * time.Millisecond, 10 * time.Millisecond},
		{"light load", base.ModeAsync, 200, 20 * time.Millisecond, 200 * time.Microsecond},
		{"limited by the latency in sync", base.ModeAsync, 10000, 4 * time.Millisecond, 2 * time.Millisecond},
		{"saturated", base.ModeAsync, 50000, time.Second, maxOutageRoundInterval},
	} {
		interval := measureRoundInterval(t, test.mode, test.writeRate, test.latency)
		require.InDelta(t, test.expected, interval, float64(100*time.Microsecond), test.name)
	}
}
