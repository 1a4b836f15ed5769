package raft

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/invariants"
)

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

// commitRule is what a commit needs besides a majority.
type commitRule struct {
	// isTwoSite requires a voter in each site.
	isTwoSite bool
	// representative is the one log-only voter that counts for its site, or zero.
	representative base.ReplicaID
}

func (r commitRule) countsForSite(member *Member) bool {
	return !member.IsLearner() && (!member.LogOnly || member.ID == r.representative)
}

// computeTwoSiteIndex returns the highest index that each site holds on a voter that rule counts.
func (c *Config) computeTwoSiteIndex(matches *memberValues, rule commitRule) uint64 {
	var highest [base.SiteCount]uint64
	for i := range c.Members {
		if member := &c.Members[i]; rule.countsForSite(member) {
			highest[member.Site] = max(highest[member.Site], matches[i])
		}
	}
	return min(highest[0], highest[1])
}

// computeCommitIndex is the commit rule, before the check of the entry's term.
func (c *Config) computeCommitIndex(matches *memberValues, rule commitRule) base.LogIndex {
	index := c.computeMajority(matches)
	if rule.isTwoSite {
		index = min(index, c.computeTwoSiteIndex(matches, rule))
	}
	if invariants.Enabled && index > 0 {
		c.checkCommitIndex(matches, index, rule)
	}
	return base.LogIndex(index)
}

// checkCommitIndex asserts I1 and I2 by counting the voters that hold index. It shares no code with the rule.
func (c *Config) checkCommitIndex(matches *memberValues, index uint64, rule commitRule) {
	var voterCount, holderCount int
	var hasHolder [base.SiteCount]bool
	for i, member := range c.Members {
		if member.Voter {
			voterCount++
		}
		if member.Voter && matches[i] >= index {
			holderCount++
		}
		if !member.IsLearner() && (!member.LogOnly || member.ID == rule.representative) && matches[i] >= index {
			hasHolder[member.Site] = true
		}
	}
	if 2*holderCount <= voterCount {
		invariants.Failf("I1: index=%d commits on %d of %d voters", index, holderCount, voterCount)
	}
	if rule.isTwoSite && (!hasHolder[0] || !hasHolder[1]) {
		invariants.Failf("I2: index=%d commits under the two-site rule with voters in sites=%v", index, hasHolder)
	}
}

// isTwoSiteRule reports whether commits need both sites in stateID, given the last marker in the log.
func isTwoSiteRule(stateID, marker base.StateID) bool {
	return stateID != 0 && (stateID.GetMode() == base.ModeSync || marker >= stateID)
}
