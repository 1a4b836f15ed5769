package failover

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// NoteTopology records that the site which a promotion fenced has rejoined, if a layout of current names one of its nodes.
// The host calls it before it uses current, so the record precedes every entry that adds a member in that site.
func (p *Participant) NoteTopology(current *topology.Topology) {
	p.layouts.current = current
	if current.Generation == 1 || p.record.RejoinedGeneration == uint32(current.Generation) {
		return
	}
	for _, layout := range current.Layouts {
		for _, id := range layout {
			if node := current.FindNode(id); node != nil && node.Site != current.PrimarySite {
				p.record.RejoinedGeneration = uint32(current.Generation)
				p.saveRecord(nil)
				return
			}
		}
	}
}

// isAwaitingRejoin reports whether the newest generation has only the site that was promoted. The silence of the other
// site does not show that, because a site that has rejoined can be down.
func (v *clusterView) isAwaitingRejoin() bool {
	return len(v.listPromoted()) > 0 && !v.mayHaveRejoined()
}

func (v *clusterView) mayHaveRejoined() bool {
	return v.hasRejoinedMember || slices.ContainsFunc(v.listIntact(0, 1), func(node nodeResponse) bool {
		return node.State.Rejoined || node.Site != v.PrimarySite
	})
}

// detectUnrecordedRejoin must precede isAwaitingRejoin. A binary of cluster version 3 records no rejoin, but its logs of
// this generation show one by their members in the fenced site.
func (c *Coordinator) detectUnrecordedRejoin(view *clusterView) error {
	if view.ClusterVersion >= version.V4 || !view.isAwaitingRejoin() {
		return nil
	}
	logsByShard, err := c.readLogs(view, view.listIntact(0, 1), uint32(view.Generation))
	isInFencedSite := func(member raft.Member) bool { return member.Site != view.PrimarySite && !member.LogOnly }
	view.hasRejoinedMember = slices.ContainsFunc(slices.Concat(logsByShard...), func(log ReplicaLog) bool {
		return !PrecedesGeneration(log.GetLastID().Term, view.Generation) && slices.ContainsFunc(log.computeLatest().Config.Members, isInFencedSite)
	})
	return err
}

// isUnstarted reports whether a store of the last promotion's plan is not retired, and answers in the fenced generation.
func (v *clusterView) isUnstarted(store uint32) bool {
	node := v.FindNode(base.StoreID(store).GetNode())
	if node == nil || node.State == topology.NodeRemoved || uint32(node.GetStore()) != store {
		return false
	}
	state := v.findState(node.ID)
	return state.GetStore() == store && state.GetGeneration()+1 == uint32(v.Generation)
}
