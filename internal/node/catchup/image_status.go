package catchup

import "github.com/puvela/twinkv/internal/core/base"

// IsReceivingImage reports whether a source is sending an image of shard, or that image is being installed.
func (m *Manager) IsReceivingImage(shard base.ShardID) bool {
	t := m.puller.transfersByShard[shard]
	return t != nil && (t.state == stateSwitching || t.state == statePulling && t.install != nil)
}
