package drift

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
)

// makeMonitor returns the Monitor of node 1, a topology that equals its file, and its log.
func makeMonitor() (*Monitor, *topology.Topology, *strings.Builder) {
	current := &topology.Topology{
		SiteNames: [...]string{"east", "west"}, Layouts: make([]topology.Layout, 4), ClusterVersion: version.Latest,
		Nodes: []topology.Node{{ID: 1, Name: "a"}, {ID: 2, Name: "b", Site: 1}},
	}
	file := File{Self: current.Nodes[0], Nodes: slices.Clone(current.Nodes), SiteNames: current.SiteNames, ShardCount: 4}
	log := &strings.Builder{}
	return NewMonitor(file, version.Range{}, &alarm.Set{}, slog.New(slog.NewTextHandler(log, nil))), current, log
}

func TestCheckMembership(t *testing.T) {
	for expected, change := range map[error]func(*topology.Topology){
		nil:                    func(current *topology.Topology) { current.Nodes[1].Site = 0 },
		ErrSiteOrder:           func(current *topology.Topology) { slices.Reverse(current.SiteNames[:]) },
		ErrIdentity:            func(current *topology.Topology) { current.Nodes[0].Site = 1 },
		version.ErrUnsupported: func(current *topology.Topology) { current.ClusterVersion++ },
	} {
		monitor, current, _ := makeMonitor()
		change(current)
		require.ErrorIs(t, monitor.CheckMembership(current), expected)
	}
}

func TestFileAlarmCoversOnlyDifferencesSinceStart(t *testing.T) {
	monitor, current, _ := makeMonitor()
	current.Nodes[1].Addresses.Peer = "b:1"
	monitor.CompareFile(current)
	require.Contains(t, monitor.alarms.List()[0].Detail, `b.peer_address is "" in the file and "b:1" in the cluster`)
	current.Nodes[1].Addresses.Peer = ""
	current.Nodes = append(current.Nodes, topology.Node{ID: 3, Name: "c"})
	monitor.CompareFile(current)
	require.Empty(t, monitor.alarms.List())
}

func TestIncompatiblePeerIsNamedOnce(t *testing.T) {
	for expected, header := range map[string]wire.Header{
		"cluster ID mismatch: b has cluster ID=0000000000000008": {Version: version.Latest, ClusterID: 8},
		"b has cluster version 1, and this binary is too new":    {Version: version.Initial, ClusterID: 7},
		"too old": {Version: version.Latest + 1, ClusterID: 7, Generation: 1},
	} {
		monitor, _, log := makeMonitor()
		header.From = base.MakeStoreID(2, 1)
		for range 3 {
			isDecodable, err := monitor.CheckFrame(1, &header, 7, 2)
			require.NoError(t, err, "only a frame of this cluster and generation may stop the process")
			require.Equal(t, header.Version == version.Latest, isDecodable)
		}
		require.Equal(t, 1, strings.Count(log.String(), expected), log)
		require.Contains(t, monitor.alarms.List()[0].Detail, expected)
		monitor.ExpireAlarms(env.Instant(1).Add(peerAlarmTimeout))
		require.Empty(t, monitor.alarms.List())
	}
}
