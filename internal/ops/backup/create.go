package backup

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// CreateOptions configures Create.
type CreateOptions struct {
	Options
	// Unthrottled makes the nodes read at full speed even while they apply writes.
	Unthrottled bool
}

// creator is one run of Create.
type creator struct {
	directory disk.FS
	// previous is nil in a full backup.
	previous      *Backup
	manifest      *manifest
	nodes         *nodeCaller
	limiter       *rate.Limiter
	isUnthrottled bool
	// createdAt is the local time of the snapshot.
	createdAt         time.Time
	primaryShardCount atomic.Int64
}

// Create copies a new snapshot of the cluster into directory, which must be empty. If previous is not nil, it copies
// only the changes since that backup.
func Create(ctx context.Context, source Cluster, directory disk.FS, previous *Backup, options CreateOptions) (*Summary, error) {
	if names, err := directory.ListFiles(); err != nil {
		return nil, err
	} else if len(names) > 0 {
		return nil, fmt.Errorf("the directory is not empty: it holds %q", names[0])
	}
	m := &manifest{Summary: Summary{FormatVersion: FormatVersion, StartedAt: time.Now().UTC()}}
	nodes, err := newNodeCaller(ctx, source, options.Options)
	if err != nil {
		return nil, err
	}
	defer nodes.closeConnections()
	current := nodes.getTopology()
	m.ClusterID, m.Generation = fmt.Sprintf("%016x", current.ClusterID), uint32(current.Generation)
	m.ShardCount, m.Shards = len(current.Layouts), make([]shardEntry, len(current.Layouts))
	if previous != nil {
		if err := previous.checkSuccessor(&m.Summary); err != nil {
			return nil, fmt.Errorf("%w; take a full backup", err)
		}
	}
	c := &creator{
		directory: directory, previous: previous, manifest: m, nodes: nodes,
		limiter: options.makeLimiter(), isUnthrottled: options.Unthrottled,
	}
	return &m.Summary, source.runAudited(ctx, m.formatName(), func() (Totals, error) {
		if err := c.copySnapshot(ctx); err != nil {
			return Totals{}, err
		}
		m.FinishedAt, m.PrimaryShardCount = time.Now().UTC(), int(c.primaryShardCount.Load())
		return m.Totals, writeManifest(directory, m)
	})
}

func (c *creator) copySnapshot(ctx context.Context) error {
	snapshot, err := c.nodes.createSnapshot(ctx)
	if err != nil {
		return err
	}
	var baseSnapshot base.Snapshot
	if c.previous != nil {
		baseSnapshot = c.previous.getSnapshot()
	}
	m := c.manifest
	m.Snapshot, m.SnapshotTime, m.BaseSnapshot = snapshot.String(), snapshot.GetTime(), baseSnapshot.String()
	c.createdAt = time.Now()
	releaseHold := c.nodes.holdHistory(ctx, cmp.Or(baseSnapshot, snapshot))
	defer releaseHold()
	m.Totals, err = c.nodes.options.runShards(ctx, "copied", m.ShardCount, func(ctx context.Context, shard int) (Totals, error) {
		err := c.nodes.callReplica(ctx, shard, c.createdAt, c.copyShard)
		return m.Shards[shard].Totals, err
	})
	if err != nil || c.previous == nil {
		return err
	}
	return c.recordCoverage(ctx)
}

func (c *creator) makeRequest(attempt *nodeAttempt) *adminpb.CopyShardRequest {
	return &adminpb.CopyShardRequest{
		Target: attempt.target, Snapshot: c.manifest.Snapshot, BaseSnapshot: c.manifest.BaseSnapshot,
		Unthrottled: c.isUnthrottled,
	}
}

func (c *creator) copyShard(attempt *nodeAttempt) error {
	shard, request := int(attempt.target.Shard), c.makeRequest(attempt)
	if c.previous != nil {
		request.BaseVersion = c.previous.Shards[shard].KeyVersion
	}
	stream, err := attempt.client.CopyShard(attempt.ctx, request)
	if err != nil {
		return err
	}
	entry, err := writeShardFile(c.directory, shard, attempt.makeReceiver(stream, c.limiter))
	if err != nil {
		return err
	}
	if entry.Content == adminpb.CopyContent_COPY_CONTENT_REVISIONS { // The file lacks the unchanged keys.
		entry.KeyVersion = max(entry.KeyVersion, request.BaseVersion)
	}
	if attempt.isInPrimarySite {
		c.primaryShardCount.Add(1)
	}
	c.manifest.Shards[shard] = entry
	return nil
}

// recordCoverage lists the earlier snapshots that an incremental backup can restore.
func (c *creator) recordCoverage(ctx context.Context) error {
	m := c.manifest
	for _, entry := range m.Shards {
		if entry.Content != adminpb.CopyContent_COPY_CONTENT_REVISIONS {
			m.ScannedShardCount++
		}
	}
	// The call also checks the base snapshot, so it is made even if its list is of no use.
	return c.nodes.callLeader(ctx, int(command.CoordinatorShard), func(attempt *nodeAttempt) error {
		response, err := attempt.client.ListSnapshots(attempt.ctx, c.makeRequest(attempt))
		if m.ScannedShardCount == 0 {
			m.EarlierSnapshots = response.GetSnapshots()
		}
		return err
	})
}
