package offline

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// Report describes a Store.
type Report struct {
	Path         string           `json:"path"`
	ClusterID    string           `json:"cluster_id"`
	Generation   base.Generation  `json:"generation"`
	NodeID       base.NodeID      `json:"node_id"`
	StoreSerial  base.StoreSerial `json:"disk_epoch"`
	StateID      base.StateID     `json:"state_id"`
	Fenced       bool             `json:"fenced"`
	LastSequence base.LogSequence `json:"last_log_sequence"`
	ArchiveSize  int64            `json:"archive_bytes"`
	Replicas     []ReplicaReport  `json:"replicas"`
}

// ReplicaReport describes one replica.
type ReplicaReport struct {
	Shard   base.ShardID `json:"shard"`
	Replica string       `json:"replica"`
	Term    base.Term    `json:"term"`
	// FlushedIndex is that of the applied state. CommitIndex is a lower bound: later entries may have committed.
	FlushedIndex base.LogIndex `json:"flushed_index"`
	CommitIndex  base.LogIndex `json:"commit_index"`
	LastIndex    base.LogIndex `json:"last_index"`
	ArchiveFirst base.LogIndex `json:"archive_first_index"`
	ArchiveLast  base.LogIndex `json:"archive_last_index"`
	// Members lists the latest configuration, with a learner in parentheses.
	Members []string `json:"members"`
	// IsLogOnly is set for a temporary third voter, which has no keys.
	IsLogOnly bool `json:"log_only,omitempty"`
	// Contents is set by InspectOptions.Verify.
	Contents *Contents `json:"contents,omitempty"`
	// Values is parallel to InspectOptions.Keys, or empty if the log cannot be applied.
	Values []ValueReport `json:"values,omitempty"`
	// Damage says why the replica could not be read completely.
	Damage string `json:"damage,omitempty"`
}

// Contents summarizes the keys of a replica at its LastIndex.
type Contents struct {
	KeyCount     int64  `json:"key_count"`
	DataSize     int64  `json:"data_bytes"`
	RequestCount int64  `json:"request_id_count"`
	Checksum     string `json:"checksum"`
}

// InspectOptions configures Store.Inspect.
type InspectOptions struct {
	// Shards limits the replicas. Empty means all.
	Shards []base.ShardID
	// Verify reads all keys and archived entries, so that damage anywhere in them is an error.
	Verify bool
	// Keys are read from each replica at its LastIndex.
	Keys [][]byte
	// VisitImage, if not nil, receives the state of each replica at its LastIndex.
	VisitImage func(base.ShardID, *kv.Image) error
}

// Inspect describes the store. It can be called once, instead of LoadGroup. It continues after a damaged replica,
// and then returns both the report and an error.
func (s *Store) Inspect(options InspectOptions) (*Report, error) {
	report := &Report{
		Path: s.name, ClusterID: fmt.Sprintf("%016x", s.Identity.ClusterID), Generation: s.Identity.Generation,
		NodeID: s.Identity.Store.GetNode(), StoreSerial: s.Identity.Store.GetStoreSerial(), StateID: s.Identity.StateID,
		Fenced: s.Identity.Fenced, LastSequence: s.lastSequence, Replicas: []ReplicaReport{},
	}
	if s.StateDamage != nil {
		return report, errors.Join(s.LogDamage, s.StateDamage)
	}
	failures := []error{s.LogDamage}
	for _, shard := range slices.Sorted(maps.Keys(s.logged)) {
		if len(options.Shards) > 0 && !slices.Contains(options.Shards, shard) {
			continue
		}
		state, _ := s.State.GetShardState(shard)
		replica, err := s.inspectReplica(state, options)
		if err != nil {
			replica.Damage = err.Error()
			failures = append(failures, fmt.Errorf("shard=%d: %w", shard, err))
		}
		if replica != nil {
			report.Replicas = append(report.Replicas, *replica)
			report.ArchiveSize += state.ArchiveSize
		}
	}
	return report, errors.Join(failures...)
}

// inspectReplica returns nil if the store has no replica of the shard. With an error, the report is partial.
func (s *Store) inspectReplica(state kv.ShardState, options InspectOptions) (*ReplicaReport, error) {
	logged := s.logged[state.Shard]
	replica := ReplicaReport{Shard: state.Shard, Replica: logged.ID.String(), Members: []string{}}
	if logged.ID != 0 && state.Applied.Index < logged.FlushedIndex {
		return &replica, fmt.Errorf("%w: the applied index is %d, but the write-ahead log requires %d",
			engine.ErrCorrupt, state.Applied.Index, logged.FlushedIndex)
	}
	group, err := s.LoadGroup(state.Shard)
	if err != nil {
		return &replica, err
	} else if group == nil {
		return nil, nil
	}
	replica = describeReplica(state, group)
	if options.Verify || len(options.Keys) > 0 || options.VisitImage != nil || state.Fault != kv.FaultNone {
		replica.Contents, err = s.readContents(state, group, options, &replica)
	}
	return &replica, err
}

func describeReplica(state kv.ShardState, group *raft.Group) ReplicaReport {
	replica := ReplicaReport{
		Shard: state.Shard, Replica: group.GetID().String(), Term: group.GetTerm(),
		FlushedIndex: state.Applied.Index, CommitIndex: group.GetCommitIndex(), LastIndex: group.GetLastID().Index,
		ArchiveFirst: state.ArchiveFirst, ArchiveLast: state.ArchiveLast, Members: []string{}, IsLogOnly: group.IsLogOnly(),
	}
	for _, member := range group.GetConfig().Members {
		name := member.ID.String()
		if member.LogOnly {
			name += ":log-only"
		}
		if member.IsLearner() {
			name = "(" + name + ")"
		}
		replica.Members = append(replica.Members, name)
	}
	return replica
}

// readContents applies the whole log in memory, because the commit index on disk lags, and reads the result. It
// sets the Values of replica.
func (s *Store) readContents(
	state kv.ShardState, group *raft.Group, options InspectOptions, replica *ReplicaReport,
) (*Contents, error) {
	batch := s.State.NewBatch()
	if err := batch.Apply(state.Shard, group.GetEntries(state.Applied.Index+1, group.GetLastID().Index, math.MaxInt), nil); err != nil {
		return nil, err
	}
	if err := batch.Commit(); err != nil {
		return nil, err
	}
	image, err := s.State.OpenImage(state.Shard)
	if err != nil {
		return nil, err
	}
	defer image.Close()
	replica.Values = readValues(image, options.Keys)
	if options.VisitImage != nil {
		err = options.VisitImage(state.Shard, image)
	}
	if err != nil || !options.Verify {
		return nil, err
	}
	const readSize = 1 << 20
	for next := state.ArchiveFirst; next != 0 && next <= state.ArchiveLast; {
		_, entries, err := s.State.ReadArchive(state.Shard, next, readSize)
		if err != nil {
			return nil, err
		} else if len(entries) == 0 {
			return nil, fmt.Errorf("%w: archived index=%d is missing", engine.ErrCorrupt, next)
		}
		next += base.LogIndex(len(entries))
	}
	if found := s.State.FindUnreadableAuxiliaryRecords(state.Shard, nil); found != (kv.AuxiliaryDamage{}) {
		return nil, fmt.Errorf("%w: unreadable history=%t, unreadable archive=%t", engine.ErrCorrupt, found.IncludesHistory, found.IncludesArchive)
	}
	checksum, err := image.ComputeChecksum()
	if err != nil {
		return nil, err
	}
	return &Contents{checksum.KeyCount, checksum.DataSize, checksum.RequestCount, fmt.Sprintf("%016x", checksum.Hash)}, nil
}
