package backup

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/ops/filestore"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

const (
	// FormatVersion is the version of the manifest and of the shard files. Version 1 has only keys, which are
	// not those of one snapshot. Version 2 has no adminpb.Request with an annotation.
	FormatVersion = 3
	// partialFormatVersion replaces FormatVersion only in a manifest with a FirstPartialEpoch, whose checksum a program
	// without that field cannot compute.
	partialFormatVersion = 4
	// rewindFormatVersion likewise applies only to a manifest with PartialRewinds.
	rewindFormatVersion = 5
	// encryptedFormatVersion is that of a manifest with IsEncrypted.
	encryptedFormatVersion = 6
	// multiTagFormatVersion is that of a manifest with HasMultiTagCommit.
	multiTagFormatVersion = 7
	// revocationFormatVersion is that of a manifest with Revocations.
	revocationFormatVersion = 8
	manifestName            = "manifest.json"
	// unfinishedName is a file that exists at least until the manifest does. It tells a backup that was killed from one
	// that has lost its manifest.
	unfinishedName = "unfinished"
)

// ErrDamaged reports a backup that is incomplete, or differs from its checksums.
var ErrDamaged = errors.New("backup is incomplete or damaged")

// ErrUnfinished reports the directory of a backup that is running, or was killed.
var ErrUnfinished = errors.New("the backup has not finished")

// Summary describes a backup.
type Summary struct {
	FormatVersion int       `json:"format_version"`
	ClusterID     string    `json:"cluster_id"`
	Generation    uint32    `json:"generation"`
	StartedAt     time.Time `json:"started_at"`
	FinishedAt    time.Time `json:"finished_at"`
	ShardCount    int       `json:"shard_count"`
	// Snapshot is the token of the copied snapshot, and SnapshotTime its time.
	Snapshot     string    `json:"snapshot,omitempty"`
	SnapshotTime time.Time `json:"snapshot_time,omitzero"`
	// BaseSnapshot is the Snapshot of the backup that an incremental backup continues.
	BaseSnapshot string `json:"base_snapshot,omitempty"`
	// ScannedShardCount counts the shards of an incremental backup whose history did not reach back to BaseSnapshot.
	ScannedShardCount int `json:"scanned_shard_count"`
	// PrimaryShardCount counts the shards that were read in the primary site.
	PrimaryShardCount int `json:"primary_shard_count"`
	// IsEncrypted concerns the shard files. The manifest is never encrypted.
	IsEncrypted bool `json:"encrypted,omitempty"`
	Totals
}

// GetTime returns that of the snapshot, or in format version 1 of the start.
func (s *Summary) GetTime() time.Time { return cmp.Or(s.SnapshotTime, s.StartedAt) }

func (s *Summary) getEpoch() base.Epoch {
	snapshot, _ := base.ParseSnapshot(s.Snapshot) // Format version 1 has none.
	return snapshot.Epoch
}

// formatName identifies the backup in the audit log.
func (s *Summary) formatName() string {
	return fmt.Sprintf("the backup of cluster %.16s at %s", s.ClusterID, s.StartedAt.Format(time.RFC3339))
}

// Totals counts keys, request IDs, the bytes of the keys and their values, and the compressed bytes.
type Totals struct {
	KeyCount     int64 `json:"key_count"`
	RequestCount int64 `json:"request_id_count"`
	DataSize     int64 `json:"data_bytes"`
	FileSize     int64 `json:"file_bytes"`
}

func (t *Totals) add(other Totals) {
	t.KeyCount, t.DataSize, t.FileSize = t.KeyCount+other.KeyCount, t.DataSize+other.DataSize, t.FileSize+other.FileSize
	t.RequestCount += other.RequestCount
}

func (t *Totals) addItem(item *adminpb.Item) {
	if item.Request != nil {
		t.RequestCount++
		return
	}
	t.KeyCount++
	t.DataSize += int64(len(item.Key) + len(item.Value))
}

// shardEntry describes the copy of one shard. A shard without keys and request IDs has no file and no checksum.
type shardEntry struct {
	// Version, Content and the periods are those of the adminpb.CopySummary.
	Version             uint64              `json:"version"`
	Content             adminpb.CopyContent `json:"content,omitempty"`
	OldestRequestPeriod uint32              `json:"oldest_request_period,omitempty"`
	NewestRequestPeriod uint32              `json:"newest_request_period,omitempty"`
	// The snapshots from FirstPartialEpoch to LastPartialEpoch may have only some parts of a reapplied transaction.
	FirstPartialEpoch base.Epoch `json:"first_partial_epoch,omitempty"`
	LastPartialEpoch  base.Epoch `json:"last_partial_epoch,omitempty"`
	// RequestOffset is the end of the last frame with a key, before any encryption.
	RequestOffset int64 `json:"request_offset,omitempty"`
	// KeyVersion is unused, but part of the checksum in format version 2.
	KeyVersion uint64 `json:"key_version,omitempty"`
	SHA256     string `json:"sha256,omitempty"`
	Totals
}

