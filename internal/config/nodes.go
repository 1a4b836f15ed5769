package config

import (
	"cmp"
	"math"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/tomltable"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// The ports of a process that has a host key and no address of its own.
const (
	defaultHTTPPort           = 7401
	defaultStreamPort         = 7402
	defaultPeerPort           = 7403
	defaultControllerHTTPPort = 7411
	defaultControllerPeerPort = 7413
)

// nodeReader reads the [[controller]] and [[node]] tables.
type nodeReader struct {
	cluster *Cluster
	// defaults holds the [storage] table. Its DataDirectory is the parent of every node's directory.
	defaults Node
	// owners maps each value that must be unique to the key that has it.
	owners map[uniqueValue]string
	// hasUnknownSite suppresses layout diagnostics that only follow from a misspelled site.
	hasUnknownSite bool
	// exposedAddress is the first listening address that is not a loopback address.
	exposedAddress string
}

type uniqueValue struct{ kind, value string }

func readNodes(root *tomltable.Table, cluster *Cluster) {
	reader := nodeReader{cluster: cluster, owners: map[uniqueValue]string{}}
	storage := root.ReadTable("storage")
	reader.defaults = Node{
		DataDirectory:    storage.ReadPath("data_directory", DefaultDataDirectory),
		CacheSize:        DefaultCacheSize,
		ApplyWorkerCount: DefaultApplyWorkerCount,
		MaxArchiveSize:   DefaultMaxArchiveSize,
		ShutdownDelay:    DefaultShutdownDelay,
	}
	readResources(storage, &reader.defaults)
	storage.ReportUnknownKeys()
	for _, t := range root.ReadTables("controller") {
		cluster.Nodes = append(cluster.Nodes, reader.readNode(t, topology.RoleController))
	}
	if len(cluster.Nodes) > raft.MaxMemberCount {
		root.MakeEmptyTable("sites").ReportError("controller",
			"the file has %d [[controller]] tables, and a cluster can have at most %d", len(cluster.Nodes), raft.MaxMemberCount)
	}
	for _, t := range root.ReadTables("node") {
		cluster.Nodes = append(cluster.Nodes, reader.readNode(t, topology.RoleStorage))
	}
	slices.SortStableFunc(cluster.Nodes, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
	reader.readArbiter(root)
	if hasSites(cluster) && !reader.hasUnknownSite {
		checkLayout(root, cluster)
	}
	if reader.exposedAddress != "" && cluster.Security == (Security{}) {
		root.ReportError("security.certificate_directory",
			"required because %s is not a loopback address; to run without TLS, set security.allow_plaintext = true", reader.exposedAddress)
	}
}

func readResources(t *tomltable.Table, node *Node) {
	node.CacheSize = t.ReadSize("cache_size", node.CacheSize, 1<<20, 1<<42)
	node.MaxArchiveSize = t.ReadSize("max_archive_size", node.MaxArchiveSize, 1<<20, 1<<50)
	node.ShutdownDelay = t.ReadDuration("shutdown_delay", node.ShutdownDelay)
	if node.ShutdownDelay <= 0 || node.ShutdownDelay > timing.MaxStopDuration {
		t.ReportError("shutdown_delay", "is %s, expected a positive duration of at most %s", node.ShutdownDelay, timing.MaxStopDuration)
	}
	node.ApplyWorkerCount = t.ReadInteger("apply_worker_count", node.ApplyWorkerCount, 1, MaxApplyWorkerCount)
}

func (r *nodeReader) readNode(t *tomltable.Table, role topology.Role) Node {
	t.RequireKeys("id", "name", "site")
	node := Node{Node: topology.Node{Role: role, StoreSerial: 1}}
	node.ID = base.NodeID(t.ReadInteger("id", 0, 1, math.MaxUint16))
	node.Name = t.ReadName("name", "")
	node.Site = readSite(t, "site", r.cluster)
	node.Rack = t.ReadName("rack", node.Name)
	node.DataDirectory = t.ReadPath("data_directory", filepath.Join(r.defaults.DataDirectory, node.Name))
	r.hasUnknownSite = r.hasUnknownSite || t.HasError("site")
	r.requireUnique(t, "id", uniqueValue{"id", strconv.Itoa(int(node.ID))})
	r.requireUnique(t, "name", uniqueValue{"name", node.Name})
	if _, isSite := r.cluster.FindSite(node.Name); isSite {
		t.ReportError("name", "is also the name of a site")
	}
	node.Addresses = r.readAddresses(t, role)
	if host, _, err := net.SplitHostPort(node.Addresses.Peer); err == nil && !t.HasError("name") {
		r.requireUnique(t, "data_directory", uniqueValue{"directory", host + ":" + node.DataDirectory})
	}
	if role == topology.RoleStorage {
		node.CacheSize, node.ApplyWorkerCount = r.defaults.CacheSize, r.defaults.ApplyWorkerCount
		node.MaxArchiveSize, node.ShutdownDelay = r.defaults.MaxArchiveSize, r.defaults.ShutdownDelay
		readResources(t, &node)
	}
	t.ReportUnknownKeys()
	return node
}

func (r *nodeReader) requireUnique(t *tomltable.Table, key string, value uniqueValue) {
	if owner, isUsed := r.owners[value]; isUsed {
		t.ReportError(key, "duplicate of %s (%s)", owner, value.value)
	} else if !t.HasError(key) {
		r.owners[value] = t.QualifyKey(key)
	}
}

func readHost(t *tomltable.Table) string {
	host := t.ReadString("host", "")
	if host != "" {
		if err := topology.ValidateHost(host); err != nil {
			t.ReportError("host", "%v", err)
		}
	}
	return host
}

func (r *nodeReader) readAddresses(t *tomltable.Table, role topology.Role) topology.Addresses {
	host := readHost(t)
	if role == topology.RoleController {
		return topology.Addresses{
			Peer:          r.readListenAddress(t, "peer_address", host, defaultControllerPeerPort),
			HTTP:          r.readListenAddress(t, "http_address", host, defaultControllerHTTPPort),
			CrossSitePeer: r.readAddress(t, "cross_site_peer_address"),
		}
	}
	return topology.Addresses{
		Peer:            r.readListenAddress(t, "peer_address", host, defaultPeerPort),
		Stream:          r.readListenAddress(t, "stream_address", host, defaultStreamPort),
		GRPC:            r.readListenAddress(t, "grpc_address", host, topology.DefaultGRPCPort),
		HTTP:            r.readListenAddress(t, "http_address", host, defaultHTTPPort),
		CrossSitePeer:   r.readAddress(t, "cross_site_peer_address"),
		CrossSiteStream: r.readAddress(t, "cross_site_stream_address"),
	}
}

func (r *nodeReader) readListenAddress(t *tomltable.Table, key, host string, defaultPort int) string {
	address := r.readAddress(t, key)
	if !t.HasKey(key) {
		if host == "" {
			t.ReportError("host", "this key is required because %s is not set", key)
		} else if !t.HasError("host") {
			address = net.JoinHostPort(host, strconv.Itoa(defaultPort))
			key = "host"
		}
	}
	if address != "" {
		r.requireUnique(t, key, uniqueValue{"address", strings.ToLower(address)})
		r.recordExposure(address)
	}
	return address
}

func (r *nodeReader) readAddress(t *tomltable.Table, key string) string {
	address := t.ReadString(key, "")
	if address == "" {
		return ""
	}
	if err := topology.ValidateAddress(address); err != nil {
		t.ReportError(key, "%v", err)
		return ""
	}
	r.recordExposure(address)
	return address
}

func (r *nodeReader) recordExposure(address string) {
	if r.exposedAddress == "" && !topology.IsLoopbackAddress(address) {
		r.exposedAddress = address
	}
}

// checkLayout reports a site that cannot hold its replicas or its share of the controller.
func checkLayout(root *tomltable.Table, cluster *Cluster) {
	for site, siteName := range cluster.SiteNames {
		var storageCount, controllerCount int
		racks := map[string]bool{}
		for _, node := range cluster.Nodes {
			switch {
			case node.Site != base.SiteID(site):
			case node.Role == topology.RoleController:
				controllerCount++
			default:
				storageCount++
				racks[node.Rack] = true
			}
		}
		siteTable := root.MakeEmptyTable("site[" + siteName + "]")
		if storageCount < MinStorageNodesPerSite {
			siteTable.ReportError("node", "the site has %d [[node]] tables and needs at least %d, one for each replica of a shard",
				storageCount, MinStorageNodesPerSite)
		} else if len(racks) < MinStorageNodesPerSite {
			siteTable.ReportError("rack", "all %d storage nodes are in one rack, and the two replicas of a shard need different racks", storageCount)
		}
		if controllerCount == 0 {
			siteTable.ReportError("controller", "the site has no [[controller]] table and needs at least 1; 3 tolerate a failure")
		}
	}
}
