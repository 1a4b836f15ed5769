package catchup

import "github.com/puvela/twinkv/internal/core/base"

// IsReceivingSnapshot reports whether a source is sending a snapshot of shard, or that snapshot is being installed.
func (m *Manager) IsReceivingSnapshot(shard base.ShardID) bool {
	t := m.puller.transfersByShard[shard]
	return t != nil && (t.state == stateSwitching || t.state == statePulling && t.install != nil)
}
