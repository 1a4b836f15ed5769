package quarantine

import (
	"errors"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

// Cluster is what a running cluster has just reported. Its zero value stands for an unreachable one.
type Cluster struct {
	ID     base.ClusterID
	Status *twinkvv1.Status
	// CheckLosses fails unless the controllers' ledger shows that a store holds no missing write.
	CheckLosses func(*twinkvv1.CheckPurgeRequest) error
}

// harmlessAlarmKinds say nothing about the contents of a node's replicas.
var harmlessAlarmKinds = []string{"config-drift", "incompatible-peer", "disk-low", "disk-full", "catch-up-blocked"}

// checkCopies fails unless each site has a current replica of every shard. Only the node stoppedName may be down.
func (c Cluster) checkCopies(stoppedName string) error {
	status := c.Status
	switch {
	case status == nil || status.Stale:
		return errors.New("no controller leader answers")
	case status.AwaitingRejoin:
		return fmt.Errorf("site %s has not rejoined", status.SecondarySite)
	case status.Mode != base.ModeSync.String():
		return fmt.Errorf("mode=%s, expected sync", status.Mode)
	}
	for _, node := range status.Nodes {
		if node.Role != controlpb.RoleStorage || node.State == "removed" || node.Name == stoppedName {
			continue
		}
		if node.Health != controlpb.HealthUp {
			return fmt.Errorf("%s is %s, expected up", node.Name, node.Health)
		}
		for _, raised := range node.Alarms {
			if !slices.Contains(harmlessAlarmKinds, raised.Kind) {
				return fmt.Errorf("%s has the alarm %s", node.Name, raised.Kind)
			}
		}
	}
	if count := max(status.UnavailableShardCount, status.LaggingShardCount, status.BlockedShardCount, status.UnconfirmedShardCount); count > 0 {
		return fmt.Errorf("%s without a confirmed current replica in each site", controlpb.FormatCount(count, "shard"))
	}
	return nil
}

// CheckRebuild fails unless the cluster has every acknowledged write in both sites without the node nodeName. The status
// must show that node as down, so two stopped nodes cannot each count on the other.
func (c Cluster) CheckRebuild(nodeName string) error {
	if err := c.checkCopies(nodeName); err != nil {
		return err
	}
	isDown := func(node *twinkvv1.NodeStatus) bool {
		// A removed node is always down, and a later one may have its name.
		return node.Name == nodeName && node.State != "removed" && node.Health == controlpb.HealthDown
	}
	if !slices.ContainsFunc(c.Status.Nodes, isDown) {
		return fmt.Errorf("the status does not show %s as down", nodeName)
	}
	return nil
}

// checkPurge fails if the quarantined store with identity and fingerprint may hold the only copy of an acknowledged write.
func (c Cluster) checkPurge(identity raftlog.Identity, fingerprint offline.Fingerprint) error {
	switch err := c.checkCopies(""); {
	case err != nil:
		return err
	case c.Status.UnsettledShardCount > 0:
		return fmt.Errorf("the replicas of %s are still being rebuilt or moved", controlpb.FormatCount(c.Status.UnsettledShardCount, "shard"))
	case identity.ClusterID != 0 && identity.ClusterID != c.ID:
		return fmt.Errorf("it has cluster ID=%016x, expected %016x", identity.ClusterID, c.ID)
	}
	return c.CheckLosses(&twinkvv1.CheckPurgeRequest{
		Generation: uint32(identity.Generation), Store: uint32(identity.Store), StateId: uint64(identity.StateID), Fingerprint: uint64(fingerprint),
	})
}
