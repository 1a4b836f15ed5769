package reapply

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// The resolution of a restore or a revert replaces its keys whatever has written them since. The new value may still have such a
// write, for example if that was the retry of a dropped one. So the shard lists the keys in an inexact command.Rewind.

// The first maxListedPartCount parts of a job get a list of their keys. If it has over maxListedKeyCount, only maxFullPartCount do, which
// have about as many.
const (
	maxListedKeyCount  = 10_000
	maxListedPartCount = 32
	maxFullPartCount   = 5
)

// resolvedRewind describes the restores and reverts that a resolution executes or has executed. It is zero without any.
type resolvedRewind struct {
	// The values that they write are from before the epoch first of generation.
	generation base.Generation
	first      base.Epoch
	// prefix is common to their keys.
	prefix string
}

func (r *resolvedRewind) appendTo(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendUvarint(codec.AppendUvarint(buffer, r.generation), r.first), r.prefix)
}

func readResolvedRewind(reader *codec.Reader) resolvedRewind {
	return resolvedRewind{base.Generation(reader.ReadBounded(math.MaxUint32)), base.ReadEpoch(reader), string(reader.ReadBytes())}
}

// addEnds takes each part of the transaction with header.
func (r *resolvedRewind) addEnds(header, part *command.Reapplication) {
	for index := range part.Requests {
		request := &part.Requests[index]
		if !request.IsResolvedEnd() && (header.Action != command.ReapplyForce || !request.IsEndMarker()) {
			continue
		}
		next := resolvedRewind{generation: cmp.Or(request.PastEpochs.GetFirstGeneration(), header.Generation), first: 1}
		if end := request.GetOriginalEnd(); end.IsRevertEnd() { // Its own Rewind covers the earlier epochs.
			revert := end.DecodeRevertEnd()
			next.first, next.prefix = revert.End, string(revert.Prefix)
		}
		if r.generation != 0 && r.prefix != next.prefix {
			r.prefix, next.prefix = "", ""
		}
		if r.generation == 0 || next.first < r.first {
			*r = next
		}
	}
}

// describeOverwrites returns Installation.Overwrites. The first part without a list stands for all keys of the later ones.
func (t *Transaction) describeOverwrites(part *command.Reapplication) *command.Rewind {
	resolved, listedPartCount := t.Verdict.resolvedRewind, maxListedPartCount
	if max(t.Verdict.contents.WriteCount, t.item.WriteCount) > maxListedKeyCount {
		listedPartCount = maxFullPartCount
	}
	if resolved.generation == 0 || t.PartIndex > listedPartCount {
		return nil
	}
	rewind := &command.Rewind{
		Prefix: []byte(resolved.prefix), Generation: resolved.generation, First: resolved.first, End: base.MaxEpoch - 1, EndVersion: t.context.Version,
		IsFinished: true, IsInexact: true,
	}
	for index := range part.Writes {
		if write := &part.Writes[index]; !write.IsCondition && bytes.HasPrefix(write.Key, rewind.Prefix) {
			rewind.KeptHashes = append(rewind.KeptHashes, xxhash.Sum64(write.Key))
		}
	}
	switch {
	case t.PartIndex == listedPartCount:
		rewind.KeptHashes = nil
	case len(rewind.KeptHashes) == 0:
		return nil
	default:
		slices.Sort(rewind.KeptHashes)
		rewind.KeptHashes, rewind.IsInverted = slices.Compact(rewind.KeptHashes), true
	}
	return rewind
}
