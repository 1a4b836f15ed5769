package readiness

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/controller/consensus"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

const alarmPromotionNotReady alarm.Kind = "promotion-not-ready"

// Group is what the leader knows about the other controllers. consensus.Leadership implements and documents it.
type Group interface {
	GetPeer(id base.NodeID) consensus.PeerView
}

// Options are the parts of one term of leadership that a Monitor uses.
type Options struct {
	// Self is the controller leader.
	Self     base.NodeID
	State    *metadata.State
	Sessions *session.Table
	Group    Group
}

// Monitor follows the readiness of the secondary site.
type Monitor struct {
	Options
	// promotionReadyAt is the last time that the secondary site was found ready for a promotion.
	promotionReadyAt env.Instant
}

// New returns the Monitor of a new term.
func New(options Options) *Monitor { return &Monitor{Options: options} }

// FindPromotionBlocker returns why the secondary site is not known to be able to take over every shard, or "".
func (m *Monitor) FindPromotionBlocker() string {
	site := m.State.Topology.PrimarySite.GetOther()
	set := m.State.Mode.Sets[site]
	var upNodes []base.NodeID
	var laggingCount, uncoveredCount, servingCount, unconfirmedCount uint32
	for node, s := range m.Sessions.IterateStorageNodes {
		if !m.Sessions.IsUp(s) {
			continue
		}
		// A new leader lags until the other site answers it. A leader that does not serve is counted as unconfirmed below.
		startingCount := s.Report.Load.GetLeaderCount() - s.Report.Load.GetServingCount()
		laggingCount += max(s.Report.Load.GetLaggingCount(), startingCount) - startingCount
		servingCount += s.Report.Load.GetServingCount()
		unconfirmedCount += s.Report.Load.GetUnconfirmedCount()
		if node.Site == site && s.Report.SetVersion > 0 {
			upNodes = append(upNodes, node.ID)
		}
	}
	isUp := func(id base.NodeID) bool { return slices.Contains(upNodes, id) }
	if !set.HasMajority(isUp) {
		return "no majority of its storage nodes is known to be up"
	}
	isCurrent := func(peer consensus.PeerView) bool { return peer.IsCurrent(m.State) }
	reachesSite := func(peer consensus.PeerView) bool {
		return isCurrent(peer) && peer.Message.ReachesOwnSite
	}
	if !m.hasControllerMajority(site, isCurrent) {
		return "no majority of its controllers is known to be up"
	}
	if !m.hasControllerMajority(site, reachesSite) {
		return "its controllers do not reach a majority of its own controllers and storage nodes"
	}
	for index := range m.State.Topology.Layouts {
		if !slices.ContainsFunc(m.State.Topology.Layouts[index][:], isUp) {
			uncoveredCount++
		}
	}
	if uncoveredCount > 0 {
		return fmt.Sprintf("%d shards have no current replica there", uncoveredCount)
	}
	// If a shard's leader is in the secondary site, the lagging replicas are those of the primary site.
	if laggingCount > 0 {
		return fmt.Sprintf("%d shards are not current in both sites", laggingCount)
	}
	// The lists of shards follow the counts with a delay, so those of a node that resumes predate its pause.
	shardCount := len(m.State.Topology.Layouts)
	listedCount, handoverCount := m.Sessions.CountConfirmedShards()
	unconfirmedCount += uint32(max(shardCount-int(servingCount)-handoverCount, 0))
	if count := max(shardCount-listedCount-handoverCount, int(unconfirmedCount)); count > 0 {
		return fmt.Sprintf("%d shards have no leader that reaches a replica in each site", count)
	}
	return ""
}

// hasControllerMajority reports whether test holds for a majority of the controllers of site. It assumes that
// test holds for this controller.
func (m *Monitor) hasControllerMajority(site base.SiteID, test func(consensus.PeerView) bool) bool {
	return m.State.ListControllers(site).HasMajority(func(id base.NodeID) bool {
		return id == m.Self || test(m.Group.GetPeer(id))
	})
}

// UpdateAlarm raises the alarm in alarms once a blocker has lasted. readyAt is when the leader became ready.
func (m *Monitor) UpdateAlarm(alarms *alarm.Set, readyAt env.Instant) {
	now, blocker := m.Sessions.GetNow(), m.FindPromotionBlocker()
	if blocker == "" {
		m.promotionReadyAt = now
		alarms.Clear(alarmPromotionNotReady)
	} else if now.Sub(max(m.promotionReadyAt, readyAt)) >= timing.PromotionAlarmDelay {
		current := m.State.Topology
		alarms.Raise(alarmPromotionNotReady,
			fmt.Sprintf("site %s is not ready for a promotion: %s",
				current.SiteNames[current.PrimarySite.GetOther()], blocker))
	}
}
