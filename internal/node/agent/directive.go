package agent

import (
	"cmp"
	"fmt"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/mode"
	"github.com/puvela/twinkv/internal/protocol/placement"
)

func (a *Agent) receiveDirective(header *wire.Header, identity *Identity, directive *controlpb.Directive) error {
	if a.isFromReplacedGroup(header, directive.Term) {
		return nil
	}
	if base.IncarnationID(directive.Incarnation) != identity.Incarnation {
		// The sender has no report of this process, so the next one goes to every controller.
		a.leader.isSuspected, a.poller = true, header.From.GetNode()
		a.ReportNow()
		return nil
	}
	if !a.followLeader(header, directive.Term) {
		return nil
	}
	a.promotion, a.receipt = nil, &controlpb.DirectiveReceipt{Term: directive.Term, SentInstant: directive.SentInstant}
	if identity.Fenced && header.Generation == identity.Generation {
		return nil
	}
	if witness := directive.Witness; a.isRolledBack(identity, witness) {
		a.host.HandleRollback(controlpb.DecodeWitness(witness))
		a.host.Rebuild(fmt.Sprintf("the disk was rolled back: the controller saw it at sequence=%d", witness.Sequence))
		return nil
	}
	if directive.RebuildReason != "" {
		a.host.Rebuild(directive.RebuildReason)
		return nil
	}
	a.recordAdmissionProgress(directive)
	a.conditionsVersion = directive.ConditionsVersion
	if directive.Summary != nil {
		a.lastStatus = directive.Summary
	}
	if identity.Generation != 0 && header.Generation != identity.Generation {
		return nil
	}
	if controlpb.ConvertDirective(directive); directive.Removed {
		a.host.Retire()
	}
	if a.admittedGeneration != header.Generation && directive.Admission == nil {
		return nil
	}
	a.saveCopy(directive.Copy)
	if err := a.updateTopology(header, directive); err != nil {
		return err
	}
	// The record precedes the admission in the log, so no admitted disk lacks the prepared state.
	a.updateRecord(header, directive)
	a.host.ReceiveDiskDirective(directive.Disk)
	if a.admittedGeneration != header.Generation {
		return a.acceptAdmission(header, directive.Admission)
	}
	a.receiveServingLease(directive.ServingLease)
	// A delayed directive carries an earlier state ID, which a node never adopts (I5).
	if header.StateID > identity.StateID {
		a.host.AdoptStateID(header.StateID)
	}
	if a.host.SetBarrierPhase(header.StateID, mode.BarrierPhase(directive.BarrierPhase)) {
		a.barrierID = header.StateID
		a.ReportNow()
	}
	if header.StateID == a.recoveredID {
		a.recoveredCount = int(directive.RecoveredCount)
	}
	a.fullDiskAction = cmp.Or(placement.FullDiskAction(directive.FullDiskAction), a.fullDiskAction)
	a.setCatchUpBudget(directive.CatchUpBudget, directive.ProtectedCatchUpRate)
	if directive.SecondaryEpoch != 0 {
		a.host.SetSecondaryEpoch(base.Epoch(directive.SecondaryEpoch))
	}
	return a.receiveFloor(header.StateID, directive)
}

func (a *Agent) receiveFloor(stateID base.StateID, directive *controlpb.Directive) error {
	a.host.ConfirmFloor(stateID, base.Epoch(directive.ConfirmedFloorEpoch))
	a.host.RaiseFeedFloor(base.Epoch(*cmp.Or(directive.FeedFloorEpoch, &directive.ConfirmedFloorEpoch)))
	if directive.ProposedFloor == "" {
		return nil
	}
	proposed, err := base.ParseSnapshot(directive.ProposedFloor)
	if err != nil {
		return err
	}
	a.host.StoreFloor(proposed, func() {
		if a.host.GetIdentity().StateID.GetMode() != base.ModeSync || a.settings.FeedRetention > 0 { // Responses wait for the confirmation.
			a.ReportNow()
		}
	})
	return nil
}

// ObserveCompleteEpoch takes the epoch of the node's complete snapshot. The change feed waits for the floor, which needs its report.
func (a *Agent) ObserveCompleteEpoch(epoch base.Epoch) {
	if epoch != a.completeEpoch && a.settings.FeedRetention > 0 {
		a.completeEpoch = epoch
		a.ReportNow()
	}
}

