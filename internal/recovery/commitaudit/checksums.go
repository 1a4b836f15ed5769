package commitaudit

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// Checksums has, by commit epoch, the hashes of the parts that homes have listed minus those of the parts that shards have written.
type Checksums map[base.Epoch]uint64

func hashPart(attempt transaction.AttemptID, shard base.ShardID) uint64 {
	var buffer [32]byte
	return xxhash.Sum64(codec.AppendUvarint(attempt.AppendTo(buffer[:0]), shard))
}

// AddCommit adds a part that shard has written.
func (c Checksums) AddCommit(shard base.ShardID, commit *transaction.Commit) {
	attempt, sum := commit.Intent.Attempt, c[commit.CommitEpoch]
	if shard != attempt.Home {
		sum -= hashPart(attempt, shard)
	}
	for _, participant := range commit.Intent.Participants {
		sum += hashPart(attempt, participant)
	}
	c[commit.CommitEpoch] = sum
}

// ListUnbalancedEpochs returns, sorted, the commit epochs from first on whose checksum is not zero.
func (c Checksums) ListUnbalancedEpochs(first base.Epoch) []base.Epoch {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c)), func(epoch base.Epoch) bool { return epoch < first || c[epoch] == 0 })
}
