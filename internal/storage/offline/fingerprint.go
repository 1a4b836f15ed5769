package offline

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// Fingerprint tells the copies of one store apart. Its high half is the store ID, and its low half a hash of the last
// entry of each log. A restart or a checkpoint does not change it.
type Fingerprint uint64

// MakeFingerprint returns the Fingerprint of store without any log.
func MakeFingerprint(store base.StoreID) Fingerprint { return Fingerprint(store) << 32 }

// GetStore returns the store of which f identifies a copy.
func (f Fingerprint) GetStore() base.StoreID { return base.StoreID(f >> 32) }

// AddLog adds the log of shard, which ends with last. The order of the calls does not matter.
func (f *Fingerprint) AddLog(shard base.ShardID, last raft.EntryID) {
	if last.Index != 0 {
		*f ^= Fingerprint(uint32(xxhash.Sum64(codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(nil, shard), last.Term), last.Index))))
	}
}

// IsOtherCopy reports whether fingerprints has the store of f, but only with other logs.
func (f Fingerprint) IsOtherCopy(fingerprints []uint64) bool {
	hasSameStore := func(other uint64) bool { return Fingerprint(other).GetStore() == f.GetStore() }
	return slices.ContainsFunc(fingerprints, hasSameStore) && !slices.Contains(fingerprints, uint64(f))
}

// ReadFingerprint returns that of the store at path. It omits unreadable logs.
func ReadFingerprint(path string) (fingerprint Fingerprint, err error) {
	err = VisitStore(makeSource(path), func(store *Store) error {
		fingerprint = MakeFingerprint(store.Identity.Store)
		for _, shard := range store.ListShards() {
			if group, _ := store.LoadGroup(shard); group != nil {
				fingerprint.AddLog(shard, group.GetLastID())
			}
		}
		return nil
	})
	return fingerprint, err
}
