// Package offline reads the files of a stopped storage node. It never changes them.
package offline

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/raftlog"
	"github.com/puvela/twinkv/internal/storage/statedir"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// Source is the store of one stopped storage node.
type Source struct {
	Name string
	// IsRolledBack is set if the node has quarantined the store for that reason.
	IsRolledBack bool
	// LastIndexes hides the later entries of these shards. No index may be below its replica's commit index.
	LastIndexes map[base.ShardID]base.LogIndex
	// Open returns its write-ahead log and its read-only applied state, and the function that closes both.
	// If only the state cannot be opened, it returns the log and that function with the error.
	Open func() (log disk.FS, state engine.Engine, closeAll func(), err error)
}

// FindSources returns every storage node's store below the directories, current or quarantined.
func FindSources(directories []string) ([]Source, error) {
	var sources []Source
	for _, root := range directories {
		// The separator makes the walk follow a root that is a symbolic link.
		err := filepath.WalkDir(root+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.IsDir() {
				return err
			}
			for _, name := range []string{datadir.LogDirectory, datadir.StateDirectory} {
				if isFound, err := isDirectory(path, name); !isFound {
					return err
				}
			}
			sources = append(sources, makeSource(path))
			return fs.SkipDir
		})
		if err != nil {
			return nil, err
		}
	}
	return sources, nil
}

func makeSource(path string) Source {
	isRolledBack, err := datadir.IsMarkedRolledBack(path)
	if err != nil {
		return MakeUnreadableSource(filepath.Clean(path), err)
	}
	return Source{
		Name: filepath.Clean(path), IsRolledBack: isRolledBack,
		Open: func() (disk.FS, engine.Engine, func(), error) { return openFiles(path) },
	}
}

// MakeUnreadableSource returns a Source whose Open fails with cause.
func MakeUnreadableSource(name string, cause error) Source {
	if errors.Is(cause, syscall.EIO) {
		cause = fmt.Errorf("%w: %w", disk.ErrReadFailed, cause)
	}
	return Source{Name: name, Open: func() (disk.FS, engine.Engine, func(), error) { return nil, nil, nil, cause }}
}

