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

// checkLeaseQuorum fails if those of deadNames that may run are enough to renew the lease of one of them, unless options confirm that they are off.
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
	for _, node := range view.ListNodes() {
		_, hasAnswered := view.Clocks[node.ID]
		switch {
		case !slices.Contains(deadNames, node.Name) || view.FindState(node.ID) != nil || slices.Contains(view.EmptyNodeNames, node.Name):
		case hasAnswered: // omitIsolatedSite has shown that these elect no leader without a silent node.
			isolated = append(isolated, node)
		default:
			silent = append(silent, node)
		}
	}
	canServe := func() bool {
		return len(silent) > 0 && slices.ContainsFunc(slices.Concat(silent, isolated), func(node topology.Node) bool {
			size := newest.GetMinQuorumSizes()[uint32(node.ID)]
			return size != 0 && int(size) <= len(silent)+len(isolated)
		})
	}
	if !canServe() {
		return nil
	}
	if silent = omitStoppedNodes(c, silent); !canServe() {
		return nil
	}
	var names []string
	for _, node := range silent {
		names = append(names, node.Name)
	}
	return fmt.Errorf("%w, so nothing is retired: the hosts of %s do not answer, and the %d dead nodes that may run are more than half of "+
		"the storage nodes that ran at their last contact with the controllers, so they can renew each other's leases",
		ErrDeadNodesMayServe, strings.Join(names, ", "), len(silent)+len(isolated))
}

// omitStoppedNodes returns the nodes whose ports are not known to be closed.
func omitStoppedNodes(c *failover.Coordinator, nodes []topology.Node) (remaining []topology.Node) {
	isStopped, tasks := make([]bool, len(nodes)), make([]func(), len(nodes))
	for index, node := range nodes {
		tasks[index] = func() { isStopped[index] = c.IsPortClosed(node) }
	}
	if c.RunConcurrently != nil {
		c.RunConcurrently(tasks)
	} else {
		for _, task := range tasks {
			task()
		}
	}
	for index, node := range nodes {
		if !isStopped[index] {
			remaining = append(remaining, node)
		}
	}
	return remaining
}
