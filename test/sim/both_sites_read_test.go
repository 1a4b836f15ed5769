package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
)

// runInAsyncWithLink runs scenario in async mode, with a secondary voter that is current.
func runInAsyncWithLink(t *testing.T, scenario func(*Cluster)) {
	settings := topology.MakeDefaultSettings()
	settings.RecoverAfter = time.Minute
	runScenario(t, Options{Seed: 1, ShardCount: 1, Settings: settings}, func(c *Cluster) {
		c.WaitUntilSettled()
		healLink := c.Network.CutLink()
		c.waitForState(2)
		healLink()
		c.RunFor(3 * time.Second)
		c.RunOperations(5*time.Second, c.NewPut(0, 0).RequireBothSites())
		scenario(c)
	})
}

func TestBothSitesReadWaitsForSecondaryVoter(t *testing.T) {
	runInAsyncWithLink(t, func(c *Cluster) {
		c.Network.Filter = func(frame *Frame) bool {
			return frame.Header.Kind != wire.KindShardMessages || frame.From.Spec.Site == frame.To.Spec.Site
		}
		write := c.NewPut(0, 0)
		c.RunOperations(time.Second, write)
		require.False(t, write.Response.BothSites)

		expiring := c.NewGet(0, 0).RequireBothSites()
		expiring.request.Timeout = 200 * time.Millisecond
		leader := c.FindLeader(0)
		expired, waiting := c.SubmitAttempt(leader, expiring), c.SubmitAttempt(leader, c.NewScan(0).RequireBothSites())
		c.RunFor(500 * time.Millisecond)
		require.Equal(t, command.CodeTimeout, expired.Response.Code)
		require.Empty(t, expired.Response.Page.Items)
		require.Nil(t, waiting.Response)

		c.Network.Filter = nil
		c.waitForResponse(waiting)
		require.Equal(t, write.Response.Result.Version, waiting.Response.Page.Items[0].Version)
	})
}

// A query runs after all entries of its apply task, so it can observe entries beyond its read index. Attempt
// checks every response against the disks of both sites.
func TestBothSitesReadCoversEntriesBeyondReadIndex(t *testing.T) {
	runInAsyncWithLink(t, func(c *Cluster) {
		c.Network.LinkJitter = 5 * time.Millisecond
		leader := c.FindLeader(0)
		var reads []*Attempt
		for range 500 {
			reads = append(reads, c.SubmitAttempt(leader, c.NewGet(0, 0).RequireBothSites()))
			c.SubmitAttempt(leader, c.NewPut(0, 0))
			c.RunFor(c.DrawDuration(0, time.Millisecond))
		}
		c.RunFor(time.Second)
		for _, read := range reads {
			require.Equal(t, command.CodeOK, read.Response.Code)
		}
	})
}
