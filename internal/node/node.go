package node

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/participant"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/node/partition"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/raftlog"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/internal/storage/wal"
	"github.com/puvela/twinkv/internal/storage/watermark"
)

// ErrRebuildRequired means that the data directory is rolled back or corrupt. The node must restart
// with an empty one, and its peers then rebuild its replicas.
var ErrRebuildRequired = errors.New("the data directory must be rebuilt")

// Options configure a Node.
type Options struct {
	agent.Options
	// ApplyQueueCount is the number of workers that apply entries. The default is 1.
	ApplyQueueCount int
	// CheckpointSize is the average number of log bytes between checkpoints. It bounds both the
	// replay at startup and the entries kept in memory for lagging replicas. The default is 64 MiB.
	CheckpointSize int
	// RequestFilterSize is kv.Options.FilterMemorySize.
	RequestFilterSize int64
	// PartialEntries is that of kv.Options.
	PartialEntries kv.PartialEntries
	// RemovalStepSize bounds one step of the removal of a consistent promotion. The default is kv.DefaultRemovalStepSize.
	RemovalStepSize int
	// FeedPageSize bounds a page of the change feed. The default and the maximum is feed.MaxPageSize.
	FeedPageSize int
	// MaxArchiveSize bounds the log entries that are kept on disk for lagging replicas. The default is 64 GiB.
	MaxArchiveSize int64
	// GetDiskUsage must not block. Without it, space is unlimited.
	GetDiskUsage func() space.Usage
	// HasQuarantinedStore is set if the data directory holds an earlier store.
	HasQuarantinedStore bool
	// RecordAdmission blocks until its argument is durable outside the store. It may be nil.
	RecordAdmission func(datadir.Admission) error
	// Basis reads the quarantined stores, and may be nil. The caller closes it after the node.
	Basis *offline.Basis
	// Watermark outlives the process, but not a reboot. Without one, each start counts as a reboot.
	Watermark *watermark.Record
	// LocationID identifies the host and the directory. It outlasts a reboot, and differs for a copy. Zero means unknown.
	LocationID uint64
}

// Node implements env.Machine. Except where noted, its methods run on the Machine's thread.
type Node struct {
	environment env.Environment
	options     Options
	logger      *slog.Logger

	log          *partition.Log
	store        *kv.Store
	partition    *partition.Partition
	peers        *peerTable
	checkpointer checkpointer
	agent        *agent.Agent
	recovery     *participant.Participant
	alarms       alarm.Set

	// now is the clock reading for the current input, and lastTick that of the last runTick.
	now      env.Instant
	lastTick env.Instant

	engineState
	identityState
	admissionState
	stopState
	heartbeatState
	verification diskVerification

	// topology is nil until the controller has sent one.
	topology *topology.Topology
	settings topology.Settings
	// published is the part of the state that other goroutines may read.
	published struct {
		topology  atomic.Pointer[topology.Topology]
		settings  atomic.Pointer[topology.Settings]
		isServing atomic.Bool
		isRemoved atomic.Bool
		isInSync  atomic.Bool
	}
}

// ReceiveFrame implements env.Machine.
func (n *Node) ReceiveFrame(_ env.Lane, frame []byte) { n.ReceiveFrames(frame) }

// ReceiveFrames is ReceiveFrame for each of frames, except that their Raft messages can share one parallel step.
func (n *Node) ReceiveFrames(frames ...[]byte) {
	n.readClock()
	for _, frame := range frames {
		n.decodeFrame(frame)
	}
	n.routeQueuedMessages()
}

func (n *Node) routeQueuedMessages() {
	if err := n.partition.RouteQueuedMessages(); err != nil {
		n.logger.Warn("dropped a message", "error", err)
	}
}

func (n *Node) decodeFrame(frame []byte) {
	header, payload, err := wire.DecodeFrame(frame)
	if err == nil && n.agent.CheckFrame(n.now, &header, n.identity.ClusterID, n.identity.Generation) {
		err = n.dispatchFrame(&header, payload, frame)
	}
	if err != nil {
		n.logger.Warn("dropped a frame", "from", header.From.String(), "kind", header.Kind, "error", err)
	}
}

func (n *Node) dispatchFrame(header *wire.Header, payload, frame []byte) error {
	if header.Kind != wire.KindShardMessages || header.Generation > n.savedIdentity.Generation || header.StateID > n.identity.StateID {
		n.routeQueuedMessages() // This frame may change the state under which they were accepted.
	}
	if header.ClusterID == n.identity.ClusterID && header.Generation > n.savedIdentity.Generation && header.ClusterID != 0 {
		n.recovery.NoteLaterGeneration(header.Generation)
		n.fence(nil)
	}
	if header.Kind == wire.KindControl {
		n.agent.ReceiveFrame(*header, payload)
		if n.agent.IsPromotionSuperseded() {
			n.fence(nil)
		}
		return nil
	}
	if n.identity.ClusterID == 0 || n.savedIdentity.Fenced || n.agent.IsRetiredByPromotion(header) ||
		header.ClusterID != n.identity.ClusterID || header.Generation != n.identity.Generation {
		return nil
	}
	// A process acknowledges nothing before its admission, which brings the state ID. If it stored one from a delayed
	// frame, its disk would contradict a promotion's correct verdict that it never took part in that state.
	if header.StateID > n.identity.StateID && (n.isAdmitted || n.isAdmitting) {
		n.holdFrame(frame)
		n.adoptStateID(header.StateID)
		return nil
	}
	if header.Kind == wire.KindHeartbeat {
		return n.receiveHeartbeat(header, payload)
	}
	if header.Kind == wire.KindProbe {
		return n.receiveProbe(header, payload)
	}
	sender := n.peers.findPeer(header.From.GetNode())
	if !n.isServing || sender == nil || !sender.IsCheckedSender(header) {
		return nil
	}
	sender.AdvanceWitness(header)
	return n.partition.ReceiveFrame(header, payload)
}

