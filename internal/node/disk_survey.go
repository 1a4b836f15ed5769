package node

import (
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
)

// diskSurvey is the controllers' question whether any shard needs the earlier disks of some nodes.
type diskSurvey struct {
	// id is zero while no node waits with a new disk.
	id        uint64
	nodes     []base.NodeID
	startedAt env.Instant
}

func (n *Node) startSurvey(directive *controlpb.DiskDirective) {
	if id := directive.GetSurveyId(); id != n.verification.survey.id {
		nodes := controlpb.ConvertIDs[base.NodeID](directive.GetSurveyedNodes())
		n.verification.survey = diskSurvey{id: id, nodes: nodes, startedAt: n.now}
	}
}

func (n *Node) answerSurvey(report *controlpb.DiskReport) {
	survey := &n.verification.survey
	if survey.id == 0 || !n.isServing {
		return
	}
	report.SurveyId = survey.id
	// A voter that stopped together with a surveyed node is still reachable for a moment, but echoes nothing new.
	isRemaining := func(id base.ReplicaID) bool {
		if id.GetStore() == n.identity.Store {
			return true
		}
		return n.isReachable(id.GetStore()) && n.findPeer(id.GetNode()).echoedAt >= survey.startedAt &&
			!slices.Contains(survey.nodes, id.GetNode())
	}
	for r := range n.iterateReplicas {
		layout := r.getLayout()
		switch {
		case r.leadership != nil && r.group.HasQuorumAmong(isRemaining):
			report.IndependentShards = append(report.IndependentShards, uint32(r.shard))
		case r.leadership != nil, !r.hasReachableLeader() && slices.Contains(layout[:], n.options.Self.ID):
			report.NeededNodes = r.appendSurveyedVoters(report.NeededNodes)
		}
	}
}

// appendSurveyedVoters finds the voters that the controllers cannot see in the layout, as during a move.
func (r *replica) appendSurveyedVoters(nodes []uint32) []uint32 {
	for _, member := range r.getMembers() {
		id := member.ID.GetNode()
		if !member.IsLearner() && slices.Contains(r.node.verification.survey.nodes, id) && !slices.Contains(nodes, uint32(id)) {
			nodes = append(nodes, uint32(id))
		}
	}
	return nodes
}
