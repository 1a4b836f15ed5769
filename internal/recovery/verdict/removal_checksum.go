package verdict

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// HashRemovedShard returns the summand of twinkvv1.Removal.Checksum for a shard whose last removed version is last.
func HashRemovedShard(shard uint32, last uint64) uint64 {
	return xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, shard), last))
}

// ComputeRemovalChecksum returns twinkvv1.Removal.Checksum for a report with its shards.
func ComputeRemovalChecksum(report *twinkvv1.PromotionReport) (checksum uint64) {
	for _, affected := range report.Shards {
		if affected.RemovedVersions != nil {
			checksum += HashRemovedShard(affected.Shard, affected.RemovedVersions.Last)
		}
	}
	return checksum
}
