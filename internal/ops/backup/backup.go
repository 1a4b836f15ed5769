package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/puvela/twinkv/internal/ops/agefile"
	"github.com/puvela/twinkv/internal/ops/filestore"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// Backup is a directory with a valid manifest.
type Backup struct {
	// path names directory in errors.
	path      string
	directory filestore.Directory
	// identities decrypt the shard files.
	identities agefile.Identities
	*manifest
}

// Open reads the manifest of directory. It takes ownership of directory, and the caller closes the result.
func Open(directory filestore.Directory, identities agefile.Identities) (*Backup, error) {
	path := directory.GetPath()
	m, err := readManifest(directory)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), directory.Close())
	}
	return &Backup{path: path, directory: directory, identities: identities, manifest: m}, nil
}

// GetPath returns that of the directory.
func (b *Backup) GetPath() string { return b.path }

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
	if _, err := readSourceVersion(whole.backups[0].directory, whole.getNewest().ClusterID); err != nil {
		return nil, err
	}
	branches := slices.DeleteFunc(slices.Clone(backups), func(backup *Backup) bool { return slices.Contains(whole.backups, backup) })
	partialErrors := make([]error, whole.getNewest().ShardCount)
	_, err = options.runShards(ctx, "verified", whole.getNewest().ShardCount, func(ctx context.Context, shard int) (Totals, error) {
		if err := whole.checkRewinds(shard, nil); errors.Is(err, ErrPartialTransactions) {
			partialErrors[shard] = err
		} else if err != nil {
			return Totals{}, err
		}
		if err := checkStoredFiles(branches, shard); err != nil {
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
	return &whole.getNewest().Summary, cmp.Or(err, cmp.Or(partialErrors...), whole.getNewest().checkWholeSnapshot(whole.snapshot.Epoch))
}

// iterateItems yields the items of a shard, and then an error if its file differs from the manifest.
func (b *Backup) iterateItems(shard int) iter.Seq2[*adminpb.Item, error] {
	return b.iterateFile(shard, shardFile.readItems)
}

// iterateRequests is iterateItems for the request IDs. It does not compare the checksum of the file.
func (b *Backup) iterateRequests(shard int) iter.Seq2[*adminpb.Item, error] {
	return b.iterateFile(shard, shardFile.readRequests)
}

func (b *Backup) iterateFile(shard int, readFile func(shardFile, func(*adminpb.Item) bool) error) iter.Seq2[*adminpb.Item, error] {
	return func(yield func(*adminpb.Item, error) bool) {
		visit := func(item *adminpb.Item) bool { return yield(item, nil) }
		if err := b.useFile(shard, func(file shardFile) error { return readFile(file, visit) }); err != nil {
			yield(nil, err)
		}
	}
}

// useFile calls use if shard has a file. Any error that the key or the storage does not explain means ErrDamaged.
func (b *Backup) useFile(shard int, use func(shardFile) error) error {
	file := shardFile{b.directory, makeShardFileName(shard, b.IsEncrypted), b.Shards[shard], b.IsEncrypted, b.identities}
	if !file.expected.hasFile() {
		return nil
	}
	switch err := use(file); {
	case err == nil || errors.Is(err, filestore.ErrUnavailable):
		return err
	case errors.Is(err, agefile.ErrWrongKey):
		return fmt.Errorf("%s: %s: %w", b.path, file.name, err)
	default:
		return fmt.Errorf("%s: %w: %s: %w", b.path, ErrDamaged, file.name, err)
	}
}

// VerifyChecksums is the part of Verify that needs no identity: backups form a chain, each file has its checksum, and the
// manifest shows no split change.
func VerifyChecksums(ctx context.Context, backups []*Backup, options Options) (*Summary, error) {
	whole, err := makeChain(backups)
	if err != nil {
		return nil, err
	}
	newest := whole.getNewest()
	_, err = options.runShards(ctx, "verified", newest.ShardCount, func(_ context.Context, shard int) (Totals, error) {
		return newest.Shards[shard].Totals, checkStoredFiles(backups, shard)
	})
	return &newest.Summary, cmp.Or(err, newest.checkWholeSnapshot(whole.snapshot.Epoch))
}

// checkStoredFiles compares the file of shard in each of backups with its checksum.
func checkStoredFiles(backups []*Backup, shard int) error {
	for _, backup := range backups {
		if err := backup.useFile(shard, shardFile.checkStoredBytes); err != nil {
			return err
		}
	}
	return nil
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
