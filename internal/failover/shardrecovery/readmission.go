package shardrecovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
)

// ErrOfferPending reports a node that answers, but that the controllers may not have heard yet.
var ErrOfferPending = errors.New("is running, and has yet to offer an earlier store that may have later writes")

// CheckLateNodes must precede a readmission. It fails if a node of the primary site answers with a store from before the promotion,
// or has missed the promotion and is not admitted: it may have restarted after it moved that store aside.
// Otherwise it returns the twinkvv1.PlaceShardsRequest.RunningNodes.
func CheckLateNodes(c *failover.Coordinator) (runningNodes []uint32, err error) {
	view, err := c.ProbeCluster()
	if err != nil {
		return nil, err
	}
	var lateNames []string
	for _, node := range view.ListIntact(view.PrimarySite) {
		lateNames = append(lateNames, node.State.GetPromotion().GetReport().GetMissingNodes()...)
	}
	for _, node := range view.ListNodes() {
		state := view.States[node.ID]
		if state != nil || view.RolledBack[node.ID] != nil {
			runningNodes = append(runningNodes, uint32(node.ID))
		}
		if node.Site != view.PrimarySite || state.GetGeneration() == 0 {
			continue
		}
		if base.Generation(state.Generation) < view.Generation || !state.Admitted && slices.Contains(lateNames, node.Name) {
			return nil, fmt.Errorf("%s %w; repeat the command, or stop that node", node.Name, ErrOfferPending)
		}
	}
	return runningNodes, nil
}
