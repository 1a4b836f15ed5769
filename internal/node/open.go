package node

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/node/partition"
	"github.com/puvela/twinkv/internal/node/removaldriver"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/raftlog"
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
	n.lastTick = n.now

	contents := raftlog.NewContents()
	contents.Supported = options.Versions
	logOptions := wal.Options{SegmentSize: int64(options.CheckpointSize / segmentsPerCheckpoint), NoteBatch: raftlog.MakeEntryLocator(database)}
	file, err := wal.Open(fs, logOptions, makeOwnedReplay(contents, options.Self.ID))
	if err != nil {
		return nil, ClassifyStorageError(fmt.Errorf("open the write-ahead log: %w", err))
	}
	if count := file.GetCorrectedBitCount(); count > 0 {
		n.logger.Warn("corrected flipped bits", "file", "write-ahead log", "bit_count", count)
	}
	n.log = raftlog.NewWriter(environment, file, contents, n.makeLogHooks())
	n.maintainer = database
	n.scheduler.SetEnvironment(environment)
	n.bulkReadPacer = n.scheduler.NewPacer(bulkReadRates)
	n.maintenance = maintenance.NewEngineRunner(environment, &n.scheduler, database, maintenance.Hooks{
		CallAfterLogSync: n.log.CallAfterSync, Stop: n.stopForStorageError,
	})
	if err := n.recoverState(database, file, contents); err != nil {
		_ = file.Close() // The recovery error is the cause to report.
		return nil, ClassifyStorageError(err)
	}
	for _, node := range options.Nodes {
		environment.SetPeer(node)
	}
	n.setSettings(topology.MakeDefaultSettings())
	n.updateEngineConditions()
	host := &agentHost{node: n, log: n.log, partition: n.partition}
	n.agent = agent.New(environment, host, options.Options)
	if err := n.openRecovery(); err != nil {
		_ = n.Close() // The recovery error is the cause to report.
		return nil, err
	}
	return n, nil
}

func (n *Node) recoverState(database engine.Engine, file *wal.Log, contents *raftlog.Contents) (err error) {
	n.store, err = kv.Open(database, kv.Options{FilterMemorySize: n.options.RequestFilterSize, PartialEntries: n.options.PartialEntries})
	if err != nil {
		return fmt.Errorf("open the applied state: %w", err)
	}
	n.store.RaiseVersion(contents.Version)                                          // After a disaster, no controller sends a topology.
	n.store.SetFeedEnabled(agent.LoadSettings(n.log.LoadRecord).FeedRetention != 0) // The replay must not leave a gap in the feed.
	if err := n.recoverIdentity(contents.Records); err != nil {
		return err
	}
	n.partition, err = partition.Open(partition.Dependencies{
		Environment: n.environment, Log: n.log, Store: n.store, Alarms: &n.alarms, Logger: n.logger,
		Stop: n.stopForStorageError, FlushStore: n.maintenance.FlushPromptly, Scheduler: &n.scheduler,
		IsRemovalReleased: func(release removaldriver.Release) bool {
			if release.IsPin {
				return losses.ArePinnedRequestsReleased(n.agent.GetLeaderSummary(), uint32(release.Generation))
			}
			return losses.AreRemovedWritesReleased(n.agent.GetLeaderSummary(), uint32(release.Generation))
		},
	}, partition.Options{
		Self: n.options.Self, ApplyQueueCount: n.options.ApplyQueueCount,
		CheckpointSize: n.options.CheckpointSize, MaxArchiveSize: n.options.MaxArchiveSize, Basis: n.options.Basis,
		RemovalStepSize: cmp.Or(n.options.RemovalStepSize, kv.DefaultRemovalStepSize), FeedPageSize: cmp.Or(n.options.FeedPageSize, feed.MaxPageSize),
	}, contents.Replicas)
	if err != nil {
		return err
	}
	n.peers = &peerTable{partition: n.partition, logger: n.logger}
	n.checkpointer = checkpointer{
		environment: n.environment, log: n.log, partition: n.partition, peers: n.peers,
		pacer: n.scheduler.NewDeferrablePacer(), engine: n.maintenance,
		averageSize: n.options.CheckpointSize, baseSize: -contents.Size, handOverSegments: func() { database.AdoptSegments(file) },
	}
	database.AdoptSegments(file)
	n.checkpointer.scheduleNext()
	if err := n.startIncarnation(); err != nil {
		return err
	}
	n.peers.startDetector(n.options.Self.Site, n.identity.GetIncarnation(), contents.Witnesses)
	if err := n.recoverAttachments(); err != nil {
		return err
	}
	n.checkWatermark()
	n.partition.Start(n.identity)
	return nil
}
