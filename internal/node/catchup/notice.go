package catchup

import (
	"maps"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
)

// queueNotices tells the other members in this site, at the next sweep, that a replica which has pulled across
// the link has advanced or finished. They wait for it, and would otherwise have to poll.
func (p *puller) queueNotices(t *transfer) {
	if !t.hasCrossed {
		return
	}
	view, exists := p.host.GetReplica(t.shard)
	if !exists || view.Config == nil {
		return
	}
	for _, member := range view.Config.Members {
		if node := member.ID.GetNode(); member.Site == p.self.Site && node != p.self.ID {
			p.noticesByNode[node] = append(p.noticesByNode[node], t.shard)
		}
	}
}

// computeNoticeTimeout returns how long a transfer waits for a notice, which may be lost, before it polls.
func (p *puller) computeNoticeTimeout() time.Duration {
	return basePollInterval + refreshCost*time.Duration(len(p.transfers))
}

func (p *puller) sendNotices() {
	for _, node := range slices.Sorted(maps.Keys(p.noticesByNode)) {
		shards := p.noticesByNode[node]
		slices.Sort(shards)
		p.host.SendBulk(node, encodeNotice(slices.Compact(shards)))
	}
	clear(p.noticesByNode)
}

func (p *puller) receiveNotice(from base.NodeID, message envelope) error {
	shards, err := decodeNotice(message)
	for _, shard := range shards {
		switch t := p.transfersByShard[shard]; {
		case t == nil || t.source == nil:
		case t.state == statePulling && t.source.isRemote && t.inFlightCount == 0:
			// The sender has pulled what this replica is about to.
			t.excludedNodes = t.excludedNodes[:0]
			p.selectSource(t)
		case t.source.node != from:
		case t.state == stateWaiting:
			p.selectSource(t)
		default:
			t.isNotified = true
		}
	}
	return err
}
