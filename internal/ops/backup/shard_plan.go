package backup

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// maxExtraBoundsSize bounds the bytes of shardPlan.extraBounds.
const maxExtraBoundsSize = 256 << 10

// shardPlan says how the restore affects the request IDs of one shard of the target.
type shardPlan struct {
	rewind command.Rewind
	// historyStart, unless it is zero, is the epoch before which rewind.KeptHashes may lack deleted keys.
	historyStart base.Epoch
	// extraBounds are command.Rewind.Bounds whose ranges hold the extra keys that stay. They have extraBoundsSize bytes.
	extraBounds     [][]byte
	extraBoundsSize int
	// undeletedHashes has an element of command.Rewind.KeptHashes for each extra key that stays although isDeleteDropped.
	undeletedHashes []uint64
}

// addExtraKey takes the keys in order. Beyond the limit, the last range grows over the keys in between.
func (p *shardPlan) addExtraKey(key []byte) {
	if p.extraBoundsSize < maxExtraBoundsSize {
		p.extraBounds, p.extraBoundsSize = append(p.extraBounds, key, nil), p.extraBoundsSize+2*len(key)
	}
	p.extraBounds[len(p.extraBounds)-1] = append(slices.Clip(key), 0)
}

// limitToTags takes the hashes of all tags that the restore changes, none of which it splits. They replace an incomplete
// list of the other tags, if they fit.
func (p *shardPlan) limitToTags(hashes []uint64) {
	if (p.historyStart > 0 || p.rewind.IsInexact) && len(hashes) <= command.MaxOperationCount {
		p.rewind.KeptHashes, p.rewind.IsInverted = slices.Sorted(slices.Values(hashes)), true
		p.rewind.IsInexact, p.historyStart = false, 0
	}
}

// listExtraKeys returns the effect of the extra keys on the backup's request IDs. Such a key keeps its value, which may or
// may not follow from their writes.
func (p *shardPlan) listExtraKeys() command.Rewinds {
	if len(p.extraBounds) == 0 {
		return nil
	}
	rewind := command.Rewind{End: base.MaxEpoch, IsFinished: true, IsInexact: true, Bounds: p.extraBounds}
	return command.CollectRewinds([]command.RequestRecord{{Rewind: &rewind}})
}

// listRewinds returns rewinds that together cover the epochs of p.rewind. They follow the key list of listExtraKeys.
func (p *shardPlan) listRewinds() (rewinds []command.Rewind) {
	if len(p.extraBounds) > 0 {
		rewinds = append(rewinds, command.Rewind{IsFinished: true, IsInexact: true, Bounds: p.extraBounds})
	}
	exact := p.rewind
	exact.IsFinished, exact.First = true, p.historyStart
	if p.historyStart > 0 {
		inexact := exact
		inexact.IsInexact, inexact.First, inexact.End = true, 0, p.historyStart
		rewinds = append(rewinds, inexact)
	}
	return append(rewinds, exact)
}
