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

// HasConnectedSuccessor reports whether another voter is connected to a quorum that omits this replica. areConnected
// also receives that voter as both arguments.
func (g *Group) HasConnectedSuccessor(areConnected func(successor, voter Member) bool) bool {
	config := g.GetConfig()
	for _, successor := range config.Members {
		canGrantVote := func(id base.ReplicaID) bool { return id != g.id && areConnected(successor, *config.FindMember(id)) }
		if !successor.IsLearner() && canGrantVote(successor.ID) && g.hasQuorum(canGrantVote) {
			return true
		}
	}
	return false
}
