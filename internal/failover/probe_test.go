package failover

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// delayedNodes is a Caller whose node with ID index+1 answers after the element with that index.
type delayedNodes []time.Duration

func (d delayedNodes) listNodes() (nodes []topology.Node) {
	for index := range d {
		address := fmt.Sprintf("node-%d:1", index+1)
		nodes = append(nodes, topology.Node{ID: base.NodeID(index + 1), Role: topology.RoleStorage, StoreSerial: 1, Addresses: topology.Addresses{GRPC: address}})
	}
	return nodes
}

func (d delayedNodes) CallNodes(nodes []topology.Node, _ *failoverpb.Request, timeout time.Duration) (replies []failoverpb.Reply) {
	cluster := &topology.Topology{ClusterID: 1, Generation: 1, ClusterVersion: version.Latest, Nodes: d.listNodes()}
	var longest time.Duration
	for _, node := range nodes {
		index := slices.IndexFunc(cluster.Nodes, func(known topology.Node) bool { return known.Addresses == node.Addresses })
		reply := failoverpb.Reply{Err: os.ErrDeadlineExceeded}
		if d[index] <= timeout {
			reply = failoverpb.Reply{Response: &failoverpb.Response{State: &failoverpb.NodeState{
				ClusterId: 1, Generation: 1, Store: uint32(base.MakeStoreID(cluster.Nodes[index].ID, 1)), Admitted: true, DiskCurrent: true,
				Membership: failoverpb.EncodeMembership(cluster, 1, topology.Settings{}),
			}}}
		}
		replies, longest = append(replies, reply), max(longest, min(d[index], timeout))
	}
	time.Sleep(longest)
	return replies
}

func TestProbeWaitsOnceForSilentNodes(t *testing.T) {
	const silent, slow = time.Hour, DefaultProbeTimeout - time.Millisecond
	const overlappedDuration = DefaultProbeTimeout + DefaultProbeTimeout/discoveryTimeoutDivisor
	for _, test := range []struct {
		// The first two are seeds.
		delays           delayedNodes
		expectedNodes    []base.NodeID
		expectedDuration time.Duration
	}{
		{delayedNodes{0, 0, 0, 0}, []base.NodeID{1, 2, 3, 4}, 0},
		{delayedNodes{silent, 0}, []base.NodeID{2}, DefaultProbeTimeout},
		{delayedNodes{silent, 0, silent, 0}, []base.NodeID{2, 4}, overlappedDuration},
		{delayedNodes{slow, 0, silent, slow}, []base.NodeID{1, 2, 4}, overlappedDuration},
		{delayedNodes{silent, slow, silent, slow}, []base.NodeID{2, 4}, 2 * DefaultProbeTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			coordinator := &Coordinator{Caller: test.delays, GetWallTime: time.Now, RunConcurrently: func(tasks []func()) {
				var group sync.WaitGroup
				for _, task := range tasks {
					group.Go(task)
				}
				group.Wait()
			}}
			for _, node := range test.delays.listNodes()[:2] {
				coordinator.Seeds = append(coordinator.Seeds, topology.Node{Addresses: node.Addresses})
			}
			start := time.Now()
			view, err := coordinator.ProbeCluster()
			require.NoError(t, err)
			require.Equal(t, test.expectedNodes, slices.Sorted(maps.Keys(view.States)), "delays=%v", test.delays)
			require.Equal(t, test.expectedDuration, time.Since(start), "delays=%v", test.delays)
		})
	}
}
