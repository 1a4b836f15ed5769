package table

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIndexOfLongCommonPrefixStaysSmall(t *testing.T) {
	const keyCount = 2000
	for _, keySize := range []int{1024, 2048, 4096} {
		var output spacedOutput
		builder := MakeBuilder(&output)
		makeKey := func(keyIndex int) []byte { return fmt.Appendf(nil, "%0*d", keySize, keyIndex) }
		for keyIndex := range keyCount {
			builder.AddRecord(makeKey(keyIndex), []byte("value"))
		}
		index := builder.FinishTable()
		require.Less(t, len(index.boundaries)/keyCount, 32, "index bytes per key of size=%d", keySize)
		var block Block
		for keyIndex := range keyCount {
			found, err := block.FindKey(bytes.NewReader(output), &index, makeKey(keyIndex))
			require.NoError(t, err)
			require.True(t, found)
		}
	}
}
