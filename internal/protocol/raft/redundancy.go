package raft

import "github.com/puvela/twinkv/internal/core/base"

// HasRedundantQuorum reports whether the members that satisfy isCounted are a quorum without any one of them.
func (g *Group) HasRedundantQuorum(isCounted func(base.ReplicaID) bool) bool {
	config := g.GetConfig()
	var counted memberValues
	for index, member := range config.Members {
		if !member.IsLearner() && isCounted(member.ID) {
			counted[index] = 1
		}
	}
	for index := range config.Members {
		remaining := counted
		remaining[index] = 0
		if !config.hasMajority(&remaining, 1) {
			return false
		}
	}
	return len(config.Members) > 0
}
