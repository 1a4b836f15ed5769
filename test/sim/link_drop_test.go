package sim

import (
	"testing"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

// After real packet loss each lane reconnects separately. A foreground lane whose handshake times out returns a second
// after the control lanes, which is later than the expiry of the leases.
func TestShortDropsWithSlowReconnectionKeepSync(t *testing.T) {
	runAvailabilityTest(t, "30 drops", 5200*time.Millisecond, 1, func(c *Cluster) {
		var reconnectedAt time.Duration
		c.Network.Filter = func(frame *Frame) bool {
			return frame.Lane == env.LaneControl || frame.From.Spec.Site == frame.To.Spec.Site || c.now >= reconnectedAt
		}
		for range 30 {
			heal := c.Network.CutLink()
			c.RunFor(3 * time.Second)
			heal()
			reconnectedAt = c.now + c.DrawDuration(0, 1300*time.Millisecond)
			c.RunFor(c.DrawDuration(7*time.Second, 8*time.Second))
		}
	})
}
