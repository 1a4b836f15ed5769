package kv

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// Loss is a set of keys and request IDs of one shard. Each bound is a keyKind and the part of an engine key after the
// keyspace, so a Loss means the same on every replica.
type Loss []engine.KeyRange

// lossKinds are the kinds of the replicated records. No two are adjacent, so no range of a Loss spans two.
var lossKinds = [...]keyKind{kindData, kindRequest, kindInternal, kindRemoved}

// undoLoss stands in a Loss for a running removal, which is abandoned because a salvage drops the history that it needs.
var undoLoss = engine.KeyRange{Start: makeLossKey(kindUndo, nil), End: makeLossKey(kindUndo+1, nil)}

// kindUnwritten occurs only in a Loss. It is followed by a user's key that keeps its value from before an abandoned job.
const kindUnwritten keyKind = 'j'

var (
	allRequests = Loss{makePrefixRange(makeLossKey(kindRequest, nil))}
	// allHiddenRecords are the replicated records that no client reads.
	allHiddenRecords = Loss{makePrefixRange(makeLossKey(kindInternal, nil)), makePrefixRange(makeLossKey(kindRemoved, nil))}
	allRecords       = MergeLosses(allUserKeys, allRequests, allHiddenRecords)
	allUserKeys      = Loss{makePrefixRange(makeLossKey(kindData, nil))}
	allTombstones    = Loss{makePrefixRange(makeRequestLossKey(reapplicationPeriod, []byte{0}))}
)

// SkipsUndo reports whether the shard keeps the writes that a consistent promotion was to remove.
func (l Loss) SkipsUndo() bool { return l.Covers(Loss{undoLoss}) }

func makeLossKey(kind keyKind, suffix []byte) []byte { return append([]byte{byte(kind)}, suffix...) }

func makeSingleKeyRange(key []byte) engine.KeyRange {
	return engine.KeyRange{Start: key, End: engine.MakeSuccessor(key)}
}

func makePrefixRange(prefix []byte) engine.KeyRange {
	return engine.KeyRange{Start: prefix, End: makePrefixEnd(prefix)}
}

func makeRequestLossKey(period uint32, slotID []byte) []byte {
	return append(binary.BigEndian.AppendUint32(makeLossKey(kindRequest, nil), period), slotID...)
}

// makeEngineKey returns the key that a bound of a Loss has on this replica.
func (r *shardRecord) makeEngineKey(lossKey []byte) []byte {
	return append(appendKeyspacePrefix(nil, keyKind(lossKey[0]), r.Shard, r.keyspace), lossKey[1:]...)
}

func (r *shardRecord) makeEngineRange(lost engine.KeyRange) engine.KeyRange {
	start := r.makeEngineKey(lost.Start)
	if lost.End[0] != lost.Start[0] {
		return engine.KeyRange{Start: start, End: makePrefixEnd(start[:keyspacePrefixSize])}
	}
	return engine.KeyRange{Start: start, End: r.makeEngineKey(lost.End)}
}

// findLossKey is the inverse of makeEngineKey. It returns nil unless engineKey has one of lossKinds.
func findLossKey(engineKey []byte) []byte {
	if !slices.Contains(lossKinds[:], keyKind(engineKey[0])) {
		return nil
	}
	return makeLossKey(keyKind(engineKey[0]), engineKey[keyspacePrefixSize:])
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

// ContainsKey reports whether a key of the user is in l.
func (l Loss) ContainsKey(key []byte) bool { return l.containsRecord(makeLossKey(kindData, key)) }

// HasKeys reports whether any key of the user is in l.
func (l Loss) HasKeys() bool { return len(l.intersectLoss(allUserKeys)) > 0 }

// DescribeRanges returns one line for each range, with quoted keys.
func (l Loss) DescribeRanges() []string {
	lines := make([]string, len(l))
	for index, lost := range l {
		switch keyKind(lost.Start[0]) {
		case kindUndo:
			lines[index] = "the consistent promotion's removal: any key written after the snapshot may keep that write or be absent"
		case kindUnwritten:
			lines[index] = "the write of an unfinished restore, revert or apply to " + describeRange(lost, "key", 1)
		case kindRemoved:
			lines[index] = "a stored write that a consistent promotion has removed"
		case kindInternal:
			lines[index] = "an internal record"
		case kindRequest:
			lines[index] = describeRange(lost, "request ID", 1+periodSize)
		default:
			lines[index] = describeRange(lost, "key", 1)
		}
	}
	return lines
}

// describeRange takes a range whose bounds have headerSize bytes before each key or request ID.
func describeRange(lost engine.KeyRange, noun string, headerSize int) string {
	header, first := lost.Start[:min(headerSize, len(lost.Start))], lost.Start[min(headerSize, len(lost.Start)):]
	switch end, hasSameHeader := bytes.CutPrefix(lost.End, header); {
	case isSingleKey(lost):
		return fmt.Sprintf("%s %q", noun, first)
	case hasSameHeader && len(header) == headerSize:
		return fmt.Sprintf("every %s from %q and below %q", noun, first, end)
	case keyKind(lost.Start[0]) == kindRequest:
		return "any request ID"
	default:
		return fmt.Sprintf("every key from %q on", first)
	}
}

func (l Loss) appendTo(buffer []byte) []byte {
	for _, lost := range l {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, lost.Start), lost.End)
	}
	return buffer
}

// appendTerminated appends an encoding that other data may follow.
func (l Loss) appendTerminated(buffer []byte) []byte {
	return codec.AppendBytes(l.appendTo(buffer), "")
}

// readLoss copies ranges until the terminator of appendTerminated, or the end of reader.
func readLoss(reader *codec.Reader) (loss Loss) {
	for reader.GetRemaining() > 0 {
		start := bytes.Clone(reader.ReadBytes())
		if len(start) == 0 {
			break
		}
		end := bytes.Clone(reader.ReadBytes())
		if bytes.Compare(start, end) > 0 {
			reader.Fail()
		}
		loss = append(loss, engine.KeyRange{Start: start, End: end})
	}
	return MergeLosses(loss)
}

// Encode returns the input of DecodeLoss.
func (l Loss) Encode() []byte { return l.appendTo(nil) }

// DecodeLoss decodes the result of Loss.Encode.
func DecodeLoss(data []byte) (Loss, error) {
	reader := codec.MakeReader(data)
	loss := readLoss(&reader)
	return loss, reader.Finish()
}

// lossTokenSize is the number of hash bytes in a result of ComputeLossToken.
const lossTokenSize = 8

// ComputeLossToken returns the text with which an operator confirms exactly losses, or "" if that has no shard.
func ComputeLossToken(losses map[base.ShardID]Loss) string {
	if len(losses) == 0 {
		return ""
	}
	digest := sha256.New()
	for _, shard := range slices.Sorted(maps.Keys(losses)) {
		fmt.Fprintf(digest, "%d %x\n", shard, losses[shard].Encode())
	}
	return hex.EncodeToString(digest.Sum(nil)[:lossTokenSize])
}
