package controller

import (
	"github.com/puvela/twinkv/internal/controller/consensus"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/leader"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
)

// replicaHost implements consensus.Host.
type replicaHost struct{ controller *Controller }

func (h replicaHost) BeginLeadership(now env.Instant, leadership *consensus.Leadership) {
	c := h.controller
	c.leader = leader.New(now, c.replica.GetState(), leadership, leadership, leader.Options{
		Self: c.options.Self, ClusterName: c.options.ClusterName, Environment: c.environment, Logger: c.options.Logger,
		SendEnvelope: c.replica.SendEnvelope, CallArbiter: c.options.CallArbiter,
		Paths: c.pathProber, Drift: c.drift, ProcessAlarms: &c.alarms, LearnedRevokedNames: &c.revocation.learnedNames,
	})
}

func (h replicaHost) EndLeadership() { h.controller.leader = nil }

func (h replicaHost) GetChallenge(peer base.NodeID) (challenge uint64, isLeading bool) {
	if !h.controller.isLeading() {
		return 0, false
	}
	return h.controller.leader.GetControllerChallenge(peer), true
}

func (h replicaHost) CompleteHeartbeat(message *controlpb.PeerMessage) {
	c := h.controller
	message.Configuration = controlpb.EncodeConfiguration(c.drift, c.checkedTopology)
	message.ReachesOwnSite = c.reachesOwnSite()
	message.Alarms = controlpb.EncodeAlarms(c.options.Self.Name, c.alarms.List())
}

func (h replicaHost) CheckMembership(current *topology.Topology) error {
	return h.controller.drift.CheckMembership(current)
}
