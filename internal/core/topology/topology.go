// Package topology describes which nodes exist and where each shard's replicas belong.
package topology

import (
	"bytes"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
)

// Role is the kind of a server process.
type Role uint8

// The roles.
const (
	RoleStorage Role = iota + 1
	RoleController
)

// NodeState says whether a node may hold replicas.
type NodeState uint8

const (
	// NodeActive nodes may hold replicas.
	NodeActive NodeState = iota
	// NodeDraining nodes are having their replicas moved to other nodes.
	NodeDraining
	// NodeRemoved nodes have left the cluster. Their IDs are never reused.
	NodeRemoved
)

// Addresses are the host:port pairs of a process. A controller has only Peer and HTTP.
type Addresses struct {
	Peer   string
	Stream string
	GRPC   string
	HTTP   string
	// CrossSitePeer and CrossSiteStream, when set, replace Peer and Stream for servers of the other site.
	CrossSitePeer   string
	CrossSiteStream string
}

// Node is one server process.
type Node struct {
	ID   base.NodeID
	Name string
	Role Role
	Site base.SiteID
	Rack string
	// Epoch is the store serial of the node's current store. Every node starts with epoch 1.
	StoreSerial base.StoreSerial
	State       NodeState
	Addresses   Addresses
	// RemovedStateID is the last state in which a removed storage node can have held a replica. It is zero until that is known.
	RemovedStateID base.StateID
	// PromotableSerial is zero, or the serial of the first store that was replaced since the last sync state without an
	// operator's confirmation. That store and the later ones may hold the site's only copy of a write.
	PromotableSerial base.StoreSerial
	// MovedLocationID identifies the host and the directory to which the current store last moved, or is zero if it has not moved.
	MovedLocationID uint64
}

// HasMovedFrom reports whether a copy at another location has superseded the directory at locationID.
func (n *Node) HasMovedFrom(locationID uint64) bool {
	return n.MovedLocationID != 0 && n.MovedLocationID != locationID
}

// IsPromotableEarlierStore reports whether store was replaced by a later one of the node, and a promotion still reads it.
func (n *Node) IsPromotableEarlierStore(store base.StoreID) bool {
	serial := store.GetStoreSerial()
	return store.GetNode() == n.ID && n.PromotableSerial != 0 && n.PromotableSerial <= serial && serial < n.StoreSerial
}

// GetStore returns the node's current store.
func (n *Node) GetStore() base.StoreID { return base.MakeStoreID(n.ID, n.StoreSerial) }

// The slots of a Layout.
const (
	SlotLeader = iota
	SlotPrimaryVoter
	SlotSecondaryVoter
	SlotLearner
	SlotCount
)

// Layout is the intended placement of one shard, by slot. A zero NodeID leaves the slot empty. The
// shard's leader changes the Raft configuration step by step until it matches.
type Layout [SlotCount]base.NodeID

// Topology is an immutable snapshot of the controller's node table and shard map.
type Topology struct {
	ClusterID   base.ClusterID
	Generation  base.Generation
	Version     uint64 // Increases with every change within a generation.
	PrimarySite base.SiteID
	SiteNames   [base.SiteCount]string
	Nodes       []Node   // Sorted by ID.
	Layouts     []Layout // Indexed by ShardID.
	// ClusterVersion selects the formats that processes write.
	ClusterVersion version.Version
	// StateIDGaps is constant within a generation, and empty below version.V4.
	StateIDGaps base.StateIDGaps
	// ForcedRecoveries counts the forced recoveries and imports of each shard in this generation, including those that are only
	// reserved. It is empty if there is none, and below version.V5.
	ForcedRecoveries []uint8
}

// FindNode returns the node with the given ID, or nil.
func (t *Topology) FindNode(id base.NodeID) *Node {
	// slices.BinarySearchFunc would copy a Node for each comparison, and a leader's tick calls this for each member.
	index := sort.Search(len(t.Nodes), func(index int) bool { return t.Nodes[index].ID >= id })
	if index == len(t.Nodes) || t.Nodes[index].ID != id {
		return nil
	}
	return &t.Nodes[index]
}

// FindTag returns the text between the first '{' of key and the next '}', if there is any.
func FindTag(key []byte) (tag []byte, found bool) {
	_, rest, opened := bytes.Cut(key, []byte{'{'})
	tag, _, closed := bytes.Cut(rest, []byte{'}'})
	return tag, opened && closed && len(tag) > 0
}

// GetRoutingKey returns the tag of key if it has one, and otherwise the whole key.
func GetRoutingKey(key []byte) []byte {
	if tag, found := FindTag(key); found {
		return tag
	}
	return key
}

// ComputeShard returns the shard of key, from the hash of its routing key.
func ComputeShard(key []byte, shardCount int) base.ShardID {
	return base.ShardID(xxhash.Sum64(GetRoutingKey(key)) % uint64(shardCount))
}
