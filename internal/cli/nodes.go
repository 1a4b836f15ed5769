package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/server/pbjson"
)

func init() {
	nodeSubcommands = append(nodeSubcommands, newNodeListCommand, newNodeAddCommand, newNodeDrainCommand, newNodeRemoveCommand)
}

func newNodeListCommand(globals *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the storage nodes and controllers with their health", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			current, _, err := globals.fetchStatus(command.Context())
			if err != nil {
				return err
			}
			warnIfStale(command, current.Stale)
			return globals.printResult(command, pbjson.WrapList(current.Nodes), func(t *table) {
				t.addRow("ID", "NAME", "SITE", "RACK", "ROLE", "STATE", "HEALTH", "EPOCH", "STATE ID", "REPLICAS", "LEADERS", "WRITES/S")
				for _, node := range current.Nodes {
					role := node.Role
					if node.ControllerRole != "" {
						role += " (" + node.ControllerRole + ")"
					}
					measurements := []any{node.StateId, node.ReplicaCount, node.LeaderCount, fmt.Sprintf("%.0f", node.WritesPerSecond)}
					if current.Stale {
						measurements = []any{"?", "?", "?", "?"}
					} else if node.Health == controlpb.HealthDown {
						measurements = []any{"?", node.ReplicaCount, "?", "?"}
					}
					t.addRow(append([]any{node.Id, node.Name, node.Site, node.Rack, role, node.State, node.Health, node.DiskEpoch}, measurements...)...)
				}
			})
		},
	}
}

func newNodeAddCommand(globals *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use: "add NAME", Short: "Add a storage node or controller from the cluster file of --config, or update its addresses", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, path, err := globals.loadClusterFile()
			if err != nil {
				return fmt.Errorf("--config must be the cluster file: %w", err)
			}
			node := cluster.FindNode(arguments[0])
			if node == nil {
				return newUsageError("%s has no [[node]] or [[controller]] with name=%q", path, arguments[0])
			}
			return runOperation(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
				return admin.AddNode(ctx, &twinkvv1.AddNodeRequest{Node: controlpb.EncodeSpec(&node.Node), SiteName: cluster.SiteNames[node.Site]})
			})
		},
	}
}

func newNodeDrainCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{Use: "drain NAME", Short: "Move every replica off a storage node", Args: cobra.ExactArgs(1)}
	cancel := command.Flags().Bool("cancel", false, "make a draining node active again")
	unlessNoWait := addWaitFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		name := arguments[0]
		condition := unlessNoWait(makeDrainCondition(name))
		if *cancel {
			condition = nil
		}
		return runAndWait(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return admin.DrainNode(ctx, &twinkvv1.DrainNodeRequest{Name: name, Cancel: *cancel})
		}, condition)
	}
	return command
}

func makeDrainCondition(name string) waitCondition {
	findBlocker := func(current *twinkvv1.Status) string { return findDrainBlocker(current, name) }
	return waitCondition{findBlocker: findBlocker, isMet: func(current *twinkvv1.Status) (bool, error) {
		index := slices.IndexFunc(current.Nodes, func(node *twinkvv1.NodeStatus) bool { return node.Name == name && node.State == "draining" })
		if index < 0 {
			return false, fmt.Errorf("%s is no longer draining; see 'twinkv history'", name)
		}
		return current.Nodes[index].Drained, nil
	}}
}

func newNodeRemoveCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "remove NAME", Short: "Permanently remove a controller, or a storage node that is drained or down", Args: cobra.ExactArgs(1),
	}
	request := &twinkvv1.RemoveNodeRequest{}
	addDataLossFlag(command, &request.ConfirmDataLoss, "remove a node that a shard may need for its majority or its last copy")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request.Name = arguments[0]
		return runOperation(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return admin.RemoveNode(ctx, request)
		})
	}
	return command
}
