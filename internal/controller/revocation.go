package controller

import (
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
)

// The settings reach only admitted members, and a rollback or a promotion can replace them with earlier ones. So every controller
// also sends its revoked names to the other processes that contact it, and every storage node reports the names that it knows.

// revocationState needs neither a leader nor a control state.
type revocationState struct {
	// learnedNames were absent from the settings when they arrived. The leader adds them.
	learnedNames topology.NameList
	// sentAt has the last envelope with revoked names to each process.
	sentAt map[base.NodeID]env.Instant
}

// GetRevokedNames returns those of the settings, and those that only other processes have sent.
func (c *Controller) GetRevokedNames() topology.NameList {
	if state := c.replica.GetState(); state != nil {
		return state.Settings.RevokedNames.AddNames(c.revocation.learnedNames.List())
	}
	return c.revocation.learnedNames
}

// GetArbiterName is topology.Settings.GetArbiterName for the control state.
func (c *Controller) GetArbiterName() string {
	if state := c.replica.GetState(); state != nil {
		return state.Settings.GetArbiterName()
	}
	return ""
}

// exchangeRevokedNames takes any envelope of this cluster.
func (c *Controller) exchangeRevokedNames(header *wire.Header, envelope *controlpb.Envelope) {
	current, settings := &topology.Topology{Nodes: c.options.Nodes}, &c.options.Settings
	state := c.replica.GetState()
	if state != nil {
		current, settings = state.Topology, &state.Settings
	}
	// A node, or a controller of an earlier generation, can know of a removal that a promotion has taken back. That member may
	// now hold the last copy of a shard, so its revocation waits for another removal.
	names := envelope.RevokedNames
	if envelope.Report != nil {
		names = current.ListUnusedNames(settings.RevokedNames.ListMissing(envelope.Report.RevokedNames), settings)
	} else if header.Generation < current.Generation {
		names = current.ListUnusedNames(names, settings)
	}
	c.revocation.learnedNames = c.revocation.learnedNames.AddNames(settings.RevokedNames.ListMissing(names))

	sender := header.From.GetNode()
	if settings.RevokedNames == "" || !c.mayLackRevokedNames(header, envelope) {
		return
	}
	if sentAt, isSent := c.revocation.sentAt[sender]; !isSent || c.now.Sub(sentAt) >= timing.RevocationResendInterval {
		c.revocation.sentAt[sender] = c.now
		c.replica.SendEnvelope(sender, &controlpb.Envelope{RevokedNames: settings.RevokedNames.List()})
	}
}

// mayLackRevokedNames needs a control state.
func (c *Controller) mayLackRevokedNames(header *wire.Header, envelope *controlpb.Envelope) bool {
	state := c.replica.GetState()
	sender := state.Topology.FindNode(header.From.GetNode())
	isMember := header.Generation == state.Topology.Generation && sender != nil && sender.State != topology.NodeRemoved
	if envelope.Report != nil {
		return !isMember || envelope.Report.SettingsVersion < state.Stored.SettingsVersion
	}
	return envelope.Peer != nil && (!isMember || envelope.Peer.GroupId != state.Stored.GroupId)
}
