package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/node/catchup"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/wal"
	"github.com/puvela/twinkv/internal/storage/watermark"
)

const (
	defaultCheckpointSize = 64 << 20
	segmentsPerCheckpoint = 4
	defaultMaxArchiveSize = 64 << 30
)

// Open recovers a node from its write-ahead log in fs and its applied state in engine. It blocks on
// I/O. If both are empty, it creates a node with a new disk ID.
func Open(environment env.Environment, fs disk.FS, database engine.Engine, options Options) (*Node, error) {
	options.ApplyQueueCount = cmp.Or(options.ApplyQueueCount, 1)
	options.CheckpointSize = cmp.Or(options.CheckpointSize, defaultCheckpointSize)
	options.MaxArchiveSize = cmp.Or(options.MaxArchiveSize, defaultMaxArchiveSize)
	options.Versions = cmp.Or(options.Versions, version.GetSupported())
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.Watermark = cmp.Or(options.Watermark, &watermark.Record{})
	n := &Node{environment: environment, options: options, logger: options.Logger, now: environment.GetInstant()}
	n.lastTick, n.statistics, n.verification.heldAppends = n.now, makeStatistics(), heldAppends{}
	n.setSettings(topology.MakeDefaultSettings())

	contents := NewLogContents()
	contents.Supported = options.Versions
	file, err := wal.Open(fs, wal.Options{SegmentSize: int64(options.CheckpointSize / segmentsPerCheckpoint)}, contents.ReplayBatch)
	if err != nil {
		return nil, ClassifyStorageError(fmt.Errorf("open the write-ahead log: %w", err))
	}
	if count := file.GetCorrectedBitCount(); count > 0 {
		n.logger.Warn("corrected flipped bits", "file", "write-ahead log", "bit_count", count)
	}
	n.log = makeLogWriter(file)
	n.log.raiseVersion(max(contents.Version, options.Versions.Min))
	if err := n.recoverState(database, contents); err != nil {
		_ = file.Close() // The recovery error is the cause to report.
		return nil, ClassifyStorageError(err)
	}
	for _, node := range options.Nodes {
		environment.SetPeer(node)
	}
	n.catchUp = catchup.New(environment, (*catchUpHost)(n), n.store, catchup.Options{Self: options.Self, Logger: n.logger})
	n.agent = agent.New(environment, (*agentHost)(n), agent.Options{
		Self: options.Self, ClusterName: options.ClusterName, Nodes: options.Nodes, Logger: n.logger,
		SiteNames: options.SiteNames, ShardCount: options.ShardCount, Versions: options.Versions,
	})
	if err := n.openRecovery(); err != nil {
		_ = n.Close() // The recovery error is the cause to report.
		return nil, err
	}
	return n, nil
}

func (n *Node) recoverState(database engine.Engine, contents *LogContents) (err error) {
	if n.store, err = kv.Open(database, kv.Options{}); err != nil {
		return fmt.Errorf("open the applied state: %w", err)
	}
	for i := range n.options.ApplyQueueCount {
		n.applyQueues = append(n.applyQueues, newApplyQueue(n, env.QueueApply+env.Queue(i)))
	}
	if err := n.recoverIdentity(contents.Records); err != nil {
		return err
	}
	if err := n.recoverReplicas(contents.Replicas); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(contents.Witnesses)) {
		peer := n.getPeer(id)
		peer.witness, peer.savedWitness = contents.Witnesses[id], contents.Witnesses[id]
	}
	n.log.sizeSinceCheckpoint = contents.Size
	n.scheduleCheckpoint()
	if err := errors.Join(n.recoverAttachments(), n.recoverConflicts()); err != nil {
		return err
	}
	if err := n.startIncarnation(); err != nil {
		return err
	}
	n.checkWatermark()
	return nil
}

func (n *Node) recoverReplicas(logged map[base.ShardID]*LoggedReplica) error {
	states, err := n.store.LoadShards()
	if err != nil {
		return fmt.Errorf("load the applied state: %w", err)
	}
	if len(states) > 0 && n.log.durableSequence == 0 {
		return fmt.Errorf("%w: the write-ahead log is empty, but the applied state has %d shards", ErrRebuildRequired, len(states))
	}
	applied := make(map[base.ShardID]raft.SnapshotMeta, len(states))
	cleanup := n.store.NewBatch()
	for _, state := range states {
		if logged[state.Shard].OwnsAppliedState() {
			applied[state.Shard] = state.Applied
		} else if err := cleanup.DeleteShard(state.Shard); err != nil {
			return err
		}
	}
	n.removedSerials = map[base.ShardID]uint32{}
	for _, shard := range slices.Sorted(maps.Keys(logged)) {
		replica := logged[shard]
		if replica.RemovedSerial != 0 {
			n.removedSerials[shard] = replica.RemovedSerial
		}
		if replica.ID == 0 {
			continue
		}
		if required := max(replica.FlushedIndex, replica.Previous.Index); applied[shard].Index < required {
			return fmt.Errorf("%w: shard=%d has applied index=%d, but the write-ahead log requires %d",
				ErrRebuildRequired, shard, applied[shard].Index, required)
		}
		replica.Applied = applied[shard]
		r := n.addReplica(shard, replica.ID, replica.InitialState)
		r.startComparison()
	}
	return cleanup.Commit()
}
