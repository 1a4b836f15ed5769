package catchup

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeResponseNeedsLargerSaving(t *testing.T) {
	isCompressed := func(size, savedPercent int) bool {
		body := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(body[size*savedPercent/100:])
		return len(new(compressor).compressResponse(1, encodeRawResponse(1, body))) < size
	}
	require.True(t, isCompressed(efficientChunkSize, 7))
	require.False(t, isCompressed(2*largeBodySize, 7))
	require.True(t, isCompressed(2*largeBodySize, 25))
}

func TestSmallResponseKeepsBackoffOfLargeOnes(t *testing.T) {
	var c compressor
	large := make([]byte, 2*largeBodySize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	for range 4 * maxSkipCount {
		c.compressResponse(1, encodeRawResponse(1, large))
		require.Less(t, len(c.compressResponse(1, encodeRawResponse(1, make([]byte, 1024)))), 1024)
	}
	require.Equal(t, maxSkipCount, c.large.backoffCount)
}
