package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

func TestReplicasOutsideLayoutAreVisitedInTurn(t *testing.T) {
	const shardCount = 8 * slowRetriesPerTick
	assigned, unassigned := *testTopology, *testTopology
	assigned.Layouts = slices.Repeat([]topology.Layout{{1, 2, 3}}, shardCount)
	unassigned.Layouts = slices.Repeat([]topology.Layout{{1, 0, 3}}, shardCount)
	c := newClusterOf(t, &assigned)
	follower := c.members[1]
	follower.SetTopology(&unassigned) // The leader keeps the member, as it keeps a third voter.
	c.runFor(3 * timing.InquiryInterval)
	require.Empty(t, follower.serial.watched)
	var inquiryTimes []env.Instant
	for r := range follower.iterateReplicas {
		inquiryTimes = append(inquiryTimes, r.inquiryAt)
	}
	require.Len(t, inquiryTimes, shardCount)
	require.Less(t, follower.now.Sub(slices.Min(inquiryTimes)), time.Second, "an inquiry is overdue")
}
