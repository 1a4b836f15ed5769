package agent

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Promotion is the result of a forced promotion, from which the controllers of the new primary site start.
type Promotion struct {
	// Topology has the new generation and primary site. A shard without a surviving replica has a zero Layout.
	Topology *topology.Topology
	// FormerLayouts name, in their secondary slots, the nodes of the fenced site that held each shard.
	FormerLayouts []topology.Layout
	Settings      topology.Settings
	// StateID is the async state that the generation starts in.
	StateID base.StateID
	Time    time.Time
	// Headline and Summary are the headline and the detail of the audit event.
	Headline, Summary string
}

// SetPromotion adopts the topology of a new generation, and offers it to the controllers until a leader of
// that generation has answered. The host calls it once its Identity has the generation, and after each restart.
func (a *Agent) SetPromotion(promotion *Promotion) {
	generation := promotion.Topology.Generation
	if a.topology != nil && a.topology.Generation > generation {
		return
	}
	a.appliedPromotion, a.isPromotionSuperseded = promotion, false
	if a.record.Generation < uint32(generation) {
		a.saveRecord(&controlpb.AgentRecord{Generation: uint32(generation)})
	}
	if a.topology == nil || a.topology.Generation < generation {
		a.settingsVersion, a.storedSettingsVersion, a.lastStatus = 0, 0, nil
		a.adoptSettings(promotion.Settings)
		a.setTopology(promotion.Topology, nil)
		a.saveMembership()
	} else if len(a.topology.Layouts) == 0 && a.topology.Version <= promotion.Topology.Version {
		a.host.SetSettings(a.settings)
		a.setTopology(promotion.Topology, nil)
	}
	if a.leader.generation >= generation || a.hasFollowedLeader(generation) {
		return
	}
	a.leader, a.challenge, a.nextOfferAt = controllerLeader{}, 0, 0
	a.promotion = &controlpb.Promotion{
		Topology: controlpb.EncodeTopology(promotion.Topology), Settings: controlpb.EncodeSettings(promotion.Settings),
		FormerLayouts: controlpb.PackLayouts(promotion.FormerLayouts),
		Event: &twinkvv1.AuditEvent{
			Time: timestamppb.New(promotion.Time), Kind: controlpb.EventPromotion, StateId: uint64(promotion.StateID),
			Mode: promotion.StateID.GetMode().String(), Generation: uint32(generation), Actor: "operator",
			Action: twinkvv1.AuditAction_AUDIT_ACTION_OTHER, Headline: promotion.Headline, Detail: promotion.Summary,
		},
	}
	a.ReportNow()
}

// hasFollowedLeader reports whether any process of this disk has stored the settings of a controller leader of generation.
// That group may have changed the control state, so no other one may start from the promotion.
func (a *Agent) hasFollowedLeader(generation base.Generation) bool {
	return a.record.Generation == uint32(generation) && a.record.LeaseSettingsVersion > 0
}

func (a *Agent) offerPromotion(now env.Instant) {
	if a.promotion != nil && now >= a.nextOfferAt {
		a.nextOfferAt = now.Add(timing.PromotionOfferInterval)
		a.sendEnvelope(now, &controlpb.Envelope{Promotion: a.promotion})
	}
}

// GetLeaderSummary returns the last status that a controller leader has sent, or nil. The caller must not modify it.
func (a *Agent) GetLeaderSummary() *twinkvv1.Status { return a.lastStatus }
