package promotion

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
)

// Without a majority, an operator can name the other nodes of the site as dead. Every remaining node must then take part in
// each step, so all runs share an acceptor. The dead nodes can have prepared any number of states, and so package proof
// bounds none by the survivors' records. spec/node_set.pml is the model.

// ErrMinorityUnconfirmed refuses dead nodes without a confirmation of data loss (I11).
var ErrMinorityUnconfirmed = errors.New("dead nodes let a minority of the site be promoted, which may have missed any number of writes")

// checkDeadNodes fails unless each of options.DeadNodes is a storage node of the secondary site that is not among survivors, and
// the loss is confirmed.
func checkDeadNodes(view *failover.ClusterView, survivors []failover.NodeResponse, options FenceOptions) error {
	site := view.GetSecondarySite()
	for _, name := range options.DeadNodes {
		isNamed := func(node topology.Node) bool {
			return node.Name == name && node.Role == topology.RoleStorage && node.Site == site
		}
		if !slices.ContainsFunc(view.Nodes, isNamed) {
			return fmt.Errorf("dead node %q is not a storage node of site %s, which is to be promoted", name, view.SiteNames[site])
		}
		if slices.Contains(failover.ListNames(survivors), name) {
			return fmt.Errorf("node %s is named as dead, but it answers with its disk", name)
		}
	}
	isConfirmed, err := view.ParseConfirmation(options.ConfirmDataLoss)
	if err == nil && !isConfirmed && len(options.DeadNodes) > 0 {
		return ErrMinorityUnconfirmed
	}
	return err
}
