package catchup

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/delta"
	"github.com/puvela/twinkv/internal/storage/wal"
)

const (
	// formatVersion is the first byte of every payload. A kind byte and an 8-byte request ID follow.
	formatVersion = 1
	envelopeSize  = 10

	maxPullCount = 256
	// maxRemainingSize bounds an estimate, so that sums of estimates cannot overflow.
	maxRemainingSize = 1 << 42
	// maxEncodingSize admits an oversized result with any entry that a log can hold. Those of version.V5 can exceed a frame.
	maxEncodingSize = wal.MaxPayloadSize + maxChunkSize
)

type messageKind uint8

const (
	kindRequest messageKind = iota + 1
	kindResponse
	kindCompressedResponse
	// kindNotice lists shards whose replica on the sender has advanced. It has no response.
	kindNotice
)

// envelope is a payload whose body is still encoded.
type envelope struct {
	kind      messageKind
	requestID uint64
	body      []byte
}

func makeEnvelope(kind messageKind, requestID uint64, bodyCapacity int) []byte {
	return appendEnvelope(make([]byte, 0, envelopeSize+bodyCapacity), kind, requestID)
}

func appendEnvelope(buffer []byte, kind messageKind, requestID uint64) []byte {
	return codec.AppendUint64(append(buffer, formatVersion, byte(kind)), requestID)
}

func decodeEnvelope(payload []byte) (envelope, error) {
	reader := codec.MakeReader(payload)
	version, kind, requestID := reader.ReadUint8(), messageKind(reader.ReadUint8()), reader.ReadUint64()
	if reader.GetError() != nil || version != formatVersion || kind < kindRequest || kind > kindNotice {
		return envelope{}, fmt.Errorf("%w: catch-up payload with size=%d, version=%d, kind=%d; expected version %d",
			codec.ErrMalformed, len(payload), version, kind, formatVersion)
	}
	return envelope{kind: kind, requestID: requestID, body: payload[envelopeSize:]}, nil
}

// request asks for the data of several shards. The source serves the pulls in order until it has used
// sizeLimit bytes, and only describes the rest. A sizeLimit of zero is a probe.
type request struct {
	id        uint64
	sizeLimit int
	// sourceCount divides repairBytesPerSecond into the rate of this source. See computeSourceCount.
	sourceCount int
	pulls       []pull
	// isFromLogOnlyLearners is not encoded. The source sets it to the result of isFromLogOnlyLearners.
	isFromLogOnlyLearners bool
}

// pull is the part of a request that concerns one shard.
type pull struct {
	shard base.ShardID
	// from is the first entry that the puller asks for.
	from base.LogIndex
	// uncommittedCount entries of the puller's log start at from. They may be committed and
	// trimmed elsewhere, so a source that lacks from may start after any of them.
	uncommittedCount base.LogIndex
	// isPipelined means that an earlier pull is unanswered: the source continues where that one ended.
	isPipelined bool
	// sliceSize, unless zero, limits the entries of the result to that many bytes, or to one entry.
	sliceSize int
	isImage   bool
	// isLogOnly asks for an image without data, which only says where the puller's log starts.
	isLogOnly bool
	// imageIndex and cursor identify the next chunk of a partly installed image.
	imageIndex base.LogIndex
	cursor     []byte
	// delta, unless it is nil, asks for a step of that chunk's delta exchange. The answer replaces the chunk's data.
	delta *delta.Request
	// The puller holds the first fragmentOffset bytes of the oversized result with fragmentChecksum.
	fragmentOffset   int
	fragmentChecksum uint64
}

func encodeRequest(request *request) []byte {
	buffer := makeEnvelope(kindRequest, request.id, 8*(len(request.pulls)+1))
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, request.sizeLimit), request.sourceCount)
	buffer = codec.AppendUvarint(buffer, len(request.pulls))
	for _, pull := range request.pulls {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, pull.shard), pull.from)
		buffer = codec.AppendUvarint(buffer, pull.uncommittedCount)
		buffer = codec.AppendBool(codec.AppendBool(buffer, pull.isPipelined), pull.isImage)
		if pull.isImage {
			buffer = codec.AppendBool(buffer, pull.isLogOnly)
			buffer = codec.AppendBytes(codec.AppendUvarint(buffer, pull.imageIndex), pull.cursor)
			buffer = codec.AppendBool(buffer, pull.delta != nil)
			if pull.delta != nil {
				buffer = delta.AppendRequest(buffer, pull.delta)
			}
		} else {
			buffer = codec.AppendUvarint(buffer, pull.sliceSize)
		}
		buffer = codec.AppendUvarint(buffer, pull.fragmentOffset)
		if pull.fragmentOffset > 0 {
			buffer = codec.AppendUint64(buffer, pull.fragmentChecksum)
		}
	}
	return buffer
}

