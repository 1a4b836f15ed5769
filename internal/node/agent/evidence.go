package agent

import (
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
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
	// otherSiteSet is the newest that any of them has sent, last at otherSiteSetAt, or nil.
	otherSiteSet   *controlpb.NodeSet
	otherSiteSetAt env.Instant
	// needsOtherSiteSet is set while the stored set shows a switchover, and the leader sends no set.
	needsOtherSiteSet bool
}

// GetControllerEvidence returns the evidence about the node's current generation.
func (a *Agent) GetControllerEvidence() ControllerEvidence {
	if generation := a.host.GetIdentity().Generation; a.evidence.generation != generation {
		return ControllerEvidence{generation: generation}
	}
	return a.evidence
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
	if message.OtherSiteSet.GetVersion() >= a.evidence.otherSiteSet.GetVersion() {
		a.evidence.otherSiteSet, a.evidence.otherSiteSetAt = message.OtherSiteSet, a.environment.GetInstant()
	}
	if a.isRolledBack(identity, message.Witness) {
		a.evidence.RollbackWitness = message.Witness
	}
}

// updateSetEvidence drops a set that the sender of directive can have replaced since.
func (a *Agent) updateSetEvidence(directive *controlpb.Directive) {
	a.evidence = a.GetControllerEvidence()
	if a.environment.GetInstant().Sub(a.evidence.otherSiteSetAt) > timing.DirectiveTimeout {
		a.evidence.otherSiteSet = nil
	}
	a.evidence.needsOtherSiteSet = directive.OtherSiteSet == nil && len(a.record.Set.GetNodes()) > 0 && len(a.record.OtherSiteSet.GetNodes()) > 0
}

// isRolledBack reports whether witness, which may be nil, names the node's disk and a batch that it lacks.
func (a *Agent) isRolledBack(identity *Identity, witness *controlpb.Witness) bool {
	return witness.GetDiskId() == identity.DiskID && a.host.IsRolledBack(controlpb.DecodeWitness(witness))
}
