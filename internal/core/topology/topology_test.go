package topology

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// Stored keys depend on this mapping, so it must never change. The hashes are XXH64's with seed 0.
func TestComputeShardIsStable(t *testing.T) {
	const shardCount = 20_000
	for key, hash := range map[string]uint64{
		"a": 0xd24ec4f1a98c6e5b, "abc": 0x44bc2cf5ad770999, "x{a}y": 0xd24ec4f1a98c6e5b, "}{abc}{a}": 0x44bc2cf5ad770999,
	} {
		require.EqualValues(t, hash%shardCount, ComputeShard([]byte(key), shardCount), key)
	}
}

func FuzzFindTag(f *testing.F) {
	for _, key := range []string{"", "plain", "{}", "{}{a}", "{open", "close}", "{{a}}", "a{b}c{d}"} {
		f.Add(key)
	}
	pattern := regexp.MustCompile(`^[^{]*\{([^}]+)\}`)
	f.Fuzz(func(t *testing.T, key string) {
		tag, found := FindTag([]byte(key))
		match := pattern.FindStringSubmatch(key)
		require.Equal(t, match != nil, found)
		if found {
			require.Equal(t, match[1], string(tag))
		}
	})
}
