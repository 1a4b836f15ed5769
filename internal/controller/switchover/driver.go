package switchover

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/audit"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// stepTimeout is how long a step may last without progress. It is below the timeout of `dr switchover`, and repairs
// pause for at most two such steps.
const stepTimeout = 20 * time.Second

// Host is what a Driver needs from the controller leader.
type Host interface {
	// AreVotersSettled reports whether all of the controllers' voters are in the primary site.
	AreVotersSettled() bool
	// IsProcessUp accepts the ID of a storage node or a controller.
	IsProcessUp(id base.NodeID) bool
	// ListTargetSets returns the nodes that each site's node set should have.
	ListTargetSets() [base.SiteCount][]base.NodeID
}

// PathChecker is implemented and documented by pathcheck.Prober.
type PathChecker interface {
	DescribeUnverifiedPath(isUp func(base.NodeID) bool) string
}

// Options are the parts of one term of leadership that a Driver uses.
type Options struct {
	// Site is that of the controller leader.
	Site     base.SiteID
	State    *metadata.State
	Sessions *session.Table
	Audit    *audit.Recorder
	Paths    PathChecker
	Host     Host
}

// Driver has the volatile state of the running switchover.
type Driver struct {
	Options
	progress
}

type progress struct {
	description string
	// stepStartedAt is this leader's first decision in step 1 or 2.
	stepStartedAt env.Instant
	exchange      exchangeProgress
}

// NewDriver returns a Driver for one term.
func NewDriver(options Options) *Driver { return &Driver{Options: options} }

// GetDescription returns the progress for the status, or "" if no switchover runs.
func (d *Driver) GetDescription() string { return d.description }

// BlocksMoves reports whether repairs must wait, because they need every layout to lead in the primary site.
func (d *Driver) BlocksMoves() bool {
	return d.State.Stored.Roles.SwitchoverSite != nil && !d.exchange.areLayoutsExchanged
}

// PlanStart returns the result of an operator's request. buildStatus returns the current status.
func (d *Driver) PlanStart(siteName string, buildStatus func() *twinkvv1.Status) (*controlpb.Change, string, error) {
	current, roles := d.State.Topology, proto.CloneOf(d.State.Stored.Roles)
	target := current.PrimarySite.GetOther()
	switch {
	case siteName != current.SiteNames[0] && siteName != current.SiteNames[1]:
		return nil, "", status.Errorf(codes.InvalidArgument, "site=%q: expected %s or %s",
			siteName, current.SiteNames[0], current.SiteNames[1])
	case roles.SwitchoverSite != nil && current.SiteNames[*roles.SwitchoverSite] == siteName:
		return nil, "the switchover to " + siteName + " is running", nil
	case roles.SwitchoverSite != nil:
		return nil, "", status.Error(codes.FailedPrecondition, "a switchover in the other direction is running")
	case siteName != current.SiteNames[target]:
		return nil, siteName + " is already the primary site", nil
	}
	if blocker, _ := controlpb.FindSwitchoverBlocker(buildStatus()); blocker != "" {
		return nil, "", controlpb.NewSwitchoverRefusal(blocker)
	}
	if err := d.checkIsolatedNodes(target); err != nil {
		return nil, "", err
	}
	roles.SwitchoverSite = proto.Uint32(uint32(target))
	return &controlpb.Change{Roles: roles}, "started the switchover to " + siteName, nil
}

// checkIsolatedNodes refuses a switchover if the reports of a node pass while it cannot replicate, because its shards could
// not settle. The status does not show that cause, so the error lacks controlpb.RefusalSwitchoverBlocked.
func (d *Driver) checkIsolatedNodes(target base.SiteID) error {
	for node, s := range d.Sessions.IterateStorageNodes {
		if s.IsolatedSince != 0 && s.Contact.GetInstant().Sub(s.IsolatedSince) >= timing.DegradedAfter {
			peers, names := s.Report.Load.GetRemotePeers(), d.State.Topology.SiteNames
			return status.Errorf(codes.FailedPrecondition,
				"cannot switch over to %s: %s reaches only %d of its %d peers in %s; repair the routes across the link and their MTU, or remove that node",
				names[target], node.Name, peers.GetLiveCount(), peers.GetCount(), names[node.Site.GetOther()])
		}
	}
	return nil
}

