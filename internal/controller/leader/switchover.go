package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/placement"
)

// A switchover is a sequence of ordinary changes, and a new leader derives the next one from the state:
//
//  1. The primary site gets a node set too. From then on both sites hold leases and prepare states, so
//     either one can be promoted with a truthful verdict. Leaving sync, or a timeout, in this step cancels the switchover.
//  2. The primary site changes, and the controllers' voters and leader follow.
//  3. The layouts are exchanged in batches. The two-site commit rule is symmetric, so the mode stays sync.
//     Repairs run again after the last batch.
//  4. Once every shard has settled, the new primary site's node set is dropped.

const (
	// switchoverBatchPerNode is the number of shards per storage node that are exchanged at a time.
	switchoverBatchPerNode = 64
	// switchoverBatchTimeout keeps shards that cannot settle from delaying the others.
	switchoverBatchTimeout = 2 * time.Second
	// switchoverLeaseTimeout bounds step 1, during which no repair runs.
	switchoverLeaseTimeout = 20 * time.Second
	// switchoverSettleTimeout bounds the wait, without progress, for roles that a slow node never gets.
	switchoverSettleTimeout = 2 * timing.StableAfter
)

// switchoverProgress is the volatile state of the running switchover.
type switchoverProgress struct {
	// description is for status.
	description string
	// startedAt is this leader's first decision in the switchover, and plannedAt its last one in step 3.
	startedAt, plannedAt env.Instant
	// remainingCount is the number of shards that are not exchanged or not settled. It last changed at progressAt.
	remainingCount      int
	progressAt          env.Instant
	areLayoutsExchanged bool
}

func (l *Leader) startSwitchover(siteName string) (*controlpb.Change, string, error) {
	current, roles := l.state.Topology, proto.CloneOf(l.state.Stored.Roles)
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
	if blocker, _ := controlpb.FindSwitchoverBlocker(l.buildStatus()); blocker != "" {
		return nil, "", controlpb.NewSwitchoverRefusal(blocker)
	}
	if err := l.checkReplicationPaths(target); err != nil {
		return nil, "", err
	}
	roles.SwitchoverSite = proto.Uint32(uint32(target))
	return &controlpb.Change{Roles: roles}, "started the switchover to " + siteName, nil
}

// checkReplicationPaths refuses a switchover if the reports of a node pass while it cannot replicate, because its shards could
// not settle. The status does not show that cause, so the error lacks controlpb.RefusalSwitchoverBlocked.
func (l *Leader) checkReplicationPaths(target base.SiteID) error {
	for node, s := range l.sessions.IterateStorageNodes {
		if s.IsolatedSince != 0 && s.Contact.GetInstant().Sub(s.IsolatedSince) >= timing.DegradedAfter {
			peers, names := s.Report.Load.GetRemotePeers(), l.state.Topology.SiteNames
			return status.Errorf(codes.FailedPrecondition,
				"cannot switch over to %s: %s reaches only %d of its %d peers in %s; repair the routes across the link and their MTU, or remove that node",
				names[target], node.Name, peers.GetLiveCount(), peers.GetCount(), names[node.Site.GetOther()])
		}
	}
	return nil
}

func (l *Leader) decideSwitchover() *controlpb.Change {
	current := l.state.Topology
	if l.state.Stored.Roles.SwitchoverSite == nil {
		return nil
	}
	progress := &l.switchover
	progress.startedAt = cmp.Or(progress.startedAt, l.now)
	if roles := l.state.Stored.Roles; roles.PrimarySite != *roles.SwitchoverSite {
		return l.decidePrimarySiteChange()
	}
	if !l.group.AreVotersSettled() {
		progress.description = "switchover: moving the controller's voters"
		return nil
	}
	nodeCount, unsettledCount, isReported := 0, 0, true
	for _, s := range l.sessions.IterateStorageNodes {
		nodeCount++
		if l.sessions.IsUp(s) {
			unsettledCount += int(s.Report.Load.GetUnsettledCount())
			if s.Report.TopologyVersion != current.Version {
				isReported = false
			}
		}
	}
	batchSize := nodeCount * switchoverBatchPerNode
	elapsed := l.now.Sub(max(progress.plannedAt, l.readyAt))
	if elapsed < 2*timing.TickInterval ||
		(!isReported || unsettledCount > batchSize/4) && elapsed < switchoverBatchTimeout {
		return nil
	}
	moves, remainingCount := planExchange(current, batchSize)
	progress.plannedAt, progress.areLayoutsExchanged = l.now, remainingCount == 0
	if remainingCount += unsettledCount; remainingCount != progress.remainingCount || len(moves) > 0 {
		progress.remainingCount, progress.progressAt = remainingCount, l.now
	}
	progress.description = fmt.Sprintf("switchover: %d shards remain", remainingCount)
	if l.movePlanner.repair.isRunning() {
		progress.description += "; " + l.movePlanner.description
	}
	if len(moves) > 0 {
		return &controlpb.Change{Layouts: encodeMoves(moves)}
	}
	if !isReported || !l.isExchangeComplete(unsettledCount) {
		return nil
	}
	return l.endSwitchover("finished the switchover to " + current.SiteNames[current.PrimarySite])
}

