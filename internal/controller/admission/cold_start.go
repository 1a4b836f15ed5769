package admission

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/controller/statequery"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// A site has stopped if all of its storage nodes were down together, or most of its controllers and half of its nodes. An operator
// can then have promoted the other site behind a cut link. So the site admits no storage node until that is ruled out. A fence
// at the arbiter has the same effect, and so has a silent arbiter for a node that restarts: a fence may have reached it.

const ColdStartRefusal = "this site has stopped or its arbiter is fenced, so it waits for a majority of the " +
	"secondary site's storage nodes to report that no promotion took place; if that site is lost, run `twinkv dr confirm-no-promotion`"

const silentArbiterRefusal = "neither the arbiter nor a majority of the secondary site's storage nodes answers, so a restarted node " +
	"waits for either to report that no promotion took place; if both are lost, run `twinkv dr confirm-no-promotion`"

// ColdStartGuard decides whether a promotion of the other site is ruled out.
type ColdStartGuard struct {
	state    *metadata.State
	sessions *session.Table
	group    Group
	arbiter  Arbiter
	// site and term are those of the leader.
	site base.SiteID
	term base.Term
	// hasOperatorConfirmation is set from `dr confirm-no-promotion` until a storage node of this site is admitted.
	hasOperatorConfirmation bool
	confirmedAt             env.Instant
}

// IsPromotionRuledOut reports whether storage nodes may be admitted.
func (c *ColdStartGuard) IsPromotionRuledOut() bool { return c.isPromotionRuledOutAt(0) }

// DescribeRefusal returns why some or all storage nodes are not admitted, or "".
func (c *ColdStartGuard) DescribeRefusal() string {
	if !c.IsPromotionRuledOut() {
		return ColdStartRefusal
	}
	for node, s := range c.sessions.IterateStorageNodes {
		if c.sessions.IsFresh(s) && !c.sessions.HasAdmission(node, s) && c.waitsForArbiter(node, s) {
			return silentArbiterRefusal
		}
	}
	return ""
}

// waitsForArbiter is needsLaterReport without the cases that end with the next report or reply.
func (c *ColdStartGuard) waitsForArbiter(node *topology.Node, s *session.Session) bool {
	return c.lacksArbiterReply(s.StartedAt) && !c.isOtherSiteUnfenced(0) && c.needsLaterReport(node, s)
}

// lacksArbiterReply reports whether the arbiter is silent since startedAt, and no operator's confirmation has followed that time.
func (c *ColdStartGuard) lacksArbiterReply(startedAt env.Instant) bool {
	return c.arbiter.IsSilentSince(c.sessions.GetNow(), startedAt) && c.confirmedAt < startedAt
}

// needsLaterReport reports whether a restarted node of this site waits for evidence from after its start. The last report of
// a killed process stays fresh for timing.ReportTimeout, and a promotion can take less.
func (c *ColdStartGuard) needsLaterReport(node *topology.Node, s *session.Session) bool {
	return node.Site == c.site && c.state.FindRecord(node.ID).AdmissionCount > 0 && !c.isPromotionRuledOutAt(s.StartedAt)
}

// isPromotionRuledOutAt ignores the reports from before since.
func (c *ColdStartGuard) isPromotionRuledOutAt(since env.Instant) bool {
	return c.group.IsGenerationConfirmed() && (c.isOtherSiteUnfenced(since) || !c.arbiter.MayBeFenced(c.sessions.GetNow(), since) &&
		(c.hasOperatorConfirmation || !c.haveAllNodesStopped(since) && !c.lacksArbiterReply(since)))
}

// haveAllNodesStopped reports whether this site has had admitted storage processes, and none of them still runs.
func (c *ColdStartGuard) haveAllNodesStopped(since env.Instant) bool {
	wasAdmitted := false
	for node, s := range c.sessions.IterateStorageNodes {
		if node.Site != c.site {
			continue
		}
		if c.sessions.HasReportedSince(s, since) && c.sessions.HasAdmission(node, s) {
			return false
		}
		wasAdmitted = wasAdmitted || c.state.FindRecord(node.ID).AdmissionCount > 0
	}
	return wasAdmitted
}