// Decide returns the next change, or nil. Storage nodes have been asked for reports since readyAt.
func (d *Driver) Decide(readyAt env.Instant) *controlpb.Change {
	roles := d.State.Stored.Roles
	if roles.SwitchoverSite == nil {
		return nil
	}
	d.stepStartedAt = cmp.Or(d.stepStartedAt, d.Sessions.GetNow())
	switch {
	case roles.PrimarySite != *roles.SwitchoverSite:
		return d.decidePreparation()
	case !d.Host.AreVotersSettled():
		return d.decideControllerMove()
	default:
		return d.decideExchange(readyAt)
	}
}

func (d *Driver) isStepOverdue() bool { return d.Sessions.GetNow().Sub(d.stepStartedAt) >= stepTimeout }

// decidePreparation ends step 1.
func (d *Driver) decidePreparation() *controlpb.Change {
	if d.State.Mode.ActiveID.GetMode() != base.ModeSync {
		return d.endSwitchover("canceled the switchover, because the cluster left sync")
	}
	blocker := d.Paths.DescribeUnverifiedPath(d.Host.IsProcessUp)
	if !d.areBothSitesPrepared() {
		blocker = "most storage nodes of a site hold no lease, or lack the other site's node set"
	}
	switch {
	case blocker == "":
		return d.setPrimarySite(d.State.Topology.PrimarySite.GetOther())
	case d.isStepOverdue():
		return d.endSwitchover("canceled the switchover, because " + blocker)
	case d.Sessions.GetNow().Sub(d.stepStartedAt) >= timing.DegradedAfter:
		d.description = "switchover: waiting, because " + blocker
	default:
		d.description = "switchover: checking the routes, and giving leases to both sites"
	}
	return nil
}

// areBothSitesPrepared reports whether a promotion of either site, which reads a majority of its node set, would find
// that set and a lease. Without a lease it could not prove that the mode stayed sync. By MayPublishSet, it would then find
// the other site's set too.
func (d *Driver) areBothSitesPrepared() bool {
	for site, targetNodes := range d.Host.ListTargetSets() {
		set := d.State.Mode.Sets[site]
		isPrepared := func(id base.NodeID) bool {
			s := d.Sessions.Get(id)
			return s.IsAdmitted && s.Report.HasLease && s.Report.SetVersion >= set.Version
		}
		if !slices.Equal(set.Nodes, targetNodes) || !set.IntersectsEveryMajority(isPrepared) {
			return false
		}
	}
	return true
}

// decideControllerMove waits for step 2. It reverses that step while no layout has been exchanged:
//   - in async, if the old site still has the leader. That site acknowledges the writes, so it must be named the primary.
//   - in sync, if the step is overdue. The reverse switchover skips step 1, so it needs leases in both sites too.
func (d *Driver) decideControllerMove() *controlpb.Change {
	current, mode := d.State.Topology, d.State.Mode.ActiveID.GetMode()
	d.description = "switchover: moving the controller's voters"
	var cause string
	switch {
	case mode == base.ModeAsync && d.Site != current.PrimarySite:
		cause = "the cluster left sync"
	case mode == base.ModeSync && d.isStepOverdue() && d.areBothSitesPrepared():
		cause = fmt.Sprintf("the controllers of %s did not take over within %s", current.SiteNames[current.PrimarySite], stepTimeout)
	}
	if cause == "" || len(planExchange(current)) < len(current.Layouts) {
		return nil
	}
	return d.Audit.AddEvent(d.setPrimarySite(current.PrimarySite.GetOther()), controlpb.EventOperator, "reversed the switchover, because %s", cause)
}

// setPrimarySite starts step 2 towards site.
func (d *Driver) setPrimarySite(site base.SiteID) *controlpb.Change {
	roles := proto.CloneOf(d.State.Stored.Roles)
	roles.PrimarySite, roles.SwitchoverSite, d.stepStartedAt = uint32(site), proto.Uint32(uint32(site)), 0
	return &controlpb.Change{Roles: roles}
}

func (d *Driver) endSwitchover(detail string) *controlpb.Change {
	roles := proto.CloneOf(d.State.Stored.Roles)
	roles.SwitchoverSite, d.progress = nil, progress{}
	return d.Audit.AddEvent(&controlpb.Change{Roles: roles}, controlpb.EventOperator, "%s", detail)
}