// decidePrimarySiteChange ends step 1.
func (l *Leader) decidePrimarySiteChange() *controlpb.Change {
	switch {
	case l.state.Mode.ActiveID.GetMode() != base.ModeSync:
		return l.endSwitchover("canceled the switchover, because the cluster left sync")
	case l.haveBothSitesLeases():
		roles := proto.CloneOf(l.state.Stored.Roles)
		roles.PrimarySite = *roles.SwitchoverSite
		return &controlpb.Change{Roles: roles}
	case l.now.Sub(l.switchover.startedAt) >= switchoverLeaseTimeout:
		return l.endSwitchover("canceled the switchover, because most storage nodes of a site hold no lease")
	default:
		l.switchover.description = "switchover: giving leases to both sites"
		return nil
	}
}

// haveBothSitesLeases reports whether a promotion of either site, which reads a majority of its node set, would find
// that set and a lease. Without a lease it could not prove that the mode stayed sync.
func (l *Leader) haveBothSitesLeases() bool {
	for site, targetNodes := range l.makeModeInput().TargetSets {
		set := l.state.Mode.Sets[site]
		hasLease := func(id base.NodeID) bool {
			s := l.sessions.Get(id)
			return s.IsAdmitted && s.Report.HasLease && s.Report.SetVersion >= set.Version
		}
		if !slices.Equal(set.Nodes, targetNodes) || !set.IntersectsEveryMajority(hasLease) {
			return false
		}
	}
	return true
}

func (l *Leader) endSwitchover(detail string) *controlpb.Change {
	roles := proto.CloneOf(l.state.Stored.Roles)
	roles.SwitchoverSite, l.switchover = nil, switchoverProgress{}
	return l.audit.AddEvent(&controlpb.Change{Roles: roles}, controlpb.EventOperator, "%s", detail)
}

// isExchangeComplete reports whether the new primary site serves every shard and has its majority. Only until the end of
// the switchover can a promotion replace a majority that is lost with the old site.
//
// The shards of a node that is down or removed cannot settle before its repair, and those of a slow node never do. It then
// suffices that every shard is protected, which includes that majority. Absent nodes of the old site can prevent
// protection but not the majority, so they delay the end only by switchoverSettleTimeout.
func (l *Leader) isExchangeComplete(unsettledCount int) bool {
	primarySite := l.state.Topology.PrimarySite
	var hasAbsentNode [base.SiteCount]bool
	servingCount, protectedCount := 0, 0
	for _, node := range l.state.Topology.Nodes {
		if node.Role != topology.RoleStorage {
			continue
		}
		s := l.sessions.Get(node.ID)
		if node.State == topology.NodeRemoved || !l.sessions.IsUp(s) {
			hasAbsentNode[node.Site] = hasAbsentNode[node.Site] || l.isAssigned(node.ID)
			continue
		}
		load := s.Report.Load
		protectedCount += int(load.GetServingCount()) - int(load.GetUnprotectedCount())
		if node.Site == primarySite {
			servingCount += int(load.GetServingCount())
		}
	}
	shardCount, isStalled := len(l.state.Topology.Layouts), l.now.Sub(l.switchover.progressAt) >= switchoverSettleTimeout
	isServed, isProtected := servingCount >= shardCount, protectedCount >= shardCount
	switch {
	case isServed && unsettledCount == 0, isStalled && isProtected:
		return true
	case hasAbsentNode[primarySite]:
		return isServed && isProtected
	default:
		return isServed && hasAbsentNode[primarySite.GetOther()] && (isProtected || isStalled)
	}
}

// planExchange exchanges the sites in about batchSize layouts that still lead in the old primary site. It
// takes them at equal intervals, so that every node has a share.
func planExchange(current *topology.Topology, batchSize int) (moves []placement.Move, remainingCount int) {
	var remaining []base.ShardID
	for shard, layout := range current.Layouts {
		if node := current.FindNode(layout[topology.SlotLeader]); node != nil && node.Site != current.PrimarySite {
			remaining = append(remaining, base.ShardID(shard))
		}
	}
	// Leaders alternate within a copyset, so the stride is odd.
	for index := 0; index < len(remaining); index += len(remaining)/batchSize | 1 {
		moves = append(moves, placement.Move{Shard: remaining[index],
			Layout: placement.ExchangeSites(current.Layouts[remaining[index]])})
	}
	return moves, len(remaining)
}
