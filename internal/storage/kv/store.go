package kv

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

const (
	// FormatVersion is the version of all records, and of image chunks. Every record of version 1 is also
	// valid in version 2, which added epochs and history.
	FormatVersion = 2
	// DefaultDeduplicationWindow is the default of Options.DeduplicationWindow.
	DefaultDeduplicationWindow = 10 * time.Minute
	// DefaultFilterMemorySize holds the filters of about 40 million request IDs.
	DefaultFilterMemorySize = 128 << 20
)

// ErrCorrupt reports damage in the applied state.
var ErrCorrupt = engine.ErrCorrupt

// ErrEffectUnknown reports an entry whose outcome the store does not hold.
var ErrEffectUnknown = errors.New("effect of entry is unknown")

// ErrShardNotFound reports a shard that was never created, or was deleted.
var ErrShardNotFound = errors.New("shard not found")

// Options configures a Store. The zero value is valid.
type Options struct {
	// DeduplicationWindow must be the same on every node of a cluster, because results depend on it. It is
	// fixed when the store is created. Zero means the stored value, or the default for a new store.
	DeduplicationWindow time.Duration
	// FilterMemorySize limits the filters that avoid an engine lookup for a new request ID, which need
	// about 3 bytes per remembered ID. It affects only speed. The default is DefaultFilterMemorySize.
	FilterMemorySize int64
	// PartialEntries each fail with ErrCorrupt once.
	PartialEntries PartialEntries
}

// Store is the applied state of all shards of one node.
type Store struct {
	engine        engine.Engine
	windowSeconds uint32
	filterBudget  filterBudget
	damage        damageSet
	// hasVersion3 to hasVersion6 are set once the cluster version allows the formats of that version.
	hasVersion3, hasVersion4, hasVersion5, hasVersion6 atomic.Bool
	// partialEntries has a flag for each of Options.PartialEntries, which its refusal sets.
	partialEntries map[entryPosition]*atomic.Bool
	// isFeedEnabled is the last argument of SetFeedEnabled.
	isFeedEnabled atomic.Bool
	// mayNeedExpiry is set once the record of any shard needs PollExpiry.
	mayNeedExpiry atomic.Bool
	// lastCommandEpoch is the highest lastChangeEpoch that a Batch has committed.
	lastCommandEpoch atomic.Uint64
	// archiveReadSize is the next result of TakeArchiveReadSize.
	archiveReadSize atomic.Int64

	shardTable
}

// Open loads the store in engine, or creates it. The caller keeps ownership of engine.
func Open(database engine.Engine, options Options) (*Store, error) {
	if window := options.DeduplicationWindow; window != 0 && (window < time.Second || window > 24*time.Hour) {
		return nil, fmt.Errorf("DeduplicationWindow=%s: must be from 1s to 24h", window)
	}
	windowSeconds, err := loadWindow(database, options.DeduplicationWindow)
	if err != nil {
		return nil, err
	}
	s := &Store{engine: database, windowSeconds: windowSeconds, damage: damageSet{shards: map[base.ShardID]bool{}}}
	s.partialEntries = options.PartialEntries.makeRefusalFlags()
	s.filterBudget.remainingSize.Store(cmp.Or(options.FilterMemorySize, DefaultFilterMemorySize))
	prefix := []byte{byte(schema.KindShard)}
	err = engine.ScanValues(database, prefix, schema.MakePrefixEnd(prefix), func(key, value []byte) (bool, error) {
		if len(key) != schema.ShardPrefixSize {
			return false, schema.MakeRecordError(key)
		}
		record, err := decodeShardRecord(base.ShardID(binary.BigEndian.Uint32(key[1:])), value)
		if err != nil {
			return false, schema.MakeRecordError(key)
		}
		handle := s.getHandle(record.Shard)
		handle.shardRecord = record
		handle.PublishChange()
		handle.resetFilters(&s.filterBudget)
		s.observeExpiryClock(&record.clock)
		if record.Fault != FaultNone {
			s.damage.shards[record.Shard] = true
		}
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	writes := database.NewWriteBatch()
	s.writeMetadata(writes)
	if err := discardIncompleteInstalls(database, writes); err != nil {
		return nil, err
	}
	return s, writes.Commit()
}

func (s *Store) writeMetadata(writes engine.Writer) {
	writes.Set([]byte{byte(schema.KindMetadata)}, codec.AppendUvarint([]byte{FormatVersion}, s.windowSeconds), nil)
}

// loadWindow returns the deduplication window in seconds. It follows FormatVersion in the schema.KindMetadata record.
func loadWindow(database engine.Engine, window time.Duration) (uint32, error) {
	key := []byte{byte(schema.KindMetadata)}
	data, found, err := database.Get(key, nil)
	if err != nil {
		return 0, err
	}
	if !found {
		return uint32(cmp.Or(window, DefaultDeduplicationWindow) / time.Second), engine.ScanValues(database, []byte{0}, []byte{0xff}, func(_, _ []byte) (bool, error) {
			return false, fmt.Errorf("%w: the format record is missing", engine.ErrCorrupt)
		})
	}
	reader := codec.MakeReader(data)
	if version := reader.ReadUvarint(); version < 1 || version > FormatVersion {
		return 0, fmt.Errorf("applied state has format version %d; this program supports versions 1 to %d", version, FormatVersion)
	}
	windowSeconds := uint32(reader.ReadUvarint())
	if reader.Finish() != nil {
		return 0, schema.MakeRecordError(key)
	}
	if window != 0 && uint32(window/time.Second) != windowSeconds {
		return 0, fmt.Errorf("DeduplicationWindow=%s: the store was created with %ds", window, windowSeconds)
	}
	return windowSeconds, nil
}

// Flush makes every batch that was committed before the call durable. It is safe on any goroutine.
func (s *Store) Flush() error { return s.engine.Flush() }

// LoadShards returns the state of every shard, in order. It is safe on any goroutine.
func (s *Store) LoadShards() ([]ShardState, error) {
	var states []ShardState
	for shard := range base.ShardID(len(s.getHandles())) {
		if state, exists := s.GetShardState(shard); exists {
			states = append(states, state)
		}
	}
	return states, nil
}

// GetShardState returns the committed state of shard, from memory. It is safe on any goroutine.
func (s *Store) GetShardState(shard base.ShardID) (ShardState, bool) {
	record := s.getCommitted(shard)
	return record.ShardState, record.exists
}

// GetAppliedIndex returns ShardState.Applied.Index of shard, or zero if it does not exist. It takes no lock.
func (s *Store) GetAppliedIndex(shard base.ShardID) base.LogIndex {
	if handle := s.findHandle(shard); handle != nil {
		return base.LogIndex(handle.committedIndex.Load())
	}
	return 0
}

func (s *Store) findRecord(shard base.ShardID) (shardRecord, error) {
	record := s.getCommitted(shard)
	return record, record.checkExists()
}

func (r *shardRecord) checkExists() error {
	if !r.exists {
		return fmt.Errorf("%w: shard=%d", ErrShardNotFound, r.Shard)
	}
	return nil
}
