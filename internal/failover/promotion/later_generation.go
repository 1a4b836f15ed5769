package promotion

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/failover"
)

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
