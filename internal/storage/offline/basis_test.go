package offline_test

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// countBasisKeys returns the number of readable keys of shard.
func countBasisKeys(basis *offline.Basis, shard base.ShardID, recoveryNumber uint32) (keyCount int64) {
	basis.VisitShard(shard, recoveryNumber, func(image *kv.Image) {
		if image != nil {
			checksum, _ := image.ComputeChecksum()
			keyCount = checksum.KeyCount
		}
	})
	return keyCount
}

func TestBasisReadsReleasedStoreUntilItIsDeleted(t *testing.T) {
	path := extractFixture(t, "testdata/store-v1.zip")
	sources, err := offline.FindSources([]string{path})
	require.NoError(t, err)
	basis := offline.NewBasis(sources, slog.New(slog.DiscardHandler))
	defer basis.CloseStores()
	keyCount := countBasisKeys(basis, 0, base.RecoveriesPerGeneration)
	require.Positive(t, keyCount)
	require.Equal(t, keyCount, countBasisKeys(basis, 0, base.RecoveriesPerGeneration))
	require.Zero(t, countBasisKeys(basis, 0, 0), "no forced recovery separates the copies")
	require.NoError(t, offline.VisitStore(sources[0], func(*offline.Store) error { return nil }), "a second reader")

	basis.CloseStores()
	require.Zero(t, countBasisKeys(basis, fixtureShardCount, base.RecoveriesPerGeneration))
	require.NoError(t, os.RemoveAll(path))
	require.LessOrEqual(t, countBasisKeys(basis, 0, base.RecoveriesPerGeneration), keyCount, "the open store must not hang")
	basis.CloseStores()
	require.Zero(t, countBasisKeys(basis, 0, base.RecoveriesPerGeneration))
}
