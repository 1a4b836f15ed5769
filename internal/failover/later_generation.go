package failover

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// ErrGenerationSuperseded refuses to continue from a generation that a promotion of unreachable nodes has ended.
var ErrGenerationSuperseded = errors.New("a promotion has ended the generation of the nodes that answer")

// ErrPromotionPossible refuses to fence a site that may have been promoted itself.
var ErrPromotionPossible = errors.New("an earlier promotion cannot be ruled out")

// NoteLaterGeneration durably records the generation of a frame, which is above the node's own.
func (p *Participant) NoteLaterGeneration(generation base.Generation) {
	if uint32(generation) > p.record.ObservedGeneration {
		p.record.ObservedGeneration = uint32(generation)
		p.saveRecord(nil)
	}
}

// checkGenerationCurrent fails if a node has observed a generation that no answering node has entered or accepted the plan
// of. A new plan would reuse that generation's state IDs and versions, and its report would omit that generation's writes.
func (v *clusterView) checkGenerationCurrent() error {
	highestKnown := uint32(v.Generation)
	for _, node := range v.Nodes {
		highestKnown = max(highestKnown, v.findState(node.ID).GetAcceptedGeneration())
	}
	for _, node := range v.Nodes {
		if observed := v.findState(node.ID).GetObservedGeneration(); observed > highestKnown {
			return fmt.Errorf("%w: they have generation=%d, and node %s has observed generation=%d; start the promoted nodes, "+
				"or, if their disks are lost, restore a backup into a new cluster and read the remaining disks with `twinkv inspect`",
				ErrGenerationSuperseded, v.Generation, node.Name, observed)
		}
	}
	return nil
}

// mayFencedSiteBePromoted reports whether survivors know of a switchover, and too few nodes of the other site answer to
// show that it has chosen no plan.
func (v *clusterView) mayFencedSiteBePromoted(survivors []nodeResponse) bool {
	_, isRuledOut := v.hasQuorum(slices.DeleteFunc(v.listIntact(v.PrimarySite), func(node nodeResponse) bool {
		return node.State.AcceptedGeneration > node.State.Generation
	}))
	return !isRuledOut && slices.ContainsFunc(survivors, func(node nodeResponse) bool {
		return node.State.OtherSitePromotable || node.isInControllingSite()
	})
}

// checkNoPromotion requires confirmation for the first fence of a site that may have been promoted.
func (v *clusterView) checkNoPromotion(survivors []nodeResponse, confirmation string) error {
	if confirmation != "" && confirmation != v.name {
		return fmt.Errorf("--confirm-no-promotion names cluster %q, but the endpoints belong to %q", confirmation, v.name)
	}
	if confirmation != "" || findLatestFence(survivors) != nil || !v.mayFencedSiteBePromoted(survivors) {
		return nil
	}
	return fmt.Errorf("%w: a switchover was running, so site %s can have been promoted from generation=%d, and a second promotion "+
		"would lose all of its later writes; start that site, or add --confirm-no-promotion=CLUSTER_NAME if it was not promoted",
		ErrPromotionPossible, v.SiteNames[v.PrimarySite], v.Generation)
}
