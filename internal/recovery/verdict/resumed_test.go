package verdict

import (
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/lineage/lineagetest"
)

func TestRepeatedImportDoesNotGrowPromotionRecord(t *testing.T) {
	record := &controlpb.PromotionRecord{Report: &twinkvv1.PromotionReport{Generation: 2}}
	first, second := lineagetest.MakeLog(3, 0), lineagetest.MakeLog(4, 0, raft.Entry{Term: 1})
	for _, log := range []lineage.ReplicaLog{first, first, second, second} {
		RecordResumedLogs(record, []lineage.ReplicaLog{log})
	}
	require.Equal(t, lineage.EncodeLogs(second), record.ResumedLogs)
	require.EqualValues(t, 2, record.ResumedShardCount)
}
