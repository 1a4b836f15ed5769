package node

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/partition"
	"github.com/puvela/twinkv/internal/protocol/liveness"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

// syncProbeInterval is the idle time after which a log whose last syncs were slow is written again.
const syncProbeInterval = 200 * time.Millisecond

func (n *Node) makeLogHooks() raftlog.Hooks[partition.SyncedMessage] {
	return raftlog.Hooks[partition.SyncedMessage]{
		AppendFinalRecords: func(payload []byte) []byte { return n.peers.appendChangedWitnesses(payload) },
		ReleaseWaiters: func(now env.Instant, messages []partition.SyncedMessage) {
			n.setInstant(now)
			n.partition.ReleaseMessages(messages)
		},
		FinishWrite: n.maintainLog,
		Stop:        n.stopForStorageError,
	}
}

// maintainLog starts the background work that keeps the log writable.
func (n *Node) maintainLog() {
	n.log.PrepareSegment()
	// Peers give no work to a node that reports slow syncs, so it must renew that measurement by itself.
	if n.log.GetSyncLatency() > liveness.SlowMargin/4 && n.log.GetIdleDuration(n.now) > syncProbeInterval {
		n.log.SaveRecord(raftlog.IdentityKey, n.log.GetLatestRecord(raftlog.IdentityKey), nil)
	}
}
