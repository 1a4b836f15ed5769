package replicamerge

import (
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// footprintKeys are the keys of some values of command.Footprint, as unmerged ranges, and their request IDs.
type footprintKeys struct {
	written, read, unlocked recordloss.Loss
	requestIDs              [][]byte
	// isIncomplete is set if an unknown intent or part may write further keys.
	isIncomplete bool
}

func listFootprintKeys(footprint command.Footprint) (keys footprintKeys) {
	keys.addFootprint(footprint)
	return keys
}

func (k *footprintKeys) addFootprint(footprint command.Footprint) {
	k.written, k.read = appendKeyRanges(k.written, footprint.WrittenKeys), appendKeyRanges(k.read, footprint.ReadKeys)
	k.unlocked = appendKeyRanges(k.unlocked, footprint.UnlockedKeys)
	k.requestIDs = append(append(k.requestIDs, footprint.RecordedRequestIDs...), footprint.OtherRequestIDs...)
	k.isIncomplete = k.isIncomplete || footprint.IsUnbounded
}

func appendKeyRanges(ranges recordloss.Loss, keys [][]byte) recordloss.Loss {
	for _, key := range keys {
		ranges = append(ranges, recordloss.MakeSingleKeyRange(recordloss.MakeKey(schema.KindData, key)))
	}
	return ranges
}

// listPossibleWrites includes the keys of what is unknown.
func (k *footprintKeys) listPossibleWrites() recordloss.Loss {
	if k.isIncomplete {
		return recordloss.AllUserKeys
	}
	return k.written
}
