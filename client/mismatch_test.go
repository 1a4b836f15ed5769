package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/server/servertest"
)

func TestErrorNamesClusterIDMismatch(t *testing.T) {
	cluster := servertest.Start(t)
	connected := cluster.Connect(client.Options{})
	replacement := *cluster.Nodes[0].Topology.Load()
	replacement.ClusterID = 0xb
	for _, node := range cluster.Nodes {
		node.Topology.Store(&replacement)
	}
	failures := make(chan error)
	connected.SubmitGet([]byte("key"), 3*time.Second, func(_ client.Item, err error) { failures <- err })
	require.Regexp(t, "unavailable.*cluster ID mismatch.*cluster_id=7.*cluster ID=b", <-failures)
}
