package mode

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// findImpairment returns a reason to leave the two-site rule, or "".
func (m *Machine) findImpairment(input *Input) string {
	if cause := findOperatorCause(&input.State); cause != "" {
		return cause
	}
	if input.State.mayHaveLeftActiveState() {
		return "the lost controllers may have started this state on a node that did not answer"
	}
	blockedCount, localCount, connected := 0, 0, input.Now.Sub(input.RemoteContact) < timing.ReportTimeout
	// Order-independent: the loop only accumulates.
	for _, report := range m.reports {
		if input.Now.Sub(report.arrival) >= timing.ReportTimeout {
			continue
		}
		blockedCount += report.BlockedCount
		if report.BlockedWait > 0 {
			m.stalledSince = min(m.stalledSince, report.arrival.Add(-report.BlockedWait))
		}
		if report.Site == m.site {
			localCount++
			if report.LiveRemotePeerCount > 0 {
				connected = true
			}
		}
	}
	if blockedCount < m.blockedCount {
		m.unblockedAt = input.Now
	}
	m.blockedCount = blockedCount
	switch {
	case localCount > 0 && !connected:
		m.unreachableAt = input.Now
		return "the secondary site is unreachable"
	case input.HasWaitingMove:
		return "a store of the secondary site has moved, and too few of its other nodes can record that"
	case blockedCount > 0:
		return fmt.Sprintf("%d shards are blocked on the secondary site", blockedCount)
	case !input.State.Guard.IsManual && m.isAnnounced(input, input.State.ActiveID.GetNextAsync()):
		return "the switch was announced before the secondary site recovered"
	default:
		return ""
	}
}

// findOperatorCause describes an operator's request for async, or returns "".
func findOperatorCause(state *State) string {
	switch {
	case state.Maintenance:
		return "planned maintenance"
	case state.ForcedID == state.ActiveID.GetNextAsync():
		return "an operator forced the switch"
	default:
		return ""
	}
}

// computeSwitchInstant returns the instant after which async may start: when every lease has expired, and an unreachable site has
// been silent for async_after. The last lease request can precede an outage by a whole report interval, whereas the controllers
// exchange heartbeats at every tick. The tolerated outage thus does not depend on its phase.
func (m *Machine) computeSwitchInstant(input *Input) env.Instant {
	expiry := m.grantor.GetExpiry(input.State.ComputeLongestLease(input.Settings.AsyncAfter))
	if expiry == env.Never || m.unreachableAt != input.Now {
		return expiry
	}
	lastGrant, _ := m.grantor.GetLastGrant()
	return max(expiry, min(input.LinkContact, lastGrant.Add(timing.ReportInterval)).Add(input.Settings.AsyncAfter))
}

// isDraining reports whether the switch to async must wait although the leases have expired, because the secondary site
// has returned since the last grant. Its shards stay blocked until the nodes have reconnected and replicated the writes
// of the outage. On a busy link that takes about as long as the outage, so each decrease of the blocked shards restarts
// timing.DrainTimeout. No lease is granted meanwhile, so the switch follows at once if the site is lost again.
func (m *Machine) isDraining(input *Input) bool {
	lastGrant, _ := m.grantor.GetLastGrant()
	hasReturned := m.unreachableAt > max(lastGrant, 0) && m.unreachableAt < input.Now
	if !hasReturned || m.announcedAt != 0 || findOperatorCause(&input.State) != "" {
		return false
	}
	settings := &input.Settings
	expiry := m.grantor.GetExpiry(input.State.ComputeLongestLease(settings.AsyncAfter))
	maxDrainTime := timing.ComputeMaxDrainTime(settings.AsyncAfter, settings.MaxWriteStall)
	// On a congested link, writes have waited for up to timing.CongestedAfter before the last grant.
	stall := input.Now.Sub(min(m.stalledSince, input.Now))
	return input.Now.Sub(max(expiry, m.unblockedAt)) < timing.DrainTimeout &&
		input.Now.Sub(expiry) < maxDrainTime && stall < settings.AsyncAfter+maxDrainTime
}
