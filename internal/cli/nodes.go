package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/ops/adminclient"
	"github.com/puvela/twinkv/internal/server/pbjson"
)

func newNodeListCommand(globals *cmdutil.Globals) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the storage nodes and controllers with their health", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			current, _, err := globals.FetchStatus(command.Context())
			if err != nil {
				return err
			}
			warnIfStale(command, current.Stale)
			return globals.PrintResult(command, pbjson.WrapList(current.Nodes), func(t *cmdutil.Table) {
				t.AddRow("ID", "NAME", "SITE", "RACK", "ROLE", "STATE", "HEALTH", "EPOCH", "STATE ID", "REPLICAS", "LEADERS", "WRITES/S")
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
					t.AddRow(append([]any{node.Id, node.Name, node.Site, node.Rack, role, node.State, node.Health, node.DiskEpoch}, measurements...)...)
				}
			})
		},
	}
}

func newNodeAddCommand(globals *cmdutil.Globals) *cobra.Command {
	return &cobra.Command{
		Use: "add NAME", Short: "Add a storage node or controller from the cluster file of --config, or update its addresses", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, path, err := globals.LoadClusterFile()
			if err != nil {
				return fmt.Errorf("--config must be the cluster file: %w", err)
			}
			node := cluster.FindNode(arguments[0])
			if node == nil {
				return cmdutil.NewUsageError("%s has no [[node]] or [[controller]] with name=%q", path, arguments[0])
			}
			return cmdutil.RunOperation(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
				return admin.AddNode(ctx, &twinkvv1.AddNodeRequest{Node: controlpb.EncodeSpec(&node.Node), SiteName: cluster.SiteNames[node.Site]})
			})
		},
	}
}

func newNodeDrainCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{Use: "drain NAME", Short: "Move every replica off a storage node", Args: cobra.ExactArgs(1)}
	cancel := command.Flags().Bool("cancel", false, "make a draining node active again")
	unlessNoWait := cmdutil.AddWaitFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		name := arguments[0]
		condition := unlessNoWait(adminclient.MakeDrainCondition(name))
		if *cancel {
			condition = nil
		}
		return cmdutil.RunAndWait(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return admin.DrainNode(ctx, &twinkvv1.DrainNodeRequest{Name: name, Cancel: *cancel})
		}, condition)
	}
	return command
}

func newNodeRemoveCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use: "remove NAME", Short: "Permanently remove a controller, or a storage node that is drained or down", Args: cobra.ExactArgs(1),
	}
	request := &twinkvv1.RemoveNodeRequest{}
	cmdutil.AddDataLossFlag(command, &request.ConfirmDataLoss, "remove a node that a shard may need for its majority or its last copy")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request.Name = arguments[0]
		return cmdutil.RunOperation(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return admin.RemoveNode(ctx, request)
		})
	}
	return command
}