// HasControllerContact reports whether a controller leader answers the node's reports.
func (a *Agent) HasControllerContact() bool {
	return a.leader.node != 0 && !a.hasMissedAnswer(a.environment.GetInstant())
}

func (a *Agent) recordAdmissionProgress(directive *controlpb.Directive) {
	if directive.Challenge != 0 && directive.Challenge != a.challenge {
		a.challenge = directive.Challenge
		a.ReportNow()
	}
	if directive.Refusal != a.refusal {
		a.refusal = directive.Refusal
		if a.refusal != "" {
			a.options.Logger.Warn("the controller does not admit this node yet", "reason", a.refusal)
		}
	}
}

func (a *Agent) acceptAdmission(header *wire.Header, granted *controlpb.Admission) error {
	if a.getTopologyVersion(header.Generation) == 0 || a.settingsVersion == 0 {
		return nil // The directive with the topology was lost; the controller repeats it.
	}
	admission := Admission{
		ClusterID: header.ClusterID, Generation: header.Generation, StateID: header.StateID,
		Store:     base.MakeStoreID(a.options.Self.ID, base.StoreSerial(granted.StoreSerial)),
		Bootstrap: len(granted.BootstrapLayouts) > 0,
	}
	if admission.Bootstrap {
		var err error
		admission.BootstrapLayouts, err = controlpb.UnpackLayouts(granted.BootstrapLayouts)
		if err != nil {
			return err
		}
	}
	a.admittedGeneration = header.Generation
	a.host.Admit(admission)
	a.ReportNow()
	return nil
}

func (a *Agent) setCatchUpBudget(rate, protectedRate int64) {
	if rate > 0 && (rate != a.catchUpBudget || protectedRate != a.protectedRate) {
		a.catchUpBudget, a.protectedRate = rate, protectedRate
		a.host.SetCatchUpBudget(rate, protectedRate)
	}
}

// getTopologyVersion returns the version that a controller of generation may send a delta for, or zero.
func (a *Agent) getTopologyVersion(generation base.Generation) uint64 {
	if a.topology == nil || a.topology.Generation != generation || len(a.topology.Layouts) == 0 {
		return 0
	}
	return a.topology.Version
}

// updateTopology applies the directive's settings and topology, and persists all of them but the layouts.
func (a *Agent) updateTopology(header *wire.Header, directive *controlpb.Directive) error {
	membershipChanged := false
	if directive.Settings != nil && directive.SettingsVersion > a.settingsVersion {
		a.settingsVersion, a.storedSettingsVersion = directive.SettingsVersion, directive.SettingsVersion
		a.adoptSettings(controlpb.DecodeSettings(directive.Settings))
		membershipChanged = true
	}
	update, version := directive.Topology, a.getTopologyVersion(header.Generation)
	if update.GetVersion() > version && update.GetBaseVersion() <= version {
		previous := a.topology
		if update.BaseVersion == 0 {
			previous = &topology.Topology{ClusterID: header.ClusterID, Generation: header.Generation}
		}
		next, changed, err := update.ApplyTo(previous)
		if err != nil {
			return err
		}
		if len(next.Layouts) == 0 || len(next.Layouts) != int(update.ShardCount) {
			return fmt.Errorf("%w: topology has %d layouts, expected %d",
				codec.ErrMalformed, len(next.Layouts), update.ShardCount)
		}
		if !a.checkMembership(next) || !a.checkServedVersion(next) {
			return nil
		}
		if len(update.Nodes) > 0 || len(changed) == 0 {
			changed, membershipChanged = nil, true
		}
		// After a restart, a persisted version of 1 would let SetPromotion restore the layouts of the promotion.
		if version == 1 {
			membershipChanged = true
		}
		a.setTopology(next, changed)
	}
	if membershipChanged && a.topology != nil {
		a.saveMembership()
	}
	return nil
}

func (a *Agent) setTopology(next *topology.Topology, changed []base.ShardID) {
	a.topology, a.shardCount = next, len(next.Layouts)
	if changed == nil {
		a.registerControllers()
		a.drift.CompareFile(next)
	}
	a.host.SetTopology(next, changed)
}
