package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

func init() { drSubcommands = append(drSubcommands, newResumeWritesCommand) }

func newResumeWritesCommand(globals *globalFlags) *cobra.Command {
	resumeWrites := func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
		return admin.UpdateSettings(ctx, &twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{WritesHeld: new(false)}})
	}
	command := &cobra.Command{
		Use: "resume-writes", Short: "Accept client writes after 'dr promote --hold-writes'", Args: cobra.NoArgs,
		Long: "Resume-writes first asks each shard whether an interrupted 'dr reconcile apply' has left part of a transaction.\n" +
			"If so, it changes nothing, and the same apply must run again.",
		PostRun: makeStepPrinter(globals, makeStepAfterResume),
	}
	flags := addCoordinatorFlags(command, globals)
	var confirmation string
	addDataLossFlag(command, &confirmation, "resume although a shard may have only part of a transaction")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := flags.checkWholeTransactions(command, confirmation); err != nil {
			return err
		}
		return runOperation(globals, command, resumeWrites)
	}
	return command
}

// checkWholeTransactions fails if resumed writes could build on part of a transaction, unless confirmation names the cluster.
func (f *coordinatorFlags) checkWholeTransactions(command *cobra.Command, confirmation string) error {
	coordinator, plan, err := f.readPlanOrOutline(command)
	switch {
	case errors.Is(err, failover.ErrNeverPromoted):
		return nil
	case err != nil || confirmation == plan.Report.ClusterName:
		return err
	case confirmation != "":
		return newUsageError("--confirm-data-loss=%q: expected the cluster's name %q", confirmation, plan.Report.ClusterName)
	}
	reapplier, err := coordinator.NewReapplier(plan.Report.Generation, makeLeaderWait(command.Context()))
	if err != nil || !reapplier.AreWritesHeld() {
		return explainRecoveryError(err)
	}
	const override = "pass --confirm-data-loss CLUSTER_NAME"
	shards, err := reconcile.ListPartlyAppliedShards(reapplier, plan)
	if err != nil {
		return fmt.Errorf("check for an interrupted 'dr reconcile apply': %w; writes stay held\nStart the nodes of those shards, or %s", err, override)
	}
	if len(shards) > 0 {
		return fmt.Errorf("'dr reconcile apply' has processed only part of a transaction in these shards, so writes stay held: %s\n"+
			"Run it to its end with the same files. If they are lost, %s", formatList(shards), override)
	}
	return nil
}
