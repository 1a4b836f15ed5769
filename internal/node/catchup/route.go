package catchup

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// inSiteSourceTimeout is how long a learner waits for a voter that is neither ahead of it nor pulling.
const inSiteSourceTimeout = timing.InSiteSourceTimeout

// selectSource queues the transfer at the best source, or postpones it if there is none.
//
// The node's own site is preferred, even for an image, unless that was offloaded. Within a site, a source that may
// still have the entries is preferred to one that is known to have trimmed them.
func (p *puller) selectSource(t *transfer) {
	t.detach()
	view, exists := p.host.GetReplica(t.shard)
	if !exists || view.Leader == view.ID {
		p.removeTransfer(t)
		return
	}
	var best *topology.Node
	bestCost := 0
	for _, candidate := range p.listCandidates(t, &view) {
		cost := 0
		if candidate.Site != p.self.Site {
			cost += 2
		}
		if candidate.ID == t.offloadNode {
			cost = -1
		}
		if slices.Contains(t.trimmedNodes, candidate.ID) {
			cost++
		}
		if best == nil || cost < bestCost {
			best, bestCost = candidate, cost
		}
	}
	if best == nil || best.Site != p.self.Site && p.shouldDelayCrossing(t, &view) {
		t.source, t.excludedNodes = nil, t.excludedNodes[:0]
		p.postpone(t)
		return
	}
	if best.ID != t.offloadNode {
		t.offloadNode = 0
	}
	selected := p.getSource(best)
	wasImage := t.isImage
	t.isImage = view.Commit == 0 || view.RepairIndex != 0 || t.prefersImage || slices.Contains(t.trimmedNodes, best.ID)
	t.isNewReplica = view.Commit == 0 && !view.Applied.IsLogOnly
	if p.needsAdmission(t) && t.isImage != wasImage {
		t.isProbed = false
		p.setPaused(t, true)
	}
	t.isLogOnly = t.isImage && view.Applied.IsLogOnly && view.RepairIndex == 0
	t.selectDelta(selected, p.shouldUseDelta(t, selected, &view))
	t.hasInstalled = t.hasInstalled && !t.isImage
	if selected != t.source || t.remainingSize == 0 {
		t.isProbed = false
	}
	t.hasCrossed = t.hasCrossed || selected.isRemote
	t.source, t.state, t.isNotified, t.refreshAt = selected, statePulling, false, p.computeRefreshInstant()
	t.updateQueue()
}

// listCandidates returns the reachable nodes that may hold the shard, in order of preference: the
// source of a partly staged image, the preferredNode, the leader, the members, and the nodes of the layout.
func (p *puller) listCandidates(t *transfer, view *ReplicaView) []*topology.Node {
	current := p.host.GetTopology()
	if current == nil || int(t.shard) >= len(current.Layouts) {
		return nil
	}
	candidates := make([]*topology.Node, 0, topology.SlotCount)
	addCandidate := func(id base.NodeID) {
		node := current.FindNode(id)
		if node != nil && id != p.self.ID && !slices.Contains(candidates, node) && view.acceptsSource(id) &&
			!slices.Contains(t.excludedNodes, id) && p.host.IsReachable(node.GetStore()) {
			candidates = append(candidates, node)
		}
	}
	if t.install != nil {
		addCandidate(t.install.node)
	}
	addCandidate(t.preferredNode)
	addCandidate(view.Leader.GetNode())
	if view.Config != nil {
		for _, member := range view.Config.Members {
			addCandidate(member.ID.GetNode())
		}
	}
	for _, id := range current.Layouts[t.shard] {
		addCandidate(id)
	}
	return candidates
}

// findInSiteSource returns the node of this site that the replica waits for instead of crossing the link, or
// zero. A voter has none. A learner's is the site's voter, or else the node that the layout makes it.
func (p *puller) findInSiteSource(shard base.ShardID, view *ReplicaView) base.NodeID {
	var layout topology.Layout
	if current := p.host.GetTopology(); current != nil && int(shard) < len(current.Layouts) {
		layout = current.Layouts[shard]
	}
	if view.Config != nil {
		if self := view.Config.FindMember(view.ID); self != nil && self.Voter {
			return 0
		}
		// The layout's voter never waits: the voter in its configuration may be waiting for it.
		if voter := p.findInSiteVoter(view); voter != 0 && layout[topology.SlotSecondaryVoter] != p.self.ID {
			return voter
		}
	}
	if layout[topology.SlotLearner] == p.self.ID {
		return layout[topology.SlotSecondaryVoter]
	}
	return 0
}

// findInSiteVoter returns another node of this site that votes in the replica's configuration, or zero.
func (p *puller) findInSiteVoter(view *ReplicaView) base.NodeID {
	if view.Config == nil {
		return 0
	}
	for _, member := range view.Config.Members {
		if member.Voter && member.Site == p.self.Site && member.ID.GetNode() != p.self.ID {
			return member.ID.GetNode()
		}
	}
	return 0
}

// handleExhaustedSource decides what follows when the replica holds all that its source has.
func (p *puller) handleExhaustedSource(t *transfer, view *ReplicaView, answer *result) {
	now, node := p.environment.GetInstant(), t.source.node
	t.remainingSize = 0
	isInSiteSource := !t.source.isRemote && node == p.findInSiteSource(t.shard, view)
	isCurrent := answer.kind != resultAbsent && !answer.isCrossing && view.Commit > 0 &&
		(node == view.Leader.GetNode() || view.Commit >= view.LeaderCommit)
	if t.stalledAt == 0 {
		t.stalledAt = now
	}
	switch {
	case isCurrent:
		p.removeTransfer(t)
		p.host.FinishCatchUp(t.shard)
	case isInSiteSource && t.isNotified:
		p.selectSource(t)
	case isInSiteSource && answer.isCrossing:
		t.detach()
		t.wakeAt, t.stalledAt = p.computeJitteredInstant(p.computeNoticeTimeout()), 0
	case isInSiteSource && now.Sub(t.stalledAt) < inSiteSourceTimeout:
		p.postpone(t)
	default:
		p.excludeSource(t)
	}
}

func (p *puller) excludeSource(t *transfer) {
	t.excludedNodes = append(t.excludedNodes, t.source.node)
	p.selectSource(t)
}

// refreshTransfer sends a learner that crosses the link back to its in-site source, which may have returned.
// Any other transfer that is still queued probes again, because its backlog grows with new writes.
func (p *puller) refreshTransfer(t *transfer) {
	t.refreshAt = p.computeRefreshInstant()
	view, _ := p.host.GetReplica(t.shard)
	if p.probeAlternative(t, &view) {
		return
	}
	// The layout's voter waits for nobody, but it too returns to a member that holds its vote.
	inSiteSource := cmp.Or(p.findInSiteSource(t.shard, &view), p.findInSiteVoter(&view))
	if t.source.isRemote && inSiteSource != 0 {
		if node := p.host.GetTopology().FindNode(inSiteSource); node != nil && p.host.IsReachable(node.GetStore()) {
			t.excludedNodes = t.excludedNodes[:0]
			p.selectSource(t)
			return
		}
	}
	if p.shouldReturnToLeader(t, &view) {
		t.preferredNode = 0
		p.selectSource(t)
		return
	}
	if t.inFlightCount == 0 && !t.isImage {
		t.isProbed = false
		t.updateQueue()
	}
}
