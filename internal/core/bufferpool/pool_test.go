package bufferpool

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestBuffersKeepTheirContentsWhileOthersAreReleased(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var actual, expected [3][]byte
		for step := range byte(30) {
			index := rapid.IntRange(0, len(actual)-1).Draw(t, "index")
			if rapid.IntRange(0, 4).Draw(t, "release") == 0 {
				Release(actual[index])
				actual[index], expected[index] = nil, nil
				continue
			}
			data := bytes.Repeat([]byte{step}, rapid.IntRange(0, 1<<rapid.IntRange(0, maxSizeLog).Draw(t, "sizeLog")).Draw(t, "size"))
			actual[index], expected[index] = Append(actual[index], data), append(expected[index], data...)
		}
		for index := range actual {
			require.True(t, bytes.Equal(expected[index], actual[index]), "index=%d", index)
		}
	})
}