func decodeRequest(message envelope) (*request, error) {
	reader := codec.MakeReader(message.body)
	sizeLimit, sourceCount, pullCount := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadCount()
	if sizeLimit > maxChunkSize || sourceCount > maxSourceCount || pullCount > maxPullCount {
		return nil, fmt.Errorf(
			"%w: request with sizeLimit=%d (at most %d), sourceCount=%d (at most %d) and pullCount=%d (at most %d)",
			codec.ErrMalformed, sizeLimit, maxChunkSize, sourceCount, maxSourceCount, pullCount, maxPullCount)
	}
	decoded := &request{
		id: message.requestID, sizeLimit: int(sizeLimit), sourceCount: int(sourceCount), pulls: make([]pull, pullCount),
	}
	shards := make(map[base.ShardID]bool, pullCount)
	for i := range decoded.pulls {
		pull := &decoded.pulls[i]
		pull.shard, pull.from = base.ShardID(reader.ReadUvarint()), base.LogIndex(reader.ReadUvarint())
		pull.uncommittedCount = base.LogIndex(reader.ReadUvarint())
		pull.isPipelined, pull.isImage = reader.ReadBool(), reader.ReadBool()
		if pull.isImage {
			pull.isLogOnly = reader.ReadBool()
			pull.imageIndex, pull.cursor = base.LogIndex(reader.ReadUvarint()), reader.ReadBytes()
			if reader.ReadBool() {
				pull.delta = delta.ReadRequest(&reader)
			}
		} else {
			pull.sliceSize = readEncodingSize(&reader)
		}
		pull.fragmentOffset = readEncodingSize(&reader)
		if pull.fragmentOffset > 0 {
			pull.fragmentChecksum = reader.ReadUint64()
		}
		if pull.from == 0 || shards[pull.shard] {
			reader.Fail()
		}
		shards[pull.shard] = true
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode request: %w", err)
	}
	return decoded, nil
}

// readEncodingSize reads a size or an offset within the encoding of an oversized result.
func readEncodingSize(reader *codec.Reader) int {
	size := reader.ReadUvarint()
	if size > maxEncodingSize {
		reader.Fail()
		return 0
	}
	return int(size)
}

func encodeNotice(shards []base.ShardID) []byte {
	buffer := codec.AppendUvarint(makeEnvelope(kindNotice, 0, 3*(len(shards)+1)), len(shards))
	for _, shard := range shards {
		buffer = codec.AppendUvarint(buffer, shard)
	}
	return buffer
}

func decodeNotice(message envelope) ([]base.ShardID, error) {
	reader := codec.MakeReader(message.body)
	shards := make([]base.ShardID, reader.ReadCount())
	for i := range shards {
		shards[i] = base.ShardID(reader.ReadUvarint())
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode notice: %w", err)
	}
	return shards, nil
}

type resultKind uint8

const (
	// resultAbsent means that the source has no replica of the shard.
	resultAbsent resultKind = iota + 1
	// resultStatus carries no data: the pull was a probe, the size limit was used up, or nothing follows.
	resultStatus
	// resultTrimmed means that the source no longer has the entries that the puller needs.
	resultTrimmed
	resultEntries
	resultImage
	// resultFragment carries part of a resultEntries or resultImage that exceeds the size limit.
	resultFragment
)

// result answers the pull at the same position of the request.
type result struct {
	kind resultKind
	// isCrossing means that the source's own replica is pulling from the other site.
	isCrossing bool
	// isBusy means that the source's writes are late, and that it has no spare capacity.
	isBusy         bool
	term           base.Term
	commit, retain base.LogIndex
	// remainingSize estimates the uncompressed bytes that follow this result.
	remainingSize int64
	// nextEpoch, unless zero, is that of the committed entry at nextIndex, which is the first after this result.
	nextEpoch base.Epoch
	nextIndex base.LogIndex

	previous raft.EntryID
	entries  []raft.Entry

	chunk    *imageChunk
	fragment *fragment
}

const (
	crossingFlag = 1 << iota
	// busyFlag exists from version.V6 on.
	busyFlag
)

