package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover"
)

// omitSetsFromWest makes west's controllers send no other_site_set, as in cluster version 3.
func omitSetsFromWest(t *testing.T, c *Cluster) {
	c.WaitUntilSettled()
	c.Network.Filter = func(frame *Frame) bool {
		if frame.Header.Kind != wire.KindControl || frame.From.Spec.Site != west {
			return true
		}
		var envelope controlpb.Envelope
		require.NoError(t, proto.Unmarshal(frame.Payload, &envelope))
		if envelope.Directive != nil {
			envelope.Directive.OtherSiteSet = nil
		}
		frame.data = wire.EncodeFrame(&frame.Header, controlpb.Marshal(&envelope))
		return true
	}
}

// switchToEarlierControllers finishes a switchover to west under omitSetsFromWest.
func switchToEarlierControllers(t *testing.T, c *Cluster) {
	omitSetsFromWest(t, c)
	c.startSwitchoverToWest()
	c.waitForSwitchoverEnd(west)
	c.RunFor(5 * time.Second)
}

// fenceWestWithoutConfirmation destroys west, and returns the result of the first fence. It then promotes east.
func fenceWestWithoutConfirmation(c *Cluster) error {
	evidence := c.DestroySite(west)
	c.RunFor(300 * time.Millisecond) // The nodes have not detected the loss of the leader yet.
	coordinator := c.NewCoordinator(nil)
	coordinator.ConfirmNoPromotion = ""
	_, err := coordinator.FencePrimary(evidence)
	c.Promote(evidence)
	c.RestoreSite(west)
	c.Rejoin(west)
	return err
}

func TestFenceInNextSwitchoverOfEarlierLeaderNeedsConfirmation(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 3}, func(c *Cluster) {
		switchToEarlierControllers(t, c)
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: SiteNames[east]})
		agent := c.GetSiteNodes(west)[0].GetNode().GetAgent()
		c.WaitUntil("a node set in west", time.Minute, func() bool { return len(agent.GetSiteSet().GetNodes()) > 0 })
		require.Equal(t, west, c.GetTopology().PrimarySite)
		require.ErrorIs(t, fenceWestWithoutConfirmation(c), failover.ErrPromotionPossible)
	})
}

func TestRestartedSiteNeedsConfirmationAfterNextSwitchover(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 3}, func(c *Cluster) {
		switchToEarlierControllers(t, c)
		for _, p := range c.GetControllers() {
			if p.Spec.Site == east {
				p.holdDown()
			}
		}
		// Without the leases of west, the switchover stays in step 1.
		omitSets, westNodes := c.Network.Filter, c.GetSiteNodes(west)
		c.Network.Filter = func(frame *Frame) bool {
			return (frame.Header.Kind != wire.KindControl || !slices.Contains(westNodes, frame.To)) && omitSets(frame)
		}
		node := c.GetSiteNodes(east)[0]
		node.SubmitAdmin(&twinkvv1.SwitchoverRequest{Site: SiteNames[east]}, func(_ proto.Message, err error) { require.NoError(t, err) })
		c.WaitUntil("the switchover in east's status", time.Minute, func() bool {
			return node.GetNode().GetAgent().GetLeaderSummary().GetSwitchoverRunning()
		})
		c.DestroySite(east)
		c.Network.Filter = omitSets
		c.WaitUntil("a node set in west", time.Minute, func() bool { return len(westNodes[0].GetNode().GetAgent().GetSiteSet().GetNodes()) > 0 })
		c.DestroySite(west)
		c.RestoreSite(east)
		c.RunFor(5 * time.Second)
		require.ErrorIs(t, fenceWestWithoutConfirmation(c), failover.ErrPromotionPossible)
	})
}
