package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// Loss is a set of keys and request IDs of one shard. Each bound is a keyKind and the part of an engine key after the
// keyspace, so a Loss means the same on every replica.
type Loss []engine.KeyRange

// lossKinds are the kinds of records that results depend on.
var lossKinds = [...]keyKind{kindData, kindRequest}

// undoLoss stands in a Loss for a pending undo, which is skipped because a salvage drops the history that it needs.
var undoLoss = engine.KeyRange{Start: makeLossKey(kindUndo, nil), End: makeLossKey(kindUndo+1, nil)}

// SkipsUndo reports whether the shard keeps the writes that a consistent promotion was to remove.
func (l Loss) SkipsUndo() bool { return l.Covers(Loss{undoLoss}) }

func makeLossKey(kind keyKind, suffix []byte) []byte { return append([]byte{byte(kind)}, suffix...) }

func makeSingleKeyRange(key []byte) engine.KeyRange {
	return engine.KeyRange{Start: key, End: engine.MakeSuccessor(key)}
}

func isSingleKey(keys engine.KeyRange) bool {
	return bytes.Equal(keys.End, engine.MakeSuccessor(keys.Start))
}

// computeRangeLoss returns the records that keyspace of the shard has within the engine's keys.
func (r *shardRecord) computeRangeLoss(keyspace keyspaceID, keys engine.KeyRange) (loss Loss) {
	for _, kind := range lossKinds {
		prefix := appendKeyspacePrefix(nil, kind, r.Shard, keyspace)
		if !overlapsPrefix(keys, prefix) {
			continue
		}
		lost := engine.KeyRange{Start: makeLossKey(kind, nil), End: makeLossKey(kind+1, nil)}
		if suffix, isInside := bytes.CutPrefix(keys.Start, prefix); isInside {
			lost.Start = makeLossKey(kind, suffix)
		}
		if suffix, isInside := bytes.CutPrefix(keys.End, prefix); isInside {
			lost.End = makeLossKey(kind, suffix)
		}
		loss = append(loss, lost)
	}
	return loss
}

// Covers reports whether each range of other is within one range of l.
func (l Loss) Covers(other Loss) bool {
	return !slices.ContainsFunc(other, func(inner engine.KeyRange) bool {
		return !slices.ContainsFunc(l, func(outer engine.KeyRange) bool {
			return bytes.Compare(outer.Start, inner.Start) <= 0 && bytes.Compare(inner.End, outer.End) <= 0
		})
	})
}

func (l Loss) containsRecord(kind keyKind, suffix []byte) bool {
	return l.Covers(Loss{makeSingleKeyRange(makeLossKey(kind, suffix))})
}

// ContainsKey reports whether a key of the user is in l.
func (l Loss) ContainsKey(key []byte) bool { return l.containsRecord(kindData, key) }

// containsRequest reports whether l may hold the record of requestID in lastPeriod or a remembered earlier period.
func (l Loss) containsRequest(lastPeriod uint32, requestID []byte) bool {
	for distance := range uint32(periodCount) {
		if l.containsRecord(kindRequest, append(binary.BigEndian.AppendUint32(nil, lastPeriod-distance), requestID...)) {
			return true
		}
	}
	return false
}

// DescribeRanges returns one line for each range, with quoted keys.
func (l Loss) DescribeRanges() []string {
	lines := make([]string, len(l))
	for index, lost := range l {
		noun, headerSize := "key", 1
		if keyKind(lost.Start[0]) == kindRequest {
			noun, headerSize = "request ID", 1+periodSize
		}
		header, first := lost.Start[:min(headerSize, len(lost.Start))], lost.Start[min(headerSize, len(lost.Start)):]
		end, hasSameHeader := bytes.CutPrefix(lost.End, header)
		switch {
		case keyKind(lost.Start[0]) == kindUndo:
			lines[index] = "the consistent promotion's removal: the shard keeps its writes after the snapshot"
		case isSingleKey(lost):
			lines[index] = fmt.Sprintf("%s %q", noun, first)
		case hasSameHeader && len(header) == headerSize:
			lines[index] = fmt.Sprintf("every %s from %q and below %q", noun, first, end)
		case keyKind(lost.Start[0]) == kindData:
			lines[index] = fmt.Sprintf("every key from %q on", first)
		default:
			lines[index] = "any request ID"
		}
	}
	return lines
}

func (l Loss) appendTo(buffer []byte) []byte {
	for _, lost := range l {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, lost.Start), lost.End)
	}
	return buffer
}

// readLoss copies the rest of reader.
func readLoss(reader *codec.Reader) (loss Loss) {
	for reader.GetRemaining() > 0 && reader.GetError() == nil {
		lost := engine.KeyRange{Start: bytes.Clone(reader.ReadBytes()), End: bytes.Clone(reader.ReadBytes())}
		if len(lost.Start) == 0 {
			reader.Fail()
		}
		loss = append(loss, lost)
	}
	return loss
}
