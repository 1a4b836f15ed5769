package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRemainingBytesFollowTheSizeOfFinishedImages(t *testing.T) {
	c, _ := newLaggingCluster(t, slices.Repeat([]int{2}, 500), voterNode)
	c.limitLink(128 << 10)
	c.startCatchUp(voterNode)
	c.runFor(2 * time.Second)
	report := c.nodes[voterNode].manager.GetReport()
	c.requireCaughtUp(voterNode)
	require.InEpsilon(t, int64(c.sumLinkSize(voterNode))-report.ReceivedBytes, report.RemainingBytes, 0.2)
}
