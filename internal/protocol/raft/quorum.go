package raft

import "github.com/puvela/twinkv/internal/core/base"

// memberValues holds one value per member, parallel to Config.Members.
type memberValues [MaxMemberCount]uint64

// computeMajority returns the highest value that a majority of each voter set has reached.
func (c *Config) computeMajority(values *memberValues) uint64 {
	var result uint64
	for i := range c.Members {
		if candidate := values[i]; candidate > result && c.hasMajority(values, candidate) {
			result = candidate
		}
	}
	return result
}

// hasMajority reports whether a majority of each voter set has a value of at least threshold.
func (c *Config) hasMajority(values *memberValues, threshold uint64) bool {
	var incomingBalance, outgoingBalance int
	isJoint := false
	for i := range c.Members {
		vote := -1
		if values[i] >= threshold {
			vote = 1
		}
		if c.Members[i].Voter {
			incomingBalance += vote
		}
		if c.Members[i].OutgoingVoter {
			outgoingBalance += vote
			isJoint = true
		}
	}
	return incomingBalance > 0 && (!isJoint || outgoingBalance > 0)
}

// computeTwoSiteIndex returns the highest index that a voter with data holds in each site.
func (c *Config) computeTwoSiteIndex(matches *memberValues) uint64 {
	var highest [base.SiteCount]uint64
	for i := range c.Members {
		if member := &c.Members[i]; !member.IsLearner() && !member.LogOnly {
			highest[member.Site] = max(highest[member.Site], matches[i])
		}
	}
	return min(highest[0], highest[1])
}

// computeCommitIndex is the commit rule, before the check of the entry's term.
func (c *Config) computeCommitIndex(matches *memberValues, isTwoSite bool) base.LogIndex {
	index := c.computeMajority(matches)
	if isTwoSite {
		index = min(index, c.computeTwoSiteIndex(matches))
	}
	return base.LogIndex(index)
}

// isTwoSiteRule reports whether commits need both sites in stateID, given the last marker in the log.
func isTwoSiteRule(stateID, marker base.StateID) bool {
	return stateID != 0 && (stateID.GetMode() == base.ModeSync || marker >= stateID)
}
