// Package metadatatest describes a small cluster for the unit tests of the controller's packages.
package metadatatest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
)

// ShardCount is the number of shards of the cluster.
const ShardCount = 4

// MakeSpec returns a cluster whose primary site has the controllers 1 to 3 and the storage nodes 5 and 6, and whose
// secondary site has the controller 4 and the storage nodes 7 and 8.
func MakeSpec() metadata.Spec {
	spec := metadata.Spec{
		SiteNames: [...]string{"east", "west"}, ShardCount: ShardCount, ScatterWidth: 2,
		Settings: topology.MakeDefaultSettings(),
	}
	for index, site := range []base.SiteID{0, 0, 0, 1, 0, 0, 1, 1} {
		name := fmt.Sprint("process-", index+1)
		node := topology.Node{ID: base.NodeID(index + 1), Name: name, Rack: name, Site: site, Role: topology.RoleStorage}
		if node.ID <= 4 {
			node.Role = topology.RoleController
		}
		spec.Nodes = append(spec.Nodes, node)
	}
	return spec
}

// NewState returns the bootstrap state of MakeSpec.
func NewState(t testing.TB) *metadata.State {
	spec := MakeSpec()
	state, err := metadata.DecodeState(spec.MakeBootstrapState(1, version.Latest, time.Unix(1, 0)))
	require.NoError(t, err)
	return state
}
