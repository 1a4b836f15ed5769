// Package config reads and writes the cluster file and the client file.
//
// A file is either accepted whole or rejected with an Error that lists every diagnostic with its key
// and value. Unknown keys are errors, and durations and sizes need a unit.
package config

import (
	"net"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/tomltable"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/clientfile"
)

// Defaults of the keys that a cluster file may omit.
const (
	DefaultShardCount       = 1024
	DefaultScatterWidth     = 4
	DefaultDataDirectory    = "/var/lib/twinkv"
	DefaultCacheSize        = 1 << 30
	DefaultApplyWorkerCount = 4
	DefaultMaxArchiveSize   = 64 << 30
	DefaultShutdownDelay    = 3 * time.Second
)

// Limits of a cluster file.
const (
	// MaxShardCount lets a promotion's plan fit in one request.
	MaxShardCount       = 100_000
	MaxApplyWorkerCount = 64
	// MinStorageNodesPerSite follows from the two replicas that every shard has in each site.
	MinStorageNodesPerSite = 2
)

// Cluster is a validated cluster file.
type Cluster struct {
	Name string
	// SiteNames is indexed by base.SiteID.
	SiteNames [base.SiteCount]string
	// PrimarySite, ShardCount, ScatterWidth and Settings take effect at bootstrap only.
	PrimarySite  base.SiteID
	ShardCount   int
	ScatterWidth int
	Settings     topology.Settings
	Security     Security
	// Nodes holds the storage nodes and the controllers, sorted by ID.
	Nodes []Node
	// Arbiter is nil without an [arbiter] table. It has only a name, a data directory, and gRPC and HTTP addresses.
	Arbiter *Node
}

// Security says how connections are protected.
type Security = clientfile.Security

// Node is one server process with its local resources.
type Node struct {
	topology.Node
	DataDirectory string
	// CacheSize is the block cache of a storage node, in bytes.
	CacheSize        int64
	ApplyWorkerCount int
	// MaxArchiveSize bounds the log entries that a storage node keeps on disk for lagging replicas.
	MaxArchiveSize int64
	// ShutdownDelay is the minimum time between the end of a storage node's readiness and its planned exit.
	ShutdownDelay time.Duration
}

// ListHosts returns the distinct hosts that the process listens on, which its certificate must cover.
func (n *Node) ListHosts() []string {
	var hosts []string
	for _, address := range []string{n.Addresses.Peer, n.Addresses.Stream, n.Addresses.GRPC, n.Addresses.HTTP} {
		if host, _, err := net.SplitHostPort(address); err == nil && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// GetNodes returns the storage nodes and the controllers, sorted by ID, each with store serial 1.
func (c *Cluster) GetNodes() []topology.Node {
	nodes := make([]topology.Node, len(c.Nodes))
	for i := range c.Nodes {
		nodes[i] = c.Nodes[i].Node
	}
	return nodes
}

// FindNode returns the storage node or controller called name, or nil.
func (c *Cluster) FindNode(name string) *Node {
	for i := range c.Nodes {
		if c.Nodes[i].Name == name {
			return &c.Nodes[i]
		}
	}
	return nil
}

// FindSite returns the site called name.
func (c *Cluster) FindSite(name string) (site base.SiteID, found bool) {
	for i, siteName := range c.SiteNames {
		if siteName == name {
			return base.SiteID(i), true
		}
	}
	return 0, false
}

// ReverseSites changes c to what its file would give with the sites in the other order.
func (c *Cluster) ReverseSites() {
	slices.Reverse(c.SiteNames[:])
	c.PrimarySite = c.PrimarySite.GetOther()
	for i := range c.Nodes {
		c.Nodes[i].Site = c.Nodes[i].Site.GetOther()
	}
}

// GetEndpoints returns the gRPC addresses of the storage nodes, alternating between the sites so
// that a client which tries them in order reaches a surviving site by its second attempt.
func (c *Cluster) GetEndpoints() []string {
	var bySite [base.SiteCount][]string
	for i := range c.Nodes {
		if node := &c.Nodes[i]; node.Role == topology.RoleStorage {
			bySite[node.Site] = append(bySite[node.Site], node.Addresses.GRPC)
		}
	}
	var endpoints []string
	for i := range max(len(bySite[0]), len(bySite[1])) {
		for _, site := range []base.SiteID{c.PrimarySite, c.PrimarySite.GetOther()} {
			if i < len(bySite[site]) {
				endpoints = append(endpoints, bySite[site][i])
			}
		}
	}
	return endpoints
}

// Error lists every Diagnostic of one file.
type Error = tomltable.Error

// Diagnostic is one defect of a file.
type Diagnostic = tomltable.Diagnostic
