package devcluster

import (
	"context"
	"fmt"
	"net/http"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/rpc"
)

// AddNode starts a new storage node in siteName, adds it to the cluster, and returns its name once it
// is ready. Replicas then move to it in the background.
func (c *Cluster) AddNode(ctx context.Context, siteName string) (string, error) {
	return c.addProcess(ctx, siteName, topology.RoleStorage)
}

// AddController is AddNode for a controller.
func (c *Cluster) AddController(ctx context.Context, siteName string) (string, error) {
	return c.addProcess(ctx, siteName, topology.RoleController)
}

func (c *Cluster) addProcess(ctx context.Context, siteName string, role topology.Role) (string, error) {
	endpoints, err := c.LoadEndpoints()
	if err != nil {
		return "", err
	}
	connection, err := rpc.ConnectAny(ctx, endpoints)
	if err != nil {
		return "", err
	}
	defer connection.Close()
	var node topology.Node
	err = c.runLocked(func() (err error) {
		node, err = c.configureNode(ctx, siteName, role)
		return err
	})
	if err != nil {
		return "", err
	}
	if _, err := twinkvv1.NewAdminClient(connection).AddNode(ctx, &twinkvv1.AddNodeRequest{Node: controlpb.EncodeSpec(&node)}); err != nil {
		return "", fmt.Errorf("%s is in the cluster file, and `twinkv node add` failed: %w", node.Name, err)
	}
	if err := c.StartProcesses(ctx, node.Name); err != nil {
		return "", err
	}
	added := Process{Name: node.Name, HTTPAddress: node.Addresses.HTTP}
	err = pollUntil(ctx, statusInterval, func() (bool, error) {
		_, err := c.Fetch(ctx, added, "/readyz")
		return err == nil, nil
	})
	if err != nil {
		return "", fmt.Errorf("wait until %s is ready: %w", node.Name, err)
	}
	return node.Name, nil
}

// configureNode adds a process to the cluster file and to the routes of the link emulator.
func (c *Cluster) configureNode(ctx context.Context, siteName string, role topology.Role) (topology.Node, error) {
	cluster, err := c.LoadConfig()
	if err != nil {
		return topology.Node{}, err
	}
	site, found := cluster.FindSite(siteName)
	if !found {
		return topology.Node{}, fmt.Errorf("%w %q: expected %s or %s", ErrUnknownTarget, siteName, SiteEast, SiteWest)
	}
	var ports portReservation
	defer ports.releasePorts()
	node := cluster.Nodes[0] // A storage node, whose resources the new one copies.
	node.Node = topology.Node{Role: role, Site: site}
	if err := appendNode(cluster, node, c.manifest.Link.Address, &ports); err != nil {
		return topology.Node{}, err
	}
	if err := c.writeConfig(cluster); err != nil {
		return topology.Node{}, err
	}
	return cluster.Nodes[len(cluster.Nodes)-1].Node, c.callLink(ctx, http.MethodPost, "/reload", nil, nil)
}
