package scanmerge

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/command"
)

func TestAbbreviatedKeysSortLikeKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOf(rapid.StringMatching(`^(prefix/)?[\x00a]{0,2}(-{8})?[\x00a]{0,2}$`)).Draw(t, "keys")
		var items []command.Item
		for _, key := range keys {
			items = append(items, command.Item{Key: []byte(key)})
		}
		var actual []string
		for _, item := range sortDistinctItems(items) {
			actual = append(actual, string(item.Key))
		}
		require.Equal(t, slices.Compact(slices.Sorted(slices.Values(keys))), actual)
	})
}
