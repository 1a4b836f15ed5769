package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// convertShards returns the records that a restore of source imports into each of targetCount shards.
func convertShards(source [][]command.RequestRecord, targetCount int) [][]command.RequestRecord {
	r, target := &restorer{}, make([][]command.RequestRecord, targetCount)
	for shard, records := range source {
		r.losses.addShard(shard, records)
	}
	for shard := range source {
		records, keyLists := r.convertRequests(shard, source[shard])
		for _, list := range keyLists {
			records = append(records, command.RequestRecord{Rewind: &list})
		}
		for _, targetShard := range listTargetShards(shard, len(source), targetCount) {
			target[targetShard] = append(target[targetShard], records...)
		}
	}
	return target
}

func TestRestoreAppliesSalvageToAllRequestCopies(t *testing.T) {
	const beforeSalvage, afterSalvage = 1, 9
	makeRecord := func(epoch base.Epoch) command.RequestRecord {
		result := command.Result{Status: command.StatusApplied, Version: base.Version(epoch)}
		return command.RequestRecord{RequestID: []byte{byte(epoch)}, Fingerprint: uint64(epoch), Epoch: epoch, Result: result}
	}
	for _, targetCounts := range [][]int{{4}, {3, 4}} {
		shards := make([][]command.RequestRecord, 3)
		for shard := range shards {
			shards[shard] = []command.RequestRecord{makeRecord(beforeSalvage), makeRecord(afterSalvage)}
		}
		bounds := [][]byte{[]byte("lost"), []byte("lost\x00")}
		loss := &command.Rewind{End: 6, IsFinished: true, IsInexact: true, Bounds: bounds}
		shards[2] = append(shards[2], command.RequestRecord{Epoch: 5, Rewind: loss})
		for _, targetCount := range targetCounts {
			shards = convertShards(shards, targetCount)
		}
		for _, records := range shards {
			decideRetry := func(fingerprint uint64, key string) command.Status {
				result, _ := command.CollectRewinds(records).DecideRetry(records, fingerprint, []command.Write{{Key: []byte(key)}})
				return result.Status
			}
			require.Equal(t, command.StatusPartlyReverted, decideRetry(beforeSalvage, "lost"), "targetCounts=%v", targetCounts)
			require.Equal(t, command.StatusApplied, decideRetry(beforeSalvage, "other"), "targetCounts=%v", targetCounts)
			require.Equal(t, command.StatusApplied, decideRetry(afterSalvage, "lost"), "targetCounts=%v", targetCounts)
		}
	}
}
