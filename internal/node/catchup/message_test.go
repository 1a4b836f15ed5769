package catchup

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

func makeSampleRequest() *request {
	return &request{id: 7, sizeLimit: 4096, sourceCount: 9, pulls: []pull{
		{shard: 0, from: 2, uncommittedCount: 3, isPipelined: true, fragmentOffset: 5, fragmentChecksum: 6},
		{shard: 1, from: 1, isImage: true, imageIndex: 9, cursor: []byte("cursor")},
	}}
}

func makeSampleResults() []result {
	config := &raft.Config{Members: []raft.Member{{ID: makeReplicaID(leaderNode), Voter: true}}, NextSerial: 2}
	return []result{
		{
			kind: resultEntries, isCrossing: true, isBusy: true, term: 3, commit: 9, retain: 4, remainingSize: 100,
			previous: raft.EntryID{Index: 4, Term: 2}, entries: []raft.Entry{{Index: 5, Term: 3, Data: bytes.Repeat([]byte("data"), 200)}},
		},
		{kind: resultImage, term: 3, commit: 9, chunk: &imageChunk{
			meta:   raft.ImageMeta{EntryID: raft.EntryID{Index: 9, Term: 3}, Config: config},
			cursor: []byte("a"), nextCursor: []byte("b"), data: []byte("records"),
		}},
		{kind: resultFragment, term: 3, commit: 9, fragment: &fragment{checksum: 6, offset: 5, totalSize: 20, data: []byte("part")}},
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	message, err := decodeEnvelope(encodeRequest(makeSampleRequest()))
	require.NoError(t, err)
	decodedRequest, err := decodeRequest(message)
	require.NoError(t, err)
	require.Equal(t, makeSampleRequest(), decodedRequest)

	message, err = decodeEnvelope(new(compressor).compressResponse(7, encodeRawResponse(7, appendResults(nil, makeSampleResults()))))
	require.NoError(t, err)
	require.Equal(t, kindCompressedResponse, message.kind)
	decodedResults, err := decodeResults(message, len(makeSampleResults()))
	require.NoError(t, err)
	require.Equal(t, makeSampleResults(), decodedResults)
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	payload := encodeRequest(makeSampleRequest())
	payload[0]++
	_, err := decodeEnvelope(payload)
	require.ErrorContains(t, err, "version=2")

	for _, invalid := range []*request{
		{sizeLimit: maxChunkSize + 1},
		{sourceCount: maxSourceCount + 1},
		{pulls: []pull{{shard: 1, from: 0}}},
		{pulls: []pull{{shard: 1, from: 1}, {shard: 1, from: 1}}},
	} {
		_, err = decodeRequest(envelope{body: encodeRequest(invalid)[envelopeSize:]})
		require.ErrorIs(t, err, codec.ErrMalformed)
	}

	oversized := getEncoder().EncodeAll(make([]byte, wire.MaxFrameSize+1), nil)
	_, err = decompressBody(envelope{kind: kindCompressedResponse, body: oversized})
	require.ErrorIs(t, err, codec.ErrMalformed)
}

func TestCompressionBacksOffAndResumes(t *testing.T) {
	var adaptive compressor
	incompressible := make([]byte, 4096)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	for range 100 {
		require.EqualValues(t, kindResponse, adaptive.compressResponse(1, encodeRawResponse(1, incompressible))[1])
	}
	require.Equal(t, maxSkipCount, adaptive.small.backoffCount)
	for range maxSkipCount {
		adaptive.compressResponse(1, encodeRawResponse(1, make([]byte, 4096)))
	}
	require.EqualValues(t, kindCompressedResponse, adaptive.compressResponse(1, encodeRawResponse(1, make([]byte, 4096)))[1])
}

// FuzzDecodeResults checks that a response either is refused or survives another round trip.
func FuzzDecodeResults(f *testing.F) {
	body := appendResults(nil, makeSampleResults())
	f.Add(encodeRawResponse(1, body))
	f.Add(new(compressor).compressResponse(1, encodeRawResponse(1, body)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		message, err := decodeEnvelope(payload)
		var results []result
		if err == nil {
			results, err = decodeResults(message, len(makeSampleResults()))
		}
		if err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
			return
		}
		decoded, err := decodeResults(envelope{kind: kindResponse, body: appendResults(nil, results)}, len(makeSampleResults()))
		require.NoError(t, err)
		require.Equal(t, results, decoded)
	})
}

// FuzzServeRequest checks that no payload keeps a source from serving the next puller.
func FuzzServeRequest(f *testing.F) {
	f.Add(encodeRequest(makeSampleRequest()))
	f.Fuzz(func(t *testing.T, payload []byte) {
		c, _ := newLaggingCluster(t, []int{6, 6})
		c.nodes[leaderNode].manager.ReceiveFrame(base.MakeStoreID(voterNode, 1), payload)
		c.startCatchUp(voterNode)
		require.Less(t, c.requireCaughtUp(voterNode), time.Second)
	})
}

func encodeRawResponse(requestID uint64, body []byte) []byte {
	return append(makeEnvelope(kindResponse, requestID, len(body)), body...)
}
