package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/codec"
)

func FuzzDecodeFrame(f *testing.F) {
	f.Add(EncodeFrame(&Header{Kind: KindControl, ClusterID: 1, Generation: 2, From: 3, StateID: 4, Incarnation: 5, Sequence: 6}, []byte("payload")))
	f.Add([]byte{2})
	f.Add(make([]byte, HeaderSize))
	f.Fuzz(func(t *testing.T, frame []byte) {
		header, payload, err := DecodeFrame(frame)
		if len(frame) < HeaderSize {
			require.ErrorIs(t, err, codec.ErrMalformed)
			return
		}
		require.NoError(t, err)
		require.EqualValues(t, frame[0], header.Version)
		require.Equal(t, frame[1:], EncodeFrame(&header, payload)[1:])
	})
}
