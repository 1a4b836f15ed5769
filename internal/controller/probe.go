package controller

import "slices"

// HasLeader reports whether the controller leads its group, or takes part in it and hears the leader.
func (c *Controller) HasLeader() bool {
	if !c.isVerified || c.isSuperseded || c.state.stored.Roles.Fenced {
		return false
	}
	isLeader := func(other *peer) bool { return other.last.Leader && c.isParticipating(other) }
	return c.leader.isReady() || slices.ContainsFunc(c.peers, isLeader)
}
