package catchup

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// All shards of a lost node have their other replica in its site on the same few partners, which also lead them now.
// The puller therefore offloads: it moves images that wait for a saturated source in its site to other replicas.
// Each of those gets a new image only when it has finished one, so the sources share the work in proportion to
// their speed.

const (
	// A source takes an offloaded image while it has fewer than maxOffloadCount transfers, and less than
	// maxOffloadSize remains of them. Small images thus keep it busy between two sweeps, and large ones run singly.
	maxOffloadCount = 2
	maxOffloadSize  = 8 << 20
	// maxOffloadVisitCount bounds the transfers of one source that a sweep considers.
	maxOffloadVisitCount = 8
)

// sourceBacklog sums the transfers that pull from one source.
type sourceBacklog struct {
	count int
	size  int64
}

func (b sourceBacklog) addTransfer(t *transfer) sourceBacklog {
	return sourceBacklog{count: b.count + 1, size: b.size + t.remainingSize}
}

// isUnstartedImage reports whether a change of the source would discard no data.
func (t *transfer) isUnstartedImage() bool {
	return t.isImage && !t.isLogOnly && t.install == nil && t.partial == nil && t.inFlightCount == 0
}

// listWaitingImages returns images from the end of the queues of the saturated sources in this site. It must
// follow sendRequests, so that it omits the images that wait for the puller's own rate.
func (p *puller) listWaitingImages() (waiting []*transfer) {
	for _, busy := range p.sources {
		if busy.isRemote || !p.isSaturated(busy) {
			continue
		}
		for _, t := range busy.queue[max(len(busy.queue)-maxOffloadVisitCount, 0):] {
			if t.isUnstartedImage() && t.offloadNode == 0 {
				waiting = append(waiting, t)
			}
		}
	}
	return waiting
}

func (p *puller) offloadImages() {
	waiting := p.listWaitingImages()
	if len(waiting) == 0 {
		return
	}
	backlogs := map[base.NodeID]sourceBacklog{}
	for _, t := range p.transfers {
		if t.state == statePulling {
			backlogs[t.source.node] = backlogs[t.source.node].addTransfer(t)
		}
	}
	for _, t := range waiting {
		for _, holder := range p.listOffloadSources(t) {
			backlog := backlogs[holder.ID]
			if holder.ID != t.source.node && backlog.count < maxOffloadCount && backlog.size < maxOffloadSize {
				t.offloadNode, backlogs[holder.ID] = holder.ID, backlog.addTransfer(t)
				p.selectSource(t)
				break
			}
		}
	}
}

// listOffloadSources returns the reachable members with data. Those of the other site count only while this site has
// a single copy of the shard, and nothing more urgent needs the link.
func (p *puller) listOffloadSources(t *transfer) []*topology.Node {
	view, exists := p.host.GetReplica(t.shard)
	if !exists {
		return nil
	}
	holders := slices.DeleteFunc(p.listCandidates(t, &view), func(node *topology.Node) bool {
		isLogOnly := func(member raft.Member) bool { return member.LogOnly && member.ID.GetNode() == node.ID }
		return view.Config != nil && slices.ContainsFunc(view.Config.Members, isLogOnly)
	})
	local := slices.DeleteFunc(slices.Clone(holders), func(node *topology.Node) bool { return node.Site != p.self.Site })
	if len(local) > 1 || !p.host.HasSpareLink() {
		return local
	}
	return holders
}
