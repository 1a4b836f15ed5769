package admission

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
)

// A store that starts at another location may be a copy. Its original agrees with its own watermark, and would look current to a
// promotion. So the node table records the move, and a node of a site that can be promoted is admitted only after one of:
//
//   - Every majority of its site has a node that stores this table, and so exposes the original.
//   - An async state has started. The evidence of a no-data-loss verdict rules that state out, and with it the copy's writes.

const moveRefusal = "the store has moved to another host or directory, so it waits until at least half of its site's storage nodes " +
	"have stored that, or for a switch to async; if `twinkv status` shows that switch as blocked, run `twinkv dr force-async`"

// getLocationID returns the location to store for the process of s, or zero.
func (g *Gate) getLocationID(s *session.Session) uint64 {
	if g.state.Topology.ClusterVersion < version.V6 {
		return 0
	}
	return s.Report.Disk.GetLocationId()
}

// hasMoved reports whether the process of s has the disk of record at another location.
func hasMoved(record *controlpb.NodeRecord, s *session.Session) bool {
	locationID := cmp.Or(record.Node.MovedLocationId, record.LocationId)
	return record.DiskId == s.Report.DiskId && locationID != 0 && locationID != s.Report.Disk.GetLocationId()
}

// recordMove adds the location of the process of s to change.
func (g *Gate) recordMove(change *controlpb.Change, node *topology.Node, s *session.Session) {
	next := proto.CloneOf(g.state.FindRecord(node.ID))
	next.LocationId, next.MoveStateId = g.getLocationID(s), uint64(g.state.Mode.ActiveID)
	next.Node.MovedLocationId = next.LocationId
	change.Nodes = append(change.Nodes, next)
	g.audit.AddEvent(change, controlpb.EventNode, "the store of node %s has moved to another host or directory", node.Name)
}

// waitsAfterMove reports whether a promotion could still take the original of the store of s for current.
func (g *Gate) waitsAfterMove(node *topology.Node, s *session.Session) bool {
	record, state := g.state.FindRecord(node.ID), &g.state.Mode
	return record.MoveStateId != 0 && record.DiskId == s.Report.DiskId && len(state.Sets[node.Site].Nodes) > 0 &&
		state.ActiveID < base.StateID(record.MoveStateId).GetNextAsync() && !g.isNodeTableStored(node.Site)
}

// IsAsyncNeededForMove reports whether a moved store has waited in vain for the other nodes of its site.
func (g *Gate) IsAsyncNeededForMove() bool {
	for node, s := range g.sessions.IterateStorageNodes {
		if !s.IsAdmitted && g.sessions.IsFresh(s) && g.sessions.GetNow().Sub(s.StartedAt) >= timing.ReportTimeout &&
			!hasMoved(g.state.FindRecord(node.ID), s) && g.waitsAfterMove(node, s) {
			return true
		}
	}
	return false
}
