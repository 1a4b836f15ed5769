package reconcile

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
)

func TestMemberCacheYieldsAllMembersOrReadsAgain(t *testing.T) {
	var cache memberCache
	member, reread := &Transaction{}, &Transaction{Shard: 1}
	member.Writes = []command.ExportedWrite{{Write: command.Write{Value: make([]byte, maxWindowSize/3)}}}
	for count, expected := range [][]*Transaction{nil, {member}, {member, member}, {reread}, {reread}} {
		for range count {
			cache.addMember(member)
		}
		var actual []*Transaction
		for next, err := range cache.takeSequence(func(yield func(*Transaction, error) bool) { yield(reread, nil) }) {
			require.NoError(t, err)
			actual = append(actual, next)
		}
		require.True(t, slices.Equal(expected, actual), "count=%d", count)
		require.Zero(t, cache)
	}
}
