package node

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/node/catchup"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/internal/storage/wal"
	"github.com/puvela/twinkv/internal/storage/watermark"
)

// tickInterval is the resolution of every timer except those of batching.
const tickInterval = 50 * time.Millisecond

// ErrRebuildRequired means that the data directory is rolled back or corrupt. The node must restart
// with an empty one, and its peers then rebuild its replicas.
var ErrRebuildRequired = errors.New("the data directory must be rebuilt")

// Options configure a Node.
type Options struct {
	Self        topology.Node
	ClusterName string
	// Nodes are the processes of the cluster file.
	Nodes []topology.Node
	// SiteNames and ShardCount are those of the cluster file.
	SiteNames  [base.SiteCount]string
	ShardCount int
	// Versions defaults to the range of this binary.
	Versions version.Range
	// ApplyQueueCount is the number of workers that apply entries. The default is 1.
	ApplyQueueCount int
	// CheckpointSize is the average number of log bytes between checkpoints. It bounds both the
	// replay at startup and the entries kept in memory for lagging replicas. The default is 64 MiB.
	CheckpointSize int
	// MaxArchiveSize bounds the log entries that are kept on disk for lagging replicas. The default is 64 GiB.
	MaxArchiveSize int64
	// GetDiskUsage must not block. Without it, space is unlimited.
	GetDiskUsage func() space.Usage
	// Watermark outlives the process, but not a reboot. Without one, each start counts as a reboot.
	Watermark *watermark.Record
	Logger    *slog.Logger
}

// Node implements env.Machine. Except where noted, its methods run on the Machine's thread.
type Node struct {
	environment env.Environment
	options     Options
	logger      *slog.Logger
	store       *kv.Store
	agent       *agent.Agent
	catchUp     *catchup.Manager
	recovery    *failover.Participant

	now      env.Instant
	lastTick env.Instant
	// proposalTime is the timestamp of proposalClock when the latest requests were submitted.
	proposalTime  uint32
	proposalClock proposalClock
	// isLazyInput is set while the node handles input that no client waits for.
	isLazyInput bool
	// roundAt is when the latest round of proposals starts.
	roundAt env.Instant

	identityState
	admissionState
	replicaTable
	peerTable
	verification diskVerification
	log          logWriter
	checkpoint   checkpointState
	applyQueues  []*applyQueue
	flush        flushState
	load         loadLimiter
	statistics   statistics
	repair       repairState
	space        spaceState
	alarms       alarm.Set
	// archiveSize is that at archiveLimitedAt, the last call of limitArchive.
	archiveLimitedAt env.Instant
	archiveSize      int64
	verifications    []*Verification

	topology *topology.Topology
	settings topology.Settings
	// published is the part of the state that other goroutines may read.
	published struct {
		topology  atomic.Pointer[topology.Topology]
		settings  atomic.Pointer[topology.Settings]
		isServing atomic.Bool
	}

	// Reused buffers of the hot path.
	inbound  [prefetchCount]inboundMessage
	response command.Response
	view     membership.View
	// prefetchSum has no meaning. It keeps the loads of handleInputs.
	prefetchSum uint64
}

// ReceiveFrame implements env.Machine.
func (n *Node) ReceiveFrame(_ env.Lane, frame []byte) {
	n.now = n.environment.GetInstant()
	header, payload, err := wire.DecodeFrame(frame)
	if err == nil && n.agent.CheckFrame(n.now, &header, n.identity.ClusterID, n.identity.Generation) {
		err = n.dispatchFrame(&header, payload, frame)
	}
	if err != nil {
		n.logger.Warn("dropped a frame", "from", header.From.String(), "kind", header.Kind, "error", err)
	}
}

func (n *Node) dispatchFrame(header *wire.Header, payload, frame []byte) error {
	if header.ClusterID == n.identity.ClusterID && header.Generation > n.savedIdentity.Generation && header.ClusterID != 0 {
		n.fence(nil)
	}
	if header.Kind == wire.KindControl {
		n.agent.ReceiveFrame(*header, payload)
		return nil
	}
	if n.identity.ClusterID == 0 || n.savedIdentity.Fenced ||
		header.ClusterID != n.identity.ClusterID || header.Generation != n.identity.Generation {
		return nil
	}
	if header.StateID > n.identity.StateID {
		n.holdFrame(frame)
		n.adoptStateID(header.StateID)
		return nil
	}
	if header.Kind == wire.KindHeartbeat {
		return n.receiveHeartbeat(header, payload)
	}
	sender := n.findPeer(header.From.GetNode())
	if !n.isServing || sender == nil || !sender.observeHeader(header) || !sender.exchangesMessages() {
		return nil
	}
	switch header.Kind {
	case wire.KindShardMessages:
		if sender.site != n.options.Self.Site {
			n.catchUp.ObserveForeground(n.now, len(frame))
		}
		return n.receiveShardMessages(sender, payload)
	case wire.KindCatchUp:
		n.catchUp.ReceiveFrame(header.From, payload)
		return nil
	default:
		return fmt.Errorf("unknown frame kind=%d", header.Kind)
	}
}

