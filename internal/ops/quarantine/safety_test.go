package quarantine

import (
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

func makeHealthyCluster() Cluster {
	return Cluster{ID: 7, Events: []*twinkvv1.AuditEvent{{StateId: 1, Kind: controlpb.EventMode}}, Status: &twinkvv1.Status{
		Mode: "sync", Generation: 3, Promotion: &twinkvv1.PromotionStatus{ExportedStores: []uint32{5}},
		Nodes: []*twinkvv1.NodeStatus{
			{Name: "a", Role: controlpb.RoleStorage, Health: controlpb.HealthUp},
			{Name: "b", Role: controlpb.RoleStorage, Health: controlpb.HealthUp},
		},
	}}
}

func TestPurgeRefusals(t *testing.T) {
	type identity = raftlog.Identity
	for cause, applyFault := range map[string]func(*Cluster, *identity){
		"no controller leader": func(c *Cluster, _ *identity) { c.Status = nil },
		"has not rejoined":     func(c *Cluster, _ *identity) { c.Status.AwaitingRejoin = true },
		"expected sync":        func(c *Cluster, _ *identity) { c.Status.Mode = "sync-recover" },
		"b is joining":         func(c *Cluster, _ *identity) { c.Status.Nodes[1].Health = controlpb.HealthJoining },
		"replica-damaged":      func(c *Cluster, _ *identity) { c.Status.Nodes[1].Alarms = []*twinkvv1.Alarm{{Kind: "replica-damaged"}} },
		"current replica":      func(c *Cluster, _ *identity) { c.Status.UnavailableShardCount = 1 },
		"still being rebuilt":  func(c *Cluster, _ *identity) { c.Status.UnsettledShardCount = 1 },
		"cluster ID":           func(_ *Cluster, stored *identity) { stored.ClusterID++ },
		"has not exported":     func(_ *Cluster, stored *identity) { stored.Store++ },
		"generation=1":         func(_ *Cluster, stored *identity) { *stored = identity{} },
		"older than the audit": func(c *Cluster, _ *identity) { c.Events[0].StateId = 5 },
		"older than the audit log": func(c *Cluster, _ *identity) {
			c.Events[0] = &twinkvv1.AuditEvent{StateId: 4, Kind: controlpb.EventNode}
		},
		"confirmed loss (started to force": func(c *Cluster, _ *identity) {
			c.Events = append(c.Events, &twinkvv1.AuditEvent{StateId: 2, Detail: controlpb.ForcePrefix, CurrentStores: []uint32{6}})
		},
		"confirmed loss (retired": func(c *Cluster, _ *identity) {
			c.Events = append(c.Events, &twinkvv1.AuditEvent{StateId: 2, Detail: controlpb.RetirementPrefix + "c, a: reason"})
		},
		"confirmed loss": func(c *Cluster, _ *identity) {
			c.Events = append(c.Events, &twinkvv1.AuditEvent{StateId: 4, Detail: controlpb.RetirementPrefix + "a"})
		},
	} {
		cluster, stored := makeHealthyCluster(), identity{ClusterID: 7, Generation: 2, Store: 5, StateID: 4}
		require.NoError(t, cluster.checkPurge(stored))
		applyFault(&cluster, &stored)
		require.ErrorContains(t, cluster.checkPurge(stored), cause)
	}
}

func TestPurgeOfStoreThatSurvivedLoss(t *testing.T) {
	cluster := makeHealthyCluster()
	cluster.Events = append(cluster.Events, &twinkvv1.AuditEvent{StateId: 2, Detail: controlpb.ForcePrefix, CurrentStores: []uint32{5}})
	require.NoError(t, cluster.checkPurge(raftlog.Identity{ClusterID: 7, Generation: 3, Store: 5, StateID: 4}))
}

func TestRebuildNeedsExactlyItsNodeDown(t *testing.T) {
	cluster := makeHealthyCluster()
	require.ErrorContains(t, cluster.CheckRebuild("a"), "does not show a as down")
	cluster.Status.Nodes[0].Health = controlpb.HealthDown
	require.NoError(t, cluster.CheckRebuild("a"))
	cluster.Status.Nodes[1].Health = controlpb.HealthDown
	require.ErrorContains(t, cluster.CheckRebuild("a"), "b is down")
}

func TestRebuildIgnoresRemovedNodeWithSameName(t *testing.T) {
	cluster := makeHealthyCluster()
	cluster.Status.Nodes = append(cluster.Status.Nodes,
		&twinkvv1.NodeStatus{Name: "a", Role: controlpb.RoleStorage, State: "removed", Health: controlpb.HealthDown})
	require.ErrorContains(t, cluster.CheckRebuild("a"), "does not show a as down")
	cluster.Status.Nodes[0].Health = controlpb.HealthDown
	require.NoError(t, cluster.CheckRebuild("a"))
}

func TestPurgeKeepsStoreThatWasReplacedBeforePromotion(t *testing.T) {
	cluster, stored := makeHealthyCluster(), raftlog.Identity{ClusterID: 7, Generation: 2, Store: 5, StateID: 4}
	promotion := &twinkvv1.AuditEvent{Kind: controlpb.EventPromotion, Generation: 3, CurrentStores: []uint32{5 + uint32(base.StoreSerialGap)}}
	cluster.Events = append(cluster.Events, promotion)
	require.NoError(t, cluster.checkPurge(stored))
	promotion.CurrentStores[0]++
	require.ErrorContains(t, cluster.checkPurge(stored), "audit log may lack a loss")
}

// The store was retired by a recovery that the audit log lacks.
func TestPurgeKeepsStoreFromBeforeVersion3Promotion(t *testing.T) {
	cluster := makeHealthyCluster()
	cluster.Events = append(cluster.Events, &twinkvv1.AuditEvent{Kind: controlpb.EventPromotion, Generation: 3})
	err := cluster.checkPurge(raftlog.Identity{ClusterID: 7, Generation: 2, Store: 5, StateID: 4})
	require.ErrorContains(t, err, "audit log may lack a loss")
}
