package dr

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reapplier"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

func newResumeWritesCommand(globals *cmdutil.Globals) *cobra.Command {
	resumeWrites := func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
		return admin.UpdateSettings(ctx, &twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{WritesHeld: new(false)}})
	}
	command := &cobra.Command{
		Use: "resume-writes", Short: "Accept client writes after 'dr promote --hold-writes'", Args: cobra.NoArgs,
		Long: "Resume-writes ends the hold in every shard. It changes nothing if an interrupted 'dr reconcile apply' of an earlier\n" +
			"release has left part of a transaction: apply the same files again first.",
		PostRun: makeCurrentStepsPrinter(globals),
	}
	flags := addCoordinatorFlags(command, globals)
	var confirmation string
	cmdutil.AddDataLossFlag(command, &confirmation, "resume although a shard may have only part of a transaction")
	command.RunE = func(command *cobra.Command, _ []string) error {
		reapplier, plan, err := flags.newReapplier(command)
		current, _, _ := globals.FetchStatus(command.Context()) // Without it, the shards are asked.
		previous := losses.FindPromotion(current, plan.GetReport().GetGeneration()-1)
		switch {
		case errors.Is(err, failover.ErrNeverPromoted):
			return cmdutil.RunOperation(globals, command, resumeWrites)
		case err != nil:
			return err
		case confirmation == "":
			err = checkWholeTransactions(reapplier, plan, previous)
		case confirmation != plan.Report.ClusterName:
			err = cmdutil.NewUsageError("--confirm-data-loss=%q: expected the cluster's name %q", confirmation, plan.Report.ClusterName)
		}
		if err == nil {
			err = cmdutil.RunOperation(globals, command, resumeWrites)
		}
		if err == nil && confirmation != "" {
			releaseHeldShards(command.ErrOrStderr(), reapplier, plan, previous)
		}
		return err
	}
	return command
}

func (f *coordinatorFlags) newReapplier(command *cobra.Command) (*reapplier.Reapplier, *failoverpb.Plan, error) {
	coordinator, plan, err := f.readPlanOrMembership(command)
	if err != nil {
		return nil, nil, err
	}
	reapplier, err := reapplier.New(coordinator, plan.Report.Generation, makeLeaderWait(command.Context()))
	return reapplier, plan, explainRecoveryError(err)
}

// releaseHeldShards follows the resumption, so that a shard without a leader delays no other shard's writes.
func releaseHeldShards(stderr io.Writer, reapplier *reapplier.Reapplier, plan *failoverpb.Plan, previous *twinkvv1.MissingWrites) {
	if err := reconcile.ReleaseInterruptedShards(reapplier, plan, previous); err != nil {
		fmt.Fprintf(stderr, "Warning: %s\nIf such a shard has only part of a transaction, it holds its writes until this command runs again.\n",
			cmdutil.EscapeControls(err.Error()))
	}
}

// checkWholeTransactions fails if resumed writes could build on part of a transaction.
func checkWholeTransactions(reapplier *reapplier.Reapplier, plan *failoverpb.Plan, previous *twinkvv1.MissingWrites) error {
	const override = "pass --confirm-data-loss CLUSTER_NAME"
	shards, err := reconcile.ListInterruptedShards(reapplier, plan, previous)
	if err != nil {
		return fmt.Errorf("check for an interrupted 'dr reconcile apply': %w; nothing is changed\nStart the nodes of those shards, or %s", err, override)
	}
	if len(shards) > 0 {
		return fmt.Errorf("'dr reconcile apply' of an earlier release has left part of a transaction in these shards, so writes stay held: %s\n"+
			"Apply the same files again. If they are lost, or the transaction has the conflict progress_lost, %s", cmdutil.FormatList(shards), override)
	}
	return nil
}
