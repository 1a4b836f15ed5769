package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/ops/agefile"
	"github.com/puvela/twinkv/internal/ops/filestore"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// CreateOptions configures Create.
type CreateOptions struct {
	Options
	// Unthrottled makes the nodes read at full speed even while they apply writes.
	Unthrottled bool
	// Snapshot, unless it is zero, is copied instead of a new one. That needs neither a leader nor a controller, so the
	// backup proceeds even if the audit log is unreachable.
	Snapshot base.Snapshot
	// Recipients encrypt the shard files.
	Recipients agefile.Recipients
}

// creator is one run of Create.
type creator struct {
	directory  filestore.Directory
	recipients agefile.Recipients
	// previous is nil in a full backup.
	previous      *Backup
	manifest      *manifest
	nodes         *nodeCaller
	limiter       *rate.Limiter
	isUnthrottled bool
	snapshot      base.Snapshot
	// verifiedBase is the token of the snapshot of previous if a node has registered it. Otherwise every shard is copied whole.
	verifiedBase string
	// createdAt is the local time of the snapshot.
	createdAt         time.Time
	primaryShardCount atomic.Int64
	multiTagUsage     multiTagUsage
	rewinds           rewindHistory
	// isFinished is set once the manifest exists.
	isFinished bool
}

// Create copies a new snapshot of the cluster into directory, which must be empty. If previous is not nil, it copies
// only the changes since that backup. If the copy fails, it leaves directory empty, or in object storage possibly unfinished.
func Create(ctx context.Context, source Cluster, directory filestore.Directory, previous *Backup, options CreateOptions) (*Summary, error) {
	if names, err := directory.ListFiles(); err != nil {
		return nil, err
	} else if len(names) > 0 {
		return nil, fmt.Errorf("the directory is not empty: it holds %q", names[0])
	}
	m := &manifest{Summary: Summary{FormatVersion: FormatVersion, StartedAt: time.Now().UTC(), IsEncrypted: len(options.Recipients) > 0}}
	if previous != nil && previous.IsEncrypted && !m.IsEncrypted {
		return nil, fmt.Errorf("%s is encrypted, so a backup that continues it needs --encrypt-to", previous.path)
	}
	if err := claimDirectory(directory); err != nil {
		return nil, err
	}
	c := &creator{
		directory: directory, recipients: options.Recipients, previous: previous, manifest: m,
		limiter: options.makeLimiter(), isUnthrottled: options.Unthrottled, snapshot: options.Snapshot,
	}
	err := c.runAuditedCopy(ctx, source, options.Options)
	if c.isFinished {
		return &m.Summary, err
	}
	// An upload that has failed or was canceled can still create its file, which the marker must then explain.
	if filestore.IsObjectPath(directory.GetPath()) && (ctx.Err() != nil || errors.Is(err, filestore.ErrUnavailable)) {
		return nil, errors.Join(err, removeContent(directory))
	}
	return nil, errors.Join(err, removeFiles(directory))
}

func (c *creator) runAuditedCopy(ctx context.Context, source Cluster, options Options) (err error) {
	if c.nodes, err = newNodeCaller(ctx, source, options); err != nil {
		return err
	}
	defer c.nodes.closeConnections()
	m, current := c.manifest, c.nodes.getTopology()
	m.ClusterID, m.Generation = formatClusterID(current.ClusterID), uint32(current.Generation)
	m.ShardCount, m.Shards = len(current.Layouts), make([]shardEntry, len(current.Layouts))
	if c.previous != nil {
		if err := c.previous.checkSuccessor(&m.Summary); err != nil {
			return fmt.Errorf("%w; take a full backup", err)
		}
	}
	if given := c.snapshot; !given.IsZero() && (given.Cluster != current.ClusterID || given.Generation != current.Generation) {
		return fmt.Errorf("snapshot=%s is not of cluster=%s in generation=%d", given, m.ClusterID, m.Generation)
	}
	c.nodes.isAuditOptional = !c.snapshot.IsZero()
	return c.nodes.runAudited(ctx, backupActions, m.formatName(), func() (Totals, error) {
		if err := c.writeFiles(ctx); err != nil {
			return Totals{}, err
		}
		c.isFinished = true
		// The manifest supersedes the marker, so a bucket that refuses deletes can take backups.
		if err := c.directory.RemoveFiles(unfinishedName); !errors.Is(err, filestore.ErrUnavailable) {
			return m.Totals, err
		}
		return m.Totals, nil
	})
}

// claimDirectory also fails if another backup has finished since the directory was empty. Object storage has no lock.
func claimDirectory(directory filestore.Directory) error {
	if err := directory.ClaimDirectory(unfinishedName); err != nil {
		return err
	}
	switch _, err := filestore.ReadFile(directory, manifestName); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil:
		return errors.Join(fmt.Errorf("the directory is not empty: it holds %q", manifestName), directory.RemoveFiles(unfinishedName))
	default:
		return err
	}
}

