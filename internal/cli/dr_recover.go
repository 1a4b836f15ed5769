package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover"
)

func init() { drSubcommands = append(drSubcommands, newRecoverCommand, newReadmitCommand) }

func newRecoverCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --dead-nodes NAMES --confirm-nodes-dead CLUSTER_NAME",
		Short: "Force the shards that have permanently lost their majority",
		Long: "Recover keeps each such shard's best surviving log. Writes that only the dead nodes held are lost,\n" +
			"and the dead nodes' disks are never admitted again.",
		Args: cobra.NoArgs,
	}
	flags := addCoordinatorFlags(command, globals)
	flags.addOperatorFlag(command)
	var options failover.RecoverOptions
	command.Flags().StringSliceVar(&options.DeadNodes, "dead-nodes", nil, "storage nodes or sites that never return, separated by commas")
	command.Flags().StringVar(&options.ClusterName, "confirm-nodes-dead", "", "the cluster's name, to confirm that no client can reach those nodes")
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "print the report and change nothing")
	_ = errors.Join(command.MarkFlagRequired("dead-nodes"), command.MarkFlagRequired("confirm-nodes-dead")) // They fail only for an unknown flag.
	command.RunE = func(command *cobra.Command, _ []string) error {
		coordinator, err := flags.newCoordinator(command)
		if err != nil {
			return err
		}
		options.RetireNodes = func(names []string, reason string) error {
			_, err := callAdmin(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
				return admin.RetireNodes(ctx, &twinkvv1.RetireNodesRequest{Names: names, Reason: reason})
			})
			return err
		}
		report, err := coordinator.RecoverShards(options)
		if err != nil {
			return explainRecoveryError(err)
		}
		return globals.printResult(command, report, func(t *table) {
			addVerdictRows(t, report.Verdict, report.Summary, report.DryRun)
			t.addRow("Dead nodes:", formatList(report.DeadNodes))
			addShardRows(t, report.Shards)
		})
	}
	return command
}

func newReadmitCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "readmit NODE... --confirm-exported",
		Short: "Continue the shards that a promotion left unavailable, from nodes that missed it",
		Long: "A readmitted node keeps only the replicas of unavailable shards. Its other replicas may hold writes that\n" +
			"the promotion dropped, so export them with 'dr reconcile' first. Readmit nodes before 'dr rejoin'.",
		Args: cobra.MinimumNArgs(1),
	}
	flags := addCoordinatorFlags(command, globals)
	isExported := command.Flags().Bool("confirm-exported", false, "confirm that 'dr reconcile' has read these nodes' data directories")
	command.RunE = func(command *cobra.Command, names []string) error {
		if !*isExported {
			return newUsageError("--confirm-exported is required: run 'twinkv dr reconcile' on the nodes' data directories first")
		}
		coordinator, err := flags.newCoordinator(command)
		if err != nil {
			return err
		}
		report, err := coordinator.ReadmitNodes(failover.ReadmitOptions{Nodes: names, PlaceShards: func(request *twinkvv1.PlaceShardsRequest) error {
			_, err := callAdmin(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
				return admin.PlaceShards(ctx, request)
			})
			return err
		}})
		if err != nil {
			return explainRecoveryError(err)
		}
		return globals.printResult(command, report, func(t *table) {
			addVerdictRows(t, report.Verdict, report.Summary, false)
			addShardRows(t, report.Shards)
		})
	}
	return command
}
