package failover

import (
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
)

// ErrOfferPending reports a node that answers, but that the controllers may not have heard yet.
var ErrOfferPending = errors.New("is running, and has yet to offer an earlier store that may have later writes")

// CheckLateNodes must precede a readmission. It fails if a node of the primary site answers with a store from before the promotion.
func (c *Coordinator) CheckLateNodes() error {
	view, err := c.probeCluster()
	if err != nil {
		return err
	}
	for _, node := range view.listNodes() {
		if generation := base.Generation(view.states[node.ID].GetGeneration()); node.Site == view.PrimarySite && generation != 0 && generation < view.Generation {
			return fmt.Errorf("%s %w; repeat the command, or stop that node", node.Name, ErrOfferPending)
		}
	}
	return nil
}
