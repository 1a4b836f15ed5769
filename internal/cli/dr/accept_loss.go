package dr

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/controller/controlpb"
)

func newAcceptLossCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-loss --confirm-data-loss CLUSTER_NAME --reason TEXT",
		Short: "Declare that the writes which recoveries have dropped will not be put back",
		Long: "Accept-loss closes every open recovery that 'twinkv status' lists, or only the one of --recovery. It deletes nothing\n" +
			"itself, but the shards then drop the writes that a consistent promotion removed, and 'node purge' deletes the old disks.\n" +
			"It refuses until 'dr reconcile apply' has processed the removed writes, unless you pass --discard-removed-writes.",
		Args: cobra.NoArgs, PostRun: makeCurrentStepsPrinter(globals),
	}
	request := &twinkvv1.AcceptLossRequest{}
	cmdutil.AddDataLossFlag(command, &request.ConfirmDataLoss, "give up the missing writes")
	command.Flags().StringVar(&request.Reason, "reason", "", "why the writes are not put back, for the status and the audit log")
	command.Flags().StringVar(&request.Id, "recovery", "", "ID of one recovery, such as promotion-2 (default: all open ones)")
	command.Flags().BoolVar(&request.DiscardRemovedWrites, "discard-removed-writes", false, "also give up the writes that the promotion removed, which the shards still store")
	for _, name := range []string{"confirm-data-loss", "reason"} {
		_ = command.MarkFlagRequired(name) // It fails only for an unknown flag.
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if reason := request.Reason; strings.TrimSpace(reason) == "" || len(reason) > controlpb.MaxReasonLength || cmdutil.QuoteUnprintable(reason) != reason {
			return cmdutil.NewUsageError("--reason=%.64q: must be printable text of 1 to %d bytes", reason, controlpb.MaxReasonLength)
		}
		if command.Flags().Changed("recovery") && request.Id == "" {
			return cmdutil.NewUsageError(`--recovery="": expected an ID from 'twinkv status'`)
		}
		return cmdutil.RunOperation(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return admin.AcceptLoss(ctx, request)
		})
	}
	return command
}
