package config

import (
	"cmp"
	"errors"
	"math"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// The ports of a process that has a host key and no address of its own.
const (
	defaultGRPCPort           = 7400
	defaultHTTPPort           = 7401
	defaultStreamPort         = 7402
	defaultPeerPort           = 7403
	defaultControllerHTTPPort = 7411
	defaultControllerPeerPort = 7413
)

// maxHostNameLength is not part of hostNamePattern, where it would take 1 ms to compile at every start.
const maxHostNameLength = 253

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]*$`)

// nodeReader reads the [[controller]] and [[node]] tables.
type nodeReader struct {
	cluster *Cluster
	// defaults holds the [storage] table. Its DataDirectory is the parent of every node's directory.
	defaults Node
	// owners maps each value that must be unique to the key that has it.
	owners map[uniqueValue]string
	// hasUnknownSite suppresses layout mistakes that only follow from a misspelled site.
	hasUnknownSite bool
	// exposedAddress is the first listening address that is not a loopback address.
	exposedAddress string
}

type uniqueValue struct{ kind, value string }

func readNodes(root *table, cluster *Cluster) {
	reader := nodeReader{cluster: cluster, owners: map[uniqueValue]string{}}
	storage := root.readTable("storage")
	reader.defaults = Node{
		DataDirectory:    storage.readPath("data_directory", DefaultDataDirectory),
		CacheSize:        DefaultCacheSize,
		ApplyWorkerCount: DefaultApplyWorkerCount,
		MaxArchiveSize:   DefaultMaxArchiveSize,
	}
	readResources(storage, &reader.defaults)
	storage.reportUnknownKeys()
	for _, t := range root.readTables("controller") {
		cluster.Nodes = append(cluster.Nodes, reader.readNode(t, topology.RoleController))
	}
	for _, t := range root.readTables("node") {
		cluster.Nodes = append(cluster.Nodes, reader.readNode(t, topology.RoleStorage))
	}
	slices.SortStableFunc(cluster.Nodes, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
	if hasSites(cluster) && !reader.hasUnknownSite {
		checkLayout(root, cluster)
	}
	if reader.exposedAddress != "" && cluster.Security == (Security{}) {
		root.reportMistake("security.certificate_directory",
			"required because %s is not a loopback address; to run without TLS, set security.allow_plaintext = true", reader.exposedAddress)
	}
}

func readResources(t *table, node *Node) {
	node.CacheSize = t.readSize("cache_size", node.CacheSize, 1<<20, 1<<42)
	node.MaxArchiveSize = t.readSize("max_archive_size", node.MaxArchiveSize, 1<<20, 1<<50)
	node.ApplyWorkerCount = t.readInteger("apply_worker_count", node.ApplyWorkerCount, 1, MaxApplyWorkerCount)
}

func (r *nodeReader) readNode(t *table, role topology.Role) Node {
	t.requireKeys("id", "name", "site")
	node := Node{Node: topology.Node{Role: role, Epoch: 1}}
	node.ID = base.NodeID(t.readInteger("id", 0, 1, math.MaxUint16))
	node.Name = readName(t, "name", "")
	node.Site = readSite(t, "site", r.cluster)
	node.Rack = readName(t, "rack", node.Name)
	node.DataDirectory = t.readPath("data_directory", filepath.Join(r.defaults.DataDirectory, node.Name))
	r.hasUnknownSite = r.hasUnknownSite || t.hasMistake("site")
	r.requireUnique(t, "id", uniqueValue{"id", strconv.Itoa(int(node.ID))})
	r.requireUnique(t, "name", uniqueValue{"name", node.Name})
	if _, isSite := r.cluster.FindSite(node.Name); isSite {
		t.reportMistake("name", "is also the name of a site")
	}
	node.Addresses = r.readAddresses(t, role)
	if host, _, err := net.SplitHostPort(node.Addresses.Peer); err == nil && !t.hasMistake("name") {
		r.requireUnique(t, "data_directory", uniqueValue{"directory", host + ":" + node.DataDirectory})
	}
	if role == topology.RoleStorage {
		node.CacheSize, node.ApplyWorkerCount = r.defaults.CacheSize, r.defaults.ApplyWorkerCount
		node.MaxArchiveSize = r.defaults.MaxArchiveSize
		readResources(t, &node)
	}
	t.reportUnknownKeys()
	return node
}

func (r *nodeReader) requireUnique(t *table, key string, value uniqueValue) {
	if owner, isUsed := r.owners[value]; isUsed {
		t.reportMistake(key, "duplicate of %s (%s)", owner, value.value)
	} else if !t.hasMistake(key) {
		r.owners[value] = t.prefix + key
	}
}

func (r *nodeReader) readAddresses(t *table, role topology.Role) topology.Addresses {
	host := t.readString("host", "")
	if host != "" {
		if err := validateHost(host); err != nil {
			t.reportMistake("host", "%v", err)
		}
	}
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
		GRPC:            r.readListenAddress(t, "grpc_address", host, defaultGRPCPort),
		HTTP:            r.readListenAddress(t, "http_address", host, defaultHTTPPort),
		CrossSitePeer:   r.readAddress(t, "cross_site_peer_address"),
		CrossSiteStream: r.readAddress(t, "cross_site_stream_address"),
	}
}

func (r *nodeReader) readListenAddress(t *table, key, host string, defaultPort int) string {
	address := r.readAddress(t, key)
	if !t.hasKey(key) {
		if host == "" {
			t.reportMistake("host", "this key is required because %s is not set", key)
		} else if !t.hasMistake("host") {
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

func (r *nodeReader) readAddress(t *table, key string) string {
	address := t.readString(key, "")
	if address == "" {
		return ""
	}
	if err := ValidateAddress(address); err != nil {
		t.reportMistake(key, "%v", err)
		return ""
	}
	r.recordExposure(address)
	return address
}

func (r *nodeReader) recordExposure(address string) {
	if r.exposedAddress == "" && !IsLoopbackAddress(address) {
		r.exposedAddress = address
	}
}

// ValidateAddress checks that other processes can dial address.
func ValidateAddress(address string) error {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return errors.New(`expected host:port, such as "10.0.0.1:7400"`)
	}
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 {
		return errors.New("the port must be between 1 and 65535")
	}
	return validateHost(host)
}

func validateHost(host string) error {
	ip, err := netip.ParseAddr(host)
	switch {
	case host == "" || ip.IsUnspecified():
		return errors.New("other processes dial this address, so it must name one host")
	case err != nil && (len(host) > maxHostNameLength || !hostNamePattern.MatchString(host)):
		return errors.New("the host must be a DNS name or an IP address")
	}
	return nil
}

// IsLoopbackAddress reports whether the host of address is "localhost" or a loopback IP address.
func IsLoopbackAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// checkLayout reports a site that cannot hold its replicas or its share of the controller.
func checkLayout(root *table, cluster *Cluster) {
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
		siteTable := &table{document: root.document, prefix: "site[" + siteName + "]."}
		if storageCount < MinStorageNodesPerSite {
			siteTable.reportMistake("node", "the site has %d [[node]] tables and needs at least %d, one for each replica of a shard",
				storageCount, MinStorageNodesPerSite)
		} else if len(racks) < MinStorageNodesPerSite {
			siteTable.reportMistake("rack", "all %d storage nodes are in one rack, and the two replicas of a shard need different racks", storageCount)
		}
		if controllerCount == 0 {
			siteTable.reportMistake("controller", "the site has no [[controller]] table and needs at least 1; 3 tolerate a failure")
		}
	}
}
