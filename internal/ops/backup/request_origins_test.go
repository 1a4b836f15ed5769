package backup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

// convertShards returns the records that a restore of source imports into each of targetCount shards.
func convertShards(source [][]command.RequestRecord, targetCount int) [][]command.RequestRecord {
	target := make([][]command.RequestRecord, targetCount)
	for shard := range source {
		origin := command.Origin{Shard: base.ShardID(shard), ShardCount: len(source)}
		records, keyLists := convertRequests(source[shard], nil, origin, targetCount)
		for _, list := range keyLists {
			records = append(records, command.RequestRecord{Rewind: &list})
		}
		for _, targetShard := range listTargetShards(shard, len(source), targetCount) {
			for _, record := range records {
				if canShareKey(record.Origins, targetShard, targetCount) {
					target[targetShard] = append(target[targetShard], record)
				}
			}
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
		salvaged := topology.ComputeShard(bounds[0], len(shards))
		shards[salvaged] = append(shards[salvaged], command.RequestRecord{Epoch: 5, Rewind: loss})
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

// A retry must get the answer that its key's shard would have given, whatever the other shards hold.
func TestRestoreIgnoresRequestCopiesOfOtherShards(t *testing.T) {
	const sourceCount = 3
	key := []byte("key")
	record := command.RequestRecord{RequestID: []byte("id"), Fingerprint: 1, Epoch: 1, Result: command.Result{Status: command.StatusApplied}}
	loss := command.RequestRecord{Epoch: 5, Rewind: &command.Rewind{End: 6, IsFinished: true, IsInexact: true, Bounds: [][]byte{{'a'}, {'z'}}}}
	type records = []command.RequestRecord
	for name, test := range map[string]struct{ keyShard, otherShards records }{
		"salvaged shard lacks its copy": {records{loss}, records{record}},
		"other shards are salvaged":     {records{record}, records{record, loss}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, targetCounts := range [][]int{{1}, {4}, {3, 4}, {6, 2}, {4, 3}, {4, 5, 2}} {
				shards := make([]records, sourceCount)
				for shard := range shards {
					shards[shard] = slices.Clone(test.otherShards)
				}
				shards[topology.ComputeShard(key, sourceCount)] = slices.Clone(test.keyShard)
				isAcknowledged := func() bool {
					stored := shards[topology.ComputeShard(key, len(shards))]
					result, _ := command.CollectRewinds(stored).DecideRetry(stored, record.Fingerprint, []command.Write{{Key: key}})
					return result.Status == command.StatusApplied
				}
				expected := isAcknowledged()
				for _, targetCount := range targetCounts {
					shards = convertShards(shards, targetCount)
					require.Equal(t, expected, isAcknowledged(), "targetCounts=%v", targetCounts)
				}
			}
		})
	}
}
