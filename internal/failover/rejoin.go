package failover

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/topology"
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
	return len(v.listPromoted()) > 0 && !slices.ContainsFunc(v.listIntact(0, 1), func(node nodeResponse) bool {
		return node.State.Rejoined || node.Site != v.PrimarySite
	})
}
