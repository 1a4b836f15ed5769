package raft

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

func TestStateRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		index := base.LogIndex(rapid.Uint64Max(maxLogIndex).Draw(t, "index"))
		term := rapid.Make[base.Term]().Draw(t, "term")
		state := HardState{Term: term, Vote: rapid.Make[base.ReplicaID]().Draw(t, "vote"), Commit: index}
		meta := ImageMeta{EntryID: EntryID{Index: index, Term: term}, Marker: rapid.Make[base.StateID]().Draw(t, "marker")}
		if rapid.Bool().Draw(t, "hasConfig") {
			meta.Config, meta.IsLogOnly = drawConfig(t), rapid.Bool().Draw(t, "isLogOnly")
		}
		data := AppendImageMeta(AppendHardState(nil, state), meta)
		reader := codec.MakeReader(data)
		require.Equal(t, state, ReadHardState(&reader))
		require.Equal(t, meta, ReadImageMeta(&reader))
		require.NoError(t, reader.Finish())

		reader = codec.MakeReader(data[:rapid.IntRange(0, len(data)-1).Draw(t, "size")])
		ReadHardState(&reader)
		ReadImageMeta(&reader)
		require.ErrorIs(t, reader.Finish(), codec.ErrMalformed)
	})
}

// FuzzReadMessage checks that a decoded message encodes to an equal one, and that a follower processes it.
func FuzzReadMessage(f *testing.F) {
	for messageType := range messageTypeCount {
		f.Add(AppendMessage(nil, &Message{
			Type: messageType, From: makeTestID(0), To: makeTestID(1), Term: 2, Index: 1, LogTerm: 1, Commit: 4, Retain: 1, Context: 7,
			Entries: []Entry{
				{Index: 2, Term: 2, Time: 9, HasExactTime: true, Data: []byte("value")},
				{Index: 3, Term: 2, Kind: EntryConfig, Data: AppendConfig(nil, makeBootstrapMeta().Config)},
				{Index: 4, Term: 2, Kind: EntryMarker, Data: []byte{3}},
			},
			Config: []*Config{makeBootstrapMeta().Config, nil}[messageType%2],
		}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var message Message
		reader := codec.MakeReader(data)
		if ReadMessage(&reader, &message); reader.Finish() != nil {
			return
		}
		replica := newTestCluster(t, 1).replicas[1]
		require.Equal(t, message, replica.copyMessage(&message))
		replica.group.Step(&message)
		replica.group.TakeCommitted(math.MaxInt)
		require.Equal(t, replica.group.GetCommitIndex(), replica.group.GetAppliedMeta().Index)
	})
}

func FuzzReadImageMeta(f *testing.F) {
	f.Add(AppendImageMeta(nil, makeBootstrapMeta()))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := codec.MakeReader(data)
		meta := ReadImageMeta(&reader)
		if reader.Finish() == nil {
			reader = codec.MakeReader(AppendImageMeta(nil, meta))
			require.Equal(t, meta, ReadImageMeta(&reader))
		}
	})
}
