package epoch

import (
	"iter"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// messageKind determines which fields of a message are used.
type messageKind uint8

const (
	// kindPoll asks for a kindLeaders that echoes id.
	kindPoll messageKind = iota + 1
	// kindLeaders has the count of shards that the sender leads, and its epoch.
	kindLeaders
	// kindBegin starts epoch, and a hold of at most count microseconds. id is the base.Snapshot.UnixMilli of the
	// round, or zero from a binary below cluster version 4.
	// kindBegun confirms it, with the sender's incarnation in id.
	kindBegin
	kindBegun
	// kindRelease ends the hold of epoch, which every leader has begun. kindAbort ends it without that promise.
	// kindRelease echoes the id of kindBegun, because a process that restarted may have begun the same epoch again, later.
	kindRelease
	kindAbort
	// kindReport has the count of shards that the sender has confirmed in epoch. Zero fails the round.
	kindReport
	// kindClaims lists the sender's leaderships of shards that have a member on the receiver. id is the hash of the
	// list. data is the list, or empty if the receiver is known to have it. count is the id of kindBegin.
	kindClaims
	// kindSupport answers kindClaims once epoch, and the Catalog through the claims' catalogEpoch, are durable. Its own
	// catalogEpoch is durable too. data is a Bitmap of the rejected claims.
	kindSupport
	// kindClaimsUnknown answers a kindClaims without data whose list the receiver does not have.
	kindClaimsUnknown
	// kindClosure says that the receiver durably holds all entries below epoch, for each claim of the list id that is
	// not in the Bitmap data.
	kindClosure
	// kindFetch asks for the records of the Catalog after epoch. kindRecords has them in data, and in id the epoch of
	// the record that precedes them, or zero if that is unknown.
	kindFetch
	kindRecords
	// kindRelay asks the receiver to pass the message in data to the node id. kindRelayed does so, with the origin in id.
	// Both need version.V4.
	kindRelay
	kindRelayed
	// kindFetchAncestry asks for the snapshots after epoch in the Ancestry of the generation id. kindAncestry echoes both, and has
	// some of one generation in data, which is empty at the end. Both need version.V6.
	kindFetchAncestry
	kindAncestry
)

type message struct {
	kind  messageKind
	epoch base.Epoch
	// catalogEpoch is that of the sender's newest snapshot. A receiver that is behind fetches the difference.
	catalogEpoch base.Epoch
	id           uint64
	count        uint64
	data         []byte
}

func appendMessage(buffer []byte, m *message) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(append(buffer, byte(m.kind)), m.epoch), m.catalogEpoch)
	return codec.AppendBytes(codec.AppendUvarint(codec.AppendUvarint(buffer, m.id), m.count), m.data)
}

// decodeMessage returns a message that aliases data.
func decodeMessage(data []byte) (message, error) {
	reader := codec.MakeReader(data)
	m := message{
		kind:         messageKind(reader.ReadUint8()),
		epoch:        base.ReadEpoch(&reader),
		catalogEpoch: base.ReadEpoch(&reader),
		id:           reader.ReadUvarint(),
		count:        reader.ReadUvarint(),
		data:         reader.ReadBytes(),
	}
	if m.kind < kindPoll || m.kind > kindAncestry {
		reader.Fail()
	}
	return m, reader.Finish()
}

// claim says that the sender leads shard in term, with the receiver's replica serial as a member.
type claim struct {
	shard  base.ShardID
	serial uint32
	term   base.Term
}

func appendClaim(buffer []byte, c claim) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, c.shard), c.serial), c.term)
}

// iterateClaims yields the claims of an encoded list with their indexes. It stops at malformed data.
func iterateClaims(data []byte) iter.Seq2[int, claim] {
	return func(yield func(int, claim) bool) {
		reader := codec.MakeReader(data)
		for index := 0; reader.GetRemaining() > 0; index++ {
			c := claim{base.ShardID(reader.ReadUvarint()), uint32(reader.ReadUvarint()), base.Term(reader.ReadUvarint())}
			if reader.GetError() != nil || !yield(index, c) {
				return
			}
		}
	}
}

// Bitmap is a set of small integers, in its encoding. The empty set has no bytes.
type Bitmap []byte

// Add inserts index.
func (b *Bitmap) Add(index int) {
	*b = append(*b, make([]byte, max(0, index/8+1-len(*b)))...)
	(*b)[index/8] |= 1 << (index % 8)
}

// Remove deletes index, which must be in the set.
func (b Bitmap) Remove(index int) { b[index/8] &^= 1 << (index % 8) }

// Contains reports whether index is in the set.
func (b Bitmap) Contains(index int) bool { return index/8 < len(b) && b[index/8]&(1<<(index%8)) != 0 }
