package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/daemon"
	"github.com/puvela/twinkv/internal/ops/ca"
)

func newNodeCommand(globals *cmdutil.Globals) *cobra.Command {
	command := newServerCommand(globals, topology.RoleStorage, "storage node", daemon.RunNode)
	command.Use, command.Short = "node", "Run a storage node, or manage the cluster's nodes"
	command.AddCommand(
		newNodeAddCommand(globals),
		newNodeDrainCommand(globals),
		newNodeListCommand(globals),
		newNodePurgeCommand(globals),
		newNodeRebuildCommand(globals),
		newNodeRemoveCommand(globals),
		newTrustDiskCommand(globals),
	)
	return command
}

func newControllerCommand(globals *cmdutil.Globals) *cobra.Command {
	command := newServerCommand(globals, topology.RoleController, "controller", daemon.RunController)
	command.Use, command.Short = "controller", "Run a controller"
	return command
}

func newServerCommand(globals *cmdutil.Globals, role topology.Role, noun string, run func(context.Context, *daemon.Process) error) *cobra.Command {
	var name string
	command := &cobra.Command{Args: cobra.NoArgs}
	command.Flags().StringVar(&name, "name", "", "name of this "+noun+" in the cluster file (required)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runServer(globals, command, run, func(cluster *config.Cluster, path string) (*config.Node, error) {
			self := cluster.FindNode(name)
			if self == nil || self.Role != role {
				return nil, cmdutil.NewUsageError("--name=%q: %s has no %s of that name", name, path, noun)
			}
			return self, nil
		})
	}
	return command
}

func newArbiterCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use: "arbiter", Short: "Run the optional arbiter, which lets a promotion prove its verdict", Args: cobra.NoArgs,
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runServer(globals, command, daemon.RunArbiter, func(cluster *config.Cluster, path string) (*config.Node, error) {
			if cluster.Arbiter == nil {
				return nil, cmdutil.NewUsageError("%s has no [arbiter] table", path)
			}
			return cluster.Arbiter, nil
		})
	}
	return command
}

// runServer runs the process that findSelf selects from the cluster file.
func runServer(
	globals *cmdutil.Globals, command *cobra.Command, run func(context.Context, *daemon.Process) error,
	findSelf func(cluster *config.Cluster, path string) (*config.Node, error),
) error {
	if err := disableCoreDumps(); err != nil {
		return err
	}
	cluster, path, err := globals.LoadClusterFile()
	if err != nil {
		return err
	}
	self, err := findSelf(cluster, path)
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil)).With("node", self.Name)
	credentials, err := ca.LoadNode(cluster, self, logger)
	if err != nil {
		return err
	}
	return run(command.Context(), &daemon.Process{Cluster: cluster, Self: self, Credentials: credentials, Logger: logger})
}
