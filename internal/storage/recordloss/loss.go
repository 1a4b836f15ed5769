package recordloss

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
	"github.com/puvela/twinkv/internal/storage/schema"
)

// Loss is a set of keys and request IDs of one shard. Each bound is a schema.Kind and the part of an engine key after the
// keyspace, so a Loss means the same on every replica.
type Loss []engine.KeyRange

// Kinds are the kinds of the replicated records. No two are adjacent, so no range of a Loss spans two.
var Kinds = [...]schema.Kind{schema.KindData, schema.KindRequest, schema.KindInternal, schema.KindRemoved}

// UndoRange stands in a Loss for a running removal, which is abandoned because a salvage drops the history that it needs.
var UndoRange = engine.KeyRange{Start: MakeKey(schema.KindUndo, nil), End: MakeKey(schema.KindUndo+1, nil)}

// KindUnwritten occurs only in a Loss. It is followed by a user's key that keeps its value from before an abandoned job.
const KindUnwritten schema.Kind = 'j'

var (
	AllRequests = Loss{MakePrefixRange(MakeKey(schema.KindRequest, nil))}
	// AllHiddenRecords are the replicated records that no client reads.
	AllHiddenRecords = Loss{MakePrefixRange(MakeKey(schema.KindInternal, nil)), MakePrefixRange(MakeKey(schema.KindRemoved, nil))}
	AllRecords       = Merge(AllUserKeys, AllRequests, AllHiddenRecords)
	AllUserKeys      = Loss{MakePrefixRange(MakeKey(schema.KindData, nil))}
	AllTombstones    = Loss{MakePrefixRange(MakeRequestKey(schema.ReapplicationPeriod, []byte{0}))}
)

// SkipsUndo reports whether the shard keeps the writes that a consistent promotion was to remove.
func (l Loss) SkipsUndo() bool { return l.Covers(Loss{UndoRange}) }

func MakeKey(kind schema.Kind, suffix []byte) []byte { return append([]byte{byte(kind)}, suffix...) }

func MakeSingleKeyRange(key []byte) engine.KeyRange {
	return engine.KeyRange{Start: key, End: engine.MakeSuccessor(key)}
}

func MakePrefixRange(prefix []byte) engine.KeyRange {
	return engine.KeyRange{Start: prefix, End: schema.MakePrefixEnd(prefix)}
}

func MakeRequestKey(period uint32, slotID []byte) []byte {
	return append(binary.BigEndian.AppendUint32(MakeKey(schema.KindRequest, nil), period), slotID...)
}

// FindKey is the inverse of makeEngineKey. It returns nil unless engineKey has one of Kinds.
func FindKey(engineKey []byte) []byte {
	if !slices.Contains(Kinds[:], schema.Kind(engineKey[0])) {
		return nil
	}
	return MakeKey(schema.Kind(engineKey[0]), engineKey[schema.KeyspacePrefixSize:])
}

func IsSingleKey(keys engine.KeyRange) bool {
	return bytes.Equal(keys.End, engine.MakeSuccessor(keys.Start))
}

// ContainsKey reports whether a key of the user is in l.
func (l Loss) ContainsKey(key []byte) bool { return l.ContainsRecord(MakeKey(schema.KindData, key)) }

// HasKeys reports whether any key of the user is in l.
func (l Loss) HasKeys() bool { return len(l.Intersect(AllUserKeys)) > 0 }

// DescribeRanges returns one line for each range, with quoted keys.
func (l Loss) DescribeRanges() []string {
	lines := make([]string, len(l))
	for index, lost := range l {
		switch schema.Kind(lost.Start[0]) {
		case schema.KindUndo:
			lines[index] = "the consistent promotion's removal: any key written after the snapshot may keep that write or be absent"
		case KindUnwritten:
			lines[index] = "the write of an unfinished transaction, restore, revert or apply to " + describeRange(lost, "key", 1)
		case schema.KindRemoved:
			lines[index] = "a stored write that a consistent promotion has removed"
		case schema.KindInternal:
			lines[index] = "an internal record"
		case schema.KindRequest:
			lines[index] = describeRange(lost, "request ID", 1+schema.PeriodSize)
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
	case IsSingleKey(lost):
		return fmt.Sprintf("%s %q", noun, first)
	case hasSameHeader && len(header) == headerSize:
		return fmt.Sprintf("every %s from %q and below %q", noun, first, end)
	case schema.Kind(lost.Start[0]) == schema.KindRequest:
		return "any request ID"
	default:
		return fmt.Sprintf("every key from %q on", first)
	}
}

func (l Loss) AppendTo(buffer []byte) []byte {
	for _, lost := range l {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, lost.Start), lost.End)
	}
	return buffer
}

// AppendTerminated appends an encoding that other data may follow.
func (l Loss) AppendTerminated(buffer []byte) []byte {
	return codec.AppendBytes(l.AppendTo(buffer), "")
}

// Read copies ranges until the terminator of AppendTerminated, or the end of reader.
func Read(reader *codec.Reader) (loss Loss) {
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
	return Merge(loss)
}

// Encode returns the input of Decode.
func (l Loss) Encode() []byte { return l.AppendTo(nil) }

// Decode decodes the result of Loss.Encode.
func Decode(data []byte) (Loss, error) {
	reader := codec.MakeReader(data)
	loss := Read(&reader)
	return loss, reader.Finish()
}

// lossTokenSize is the number of hash bytes in a result of ComputeToken.
const lossTokenSize = 8

// ComputeToken returns the text with which an operator confirms exactly losses, or "" if that has no shard.
func ComputeToken(losses map[base.ShardID]Loss) string {
	if len(losses) == 0 {
		return ""
	}
	digest := sha256.New()
	for _, shard := range slices.Sorted(maps.Keys(losses)) {
		fmt.Fprintf(digest, "%d %x\n", shard, losses[shard].Encode())
	}
	return hex.EncodeToString(digest.Sum(nil)[:lossTokenSize])
}
