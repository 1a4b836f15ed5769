package router

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

// StateReporter is an Environment that can deliver state reports. During a link outage only clients reach both
// sites, and their reports keep a promotion from claiming that no write was lost.
type StateReporter interface {
	// ReportState repeats report to each of targets until that confirms it, or a higher state ID of the same
	// generation replaces it.
	ReportState(report command.StateReport, targets []topology.Node)
}

// observeStateID raises the highest state ID to that of response, and tells the secondary site of a new one.
func (r *Router) observeStateID(source base.NodeID, response *command.Response) {
	for {
		previous := r.highestStateID.Load()
		if previous >= uint64(response.StateID) {
			return
		}
		if !r.highestStateID.CompareAndSwap(previous, uint64(response.StateID)) {
			continue
		}
		// A client that starts in sync, as most do, opens no connection to the secondary site.
		if previous != 0 || response.StateID.GetMode() != base.ModeSync {
			r.reportState(source, response)
		}
		return
	}
}

// reportState tells each site that may be the secondary one. The shard map may predate a switchover, so within its
// generation a site counts as primary only if the map says so and the response came from there.
func (r *Router) reportState(source base.NodeID, response *command.Response) {
	reporter, isReporter := r.options.Environment.(StateReporter)
	if !isReporter {
		return
	}
	known := r.GetTopology()
	sourceSite := known.PrimarySite
	if node := known.FindNode(source); node != nil {
		sourceSite = node.Site
	}
	sites := []base.SiteID{sourceSite.GetOther()}
	if sourceSite != known.PrimarySite && response.Generation == known.Generation {
		sites = append(sites, sourceSite)
	}
	report := command.StateReport{ClusterID: known.ClusterID, Generation: response.Generation, StateID: response.StateID}
	for _, site := range sites {
		reporter.ReportState(report, slices.DeleteFunc(slices.Clone(known.Nodes), func(node topology.Node) bool {
			return node.Role != topology.RoleStorage || node.State == topology.NodeRemoved || node.Site != site
		}))
	}
}
