package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// A backup is restorable if it and its bases pass CheckFiles, and its snapshot passes checkWholeSnapshot. Both need no identity
// and read no shard file. A restore, Verify and a prune also read the files that they rely on.

// CheckFiles fails with ErrDamaged if a file that the manifest names is absent.
func (b *Backup) CheckFiles() error {
	names, err := b.directory.ListFiles()
	if err != nil {
		return err
	}
	for shard, entry := range b.Shards {
		name := makeShardFileName(shard, b.IsEncrypted)
		if _, isFound := slices.BinarySearch(names, name); entry.hasFile() && !isFound {
			return fmt.Errorf("%s: %w: %s is missing", b.path, ErrDamaged, name)
		}
	}
	return nil
}

func (e *shardEntry) hasFile() bool { return e.KeyCount > 0 || e.RequestCount > 0 }

// checkWholeSnapshot fails with ErrPartialTransactions if the manifest shows that the snapshot with epoch splits a change.
func (m *manifest) checkWholeSnapshot(epoch base.Epoch) error {
	for shard := range m.Shards {
		if err := m.checkWholeReapplications(shard, epoch); err != nil {
			return err
		}
	}
	return checkPartialRewinds(m.PartialRewinds, epoch, nil)
}

// checkWholeReapplications takes the epoch zero for a backup of format version 1.
func (m *manifest) checkWholeReapplications(shard int, epoch base.Epoch) error {
	if entry := &m.Shards[shard]; epoch != 0 && entry.FirstPartialEpoch <= epoch && epoch <= entry.LastPartialEpoch {
		return fmt.Errorf("%w: the snapshot has an unfinished `dr reconcile apply` in shard=%d", ErrPartialTransactions, shard)
	}
	return nil
}

// VerifyListing reads the backup of listing and its bases, which are among listings. It is Verify, or VerifyChecksums if one is encrypted.
func VerifyListing(ctx context.Context, listings []Listing, listing Listing, options Options) error {
	var backups []*Backup
	defer func() { CloseAll(backups) }()
	verify := Verify
	for {
		backup, err := OpenPath(ctx, listing.Path, nil)
		if err != nil {
			return err
		}
		backups = append(backups, backup)
		if backup.IsEncrypted {
			verify = VerifyChecksums
		}
		index := slices.IndexFunc(listings, func(other Listing) bool { return other.Path == listing.BasePath })
		if index < 0 {
			_, err := verify(ctx, backups, options)
			return err
		}
		listing = listings[index]
	}
}
