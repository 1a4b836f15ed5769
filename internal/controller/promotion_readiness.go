package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// A promotion uses connections that nothing else does: those between the secondary site's storage nodes and its own
// controllers. Each such controller therefore probes its site's nodes, and tells the leader whether a majority answers.

const (
	alarmPromotionNotReady alarm.Kind = "promotion-not-ready"

	siteProbeInterval = 2 * mode.ReportInterval
	siteProbeTimeout  = 4 * siteProbeInterval
	// promotionAlarmDelay lets a new leader collect reports, and a shard replace its secondary voter, without an alarm.
	promotionAlarmDelay = 3 * time.Second
)

// siteProber holds a controller's probes of its own site's storage nodes.
type siteProber struct {
	nextProbeAt env.Instant
	// heardAt has the last frame of each storage node.
	heardAt map[base.NodeID]env.Instant
}

// probeOwnSite sends an empty envelope, which a storage node answers with another. The probes also connect a
// controller that has new addresses to nodes that cannot learn them because the primary site is lost.
func (c *Controller) probeOwnSite() {
	nodes, primarySite := c.options.Nodes, c.options.Self.Site.GetOther()
	if c.state != nil {
		nodes, primarySite = c.state.topology.Nodes, c.state.topology.PrimarySite
	}
	if primarySite == c.options.Self.Site || c.now < c.siteProber.nextProbeAt {
		return
	}
	c.siteProber.nextProbeAt = c.now.Add(siteProbeInterval)
	for _, node := range nodes {
		if node.Role == topology.RoleStorage && node.Site == c.options.Self.Site && node.State != topology.NodeRemoved {
			c.sendEnvelope(node.ID, &controlpb.Envelope{})
		}
	}
}

// hasControllerMajority reports whether test holds for a majority of the controllers of site. It assumes that
// test holds for this controller.
func (c *Controller) hasControllerMajority(site base.SiteID, test func(*peer) bool) bool {
	var controllers mode.NodeSet
	for _, node := range c.state.topology.Nodes {
		if node.Role == topology.RoleController && node.Site == site && node.State != topology.NodeRemoved {
			controllers.Nodes = append(controllers.Nodes, node.ID)
		}
	}
	return controllers.HasMajority(func(id base.NodeID) bool { return id == c.options.Self.ID || test(c.findPeer(id)) })
}

// hearsOwnSite reports whether this controller could receive a promotion and form a group within its site.
func (c *Controller) hearsOwnSite() bool {
	site := c.options.Self.Site
	return c.state != nil && c.state.mode.Sets[site].HasMajority(func(id base.NodeID) bool {
		heardAt, found := c.siteProber.heardAt[id]
		return found && c.now.Sub(heardAt) < siteProbeTimeout
	}) && c.hasControllerMajority(site, c.isLive)
}

// findPromotionObstacle returns why the secondary site is not known to be able to take over every shard, or "".
func (l *leader) findPromotionObstacle() string {
	site := l.state.topology.PrimarySite.GetOther()
	set := l.state.mode.Sets[site]
	var upNodes []base.NodeID
	var laggingCount, uncoveredCount uint32
	for node, s := range l.iterateStorageNodes {
		if !l.isUp(s) {
			continue
		}
		laggingCount += s.report.Load.GetLaggingCount()
		if node.Site == site && s.report.SetVersion > 0 {
			upNodes = append(upNodes, node.ID)
		}
	}
	isUp := func(id base.NodeID) bool { return slices.Contains(upNodes, id) }
	if !set.HasMajority(isUp) {
		return "no majority of its storage nodes is known to be up"
	}
	if !l.hasControllerMajority(site, l.isCurrentController) {
		return "no majority of its controllers is known to be up"
	}
	if !l.hasControllerMajority(site, func(other *peer) bool { return l.isCurrentController(other) && other.last.HearsOwnSite }) {
		return "its controllers do not reach a majority of its own controllers and storage nodes"
	}
	for index := range l.state.topology.Layouts {
		if !slices.ContainsFunc(l.state.topology.Layouts[index][:], isUp) {
			uncoveredCount++
		}
	}
	if count := max(uncoveredCount, laggingCount); count > 0 {
		return fmt.Sprintf("%d shards have no current replica there", count)
	}
	return ""
}

func (l *leader) updatePromotionAlarm() {
	obstacle := l.findPromotionObstacle()
	if obstacle == "" {
		l.promotionReadyAt = l.now
		l.clusterAlarms.Clear(alarmPromotionNotReady)
	} else if l.now.Sub(max(l.promotionReadyAt, l.readyAt)) >= promotionAlarmDelay {
		current := l.state.topology
		l.clusterAlarms.Raise(alarmPromotionNotReady,
			fmt.Sprintf("site %s is not ready for a promotion: %s", current.SiteNames[current.PrimarySite.GetOther()], obstacle))
	}
}