func (r *result) encodeFlags() (flags byte) {
	if r.isCrossing {
		flags |= crossingFlag
	}
	if r.isBusy {
		flags |= busyFlag
	}
	return flags
}

// imageChunk is the data from cursor to nextCursor. The first chunk has an empty cursor.
type imageChunk struct {
	meta               raft.ImageMeta
	cursor, nextCursor []byte
	data               []byte
	isLast             bool
}

func appendResults(buffer []byte, results []result) []byte {
	buffer = codec.AppendUvarint(buffer, len(results))
	for i := range results {
		result := &results[i]
		buffer = append(buffer, byte(result.kind), result.encodeFlags())
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, result.term), result.commit)
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, result.retain), min(result.remainingSize, maxRemainingSize))
		buffer = codec.AppendUvarint(buffer, result.nextEpoch)
		if result.nextEpoch != 0 {
			buffer = codec.AppendUvarint(buffer, result.nextIndex)
		}
		buffer = appendResultData(buffer, result)
	}
	return buffer
}

// appendResultData encodes the fields that depend on the kind.
func appendResultData(buffer []byte, result *result) []byte {
	switch result.kind {
	case resultEntries:
		buffer = raft.AppendEntries(raft.AppendEntryID(buffer, result.previous), result.entries)
	case resultImage:
		chunk := result.chunk
		buffer = codec.AppendBool(raft.AppendImageMeta(buffer, chunk.meta), chunk.isLast)
		buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(buffer, chunk.cursor), chunk.nextCursor), chunk.data)
	case resultFragment:
		part := result.fragment
		buffer = codec.AppendUvarint(codec.AppendUint64(buffer, part.checksum), part.offset)
		buffer = codec.AppendBytes(codec.AppendUvarint(buffer, part.totalSize), part.data)
	}
	return buffer
}

// decodeResults decompresses and decodes a response to pullCount pulls. The results alias its body.
func decodeResults(response envelope, pullCount int) ([]result, error) {
	body, err := decompressBody(response)
	if err != nil {
		return nil, err
	}
	reader := codec.MakeReader(body)
	if resultCount := reader.ReadCount(); resultCount != pullCount {
		return nil, fmt.Errorf("%w: response with resultCount=%d, expected %d", codec.ErrMalformed, resultCount, pullCount)
	}
	results := make([]result, pullCount)
	for i := range results {
		readResult(&reader, &results[i])
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode response: %w", err)
	}
	return results, nil
}

func readResult(reader *codec.Reader, result *result) {
	result.kind = resultKind(reader.ReadUint8())
	flags := reader.ReadBounded(crossingFlag | busyFlag)
	result.isCrossing, result.isBusy = flags&crossingFlag != 0, flags&busyFlag != 0
	result.term, result.commit = base.Term(reader.ReadUvarint()), base.LogIndex(reader.ReadUvarint())
	result.retain, result.remainingSize = base.LogIndex(reader.ReadUvarint()), int64(min(reader.ReadUvarint(), maxRemainingSize))
	result.nextEpoch = base.ReadEpoch(reader)
	if result.nextEpoch != 0 {
		result.nextIndex = base.LogIndex(reader.ReadUvarint())
	}
	readResultData(reader, result)
}

func readResultData(reader *codec.Reader, result *result) {
	switch result.kind {
	case resultAbsent, resultStatus, resultTrimmed:
	case resultEntries:
		result.previous, result.entries = raft.ReadEntryID(reader), raft.ReadEntries(reader, nil)
		if len(result.entries) > 0 && result.entries[0].Index != result.previous.Index+1 {
			reader.Fail()
		}
	case resultImage:
		result.chunk = &imageChunk{meta: raft.ReadImageMeta(reader), isLast: reader.ReadBool()}
		result.chunk.cursor, result.chunk.nextCursor, result.chunk.data = reader.ReadBytes(), reader.ReadBytes(), reader.ReadBytes()
		if result.chunk.meta.Index == 0 {
			reader.Fail()
		}
	case resultFragment:
		part := &fragment{
			checksum: reader.ReadUint64(), offset: readEncodingSize(reader), totalSize: readEncodingSize(reader),
			data: reader.ReadBytes(),
		}
		if len(part.data) == 0 || part.offset+len(part.data) > part.totalSize {
			reader.Fail()
		}
		result.fragment = part
	default:
		reader.Fail()
	}
}
