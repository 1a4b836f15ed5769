// Package backup copies the keys and request IDs of a running cluster into a directory, and from there into any cluster.
//
// The copy of each shard is its state at one log index, so no transaction is split, and it holds every
// write acknowledged before the backup started. Different shards are copied at different times. A directory
// with a manifest is complete and durable. Restore checks every file before its first write.
package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/puvela/twinkv/internal/storage/disk"
)

const (
	// FormatVersion is the version of the manifest and of the shard files. Version 1 has no request IDs and no
	// shardEntry.Version.
	FormatVersion = 2
	manifestName  = "manifest.json"
)

// ErrDamaged reports a backup that is incomplete, or differs from its checksums.
var ErrDamaged = errors.New("backup is incomplete or damaged")

// Summary describes a backup.
type Summary struct {
	FormatVersion int       `json:"format_version"`
	ClusterID     string    `json:"cluster_id"`
	Generation    uint32    `json:"generation"`
	StartedAt     time.Time `json:"started_at"`
	FinishedAt    time.Time `json:"finished_at"`
	ShardCount    int       `json:"shard_count"`
	Totals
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

// shardEntry describes the copy of one shard. A shard without keys and request IDs has no file and no checksum.
type shardEntry struct {
	Index uint64 `json:"index"`
	// Version is that of the entry at Index.
	Version uint64 `json:"version"`
	SHA256  string `json:"sha256,omitempty"`
	Totals
}

type manifest struct {
	Summary
	// Shards is indexed by shard.
	Shards []shardEntry `json:"shards"`
}

func (m *manifest) computeTotals() (totals Totals) {
	for _, entry := range m.Shards {
		totals.add(entry.Totals)
	}
	return totals
}

func writeManifest(directory disk.FS, m *manifest) error {
	data, err := json.MarshalIndent(m, "", " ")
	if err != nil {
		return err
	}
	// The shard files must be durable before a manifest that lists them.
	if err := directory.SyncDirectory(); err != nil {
		return err
	}
	return disk.ReplaceFile(directory, manifestName, append(data, '\n'))
}

func readManifest(directory disk.FS) (*manifest, error) {
	data, err := disk.ReadFile(directory, manifestName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s is missing", ErrDamaged, manifestName)
	} else if err != nil {
		return nil, err
	}
	m := &manifest{}
	if err := json.Unmarshal(data, m); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, manifestName, err)
	}
	if m.FormatVersion < 1 || m.FormatVersion > FormatVersion {
		return nil, fmt.Errorf("%s has format_version=%d; this program supports versions 1 to %d", manifestName, m.FormatVersion, FormatVersion)
	}
	if m.ShardCount < 1 || len(m.Shards) != m.ShardCount || m.computeTotals() != m.Totals {
		return nil, fmt.Errorf("%w: the shards of %s do not add up to its totals", ErrDamaged, manifestName)
	}
	return m, nil
}
