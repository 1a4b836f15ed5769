package mode

import (
	"cmp"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
)

// A node without a LeaseLimit holds no lease longer than async_after, and none at all unless it is in a node set.
// Any change that would invalidate this first records the node's present bound as a LeaseLimit. The node shortens
// its lease when it learns of the change, and reports once that is durable, which removes the limit. A node that is
// unreachable keeps its limit, so it is never assumed to hold a longer lease than it could have received.

// LeaseLimit bounds the duration of every lease that Node holds or is granted.
type LeaseLimit struct {
	Node     base.NodeID
	Duration time.Duration
}

// LimitLeases must precede a change of async_after, whose value so far is asyncAfter.
func (s *State) LimitLeases(asyncAfter time.Duration) {
	for _, set := range s.Sets {
		for _, node := range set.Nodes {
			s.addLeaseLimit(node, asyncAfter)
		}
	}
}

func (s *State) hasLeaseLimit(node base.NodeID) bool {
	return slices.ContainsFunc(s.LeaseLimits, func(limit LeaseLimit) bool { return limit.Node == node })
}

func (s *State) addLeaseLimit(node base.NodeID, duration time.Duration) {
	if !s.hasLeaseLimit(node) {
		s.LeaseLimits = append(slices.Clip(s.LeaseLimits), LeaseLimit{Node: node, Duration: duration})
	}
}

// replaceSet changes the node set of site. A node that leaves it may still hold a lease.
func (s *State) replaceSet(site int, next NodeSet, asyncAfter time.Duration) {
	for _, node := range s.Sets[site].Nodes {
		if !next.Contains(node) {
			s.addLeaseLimit(node, asyncAfter)
		}
	}
	s.Sets[site] = next
}

// MayActAsMember reports whether node is in a node set, or has left one and is not known to have stored that.
func (s *State) MayActAsMember(node base.NodeID) bool {
	return s.Sets[0].Contains(node) || s.Sets[1].Contains(node) || s.hasLeaseLimit(node)
}

// ComputeLeaseDuration returns the duration of a new lease for node.
func (s *State) ComputeLeaseDuration(node base.NodeID, asyncAfter time.Duration) time.Duration {
	for _, limit := range s.LeaseLimits {
		if limit.Node == node {
			return min(limit.Duration, asyncAfter)
		}
	}
	return asyncAfter
}

// ComputeLongestLease returns an upper bound of the duration of the leases that nodes hold.
func (s *State) ComputeLongestLease(asyncAfter time.Duration) time.Duration {
	longest := asyncAfter
	for _, limit := range s.LeaseLimits {
		longest = max(longest, limit.Duration)
	}
	return longest
}

// releaseLeaseLimits returns the State without the limits that are no longer needed, or nil if all are.
func (m *Machine) releaseLeaseLimits(input *Input) *State {
	state := input.State
	state.LeaseLimits = slices.DeleteFunc(slices.Clone(state.LeaseLimits), func(limit LeaseLimit) bool {
		report, hasReport := m.reports[limit.Node]
		isReleased := hasReport && report.LeaseSettingsVersion >= input.SettingsVersion && report.SetVersion >= state.Sets[report.Site].Version
		// Every grant since leaseChangedAt was for at most async_after.
		isExpired := limit.Duration > input.Settings.AsyncAfter && input.Now.Sub(m.leaseChangedAt) > addDriftMargin(limit.Duration)
		// A removed node gets no further lease. But it may not know of its removal, and present its last one to a promotion.
		if slices.Contains(input.RemovedNodes, limit.Node) {
			m.removedAt[limit.Node] = cmp.Or(m.removedAt[limit.Node], input.Now)
			isExpired = isExpired || input.Now.Sub(m.removedAt[limit.Node]) > addDriftMargin(limit.Duration)
		}
		return isReleased || isExpired
	})
	if len(state.LeaseLimits) == len(input.State.LeaseLimits) {
		return nil
	}
	return &state
}