// Advance implements env.Machine.
func (n *Node) Advance() env.Instant {
	n.readClock()
	if n.now >= n.getNextTick() {
		n.runTick()
		n.agent.ObserveCompleteEpoch(n.partition.GetEpochMachine().GetProgress().Snapshot.Epoch)
	}
	deadline := min(n.getNextTick(), n.agent.Advance(), n.partition.AdvanceCatchUp(), n.partition.AdvanceTransactions())
	n.partition.FlushReplicas()
	for n.log.FinishEmptyBatch(n.now) {
		n.partition.FlushReplicas()
	}
	deadline = min(deadline, n.checkpointer.advanceCheckpoint(n.now), n.partition.AdvanceSnapshots())
	if n.partition.HasTransactionWork() {
		deadline = n.now
	}
	// Frames go first: the other site's round trip is longer than the local sync.
	return min(deadline, n.partition.SendFrames(), n.log.SubmitBatch(n.now), n.partition.SubmitApplyTasks(), n.maintenance.Advance(n.now))
}

// ShouldBusyPoll implements env.BusyPoller.
func (n *Node) ShouldBusyPoll() bool { return n.partition.HasFrequentGets() }

// GetNextRound implements env.RoundScheduler.
func (n *Node) GetNextRound() env.Instant {
	n.readClock()
	return n.partition.GetNextRound()
}

func (n *Node) runTick() {
	delay := n.now.Sub(n.lastTick) - timing.TickInterval
	n.lastTick = n.now
	n.updateServing()
	n.published.isInSync.Store(n.identity.StateID.GetMode() == base.ModeSync)
	n.detectFailures(delay)
	n.recordRunningTime()
	n.saveLocationID()
	if n.isServing {
		n.advanceVerification()
	}
	n.checkDiskSpace()
	n.updateEngineConditions()
	n.scheduler.ObserveLogLatency(n.log.EstimateSyncLatency(n.now))
	n.scheduler.RunTick(n.now, n.log.GetSubmittedSize(), n.identity.StateID.GetMode() == base.ModeSync)
	// After a neighbor's failure, writes may wait for a learner swap or a mode switch.
	isFailingOver := n.peers.detector.HasRecentFailure(n.now, n.settings.MaxWriteStall)
	n.partition.ObserveSuspicion(n.peers.detector.HasSuspectedDataPath(n.now))
	n.partition.RunTick(isFailingOver, n.peers.detector.IsStarved())
	n.advanceStop()
	n.maintainLog()
	n.recovery.SaveLayouts(n.now, n.agent.GetSavedTopologyVersion())
	for _, shard := range n.partition.ListShardsWithoutIntactReplica() {
		if n.agent.GetLeaderSummary().GetAwaitingRejoin() {
			n.recovery.AmendForDamage(n.identity.Generation, shard, n.environment.GetWallTime())
		}
	}
	n.recovery.ExchangeRecord(n.now, n.identity.Generation, n.agent)
}

func (n *Node) readClock() { n.setInstant(n.environment.GetInstant()) }

func (n *Node) setInstant(now env.Instant) {
	n.now = now
	n.partition.SetInstant(now)
}

// makeHeader returns the header of a frame that is sent now.
func (n *Node) makeHeader(kind wire.Kind) wire.Header { return n.log.MakeHeader(&n.identity, kind) }

func (n *Node) stopForStorageError(err error) { n.environment.Stop(ClassifyStorageError(err)) }

// ClassifyStorageError makes an error that reports corruption match ErrRebuildRequired.
func ClassifyStorageError(err error) error {
	if errors.Is(err, wal.ErrCorrupt) || errors.Is(err, kv.ErrCorrupt) || errors.Is(err, partition.ErrInconsistent) {
		return fmt.Errorf("%w: %w", ErrRebuildRequired, err)
	}
	return err
}

// GetAgent returns the node's connection to the controller.
func (n *Node) GetAgent() *agent.Agent { return n.agent }

// GetIdentity returns the node's durable identity.
func (n *Node) GetIdentity() raftlog.Identity { return n.identity }

// GetStore returns the applied state. It is safe on any goroutine.
func (n *Node) GetStore() *kv.Store { return n.store }

// GetTopology returns the latest topology, or nil before the first. It is safe on any goroutine.
func (n *Node) GetTopology() *topology.Topology { return n.published.topology.Load() }

// GetSettings returns the latest settings. It is safe on any goroutine.
func (n *Node) GetSettings() topology.Settings { return *n.published.settings.Load() }

// IsServing reports whether the node is admitted and not fenced. It is safe on any goroutine.
func (n *Node) IsServing() bool { return n.published.isServing.Load() }

// IsInSync reports whether the node was in sync mode at its last tick. It is safe on any goroutine.
func (n *Node) IsInSync() bool { return n.published.isInSync.Load() }

// IsRemoved reports whether the node has learned of its removal, or of its store's retirement. It is safe on any goroutine.
func (n *Node) IsRemoved() bool { return n.published.isRemoved.Load() }

// Close releases the node's resources, except the kv.Engine. No task may be running.
func (n *Node) Close() error {
	n.partition.Close()
	return n.log.Close()
}