func isDirectory(parent, name string) (bool, error) {
	info, err := os.Stat(filepath.Join(parent, name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && info.IsDir(), err
}

func openFiles(path string) (disk.FS, engine.Engine, func(), error) {
	directory, err := disk.OpenDirectoryReadOnly(filepath.Join(path, datadir.LogDirectory))
	if err != nil {
		return nil, nil, nil, err
	}
	database, err := statedir.OpenEngine(path, directory, engine.Options{ReadOnly: true})
	if err != nil {
		return directory, nil, func() { _ = directory.Close() }, err
	}
	return directory, database, func() { _, _ = database.Close(), directory.Close() }, nil
}

// Store is a Source in memory. Its changes never reach the files.
type Store struct {
	Identity raftlog.Identity
	// ClusterVersion is the highest of the write-ahead log.
	ClusterVersion version.Version
	// Witnesses has what the node last saved about the disk of each peer.
	Witnesses map[base.NodeID]base.Witness
	// A read of State that meets damage fails with kv.ErrCorrupt. All other keys and shards stay readable.
	State *kv.Store
	// LogDamage is nil if the write-ahead log is intact.
	LogDamage error
	// StateDamage is nil if the applied state has been opened. Otherwise State has only log-only replicas, whose
	// configuration has no members until an entry changes it.
	StateDamage error

	name         string
	closeFiles   func()
	lastSequence base.LogSequence
	logged       map[base.ShardID]*raftlog.Replica
}

// VisitStore opens source for the duration of visit. If the write-ahead log is damaged, the Store has its applied state
// and the batches before the damage, so it may lack the latest entries of any shard, and its LogDamage is set.
func VisitStore(source Source, visit func(*Store) error) error {
	store, err := OpenStore(source)
	if err != nil {
		return err
	}
	defer store.Close()
	return visit(store)
}

// OpenStore returns a Store on which the caller must call Close.
func OpenStore(source Source) (*Store, error) {
	directory, database, closeAll, err := source.Open()
	if directory == nil {
		return nil, err
	}
	store := &Store{name: source.Name, closeFiles: closeAll, StateDamage: err}
	if err := store.loadFiles(directory, database); err != nil {
		closeAll()
		return nil, err
	}
	store.truncateLogs(source.LastIndexes)
	return store, nil
}

func (s *Store) loadFiles(directory disk.FS, database engine.Engine) (err error) {
	contents := raftlog.NewContents()
	s.logged, s.Witnesses = contents.Replicas, contents.Witnesses
	switch log, err := wal.Open(directory, wal.Options{ReadOnly: true}, contents.ReplayBatch); {
	case err == nil:
		defer log.Close()
		s.lastSequence = log.GetLastSequence()
		if s.lastSequence == 0 {
			return s.StateDamage // The node never wrote to it, so it belongs to no cluster.
		}
	case errors.Is(err, wal.ErrCorrupt):
		s.LogDamage = fmt.Errorf("the latest entries may be missing: %w", err)
	default:
		return fmt.Errorf("open the write-ahead log: %w", err)
	}
	s.ClusterVersion = contents.Version
	s.Identity, err = raftlog.DecodeIdentity(contents.Records)
	if err != nil {
		return errors.Join(s.LogDamage, s.StateDamage, err)
	}
	if s.StateDamage == nil {
		s.State, s.StateDamage = kv.Open(database, kv.Options{})
	}
	if s.StateDamage != nil {
		s.StateDamage = fmt.Errorf("only the write-ahead log is readable: open the applied state: %w", s.StateDamage)
		return s.createLogOnlyState()
	}
	s.State.RaiseVersion(contents.Version)
	if s.LogDamage != nil {
		return s.adoptAppliedState()
	}
	return nil
}

// Close releases the files of a result of OpenStore.
func (s *Store) Close() { s.closeFiles() }

// GetLastSequence returns that of the last batch of an intact write-ahead log.
func (s *Store) GetLastSequence() base.LogSequence { return s.lastSequence }

// ListShards returns, in ascending order, the shards for which LoadGroup may return a log.
func (s *Store) ListShards() []base.ShardID { return slices.Sorted(maps.Keys(s.logged)) }

// ComputeLogEndBound returns, from the write-ahead log alone, an ID that is not behind the last entry of the replica.
// shard must be in ListShards.
func (s *Store) ComputeLogEndBound(shard base.ShardID) raft.EntryID {
	logged := s.logged[shard]
	last := logged.Previous
	if len(logged.Entries) > 0 {
		last = logged.Entries[len(logged.Entries)-1].GetID()
	}
	if index := max(logged.HardState.Commit, logged.FlushedIndex); index > last.Index {
		return raft.EntryID{Index: index, Term: logged.HardState.Term}
	}
	return last
}

// LoadGroup returns the log of shard as the node would recover it, or nil if it has none. It can be
// called once for each shard, and the group accepts no input.
func (s *Store) LoadGroup(shard base.ShardID) (*raft.Group, error) {
	logged := s.logged[shard]
	if !logged.OwnsAppliedState() { // State is nil if the write-ahead log is empty.
		return nil, nil
	}
	state, exists := s.State.GetShardState(shard)
	if !exists {
		return nil, nil
	}
	logged.SetApplied(state.Applied)
	if err := logged.Validate(); err != nil {
		return nil, fmt.Errorf("shard=%d: %w", shard, err)
	}
	return raft.NewGroup(logged.ID, nil, logged.InitialState), nil
}

// LoadReplica is LoadGroup for a salvage. It fails if the store has no replica of shard.
func (s *Store) LoadReplica(shard base.ShardID) (kv.StoppedReplica, error) {
	group, err := s.LoadGroup(shard)
	if group == nil {
		return kv.StoppedReplica{}, errors.Join(fmt.Errorf("store %s has no replica of shard=%d", s.name, shard), err)
	}
	replica := kv.StoppedReplica{Store: s.State, CommitIndex: group.GetCommitIndex()}
	replica.Previous.Index = group.GetFirstIndex() - 1
	replica.Previous.Term, _ = group.GetEntryTerm(replica.Previous.Index)
	replica.Entries = group.GetEntries(group.GetFirstIndex(), group.GetLastID().Index, math.MaxInt)
	return replica, s.StateDamage
}

// ListUnappliedEntries returns the entries that ApplyWholeLog applies.
func ListUnappliedEntries(group *raft.Group) []raft.Entry {
	return group.GetEntries(group.GetAppliedMeta().Index+1, group.GetLastID().Index, math.MaxInt)
}

// ApplyWholeLog applies the entries of a group from Store.LoadGroup, including those above the commit index, which
// on disk is only a lower bound.
func ApplyWholeLog(state *kv.Store, shard base.ShardID, group *raft.Group) error {
	unapplied := ListUnappliedEntries(group)
	if len(unapplied) == 0 {
		return nil
	}
	batch := state.NewBatch()
	return errors.Join(batch.Apply(shard, unapplied, nil), batch.Commit())
}
