// Package drift compares a process's cluster file and binary with the cluster that it belongs to. It performs no
// I/O and reads no clock.
//
// The cluster's state is authoritative, except for the addresses at which a process listens: only its own file
// determines those, so the cluster adopts them. Every other difference either stops the process before it acts on
// a wrong identity, or raises an alarm.
package drift

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

var (
	// ErrSiteOrder means that the file lists the cluster's sites in reverse, so that all its site IDs are inverted.
	// The caller inverts them and opens the machine again.
	ErrSiteOrder = errors.New("the cluster file lists the sites in reverse order")
	// ErrIdentity means that the file gives the process's ID a name, role or site that it does not have in the cluster.
	ErrIdentity = errors.New("the cluster file contradicts the cluster")
)

// File is the part of a cluster file that must agree with the cluster.
type File struct {
	Self       topology.Node
	Nodes      []topology.Node
	SiteNames  [base.SiteCount]string
	ShardCount int
}

func (f *File) checkIdentity(current *topology.Topology) error {
	names := current.SiteNames
	if f.SiteNames != names && f.SiteNames == [...]string{names[1], names[0]} {
		return fmt.Errorf("%w: sites=%q, and the cluster has %q", ErrSiteOrder, f.SiteNames, names)
	}
	member := current.FindNode(f.Self.ID)
	if member == nil || hasSameIdentity(member, &f.Self) {
		return nil
	}
	return fmt.Errorf("%w: id=%d is %s in the file, and %s in the cluster",
		ErrIdentity, member.ID, describeIdentity(&f.Self, f.SiteNames), describeIdentity(member, names))
}

func hasSameIdentity(a, b *topology.Node) bool {
	return a.Name == b.Name && a.Role == b.Role && a.Site == b.Site
}

func describeIdentity(node *topology.Node, siteNames [base.SiteCount]string) string {
	role := "storage node"
	if node.Role == topology.RoleController {
		role = "controller"
	}
	return fmt.Sprintf("%s %s of site %s", role, node.Name, siteNames[node.Site])
}

// listDifferences returns one clause for each value in which the file differs from the cluster.
func (f *File) listDifferences(current *topology.Topology) (differences []string) {
	compareValue := func(key string, inFile, inCluster any) {
		if inFile != inCluster {
			differences = append(differences,
				fmt.Sprintf("%s is %q in the file and %q in the cluster", key, fmt.Sprint(inFile), fmt.Sprint(inCluster)))
		}
	}
	compareValue("sites", f.SiteNames, current.SiteNames)
	compareValue("shard_count", f.ShardCount, len(current.Layouts))
	for _, listed := range f.Nodes {
		member := current.FindNode(listed.ID)
		switch {
		case member == nil:
			differences = append(differences, listed.Name+" is not a member")
		case member.State == topology.NodeRemoved:
		case !hasSameIdentity(&listed, member):
			compareValue(fmt.Sprint("id=", listed.ID), describeIdentity(&listed, f.SiteNames), describeIdentity(member, current.SiteNames))
		default:
			compareValue(listed.Name+".rack", listed.Rack, member.Rack)
			compareValue(listed.Name+".peer_address", listed.Addresses.Peer, member.Addresses.Peer)
			compareValue(listed.Name+".stream_address", listed.Addresses.Stream, member.Addresses.Stream)
			compareValue(listed.Name+".grpc_address", listed.Addresses.GRPC, member.Addresses.GRPC)
			compareValue(listed.Name+".http_address", listed.Addresses.HTTP, member.Addresses.HTTP)
			compareValue(listed.Name+".cross_site_peer_address", listed.Addresses.CrossSitePeer, member.Addresses.CrossSitePeer)
			compareValue(listed.Name+".cross_site_stream_address", listed.Addresses.CrossSiteStream, member.Addresses.CrossSiteStream)
		}
	}
	for _, member := range current.Nodes {
		isListed := slices.ContainsFunc(f.Nodes, func(listed topology.Node) bool { return listed.ID == member.ID })
		if !isListed && member.State != topology.NodeRemoved {
			differences = append(differences, member.Name+" is missing from the file")
		}
	}
	return differences
}

// IsRelocated reports whether listed, a process's entry in its own file, listens at addresses that current lacks.
func IsRelocated(listed *topology.Node, current *topology.Topology) bool {
	member := current.FindNode(listed.ID)
	if member == nil || !hasSameIdentity(member, listed) {
		return false
	}
	// No process listens at a cross-site address, so an operator may change one while the process runs.
	expected := member.Addresses
	expected.CrossSitePeer, expected.CrossSiteStream = listed.Addresses.CrossSitePeer, listed.Addresses.CrossSiteStream
	return listed.Addresses != expected
}
