package dr

import (
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

func TestReportMarksInexactShards(t *testing.T) {
	makeShard := func(lastCommitted uint64, isSettled bool) *twinkvv1.AffectedShard {
		return &twinkvv1.AffectedShard{
			RetainedVersions: []*twinkvv1.VersionRange{{First: 1, Last: 9}}, LastRetainedVersion: new(uint64(9)),
			LastCommittedVersion: &lastCommitted, TransactionsSettled: isSettled,
		}
	}
	report := &twinkvv1.PromotionReport{Shards: []*twinkvv1.AffectedShard{makeShard(9, true), makeShard(8, true), makeShard(9, false)}}
	for index, shard := range markInexactShards(report).Shards {
		require.Equal(t, index == 0, len(shard.RetainedVersions) == 1, "index=%d", index)
		require.Equal(t, index > 0, len(shard.InexactRetainedVersions) == 1, "index=%d", index)
		require.Len(t, report.Shards[index].RetainedVersions, 1)
	}
}
