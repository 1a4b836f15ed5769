package quarantine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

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
	// Events is the audit log, the oldest event first.
	Events []*twinkvv1.AuditEvent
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

// checkPurge fails if the quarantined store with identity may hold the only copy of an acknowledged write. An identity
// without a generation, as that of an unreadable log, counts as the oldest possible.
func (c Cluster) checkPurge(identity raftlog.Identity) error {
	if err := c.checkCopies(""); err != nil {
		return err
	}
	generation, promotion := uint32(max(identity.Generation, 1)), c.Status.Promotion
	isExported := promotion.GetExportUnneeded() || slices.Contains(promotion.GetExportedStores(), uint32(identity.Store))
	switch {
	case c.Status.UnsettledShardCount > 0:
		return fmt.Errorf("the replicas of %s are still being rebuilt or moved", controlpb.FormatCount(c.Status.UnsettledShardCount, "shard"))
	case identity.ClusterID != 0 && identity.ClusterID != c.ID:
		return fmt.Errorf("it has cluster ID=%016x, expected %016x", identity.ClusterID, c.ID)
	case generation+1 == c.Status.Generation && !isExported:
		return errors.New("`twinkv dr reconcile` has not exported its dropped writes to a regular file")
	case generation+1 != c.Status.Generation && generation != c.Status.Generation:
		return fmt.Errorf("it has generation=%d, whose exports generation %d does not record", generation, c.Status.Generation)
	case c.mayPredateAuditLog(identity):
		return errors.New("it is older than the audit log")
	}
	for _, event := range c.Events {
		if controlpb.IsLossEvent(event) && (event.StateId >= uint64(identity.StateID) || c.wasRetiredAt(event, identity.Store)) {
			return fmt.Errorf("it may predate a confirmed loss (%.200s)", event.Detail)
		}
		// The promoted controllers may lack the last events of the generation, such as a loss that this store predates.
		// The event of a controller of cluster version 3 lists no stores, and so excludes that for none.
		isNextPromotion := event.Kind == controlpb.EventPromotion && event.Generation == generation+1
		if isNextPromotion && !slices.Contains(event.CurrentStores, uint32(identity.Store)+uint32(base.StoreSerialGap)) {
			return errors.New("the promotion did not record it as its node's store, and the audit log may lack a loss from before that")
		}
	}
	return nil
}

// checkExportedCopy fails if the exports have read only other copies of the store with identity and fingerprint.
func (c Cluster) checkExportedCopy(identity raftlog.Identity, fingerprint offline.Fingerprint) error {
	promotion := c.Status.GetPromotion()
	needsExport := uint32(identity.Generation)+1 == c.Status.GetGeneration() && !promotion.GetExportUnneeded()
	if needsExport && cmp.Or(fingerprint, offline.MakeFingerprint(identity.Store)).IsOtherCopy(promotion.GetExportedFingerprints()) {
		return errors.New("`twinkv dr reconcile` has exported only a copy of it that has other log entries")
	}
	return nil
}

// mayPredateAuditLog reports whether events from after the last state of the store may have been trimmed. Controllers of
// cluster version 3 trim even the last loss event.
func (c Cluster) mayPredateAuditLog(identity raftlog.Identity) bool {
	stateID := uint64(max(identity.StateID, 1))
	return len(c.Events) > 0 && (c.Events[0].StateId > stateID || c.Events[0].StateId == stateID && c.Events[0].Kind != controlpb.EventMode)
}

// wasRetiredAt reports whether event, or an earlier one, has retired store. The state ID of the store does not show that:
// a node that was hung adopts the active one before it learns of its retirement.
func (c Cluster) wasRetiredAt(event *twinkvv1.AuditEvent, store base.StoreID) bool {
	if len(event.CurrentStores) > 0 {
		return slices.ContainsFunc(event.CurrentStores, func(current uint32) bool {
			return base.StoreID(current).GetNode() == store.GetNode() && base.StoreID(current) > store
		})
	}
	// An event of cluster version 3 has only the names of the nodes.
	names, _, _ := strings.Cut(strings.TrimPrefix(event.Detail, controlpb.RetirementPrefix), ": ")
	return slices.ContainsFunc(c.Status.Nodes, func(node *twinkvv1.NodeStatus) bool {
		return node.Id == uint32(store.GetNode()) && slices.Contains(strings.Split(names, ", "), node.Name)
	})
}
