package dr

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/internal/ops/salvage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

const (
	copyPollInterval = time.Second
	// copyTimeout bounds the wait in which the primary site completes the copy of no shard.
	copyTimeout = 5 * time.Minute
)

// addRecoverFlags adds the flags of the commands that force shards, and connects options to the controller.
func addRecoverFlags(command *cobra.Command, globals *cmdutil.Globals, options *shardrecovery.RecoverOptions) *coordinatorFlags {
	flags := addCoordinatorFlags(command, globals)
	flags.addOperatorFlag(command)
	command.Flags().StringSliceVar(&options.DeadNodes, "dead-nodes", nil, "storage nodes or sites that never return, separated by commas")
	command.Flags().StringVar(&options.ClusterName, "confirm-nodes-dead", "", "the cluster's name, to confirm that no client can reach those nodes")
	command.Flags().StringVar(&options.ConfirmPoweredOff, "confirm-powered-off", "",
		"the cluster's name, to confirm that the machines of those nodes are off, if they are enough to serve by themselves")
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "print the report and change nothing")
	_ = command.MarkFlagRequired("confirm-nodes-dead") // It fails only for an unknown flag.
	options.RetireNodes = func(request *twinkvv1.RetireNodesRequest) error {
		_, err := cmdutil.CallAdmin(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return admin.RetireNodes(ctx, request)
		})
		return err
	}
	options.PlaceShards = func(request *twinkvv1.PlaceShardsRequest) (*twinkvv1.OperationResponse, error) {
		return globals.MakeAdminClient().PlaceShards(command.Context(), request)
	}
	return flags
}

func printRecoveryReport(globals *cmdutil.Globals, command *cobra.Command, report *twinkvv1.ShardRecoveryReport) error {
	steps := []nextStep{makeStatusStep(command)}
	if report.DryRun {
		steps = []nextStep{makeStepAfterDryRun(command)}
	} else if report.Verdict == verdict.PossibleDataLoss {
		steps = append(steps, makeAuditStep(command))
	}
	return printResultAndSteps(globals, command, report, steps, func(t *cmdutil.Table) {
		addVerdictRows(t, report.Verdict, report.Summary, report.DryRun)
		t.AddRow("Dead nodes:", cmdutil.FormatList(report.DeadNodes))
		for _, affected := range report.Shards {
			for _, record := range affected.LostRecords {
				t.AddRow(fmt.Sprintf("Lost in shard %d:", affected.Shard), record)
			}
		}
		addShardRows(t, report.Shards)
	})
}

func newRecoverCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --dead-nodes NAMES --confirm-nodes-dead CLUSTER_NAME",
		Short: "Force the shards that have permanently lost their majority",
		Long: "Recover keeps each such shard's best surviving log. Writes that only the dead nodes held are lost,\n" +
			"and the dead nodes' disks are never admitted again. If one of those disks is readable, run 'dr import' first.",
		Args: cobra.NoArgs,
	}
	var options shardrecovery.RecoverOptions
	flags := addRecoverFlags(command, globals, &options)
	cmdutil.AddDataLossFlag(command, &options.ConfirmDataLoss, "delete a running third voter's entries that connect to no surviving replica")
	isWaitSkipped := command.Flags().Bool("no-wait", false, "do not wait for the primary site to copy the shards that only the secondary site holds")
	_ = command.MarkFlagRequired("dead-nodes") // It fails only for an unknown flag.
	command.RunE = func(command *cobra.Command, _ []string) error {
		coordinator, err := flags.newCoordinator(command)
		if err != nil {
			return err
		}
		report, err := shardrecovery.RecoverShards(coordinator, options)
		if report == nil {
			return explainRecoveryError(err)
		}
		err = errors.Join(printRecoveryReport(globals, command, report), explainRecoveryError(err))
		if err != nil || options.DryRun || len(report.Shards) == 0 {
			return err
		}
		if !*isWaitSkipped {
			err = explainRecoveryError(waitForPrimaryMajority(command, coordinator, report))
		}
		return errors.Join(err, checkUnavailableShards(report))
	}
	return command
}

// checkUnavailableShards fails if report has shards that no run of `dr recover` can force.
func checkUnavailableShards(report *twinkvv1.ShardRecoveryReport) error {
	if report.UnavailableShardCount == 0 {
		return nil
	}
	return fmt.Errorf("%d shards have no surviving replica, and stay unavailable\nRun 'twinkv dr import' on the disks of their nodes. "+
		"If none is readable, restore a backup into a new cluster", report.UnavailableShardCount)
}

