package shardrecovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// ErrDeadNodesMayServe refuses to retire nodes whose serving leases would not end if a partition only hides them.
var ErrDeadNodesMayServe = errors.New("the dead nodes may still run and acknowledge writes")

// retirementTimeout bounds the wait for the survivors to learn of a retirement.
const retirementTimeout = 10 * time.Second

// checkLeaseQuorum fails if those of deadNames that may run can keep serving after their retirement, unless options confirm that they are off.
func checkLeaseQuorum(c *failover.Coordinator, view *failover.ClusterView, options RecoverOptions, deadNames []string) error {
	if options.ConfirmPoweredOff != "" {
		if options.ConfirmPoweredOff != view.Name {
			return fmt.Errorf("the confirmation of the power-off names cluster %q, but the endpoints belong to %q", options.ConfirmPoweredOff, view.Name)
		}
		return nil
	}
	uninformed := slices.DeleteFunc(view.ListIntact(0, 1), func(node failover.NodeResponse) bool { return !node.State.LacksControllerLeader })
	if reason := newLeaseQuorum(c, view, deadNames).explainRenewal(uninformed); reason != "" {
		return fmt.Errorf("%w, so nothing is retired: %s", ErrDeadNodesMayServe, reason)
	}
	return nil
}

// leaseQuorum has the processes that can renew the lease of a retired store.
type leaseQuorum struct {
	view *failover.ClusterView
	// minSizes are the stored quorum sizes by node ID.
	minSizes map[uint32]uint32
	// silent are the dead nodes whose stores may run without answering, and isolated those that omitIsolatedSite has removed.
	silent, isolated []topology.Node
	// replaced are the survivors with an earlier store that may still run.
	replaced []failover.NodeResponse
}

// newLeaseQuorum includes removed nodes, even outside deadNames, because nodes that have missed a removal still count the removed node.
// That ends with its RemovedStateID: every shard has then had a leader that knows of the removal.
func newLeaseQuorum(c *failover.Coordinator, view *failover.ClusterView, deadNames []string) *leaseQuorum {
	q := &leaseQuorum{view: view}
	var copyVersion uint64
	for _, node := range view.ListIntact(0, 1) {
		if node.State.CopyVersion > copyVersion {
			copyVersion, q.minSizes = node.State.CopyVersion, node.State.MinQuorumSizes
		}
		if node.GetStore().GetStoreSerial() > 1 && !c.IsAddressExclusive(node.Node) {
			q.replaced = append(q.replaced, node)
		}
	}
	for _, node := range view.Nodes {
		_, hasAnswered := view.Clocks[node.ID]
		switch {
		case node.Role != topology.RoleStorage:
		case node.State == topology.NodeRemoved:
			if node.RemovedStateID == 0 && !c.IsNodeStopped(node) {
				q.silent = append(q.silent, node)
			}
		case !slices.Contains(deadNames, node.Name):
		case slices.Contains(view.EmptyNodeNames, node.Name) || view.RolledBack[node.ID] != nil: // The current disk has not answered.
			if !c.IsAddressExclusive(node) {
				q.silent = append(q.silent, node)
			}
		case view.FindState(node.ID) != nil:
		case hasAnswered: // omitIsolatedSite has shown that these elect no leader without a silent node.
			q.isolated = append(q.isolated, node)
		case !c.IsNodeStopped(node):
			q.silent = append(q.silent, node)
		}
	}
	return q
}

// explainRenewal returns why a dead node can keep its lease while the survivors in uninformed miss its retirement, or "" if none can.
func (q *leaseQuorum) explainRenewal(uninformed []failover.NodeResponse) string {
	if len(q.silent) == 0 {
		return ""
	}
	var names []string
	for _, node := range q.silent {
		names = append(names, node.Name)
	}
	prefix := fmt.Sprintf("a partition or a firewall may only hide %s, and ", strings.Join(names, ", "))
	mayRun := slices.Concat(q.silent, q.isolated)
	for _, node := range mayRun {
		// A node that has had contact with the new store of a survivor no longer counts the earlier one.
		replaced := slices.DeleteFunc(slices.Clone(q.replaced), func(survivor failover.NodeResponse) bool {
			return failover.ContainsNode(uninformed, survivor.ID) || slices.ContainsFunc(survivor.State.Witnesses,
				func(witness *controlpb.Witness) bool { return base.StoreID(witness.Store).GetNode() == node.ID })
		})
		switch size := int(q.minSizes[uint32(node.ID)]); {
		case size == 0 && (node.Site == q.view.PrimarySite || !q.view.IsAwaitingRejoin()): // The promotion's fence covers the other site.
			return prefix + fmt.Sprintf("node %s may have had no contact with the controllers since a promotion or an upgrade, so it may serve without a lease", node.Name)
		case size != 0 && size <= len(mayRun)+len(uninformed)+len(replaced):
			reason := prefix + fmt.Sprintf("the %d dead nodes that may run", len(mayRun))
			if len(uninformed) > 0 {
				reason += fmt.Sprintf(", with the survivors that have no contact with the controllers (%s),", strings.Join(failover.ListNames(uninformed), ", "))
			}
			if len(replaced) > 0 {
				reason = strings.TrimSuffix(reason, ",") + fmt.Sprintf(", with the earlier stores of %s,", strings.Join(failover.ListNames(replaced), ", "))
			}
			return reason + " are more than half of the storage nodes that ran at their last contact with the controllers, so they can renew each other's leases"
		}
	}
	return ""
}

// waitUntilRetirementKnown returns once too few survivors lack the retirement of deadNames to renew a lease of those nodes.
// A survivor can lose the controllers after checkLeaseQuorum.
func (q *leaseQuorum) waitUntilRetirementKnown(c *failover.Coordinator, deadNames []string) error {
	if len(deadNames) == 0 {
		return nil
	}
	isRetiredStore := func(store uint32) bool {
		node := q.view.FindNode(base.StoreID(store).GetNode())
		return node != nil && slices.Contains(deadNames, node.Name) && base.StoreID(store).GetStoreSerial() <= node.StoreSerial
	}
	uninformed, deadline := q.view.ListIntact(0, 1), c.GetWallTime().Add(retirementTimeout)
	for reason := q.explainRenewal(uninformed); reason != ""; reason = q.explainRenewal(uninformed) {
		if c.GetWallTime().After(deadline) {
			return fmt.Errorf("%w: %s", ErrDeadNodesMayServe, reason)
		}
		if err := c.Sleep(timing.TickInterval); err != nil {
			return err
		}
		nodes := make([]topology.Node, len(uninformed))
		for index := range uninformed {
			nodes[index] = uninformed[index].Node
		}
		var remaining []failover.NodeResponse
		for index, reply := range c.Caller.CallNodes(nodes, &failoverpb.Request{}, failover.DefaultProbeTimeout) {
			if state := reply.Response.GetState(); state.GetCopyVersion() == 0 || slices.ContainsFunc(state.AdmittedStores, isRetiredStore) {
				remaining = append(remaining, uninformed[index])
			}
		}
		uninformed = remaining
	}
	return nil
}
