package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/controller"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// clusterFile is the cluster file as one run of a process reads it.
type clusterFile struct {
	self        topology.Node
	nodes       []topology.Node
	siteNames   [base.SiteCount]string
	primarySite base.SiteID
}

// loadFile returns the process's file, which has the present addresses of all processes.
func (r *run) loadFile() clusterFile {
	p := r.process
	file := clusterFile{nodes: r.cluster.listSpecs(), siteNames: SiteNames}
	if p.HasReversedSites && !p.isSiteOrderCorrected {
		slices.Reverse(file.siteNames[:])
		file.primarySite = file.primarySite.GetOther()
		for index := range file.nodes {
			file.nodes[index].Site = file.nodes[index].Site.GetOther()
		}
	}
	p.isSiteOrderCorrected = false
	file.self = file.nodes[p.Spec.ID-1]
	for _, node := range file.nodes {
		r.peers[node.ID].fileAddress = node.Addresses.Peer
	}
	return file
}

func (r *run) makeControllerOptions(file clusterFile) controller.Options {
	p, options := r.process, &r.cluster.Options
	return controller.Options{
		Spec: metadata.Spec{
			Nodes: file.nodes, SiteNames: file.siteNames, PrimarySite: file.primarySite,
			ShardCount: options.ShardCount, ScatterWidth: 2, Settings: options.Settings,
		},
		Self: file.self, ClusterName: ClusterName, CallArbiter: p.CallArbiter, Versions: p.Versions, Logger: p.makeLogger(),
	}
}

// peerRoute holds the ways in which a run can reach another process, as in package transport.
type peerRoute struct {
	address, fileAddress string
	// dialer is the last run of that process that has connected to this one.
	dialer *run
}

func (r *run) SetPeer(node topology.Node) { r.peers[node.ID].address = node.Addresses.Peer }

// connectTo reports whether the run knows the address of target, or has a connection that target dialed.
func (r *run) connectTo(target *Process) bool {
	route, address := &r.peers[target.Spec.ID], target.Spec.Addresses.Peer
	if route.address != address && route.fileAddress != address {
		return target.Run != nil && route.dialer == target.Run
	}
	if target.Run != nil {
		target.Run.peers[r.process.Spec.ID].dialer = r
	}
	return true
}

// ChangeAddresses ends the process and gives it new addresses. Running processes keep the file that they have read.
func (p *Process) ChangeAddresses() {
	p.Cluster.RecordFault("address change", p)
	p.endRun()
	p.Spec.Addresses = makeAddresses(fmt.Sprintf("%s-%d", p, p.Cluster.Counts["address change"]), p.Spec.Role)
}

func makeAddresses(host string, role topology.Role) topology.Addresses {
	addresses := topology.Addresses{Peer: host + ".invalid:1", HTTP: host + ".invalid:2"}
	if role == topology.RoleStorage {
		addresses.Stream, addresses.GRPC = host+".invalid:3", host+".invalid:4"
	}
	return addresses
}

// editClusterFile restarts one process, a site or the whole cluster with new addresses, reversed sites or both.
func editClusterFile(c *Cluster) func() {
	group := DrawItem(c, [][]*Process{{c.drawVictim()}, {c.drawVictim()}, c.GetSite(0), c.GetSite(1), c.Processes})
	changesAddresses := c.DrawChance(0.7)
	for _, p := range group {
		p.Kill()
		if changesAddresses {
			p.ChangeAddresses()
		}
		// The checks identify a site by its index, so the file that creates the cluster must have the usual order.
		p.HasReversedSites = c.GetControllerLeader() != nil && c.DrawChance(0.5)
	}
	return func() {
		for _, p := range group {
			c.Schedule(c.DrawDuration(0, time.Second), p.Start)
		}
	}
}