// waitForPrimaryMajority prints each change of the number of remaining shards.
func waitForPrimaryMajority(command *cobra.Command, coordinator *failover.Coordinator, report *twinkvv1.ShardRecoveryReport) error {
	waitForRetry := retry.MakeWaitFunc(command.Context(), copyPollInterval, copyTimeout)
	return shardrecovery.WaitForPrimaryMajority(coordinator, report, func(shardCount, failureCount int) bool {
		if failureCount == 1 {
			command.PrintErrf("waiting for the primary site to copy %d shards, which need the link until then\n", shardCount)
		}
		return waitForRetry(failureCount)
	})
}

func newImportCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "import DIRECTORY... --confirm-nodes-dead CLUSTER_NAME",
		Short: "Continue the shards that have no majority from stopped or quarantined stores",
		Long: "Import searches each DIRECTORY recursively and changes nothing in it. It copies a shard to a running node\n" +
			"if the shard has no majority and one of these stores has its best log. It never replaces a shard that can serve.\n" +
			"If that replica is damaged, the others supply its unreadable records. Those that none can supply need --confirm-loss.",
		Args: cobra.MinimumNArgs(1),
	}
	var options shardrecovery.ImportOptions
	flags := addRecoverFlags(command, globals, &options.RecoverOptions)
	cmdutil.AddDataLossFlag(command, &options.ConfirmDataLoss, "import shards of which only a minority of the voters was found")
	command.Flags().StringVar(&options.ConfirmLoss, "confirm-loss", "", "the token of an earlier run whose listed records may be deleted")
	command.RunE = func(command *cobra.Command, directories []string) (err error) {
		if options.Stores, err = readStoppedStores(globals, command, directories); err != nil {
			return err
		}
		coordinator, err := flags.newCoordinator(command)
		if err != nil {
			return err
		}
		endpoints, err := globals.ResolveEndpoints()
		if err != nil {
			return err
		}
		surveyor := salvage.NewSurveyor(command.Context(), endpoints)
		defer surveyor.Close()
		options.SurveyReplica = surveyor.SurveyReplica
		report, err := shardrecovery.ImportShards(coordinator, options)
		if report == nil {
			return explainRecoveryError(err)
		}
		return errors.Join(printRecoveryReport(globals, command, report), explainRecoveryError(err))
	}
	return command
}

// readStoppedStores warns about what it cannot read. A missing log cannot make an import look complete.
func readStoppedStores(globals *cmdutil.Globals, command *cobra.Command, directories []string) ([]shardrecovery.StoppedStore, error) {
	sources, err := globals.Environment.FindSources(directories)
	if err != nil {
		return nil, cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
	}
	var stores []shardrecovery.StoppedStore
	for _, source := range sources {
		store, err := reconcile.ReadStoppedStore(source)
		if err != nil {
			fmt.Fprintln(command.ErrOrStderr(), "Warning:", cmdutil.QuoteUnprintable(err.Error()))
		}
		if len(store.Logs)+len(store.VoterLogs) > 0 {
			stores = append(stores, store)
		}
	}
	return stores, nil
}

func newReadmitCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "readmit NODE...",
		Short: "Continue the shards that a promotion left unavailable, without waiting for their other replica",
		Long: "Such a shard resumes by itself once all nodes that missed the promotion are running again.\n" +
			"Readmit continues it from the named nodes alone. That needs --confirm-data-loss, because it drops the writes that only an absent store holds.",
		Args: cobra.MinimumNArgs(1), PostRun: printStatusStep,
	}
	var lossConfirmation string
	cmdutil.AddDataLossFlag(command, &lossConfirmation, "drop the writes that only an absent node, or a later store of a named one, holds")
	command.Flags().Bool("confirm-exported", false, "has no effect, because a readmitted node keeps its earlier store")
	command.RunE = func(command *cobra.Command, names []string) error {
		response, err := globals.MakeAdminClient().ReadmitNodes(command.Context(), names, lossConfirmation, func() ([]uint32, error) {
			coordinator, err := (&coordinatorFlags{Globals: globals, probeTimeout: failover.DefaultProbeTimeout}).newCoordinator(command)
			if err != nil {
				return nil, err
			}
			runningNodes, err := shardrecovery.CheckLateNodes(coordinator)
			return runningNodes, explainRecoveryError(err)
		})
		if err != nil {
			return err
		}
		return globals.PrintResult(command, response, func(t *cmdutil.Table) { t.AddRow(response.Detail) })
	}
	return command
}
