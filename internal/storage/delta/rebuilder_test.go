package delta

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/storage/schema"
)

type recordList []schema.ChunkRecord

func (l recordList) ListCandidates(_, _ []byte) []schema.ChunkRecord { return l }

func (recordList) ReadRecord(schema.Kind, []byte) ([]byte, bool) { return nil, false }

func makeRecords(count int) (records recordList) {
	for index := range count {
		records = append(records, schema.ChunkRecord{Kind: schema.KindData, Key: []byte{byte(index)}, Value: make([]byte, 700)})
	}
	return records
}

// A collision of record hashes would make the sketch accept a wrong record of the basis.
func TestDeltaChecksumRejectsWrongRecord(t *testing.T) {
	prefix := []byte("prefix")
	expected := schema.FinishChunk(appendRecords(slices.Clone(prefix), makeRecords(3)), nil)
	var rebuilder Rebuilder
	runStep := func() []byte {
		chunk := Chunk{Prefix: prefix, Checksum: expected[len(expected)-hashSize:], Older: makeRecords(3)}
		rebuilt, err := rebuilder.AddAnswer(chunk.AnswerRequest(rebuilder.GetRequest()), nil, makeRecords(2))
		require.NoError(t, err)
		return rebuilt
	}
	for rebuilder.request.step != stepListedRecords {
		require.Nil(t, runStep())
	}
	rebuilder.candidates[0].Value[0]++
	require.Nil(t, runStep())
	require.Equal(t, expected, runStep())
}
