package raft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/version"
)

func decodeSingleEntry(t *testing.T, encoded []byte) Entry {
	reader := codec.MakeReader(encoded)
	entries := ReadEntries(&reader, nil)
	require.NoError(t, reader.Finish())
	require.Len(t, entries, 1)
	return entries[0]
}

func TestEntryEncodingFollowsClusterVersion(t *testing.T) {
	const token = 0x7474747474747474
	for _, test := range []struct {
		clusterVersion    version.Version
		kind, encodedKind EntryKind
		data, encodedData string
	}{
		{version.Negotiated, EntryVerification, EntryNoop, "tttttttt", "tttttttt"},
		{version.Negotiated, EntrySalvage, EntryNoop, "loss", "salvage planloss"},
		{version.V3, EntryVerification, EntryVerification, "tttttttt", "tttttttt"},
		{version.V3, EntrySalvage, EntrySalvage, "loss", "loss"},
	} {
		group := &Group{role: RoleLeader, leadership: &leadership{}}
		if test.kind == EntrySalvage {
			require.NoError(t, group.ProposeSalvage([]byte(test.data), test.clusterVersion))
		} else {
			require.NoError(t, group.ProposeVerification(token, test.clusterVersion))
		}
		expected := AppendEntries(nil, []Entry{{Index: 1, Kind: test.encodedKind, Data: []byte(test.encodedData)}})
		require.Equal(t, expected, AppendEntries(nil, group.log.entries))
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
