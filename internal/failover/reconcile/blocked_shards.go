package reconcile

import (
	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/reapplier"
)

// maxIntentPollCount lets the new leaders finish the retained intents that involve no unavailable shard.
const maxIntentPollCount = 20

// postponeBlockedShards makes p treat each shard as unavailable whose retained intent waits for an unavailable one. That intent
// locks its keys, and the later transactions of the shard must follow those of the keys. No retained intent appears after the promotion,
// so the earlier runs have postponed the shard too.
func (p *promotion) postponeBlockedShards(r *reapplier.Reapplier, waitForRetry func(failureCount int) bool) error {
	shards := listAvailableShards(p.affectedShards)
	if len(shards) == len(p.affectedShards) {
		return nil
	}
	for pollCount := 1; ; pollCount++ {
		results, err := r.ReadProgress(shards, p.endedGeneration)
		if err != nil {
			return err
		}
		var blocked []base.ShardID
		for index, progress := range results {
			if progress.HasRetainedIntent {
				blocked = append(blocked, shards[index])
			}
		}
		if shards = blocked; len(shards) == 0 || pollCount == maxIntentPollCount || !waitForRetry(pollCount) {
			break
		}
	}
	for _, shard := range shards {
		p.affectedShards[shard] = &twinkvv1.AffectedShard{Shard: uint32(shard), Unavailable: true}
	}
	return nil
}
