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

// observedState is a state report, with what the Router knew of the response that caused it.
type observedState struct {
	report          command.StateReport
	source          base.NodeID
	sourceSite      base.SiteID
	topologyVersion uint64
}

// reportState tells the secondary site of the state ID of response.
func (r *Router) reportState(source base.NodeID, response *command.Response) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	known := r.GetTopology()
	state := observedState{
		report: command.StateReport{
			ClusterID: known.ClusterID, Generation: response.Generation, StateID: response.StateID, Signature: response.StateSignature,
		},
		source: source, sourceSite: known.PrimarySite, topologyVersion: response.TopologyVersion,
	}
	if node := known.FindNode(source); node != nil {
		state.sourceSite = node.Site
	}
	r.sendReport(state, known, nil)
	if state.report.StateID > r.latestState.report.StateID {
		r.latestState = state
	}
}

// FindReportTopologySource returns a node with the newer topology that an open Router needs to know all targets of its
// latest state report, or zero if it needs none.
func (r *Router) FindReportTopologySource() base.NodeID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.closed.Load() || !IsNewer(r.latestState.report.Generation, r.latestState.topologyVersion, r.GetTopology()) {
		return 0
	}
	return r.latestState.source
}

// repeatReport sends the latest report to the nodes that only next has, if its response showed that previous was outdated.
// The caller holds mutex.
func (r *Router) repeatReport(previous, next *topology.Topology) {
	if state := r.latestState; IsNewer(state.report.Generation, state.topologyVersion, previous) {
		r.sendReport(state, next, previous)
	}
}

// sendReport tells each site of known that may be the secondary one, except the nodes that informed has at the same
// addresses. informed may be nil. The shard map may predate a switchover, so within its generation a site counts as primary
// only if the map says so and the response came from there.
func (r *Router) sendReport(state observedState, known, informed *topology.Topology) {
	reporter, isReporter := r.options.Environment.(StateReporter)
	if !isReporter {
		return
	}
	sites := []base.SiteID{state.sourceSite.GetOther()}
	if state.sourceSite != known.PrimarySite && state.report.Generation == known.Generation {
		sites = append(sites, state.sourceSite)
	}
	isTarget := func(node *topology.Node) bool {
		return node != nil && node.Role == topology.RoleStorage && node.State != topology.NodeRemoved
	}
	for _, site := range sites {
		reporter.ReportState(state.report, slices.DeleteFunc(slices.Clone(known.Nodes), func(node topology.Node) bool {
			isInformed := informed != nil && isTarget(informed.FindNode(node.ID)) && informed.FindNode(node.ID).Addresses == node.Addresses
			return !isTarget(&node) || node.Site != site || isInformed
		}))
	}
}
