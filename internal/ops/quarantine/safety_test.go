package quarantine

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

func makeHealthyCluster() Cluster {
	checkLosses := func(store *twinkvv1.CheckPurgeRequest) error {
		if !proto.Equal(store, &twinkvv1.CheckPurgeRequest{Generation: 2, Store: 5, StateId: 4, Fingerprint: 9}) {
			return errors.New("it may hold a missing write")
		}
		return nil
	}
	return Cluster{ID: 7, CheckLosses: checkLosses, Status: &twinkvv1.Status{
		Mode: "sync", Generation: 3,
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
		"missing write":        func(_ *Cluster, stored *identity) { stored.Store++ },
	} {
		cluster, stored := makeHealthyCluster(), identity{ClusterID: 7, Generation: 2, Store: 5, StateID: 4}
		require.NoError(t, cluster.checkPurge(stored, 9))
		applyFault(&cluster, &stored)
		require.ErrorContains(t, cluster.checkPurge(stored, 9), cause)
	}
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

func TestPurgeAdvisesNoDataLossFlagForRefusedCertificate(t *testing.T) {
	directory, cluster := t.TempDir(), makeHealthyCluster()
	path := datadir.MakeQuarantinePath(directory, time.Now())
	require.NoError(t, os.Mkdir(path, 0o700))
	_, err := PurgeStores(directory, cluster, false)
	require.ErrorContains(t, err, "--confirm-data-loss")

	cluster.CheckLosses = func(*twinkvv1.CheckPurgeRequest) error { return status.Error(codes.PermissionDenied, "role=node") }
	_, err = PurgeStores(directory, cluster, false)
	require.ErrorContains(t, err, "operator's certificate")
	require.NotContains(t, err.Error(), "--confirm-data-loss")
	require.DirExists(t, path)
}
