package shardrecovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// ErrDeadNodesMayServe refuses to retire nodes whose serving leases would not end if a partition only hides them.
var ErrDeadNodesMayServe = errors.New("the dead nodes may still run and acknowledge writes")

// checkLeaseQuorum fails if those of deadNames that may run can keep serving after their retirement, unless options confirm that they are off.
// Nodes that have missed a removal still count the removed node. So it counts here too, even outside deadNames, until it has a
// RemovedStateID: every shard has then had a leader that knows of the removal.
func checkLeaseQuorum(c *failover.Coordinator, view *failover.ClusterView, options RecoverOptions, deadNames []string) error {
	if options.ConfirmPoweredOff != "" {
		if options.ConfirmPoweredOff != view.Name {
			return fmt.Errorf("the confirmation of the power-off names cluster %q, but the endpoints belong to %q", options.ConfirmPoweredOff, view.Name)
		}
		return nil
	}
	var newest *failoverpb.NodeState
	for _, node := range view.ListIntact(0, 1) {
		if node.State.CopyVersion > newest.GetCopyVersion() {
			newest = node.State
		}
	}
	var isolated, silent []topology.Node
	for _, node := range view.Nodes {
		_, hasAnswered := view.Clocks[node.ID]
		switch {
		case node.Role != topology.RoleStorage:
		case node.State == topology.NodeRemoved:
			if node.RemovedStateID == 0 && !c.IsNodeStopped(node) {
				silent = append(silent, node)
			}
		case !slices.Contains(deadNames, node.Name) || view.FindState(node.ID) != nil || slices.Contains(view.EmptyNodeNames, node.Name):
		case hasAnswered: // omitIsolatedSite has shown that these elect no leader without a silent node.
			isolated = append(isolated, node)
		case !c.IsNodeStopped(node):
			silent = append(silent, node)
		}
	}
	var reason string
	mayRun := slices.Concat(silent, isolated)
	for _, node := range mayRun {
		switch size := int(newest.GetMinQuorumSizes()[uint32(node.ID)]); {
		case size == 0 && (node.Site == view.PrimarySite || !view.IsAwaitingRejoin()): // The promotion's fence covers the other site.
			reason = fmt.Sprintf("node %s may have had no contact with the controllers since a promotion or an upgrade, so it may serve without a lease", node.Name)
		case size != 0 && size <= len(mayRun):
			reason = fmt.Sprintf("the %d dead nodes that may run are more than half of the storage nodes that ran at their last contact "+
				"with the controllers, so they can renew each other's leases", len(mayRun))
		}
	}
	if len(silent) == 0 || reason == "" {
		return nil
	}
	var names []string
	for _, node := range silent {
		names = append(names, node.Name)
	}
	return fmt.Errorf("%w, so nothing is retired: a partition or a firewall may only hide %s, and %s", ErrDeadNodesMayServe, strings.Join(names, ", "), reason)
}
