package lineage

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// SecondVoter describes the log-only replica that a node is asked for.
type SecondVoter struct {
	Shard base.ShardID
	// MinSerial is the lowest serial number of a new replica.
	MinSerial uint32
	// Start is the state after the last entry of the chosen log.
	Start raft.ImageMeta
	// Term precedes that of the forced configuration, in the same recovery number.
	Term base.Term
	// HasRunningSource is set if a running replica has the chosen log, and unset for an import.
	HasRunningSource bool
}

// SupersedesLog reports whether the log-only log belongs to no member of the chosen log, which has all its committed entries.
func (v *SecondVoter) SupersedesLog(log *ReplicaLog) bool {
	return v.HasRunningSource && v.Start.Config.FindMember(log.ID) == nil && !v.Start.IsBehind(log.GetLastID())
}

// ListExcludedHosts returns the initial excludedNodes for the ranked logs of a shard.
func ListExcludedHosts(ranked []ReplicaLog) (nodes []base.NodeID) {
	for _, longer := range ListLongerLogs(ranked) {
		nodes = append(nodes, longer.ID.GetNode())
	}
	return nodes
}

// FindOnlyPrimaryVoter returns the node of the choice's voter in the primary site, or zero unless there is exactly one and a
// log-only voter can join it.
func (c *Choice) FindOnlyPrimaryVoter(cluster *topology.Topology) base.NodeID {
	nodes := slices.DeleteFunc([]base.NodeID{c.Log.ID.GetNode(), c.Partner.GetNode()}, func(id base.NodeID) bool {
		return id == 0 || cluster.FindNode(id).Site != cluster.PrimarySite
	})
	if len(nodes) != 1 || c.Log.Committed.IsLogOnly {
		return 0
	}
	return nodes[0]
}

// CanAddRepresentative reports whether the choice has no voter in the primary site, and may stay in sync with a log-only one there.
// A promotion from any other of the ranked logs must miss the voters (I8), also while the partner passes through the chosen log.
// IsComplete rules out a suspension that has committed without a secondary replica.
func (c *Choice) CanAddRepresentative(ranked []ReplicaLog, cluster *topology.Topology) bool {
	voters := slices.DeleteFunc([]base.ReplicaID{c.Log.ID, c.Partner}, func(id base.ReplicaID) bool { return id == 0 })
	isInPrimarySite := func(id base.ReplicaID) bool { return cluster.FindNode(id.GetNode()).Site == cluster.PrimarySite }
	lacksVoter := func(log ReplicaLog) bool {
		return log.ID != c.Log.ID && !log.Committed.IsLogOnly &&
			slices.ContainsFunc(voters, func(id base.ReplicaID) bool { return id != log.ID && !log.canAlwaysVote(id) })
	}
	return c.IsComplete && !c.Log.Committed.IsLogOnly && !slices.ContainsFunc(voters, isInPrimarySite) &&
		c.Log.canAlwaysVote(c.Log.ID) && !slices.ContainsFunc(ranked, lacksVoter)
}

// canAlwaysVote reports whether each configuration from the commit index onward has id as a member that is not suspended.
func (l *ReplicaLog) canAlwaysVote(id base.ReplicaID) bool {
	canVote := func(config *raft.Config) bool {
		member := config.FindMember(id)
		return member != nil && !member.Suspended
	}
	return canVote(l.Committed.Config) && !slices.ContainsFunc(l.Tail, func(entry raft.Entry) bool {
		return entry.Kind == raft.EntryConfig && !canVote(entry.DecodeConfig())
	})
}

// appendSecondVoter makes id, unless it is zero, a voter of the forced config. It is log-only unless previous has it with data.
func appendSecondVoter(config *raft.Config, id base.ReplicaID, previous *raft.Config, cluster *topology.Topology) {
	if node := cluster.FindNode(id.GetNode()); node != nil {
		member := previous.FindMember(id)
		config.Members = append(config.Members, raft.Member{ID: id, Site: node.Site, Voter: true, LogOnly: member == nil || member.LogOnly})
		config.NextSerial = max(config.NextSerial, id.GetSerial()+1)
	}
}

// IsUnusedSecondVoter reports whether the log has no entry and no membership, as after a command that was interrupted before
// it forced the shard.
func (l *ReplicaLog) IsUnusedSecondVoter() bool {
	return l.Committed.IsLogOnly && l.FirstIndex > l.GetLastID().Index && l.Committed.Config.NextSerial+SerialGap <= l.ID.GetSerial()
}

// DemoteUnreachablePartner runs on the chosen node. If that is the only voter which the primary site can provide, a partner behind
// a cut link becomes a learner: the shard could otherwise elect no leader.
func (c *Choice) DemoteUnreachablePartner(cluster *topology.Topology, isReachable func(base.ReplicaID) bool) {
	if c.SecondVoter == 0 && c.Partner != 0 && c.FindOnlyPrimaryVoter(cluster) == c.Log.ID.GetNode() && !isReachable(c.Partner) {
		c.Partner, c.Learner = 0, c.Partner
	}
}