type manifest struct {
	Summary
	// Shards is indexed by shard.
	Shards []shardEntry `json:"shards"`
	// EarlierSnapshots are the tokens between BaseSnapshot and Snapshot, unless ScannedShardCount is positive.
	EarlierSnapshots []string `json:"earlier_snapshots,omitempty"`
	// PartialRewinds each concern at least one snapshot of this backup.
	PartialRewinds []partialRewind `json:"partial_rewinds,omitempty"`
	// HasMultiTagCommit is adminpb.CopySummary.HasMultiTagCommit of any shard.
	HasMultiTagCommit bool `json:"has_multi_tag_commit,omitempty"`
	// Revocations are those of the cluster at the end of the backup.
	Revocations *revocationList `json:"revocations,omitempty"`
	// Checksum is the result of computeChecksum.
	Checksum string `json:"checksum,omitempty"`

	// snapshots has the decoded EarlierSnapshots and Snapshot. It is empty in format version 1.
	snapshots []base.Snapshot
}

// computeChecksum returns the SHA-256 of the compact JSON encoding of m without its Checksum.
func (m *manifest) computeChecksum() (string, error) {
	content := *m
	content.Checksum = ""
	data, err := json.Marshal(content)
	return fmt.Sprintf("%x", sha256.Sum256(data)), err
}

// getSnapshot returns the zero value in format version 1.
func (m *manifest) getSnapshot() base.Snapshot {
	if len(m.snapshots) == 0 {
		return base.Snapshot{}
	}
	return m.snapshots[len(m.snapshots)-1]
}

func (m *manifest) computeTotals() (totals Totals) {
	for _, entry := range m.Shards {
		totals.add(entry.Totals)
	}
	return totals
}

func writeManifest(directory filestore.Directory, m *manifest) (err error) {
	if slices.ContainsFunc(m.Shards, func(entry shardEntry) bool { return entry.FirstPartialEpoch != 0 }) {
		m.FormatVersion = partialFormatVersion
	}
	if len(m.PartialRewinds) > 0 {
		m.FormatVersion = rewindFormatVersion
	}
	if m.IsEncrypted {
		m.FormatVersion = encryptedFormatVersion
	}
	if m.HasMultiTagCommit {
		m.FormatVersion = multiTagFormatVersion
	}
	if m.Revocations != nil {
		m.FormatVersion = revocationFormatVersion
	}
	m.Checksum, err = m.computeChecksum()
	if err != nil {
		return err
	}
	data, err := json.MarshalIndent(m, "", " ")
	if err != nil {
		return err
	}
	return directory.CommitFile(manifestName, append(data, '\n'))
}

func explainMissingManifest(directory filestore.Directory) error {
	switch names, err := directory.ListFiles(); {
	case err != nil:
		return err
	case slices.Contains(names, unfinishedName):
		return ErrUnfinished
	case slices.ContainsFunc(names, isBackupFileName):
		return fmt.Errorf("%w: %s is missing", ErrDamaged, manifestName)
	default:
		return fmt.Errorf("no backup is at this path (for the backups below it, write PATH/*): %w", fs.ErrNotExist)
	}
}

func readManifest(directory filestore.Directory) (*manifest, error) {
	data, err := filestore.ReadFile(directory, manifestName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, explainMissingManifest(directory)
	} else if err != nil {
		return nil, err
	}
	m := &manifest{}
	if err := json.Unmarshal(data, m); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, manifestName, err)
	}
	if m.FormatVersion < 1 || m.FormatVersion > revocationFormatVersion {
		return nil, fmt.Errorf("%s has format_version=%d; this program supports versions 1 to %d", manifestName, m.FormatVersion, revocationFormatVersion)
	}
	if m.ShardCount < 1 || len(m.Shards) != m.ShardCount || m.computeTotals() != m.Totals {
		return nil, fmt.Errorf("%w: the shards of %s do not add up to its totals", ErrDamaged, manifestName)
	}
	if m.FormatVersion == 1 && m.Checksum == "" {
		return m, nil
	}
	if checksum, err := m.computeChecksum(); err != nil || checksum != m.Checksum {
		return nil, fmt.Errorf("%w: %s has checksum=%s, expected %.64q", ErrDamaged, manifestName, checksum, m.Checksum)
	}
	for _, token := range slices.Concat(m.EarlierSnapshots, []string{m.Snapshot}) {
		snapshot, err := base.ParseSnapshot(token)
		if err != nil {
			return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, manifestName, err)
		}
		m.snapshots = append(m.snapshots, snapshot)
	}
	return m, nil
}
