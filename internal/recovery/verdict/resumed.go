package verdict

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// RecordResumedLogs notes in record, which may be nil, that shards continue from logs. The report and the export then tell
// their retained writes from their dropped ones. A log of the new generation concerns neither. The record keeps only the
// last log of each shard.
func RecordResumedLogs(record *controlpb.PromotionRecord, logs []lineage.ReplicaLog) {
	if record == nil {
		return
	}
	recorded, _ := lineage.DecodeLogs(record.ResumedLogs, math.MaxInt32) // This function has encoded them.
	encodedLogs := map[base.ShardID][]byte{}
	for _, log := range recorded {
		encodedLogs[log.Shard] = lineage.EncodeLogs(log)
	}
	for _, log := range logs {
		encoded := lineage.EncodeLogs(log)
		if lineage.PrecedesGeneration(log.GetLastID().Term, base.Generation(record.Report.Generation)) && !bytes.Equal(encodedLogs[log.Shard], encoded) {
			encodedLogs[log.Shard] = encoded
			record.ResumedShardCount++
		}
	}
	record.ResumedLogs = nil
	for _, shard := range slices.Sorted(maps.Keys(encodedLogs)) {
		record.ResumedLogs = append(record.ResumedLogs, encodedLogs[shard]...)
	}
}

// SelectResumedLogs returns the encoded logs that RecordResumedLogs has noted for shards. record may be nil.
func SelectResumedLogs(record *controlpb.PromotionRecord, shards []uint32) []byte {
	if len(shards) == 0 {
		return nil
	}
	recorded, _ := lineage.DecodeLogs(record.GetResumedLogs(), math.MaxInt32) // RecordResumedLogs has encoded them.
	return lineage.EncodeLogs(slices.DeleteFunc(recorded, func(log lineage.ReplicaLog) bool { return !slices.Contains(shards, uint32(log.Shard)) })...)
}
