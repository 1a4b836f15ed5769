package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// Backup is a directory with a valid manifest.
type Backup struct {
	// path names directory in errors.
	path      string
	directory disk.FS
	*manifest
}

// Open reads the manifest of directory. It takes ownership of directory, and the caller closes the result.
func Open(path string, directory disk.FS) (*Backup, error) {
	m, err := readManifest(directory)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), directory.Close())
	}
	return &Backup{path: path, directory: directory, manifest: m}, nil
}

// Close closes the directory.
func (b *Backup) Close() error { return b.directory.Close() }

// Verify makes every check of Restore that needs no cluster, for a full backup and its incremental backups. It returns
// the summary of the newest. It returns ErrPartialTransactions only if all files are intact.
func Verify(ctx context.Context, backups []*Backup, options Options) (*Summary, error) {
	whole, err := makeChain(backups)
	if err != nil {
		return nil, err
	}
	if _, err := computeFloorTerm(whole.getNewest().manifest, 0); err != nil {
		return nil, err
	}
	if _, err := readSourceVersion(whole.backups[0].path, whole.getNewest().ClusterID); err != nil {
		return nil, err
	}
	partialErrors := make([]error, whole.getNewest().ShardCount)
	_, err = options.runShards(ctx, "verified", whole.getNewest().ShardCount, func(ctx context.Context, shard int) (Totals, error) {
		if err := whole.checkRewinds(shard, nil); errors.Is(err, ErrPartialTransactions) {
			partialErrors[shard] = err
		} else if err != nil {
			return Totals{}, err
		}
		// A whole copy of the shard hides the earlier files from the newest snapshot, but not from earlier ones.
		for backups := whole.backups; len(backups) > 0; {
			part := &chain{backups: backups, snapshot: backups[len(backups)-1].getSnapshot()}
			if _, err := part.visitKeys(shard, nil, func(*adminpb.Item) error { return ctx.Err() }); err != nil {
				return Totals{}, err
			}
			backups = backups[:len(backups)-len(part.listLayers(shard))]
		}
		return whole.getNewest().Shards[shard].Totals, nil
	})
	return &whole.getNewest().Summary, cmp.Or(err, cmp.Or(partialErrors...), checkPartialRewinds(whole.getNewest().PartialRewinds, whole.snapshot.Epoch, nil))
}

// iterateItems yields the items of a shard, and then an error if its file differs from the manifest.
func (b *Backup) iterateItems(shard int) iter.Seq2[*adminpb.Item, error] {
	return b.iterateFile(shard, readShardFile)
}

// iterateRequests is iterateItems for the request IDs. It does not compare the checksum of the file.
func (b *Backup) iterateRequests(shard int) iter.Seq2[*adminpb.Item, error] {
	return b.iterateFile(shard, readShardRequests)
}

func (b *Backup) iterateFile(
	shard int, readFile func(disk.FS, string, shardEntry, func(*adminpb.Item) bool) error,
) iter.Seq2[*adminpb.Item, error] {
	return func(yield func(*adminpb.Item, error) bool) {
		expected, name := b.Shards[shard], makeShardFileName(shard)
		if expected.KeyCount == 0 && expected.RequestCount == 0 {
			return
		}
		err := readFile(b.directory, name, expected, func(item *adminpb.Item) bool { return yield(item, nil) })
		if err != nil {
			yield(nil, fmt.Errorf("%s: %w: %s: %w", b.path, ErrDamaged, name, err))
		}
	}
}

// checkSuccessor fails unless an incremental backup of next's cluster and generation can continue b.
func (b *Backup) checkSuccessor(next *Summary) error {
	if b.getSnapshot().IsZero() {
		return fmt.Errorf("%w: %s has format_version=%d, which is not a snapshot", ErrBrokenChain, b.path, b.FormatVersion)
	}
	if b.ClusterID != next.ClusterID || b.Generation != next.Generation || b.ShardCount != next.ShardCount {
		return fmt.Errorf("%w: %s is of cluster=%.16s in generation=%d, expected cluster=%.16s in generation=%d",
			ErrBrokenChain, b.path, b.ClusterID, b.Generation, next.ClusterID, next.Generation)
	}
	return nil
}
