package agent

import (
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/wire"
)

// ControllerEvidence is what controllers that do not lead have told this process. After the loss of the primary
// site no controller leads, but those of the secondary site still hold the committed state.
type ControllerEvidence struct {
	generation base.Generation
	// StateID is the highest active state ID of any of them, or zero.
	StateID base.StateID
	// RollbackWitness has seen a write that this node's disk lacks. It is nil if they know of none.
	RollbackWitness *controlpb.Witness
	// primarySite is that of topologyVersion, the highest of any of them.
	topologyVersion uint64
	primarySite     base.SiteID
}

// GetControllerEvidence returns the evidence about the node's current generation.
func (a *Agent) GetControllerEvidence() ControllerEvidence {
	if generation := a.host.GetIdentity().Generation; a.evidence.generation != generation {
		return ControllerEvidence{generation: generation}
	}
	return a.evidence
}

// IsInLaterPrimarySite reports whether a controller knows of a switchover to the node's site that the node's topology lacks.
func (a *Agent) IsInLaterPrimarySite() bool {
	evidence := a.GetControllerEvidence()
	return a.topology != nil && evidence.topologyVersion > a.topology.Version && evidence.primarySite == a.options.Self.Site
}

// receiveEvidence starts no rebuild: without a leader, the disk may hold the last copy of its shards.
func (a *Agent) receiveEvidence(header *wire.Header, identity *Identity, message *controlpb.ControllerEvidence) {
	if header.Generation != identity.Generation {
		return
	}
	if message.Removed {
		a.host.Retire()
	}
	a.evidence = a.GetControllerEvidence()
	a.evidence.StateID = max(a.evidence.StateID, header.StateID)
	if message.TopologyVersion > a.evidence.topologyVersion {
		a.evidence.topologyVersion, a.evidence.primarySite = message.TopologyVersion, base.SiteID(message.PrimarySite)
	}
	if a.isRolledBack(identity, message.Witness) {
		a.evidence.RollbackWitness = message.Witness
	}
}

// isRolledBack reports whether witness, which may be nil, names the node's disk and a batch that it lacks.
func (a *Agent) isRolledBack(identity *Identity, witness *controlpb.Witness) bool {
	return witness.GetDiskId() == identity.DiskID && a.host.IsRolledBack(controlpb.DecodeWitness(witness))
}
