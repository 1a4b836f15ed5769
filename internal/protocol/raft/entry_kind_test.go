package raft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/codec"
)

func decodeSingleEntry(t *testing.T, encoded []byte) Entry {
	reader := codec.MakeReader(encoded)
	entries := ReadEntries(&reader, nil)
	require.NoError(t, reader.Finish())
	require.Len(t, entries, 1)
	return entries[0]
}

func TestEntryKindsDecodeInEachEncoding(t *testing.T) {
	for _, test := range []struct {
		kind, encodedKind EntryKind
		data, encodedData string
	}{
		{EntryVerification, EntryNoop, "tttttttt", "tttttttt"},
		{EntrySalvage, EntryNoop, "loss", "salvage planloss"},
		{EntryVerification, EntryVerification, "tttttttt", "tttttttt"},
		{EntrySalvage, EntrySalvage, "loss", "loss"},
	} {
		expected := AppendEntries(nil, []Entry{{Index: 1, Kind: test.encodedKind, Data: []byte(test.encodedData)}})
		decoded := decodeSingleEntry(t, expected)
		require.Equal(t, test.kind, decoded.Kind)
		require.Equal(t, test.data, string(decoded.Data))
		require.Equal(t, expected, AppendEntries(nil, []Entry{decoded}), "a relayed entry keeps its encoding")
	}
}

func TestLegacyPinIsNoop(t *testing.T) {
	for _, data := range []string{"pin", "pin-next"} {
		encoded := AppendEntries(nil, []Entry{{Index: 1, Kind: EntryNoop, Data: []byte(data)}})
		require.Equal(t, EntryNoop, decodeSingleEntry(t, encoded).Kind)
	}
}