// Advance implements env.Machine.
func (n *Node) Advance() env.Instant {
	n.now = n.environment.GetInstant()
	if n.now.Sub(n.lastTick) >= tickInterval {
		n.runTick()
	}
	deadline := min(n.lastTick.Add(tickInterval), n.agent.Advance(), n.catchUp.Advance())
	for n.flushDirtyReplicas(); n.log.isBarrierOnly(); n.flushDirtyReplicas() {
		n.finishLogBatch(n.log.takeBatch())
	}
	// Frames go first: the other site's round trip is longer than the local sync.
	return min(deadline, n.flushPeers(), n.submitLogBatch(), n.submitApplyTasks())
}

func (n *Node) runTick() {
	elapsed := n.now.Sub(n.lastTick)
	n.lastTick = n.now
	n.updateServing()
	n.checkPeers(elapsed)
	if n.isServing {
		n.advanceVerification()
	}
	n.checkDiskSpace()
	n.advanceRepairs()
	n.trimIdleArchives()
	n.visitWatchedReplicas()
	n.expireQueuedReads()
	n.updateLoadLimit()
	n.statistics.rotate(n.now)
	n.maintainLog()
	n.recovery.ExchangeRecord(n.now, n.identity.Generation, n.agent)
}

// makeHeader returns the header of a frame that is sent now.
func (n *Node) makeHeader(kind wire.Kind) wire.Header {
	return wire.Header{
		Version:     n.log.version,
		Kind:        kind,
		ClusterID:   n.identity.ClusterID,
		Generation:  n.identity.Generation,
		From:        n.identity.Store,
		StateID:     n.identity.StateID,
		Incarnation: n.getIncarnation(),
		Sequence:    n.log.durableSequence,
	}
}

func (n *Node) sendFrame(to base.NodeID, lane env.Lane, kind wire.Kind, payload []byte) {
	header := n.makeHeader(kind)
	n.environment.SendFrame(to, lane, wire.EncodeFrame(&header, payload))
}

// stopOnError stops the node if err is not nil, and reports whether it did.
func (n *Node) stopOnError(err error) bool {
	if err != nil {
		n.environment.Stop(ClassifyStorageError(err))
	}
	return err != nil
}

// ClassifyStorageError makes an error that reports corruption match ErrRebuildRequired.
func ClassifyStorageError(err error) error {
	if errors.Is(err, wal.ErrCorrupt) || errors.Is(err, kv.ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrRebuildRequired, err)
	}
	return err
}

// submitStorageTask runs work on queue. It then stops the node on an error, or else calls finish.
func (n *Node) submitStorageTask(queue env.Queue, work func() error, finish func()) {
	var err error
	env.SubmitFunc(n.environment, queue, func() { err = work() }, func() {
		if !n.stopOnError(err) {
			finish()
		}
	})
}

// GetAgent returns the node's connection to the controller.
func (n *Node) GetAgent() *agent.Agent { return n.agent }

// GetIdentity returns the node's durable identity.
func (n *Node) GetIdentity() Identity { return n.identity }

// GetGroup returns the Raft state of the node's replica of shard, or nil. The caller must not change it.
func (n *Node) GetGroup(shard base.ShardID) *raft.Group {
	if r := n.findReplica(shard); r != nil {
		return &r.group
	}
	return nil
}

// GetStore returns the applied state. It is safe on any goroutine.
func (n *Node) GetStore() *kv.Store { return n.store }

// GetTopology returns the latest topology, or nil before the first. It is safe on any goroutine.
func (n *Node) GetTopology() *topology.Topology { return n.published.topology.Load() }

// GetSettings returns the latest settings. It is safe on any goroutine.
func (n *Node) GetSettings() topology.Settings { return *n.published.settings.Load() }

// IsServing reports whether the node is admitted and not fenced. It is safe on any goroutine.
func (n *Node) IsServing() bool { return n.published.isServing.Load() }

// Close releases the node's resources, except the kv.Engine. No task may be running.
func (n *Node) Close() error {
	n.catchUp.Close()
	return n.log.file.Close()
}
