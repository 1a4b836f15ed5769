package salvage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
)

// A transaction across shards is acknowledged once all its prepares have committed. If a salvage skips one of them, the other
// shards get no vote and abort their intents. Only they know their keys, and they keep the intents while the damaged shard is stopped.

// shardIntents are the intents of one shard by attempt. It is nil if no replica of that shard can be read.
type shardIntents map[transaction.AttemptID]*transaction.Intent

// listAbortedParts returns the written keys that other shards have prepared for the attempts of skipped, which are intents of
// damaged. It lists every key of a shard that it cannot read.
func (c *Coordinator) listAbortedParts(damaged base.ShardID, skipped []*transaction.Intent) map[base.ShardID]recordloss.Loss {
	intentsByShard, parts := map[base.ShardID]shardIntents{}, map[base.ShardID]recordloss.Loss{}
	addPart := func(shard base.ShardID, attempt transaction.AttemptID) *transaction.Intent {
		intents, isRead := intentsByShard[shard]
		if !isRead {
			intents = c.readIntents(shard)
			intentsByShard[shard] = intents
		}
		if intents == nil {
			parts[shard] = recordloss.Loss{recordloss.MakePrefixRange(recordloss.MakeKey(recordloss.KindUnwritten, nil))}
		}
		intent := intents[attempt]
		for index := 0; intent != nil && index < len(intent.Writes); index++ {
			parts[shard] = append(parts[shard], recordloss.MakeSingleKeyRange(recordloss.MakeKey(recordloss.KindUnwritten, intent.Writes[index].Key)))
		}
		return intent
	}
	for _, homeIntent := range skipped {
		attempt := homeIntent.Attempt
		if attempt.Home != damaged {
			homeIntent = addPart(attempt.Home, attempt)
		}
		if homeIntent == nil { // The home has decided, and its decision needs no further vote.
			continue
		}
		for _, shard := range homeIntent.Participants {
			if shard != damaged {
				addPart(shard, attempt)
			}
		}
	}
	for shard, keys := range parts {
		parts[shard] = recordloss.Merge(keys)
	}
	return parts
}

// readIntents uses the readable replica that has applied most.
func (c *Coordinator) readIntents(shard base.ShardID) shardIntents {
	var sources []*replicamerge.Source
	for _, id := range slices.Sorted(maps.Keys(c.Nodes)) {
		if source, err := SurveySource(c.Nodes[id], shard); err == nil && source != nil {
			source.IsAdvancing = true
			sources = append(sources, source)
		}
	}
	slices.SortStableFunc(sources, func(a, b *replicamerge.Source) int { return cmp.Compare(b.GetApplied().Index, a.GetApplied().Index) })
	for _, source := range sources {
		if intents, err := source.ReadIntents(); err == nil {
			byAttempt := shardIntents{}
			for _, intent := range intents {
				byAttempt[intent.Attempt] = intent
			}
			return byAttempt
		}
	}
	return nil
}
