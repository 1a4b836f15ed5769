package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/server/adminpb"
)

func TestChangedMembersRestartAttemptCount(t *testing.T) {
	var attempts failedAttempts
	var counts []int
	for _, memberNodes := range [][]uint32{{1, 2}, {1, 2}, {1, 2, 3}, {1, 3}, {1, 3}} {
		attempts = attempts.addFailure([]replicaChecksum{{ReplicaChecksum: &adminpb.ReplicaChecksum{MemberNodes: memberNodes}}})
		counts = append(counts, attempts.count)
	}
	require.Equal(t, []int{1, 2, 1, 1, 2}, counts)
	require.Equal(t, passCount, attempts.addFailure(nil).count)
}