// isOtherSiteUnfenced reports whether enough of the other site's node set, on intact disks, reports no fence. A promotion
// needs a fence on a majority of that set or of an adjacent version. So half of the set suffices only if no node that the
// site has ever had is silent.
func (c *ColdStartGuard) isOtherSiteUnfenced(since env.Instant) bool {
	site := c.site.GetOther()
	set := c.state.Mode.Sets[site]
	isUnfenced := func(id base.NodeID) bool {
		s, record := c.sessions.Get(id), c.state.FindRecord(id)
		isIntact := record.DiskId == s.Report.DiskId && (s.IsAdmitted || s.Report.Challenge == c.sessions.GetChallenge(record))
		return c.wasUnfencedSince(s, since) && (isIntact || record.AdmissionCount == 0)
	}
	mayBePromoted := func(node topology.Node) bool {
		return node.Role == topology.RoleStorage && node.Site == site && !c.wasUnfencedSince(c.sessions.Get(node.ID), since)
	}
	return len(set.Nodes) == 0 || set.HasMajority(isUnfenced) ||
		set.IntersectsEveryMajority(isUnfenced) && !slices.ContainsFunc(c.state.Topology.Nodes, mayBePromoted)
}

// wasUnfencedSince does not trust the arrival of a report, because the link can hold it for as long as a promotion takes.
func (c *ColdStartGuard) wasUnfencedSince(s *session.Session, since env.Instant) bool {
	receipt := s.Report.Receipt
	isMadeSince := since == 0 || receipt == nil || receipt.Term == uint64(c.term) && env.Instant(receipt.SentInstant) >= since
	return c.sessions.HasReportedSince(s, since) && isMadeSince && !s.Report.Fenced
}

// TryConfirmGeneration also ends an operator's confirmation once it has started the site, because it covers no later stop.
// Nor does it cover a start after timing.ConfirmationTimeout, which a promotion may have preceded.
func (c *ColdStartGuard) TryConfirmGeneration() {
	if !c.group.IsGenerationConfirmed() && !c.state.IsFenced() && (c.isOtherSiteUnfenced(0) || c.hasSiteKeptRunning()) {
		c.group.ConfirmGeneration()
	}
	startedAt := c.findLatestUnadmittedStart()
	c.hasOperatorConfirmation = c.hasOperatorConfirmation && c.haveAllNodesStopped(startedAt) &&
		startedAt.Sub(c.confirmedAt) < timing.ConfirmationTimeout
}

// hasSiteKeptRunning reports whether most storage nodes of this site still run their admitted processes, and so have served
// throughout the absence of the controllers.
func (c *ColdStartGuard) hasSiteKeptRunning() bool {
	return statequery.ListMembers(c.state.Topology, c.site, topology.RoleStorage).HasMajority(func(id base.NodeID) bool {
		s := c.sessions.Get(id)
		return s.IsAdmitted && c.sessions.IsFresh(s) && !s.Report.Fenced
	})
}

// findLatestUnadmittedStart returns the highest Session.StartedAt of this site's processes that await admission, or zero.
func (c *ColdStartGuard) findLatestUnadmittedStart() (latest env.Instant) {
	for node, s := range c.sessions.IterateStorageNodes {
		if node.Site == c.site && c.sessions.IsFresh(s) && !c.sessions.HasAdmission(node, s) {
			latest = max(latest, s.StartedAt)
		}
	}
	return latest
}

// PlanConfirmation validates `dr confirm-no-promotion`.
func (c *ColdStartGuard) PlanConfirmation() (*controlpb.Change, string, error) {
	for node, s := range c.sessions.IterateStorageNodes {
		if s.Report.Fenced && s.Header.Generation == c.state.Topology.Generation {
			return nil, "", status.Errorf(codes.FailedPrecondition, "node %s reports that this generation is fenced",
				node.Name)
		}
	}
	if c.arbiter.MayBeFenced(c.sessions.GetNow(), 0) && !c.isOtherSiteUnfenced(0) {
		return nil, "", status.Error(codes.FailedPrecondition,
			"the arbiter has fenced this generation; if no promotion followed, restart it with an empty data directory")
	}
	// An earlier confirmation is renewed, because it may be too old for the next start.
	if !c.hasOperatorConfirmation && c.isPromotionRuledOutAt(c.findLatestUnadmittedStart()) {
		return nil, "the controllers already admit nodes", nil
	}
	roles := proto.CloneOf(c.state.Stored.Roles)
	roles.Fenced = false
	return &controlpb.Change{Roles: roles}, "confirmed that no promotion took place", nil
}

// RecordConfirmation runs once the change of PlanConfirmation is applied.
func (c *ColdStartGuard) RecordConfirmation() {
	c.group.ConfirmGeneration()
	c.hasOperatorConfirmation, c.confirmedAt = true, c.sessions.GetNow()
}
