package config

import (
	"path/filepath"

	"github.com/puvela/twinkv/internal/core/tomltable"
	"github.com/puvela/twinkv/internal/core/topology"
)

// ArbiterName is the default name of the arbiter's process, certificate and data directory.
const ArbiterName = topology.ArbiterName

const (
	defaultArbiterGRPCPort = 7420
	defaultArbiterHTTPPort = 7421
)

// readArbiter reads the optional [arbiter] table, after all nodes.
func (r *nodeReader) readArbiter(root *tomltable.Table) {
	if !root.HasKey("arbiter") {
		return
	}
	t := root.ReadTable("arbiter")
	name := t.ReadName("name", ArbiterName)
	if _, isSite := r.cluster.FindSite(name); isSite || r.cluster.FindNode(name) != nil {
		root.ReportError("arbiter", "the name %q is reserved for the arbiter, but a site or a node has it", name)
	}
	if name != ArbiterName {
		r.cluster.Settings.ArbiterName = name
	}
	arbiter := &Node{DataDirectory: t.ReadPath("data_directory", filepath.Join(r.defaults.DataDirectory, ArbiterName))}
	arbiter.Name = name
	host := readHost(t)
	arbiter.Addresses.GRPC = r.readListenAddress(t, "grpc_address", host, defaultArbiterGRPCPort)
	arbiter.Addresses.HTTP = r.readListenAddress(t, "http_address", host, defaultArbiterHTTPPort)
	t.ReportUnknownKeys()
	r.cluster.Arbiter, r.cluster.Settings.ArbiterAddress = arbiter, arbiter.Addresses.GRPC
}

// ListServers returns the storage nodes, the controllers and the arbiter.
func (c *Cluster) ListServers() []*Node {
	var servers []*Node
	for index := range c.Nodes {
		servers = append(servers, &c.Nodes[index])
	}
	if c.Arbiter != nil {
		servers = append(servers, c.Arbiter)
	}
	return servers
}

// FindServer returns the element of ListServers called name, or nil.
func (c *Cluster) FindServer(name string) *Node {
	if c.Arbiter != nil && name == c.Arbiter.Name {
		return c.Arbiter
	}
	return c.FindNode(name)
}

type arbiterFile struct {
	Name          string `toml:"name,omitempty"`
	DataDirectory string `toml:"data_directory"`
	GRPC          string `toml:"grpc_address"`
	HTTP          string `toml:"http_address"`
}

func makeArbiterFile(arbiter *Node, name, directory string) *arbiterFile {
	if arbiter == nil {
		return nil
	}
	return &arbiterFile{
		Name: name, DataDirectory: makeRelativePath(directory, arbiter.DataDirectory),
		GRPC: arbiter.Addresses.GRPC, HTTP: arbiter.Addresses.HTTP,
	}
}
