package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/server/servertest"
)

// Outdated endpoints can belong to another cluster while the client's own is only unreachable.
func TestErrorNamesClusterIDMismatch(t *testing.T) {
	for replacedCount, expectedCode := range map[int]string{1: "unavailable", 2: "cluster_changed", 4: "cluster_changed"} {
		cluster := servertest.Start(t)
		var endpoints []string
		for _, node := range cluster.Nodes {
			endpoints = append(endpoints, node.Addresses.GRPC)
		}
		connected := cluster.Connect(client.Options{Endpoints: endpoints})
		original := cluster.Nodes[0].Topology.Load()
		replacement := *original
		replacement.ClusterID = 0xb
		for index, node := range cluster.Nodes {
			if node.Topology.Store(nil); index < replacedCount {
				node.Topology.Store(&replacement)
			}
		}
		failures := make(chan error)
		connected.SubmitGet([]byte("key"), 3*time.Second, func(_ client.Item, err error) { failures <- err })
		require.Regexp(t, "^"+expectedCode+".*cluster ID mismatch.*cluster_id=7.*cluster ID=b", <-failures)

		for _, node := range cluster.Nodes {
			node.Topology.Store(original)
		}
		require.Eventually(t, func() bool {
			_, err := connected.Get(t.Context(), []byte("key"))
			return client.GetCode(err) == client.CodeNotFound
		}, time.Minute, 10*time.Millisecond)
	}
}