func (c *creator) writeFiles(ctx context.Context) error {
	if err := c.copySnapshot(ctx); err != nil {
		return err
	}
	revocations, err := c.nodes.fetchRevocations(ctx)
	if err != nil {
		return err
	}
	c.manifest.Revocations = revocations
	c.manifest.FinishedAt, c.manifest.PrimaryShardCount = time.Now().UTC(), int(c.primaryShardCount.Load())
	return writeManifest(c.directory, c.manifest)
}

// removeFiles deletes a backup that has the file unfinishedName. The manifest goes first and that file last, so an interrupted
// call leaves an unfinished backup.
func removeFiles(directory filestore.Directory) error {
	if err := removeContent(directory); err != nil {
		return err
	}
	return directory.RemoveFiles(unfinishedName)
}

// removeContent is removeFiles without its last step.
func removeContent(directory filestore.Directory) error {
	if err := directory.RemoveFiles(manifestName); err != nil {
		return err
	}
	names, err := directory.ListFiles()
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == unfinishedName || !isBackupFileName(name) && name != restoreRecordName
	})
	return directory.RemoveFiles(names...)
}

func (c *creator) copySnapshot(ctx context.Context) (err error) {
	snapshot := c.snapshot
	if snapshot.IsZero() {
		if snapshot, err = c.nodes.createSnapshot(ctx); err != nil {
			return err
		}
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
	c.nodes.registerBackup(ctx, m.Snapshot)
	if c.previous != nil {
		if err := c.verifyBase(ctx); err != nil {
			return err
		}
	}
	m.Totals, err = c.nodes.options.runShards(ctx, "copied", m.ShardCount, func(ctx context.Context, shard int) (Totals, error) {
		err := c.nodes.callReplica(ctx, shard, c.createdAt, c.copyShard)
		return m.Shards[shard].Totals, err
	})
	if err != nil {
		return err
	}
	m.HasMultiTagCommit = c.multiTagUsage.hasCommit.Load()
	m.PartialRewinds = c.rewinds.listPartialRewinds(cmp.Or(baseSnapshot, snapshot).Epoch, snapshot.Epoch)
	if err := checkPartialRewinds(m.PartialRewinds, snapshot.Epoch, nil); err != nil && c.nodes.options.ReportWarning != nil {
		c.nodes.options.ReportWarning(fmt.Errorf("`backup verify` and `restore` will refuse this backup: %w", err))
	}
	if c.previous != nil {
		c.recordCoverage()
	}
	return nil
}

func (c *creator) makeRequest(attempt *nodeAttempt) *adminpb.CopyShardRequest {
	return &adminpb.CopyShardRequest{
		KeepsExpiry: true,
		Target:      attempt.target, Snapshot: c.manifest.Snapshot, BaseSnapshot: c.verifiedBase,
		Unthrottled: c.isUnthrottled,
	}
}

func (c *creator) copyShard(attempt *nodeAttempt) error {
	shard := int(attempt.target.Shard)
	stream, err := attempt.client.CopyShard(attempt.ctx, c.makeRequest(attempt))
	if err != nil {
		return err
	}
	receive := attempt.makeReceiver(stream, c.limiter)
	entry, err := writeShardFile(c.directory, c.recipients, shard, func() (*adminpb.CopyShardResponse, error) {
		response, err := receive()
		if summary := response.GetSummary(); summary != nil {
			c.rewinds.addShard(shard, summary.InstalledRewinds)
			c.multiTagUsage.addSummary(summary)
		}
		return response, err
	})
	if err != nil {
		return err
	}
	if attempt.isInPrimarySite {
		c.primaryShardCount.Add(1)
	}
	c.manifest.Shards[shard] = entry
	return nil
}

// verifyBase sets c.verifiedBase if a node has registered the backup of the base.
func (c *creator) verifyBase(ctx context.Context) error {
	if err := c.nodes.callReplica(ctx, int(command.CoordinatorShard), time.Time{}, c.listEarlierSnapshots); err != nil {
		return err
	}
	if c.nodes.fetchEvidence(ctx, c.manifest.BaseSnapshot) == adminpb.SnapshotEvidence_SNAPSHOT_EVIDENCE_REGISTERED {
		c.verifiedBase = c.manifest.BaseSnapshot
	}
	return nil
}

// listEarlierSnapshots records the snapshots since the base of an incremental backup.
func (c *creator) listEarlierSnapshots(attempt *nodeAttempt) error {
	request := c.makeRequest(attempt)
	request.BaseSnapshot = c.manifest.BaseSnapshot
	response, err := attempt.client.ListSnapshots(attempt.ctx, request)
	c.manifest.EarlierSnapshots = response.GetSnapshots()
	return err
}

// recordCoverage keeps the earlier snapshots only if an incremental backup can restore them.
func (c *creator) recordCoverage() {
	m := c.manifest
	for _, entry := range m.Shards {
		if entry.Content != adminpb.CopyContent_COPY_CONTENT_REVISIONS {
			m.ScannedShardCount++
			m.EarlierSnapshots = nil
		}
	}
}
