package leader

import (
	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/clusterstatus"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// host implements the Host interfaces of the packages admission, roster and switchover.
type host struct{ *Leader }

func (h host) AreVotersSettled() bool { return h.group.AreVotersSettled() }

func (h host) IsProcessUp(id base.NodeID) bool {
	if h.state.Topology.FindNode(id).Role == topology.RoleStorage {
		return h.sessions.IsUp(h.sessions.Get(id))
	}
	return id == h.options.Self.ID || h.group.GetPeer(id).IsParticipating
}

func (h host) ListTargetSets() [base.SiteCount][]base.NodeID {
	return h.makeModeInput().TargetSets
}

func (h host) EvaluateEarlierDisk(node *topology.Node, s *session.Session) (refusal, rebuildReason string) {
	if h.losses.HasUnrecordedRecovery(s) {
		return "the controllers have yet to record the recoveries that only this disk knows", ""
	}
	return h.promotion.EvaluateEarlierDisk(node, s)
}

func (h host) GetRemovalSurvey() (id uint64, nodes []uint32) { return h.roster.GetRemovalSurvey() }

func (h host) GetSummary() *twinkvv1.Status { return h.getSummary() }

func (h host) DescribeProcess(node *topology.Node) *clusterstatus.Process {
	return h.describeProcess(node)
}

func (h host) FindConfiguration(node *topology.Node) *controlpb.ProcessConfiguration {
	return h.findConfiguration(node)
}
