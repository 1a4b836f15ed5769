package promotion

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/failover"
)

// During a switchover either site can be promoted. An arbiter permits only one of them. Without it, the operator confirms
// that the other site was not promoted, and the two promotions use disjoint state IDs and versions in case that is false.

// switchoverTermOffset exceeds the elections that one shard can have between two such promotions.
const switchoverTermOffset = 1 << 16

// ErrPromotionPossible refuses to fence a site that may have been promoted itself.
var ErrPromotionPossible = errors.New("an earlier promotion cannot be ruled out")

// mayFencedSiteBePromoted reports whether survivors know of a switchover, and too few nodes of the other site answer to
// show that it has chosen no plan.
func mayFencedSiteBePromoted(view *failover.ClusterView, survivors []failover.NodeResponse) bool {
	isRuledOut := view.HasMajority(slices.DeleteFunc(view.ListIntact(view.PrimarySite), func(node failover.NodeResponse) bool {
		return node.State.AcceptedGeneration > node.State.Generation
	}))
	return !isRuledOut && slices.ContainsFunc(survivors, func(node failover.NodeResponse) bool {
		return node.State.OtherSitePromotable || node.IsInControllingSite()
	})
}

// needsOffset reports whether the promotion of survivors skips the state IDs and terms of a promotion of the other site.
// Neither site knows whether it is the second, so a fixed one does that.
func needsOffset(view *failover.ClusterView, survivors []failover.NodeResponse) bool {
	return view.GetSecondarySite() == 1 && mayFencedSiteBePromoted(view, survivors)
}

// claimPromotion fences the arbiter in the name of the site of survivors, if either site can be promoted. It fails without a
// change if the other site has done so first. An arbiter that does not answer leaves the decision to checkNoPromotion.
func claimPromotion(c *failover.Coordinator, view *failover.ClusterView, survivors []failover.NodeResponse) error {
	address := failover.FindNewestSet(survivors).GetGuard().GetArbiterAddress()
	hasPlan := func(node failover.NodeResponse) bool { return node.State.AcceptedGeneration > node.State.Generation }
	if address == "" || !mayFencedSiteBePromoted(view, survivors) || slices.ContainsFunc(survivors, hasPlan) {
		return nil
	}
	request := makeArbiterFence(view)
	state, err := c.CallArbiter(address, request)
	isClaimed := state.GetGeneration() > request.Generation || state.GetGeneration() == request.Generation &&
		state.FencedSite != nil && state.GetFencedSite() != request.GetFencedSite()
	if err == nil && isClaimed {
		return fmt.Errorf("%w: the arbiter at %s has recorded a fence or a promotion by site %s since generation=%d; start that site, "+
			"or, if it was not promoted or its disks are lost, restart the arbiter with an empty data directory",
			ErrPromotionPossible, address, view.SiteNames[view.PrimarySite], view.Generation)
	}
	return nil
}

func makeArbiterFence(view *failover.ClusterView) *arbiterpb.Request {
	return &arbiterpb.Request{
		ClusterId: uint64(view.ClusterID), Generation: uint32(view.Generation), Fence: true, FencedSite: proto.Uint32(uint32(view.PrimarySite)),
	}
}

// checkNoPromotion requires confirmation for the first fence of a site that may have been promoted.
func checkNoPromotion(view *failover.ClusterView, survivors []failover.NodeResponse, confirmation string) error {
	if confirmation != "" && confirmation != view.Name {
		return fmt.Errorf("--confirm-no-promotion names cluster %q, but the endpoints belong to %q", confirmation, view.Name)
	}
	if confirmation != "" || findLatestFence(survivors) != nil || !mayFencedSiteBePromoted(view, survivors) {
		return nil
	}
	return fmt.Errorf("%w: a switchover was running, so site %s can have been promoted from generation=%d, and a second promotion "+
		"would lose all of its later writes; start that site, or add --confirm-no-promotion=CLUSTER_NAME if it was not promoted",
		ErrPromotionPossible, view.SiteNames[view.PrimarySite], view.Generation)
}
