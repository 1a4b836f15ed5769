package config

import (
	"fmt"
	"os"

	"github.com/puvela/twinkv/internal/core/tomltable"
	"github.com/puvela/twinkv/internal/net/clientfile"
)

// DefaultIdentity names the certificate that a client uses if its file names none.
const DefaultIdentity = clientfile.DefaultIdentity

// Client says how to reach a cluster.
type Client = clientfile.Client

// LoadClient reads a client file or a cluster file, and validates all of it. Diagnostics are reported as an *Error.
func LoadClient(path string) (*Client, error) {
	client, _, err := LoadAny(path)
	return client, err
}

// LoadAny reads a client file or a cluster file. The Cluster is nil for a client file.
func LoadAny(path string) (*Client, *Cluster, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, fmt.Errorf("read configuration file: %w", err)
	}
	root, err := tomltable.ParseDocument(path, content)
	if err != nil {
		return nil, nil, err
	}
	if !clientfile.IsClusterFile(root) {
		client, err := clientfile.ReadClient(root)
		return client, nil, err
	}
	cluster, err := readCluster(root)
	if err != nil {
		return nil, nil, err
	}
	return cluster.GetClient(), cluster, nil
}

// GetClient returns the client configuration that the cluster file implies.
func (c *Cluster) GetClient() *Client {
	return &Client{Endpoints: c.GetEndpoints(), Security: c.Security, Identity: DefaultIdentity}
}
