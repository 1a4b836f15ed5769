package agent

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
)

// CheckFrame reports whether the payload of any frame may be decoded. clusterID and generation are the node's own.
func (a *Agent) CheckFrame(now env.Instant, header *wire.Header, clusterID base.ClusterID, generation base.Generation) bool {
	isDecodable, err := a.drift.CheckFrame(now, header, clusterID, generation)
	if err != nil {
		a.environment.Stop(err)
	}
	// The sender may know of a finalization that has not reached this node. What the node stores or forwards from this frame
	// must stop an earlier binary too.
	if isDecodable && header.ClusterID == clusterID && header.Generation == generation && clusterID != 0 {
		a.host.RaiseVersion(header.Version)
	}
	return isDecodable
}

// checkMembership reports whether the node may act on current, and otherwise stops it.
func (a *Agent) checkMembership(current *topology.Topology) bool {
	err := a.drift.CheckMembership(current)
	if err != nil {
		a.environment.Stop(err)
	}
	return err == nil
}

// checkServedVersion reports whether the node may serve under current, and otherwise stops it.
func (a *Agent) checkServedVersion(current *topology.Topology) bool {
	err := a.drift.CheckServedVersion(current)
	if err != nil {
		a.environment.Stop(err)
	}
	return err == nil
}

// answerProbe answers the envelope with which a controller tests the connection.
func (a *Agent) answerProbe(controller base.NodeID, lane env.Lane, payload []byte) {
	header := a.host.MakeHeader(wire.KindControl)
	a.environment.SendFrame(controller, lane, wire.EncodeFrame(&header, payload))
}
