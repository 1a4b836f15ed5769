// Package clientfile reads how a client reaches a cluster: its endpoints and its certificate.
package clientfile

import (
	"fmt"
	"net"
	"os"
	"strconv"

	"github.com/puvela/twinkv/internal/core/tomltable"
	"github.com/puvela/twinkv/internal/core/topology"
)

// DefaultIdentity names the certificate that a client uses if its file names none.
const DefaultIdentity = "operator"

// Client says how to reach a cluster.
type Client struct {
	// Endpoints are gRPC addresses of storage nodes.
	Endpoints []string
	Security  Security
	// Identity selects the files IDENTITY.crt and IDENTITY.key in Security.CertificateDirectory.
	Identity string
}

// Security says how connections are protected.
type Security struct {
	// CertificateDirectory enables mutual TLS. It holds the files that `twinkv cert` writes.
	CertificateDirectory string
	// AllowPlaintext permits addresses other than loopback without TLS.
	AllowPlaintext bool
}

// Load reads a client file, or the endpoints and the security settings of a cluster file. It ignores the other
// keys of a cluster file, so a client accepts the file of a later release.
func Load(path string) (*Client, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration file: %w", err)
	}
	root, err := tomltable.ParseDocument(path, content)
	if err != nil {
		return nil, err
	}
	if !IsClusterFile(root) {
		return ReadClient(root)
	}
	root.RequireKeys("node")
	client := &Client{Identity: DefaultIdentity, Security: ReadSecurity(root.ReadTable("security"))}
	for _, node := range root.ReadTables("node") {
		if !node.HasKey("grpc_address") {
			node.RequireKeys("host")
		}
		defaultAddress := net.JoinHostPort(node.ReadString("host", ""), strconv.Itoa(topology.DefaultGRPCPort))
		client.Endpoints = append(client.Endpoints, node.ReadString("grpc_address", defaultAddress))
	}
	return client, root.GetError()
}

// IsClusterFile distinguishes the root of a cluster file from that of a client file.
func IsClusterFile(root *tomltable.Table) bool {
	return root.HasKey("sites") || root.HasKey("node") || root.HasKey("controller")
}

// ReadClient reads the root of a client file.
func ReadClient(root *tomltable.Table) (*Client, error) {
	root.RequireKeys("endpoints")
	client := &Client{Endpoints: root.ReadStrings("endpoints")}
	if len(client.Endpoints) == 0 {
		root.ReportError("endpoints", "must list at least one gRPC address")
	}
	for _, endpoint := range client.Endpoints {
		if err := topology.ValidateAddress(endpoint); err != nil {
			root.ReportElementError("endpoints", endpoint, err)
		}
	}
	security := root.ReadTable("security")
	client.Identity = security.ReadName("identity", DefaultIdentity)
	client.Security = ReadSecurity(security)
	root.ReportUnknownKeys()
	if err := root.GetError(); err != nil {
		return nil, err
	}
	return client, nil
}

// ReadSecurity reads a [security] table.
func ReadSecurity(t *tomltable.Table) Security {
	security := Security{
		CertificateDirectory: t.ReadPath("certificate_directory", ""),
		AllowPlaintext:       t.ReadBool("allow_plaintext"),
	}
	if security.CertificateDirectory != "" && security.AllowPlaintext {
		t.ReportError("allow_plaintext", "contradicts certificate_directory; set only one of them")
	}
	t.ReportUnknownKeys()
	return security
}
