package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/controller/controlpb"
)

func newUpgradeCommand(globals *cmdutil.Globals) *cobra.Command {
	finalize := &cobra.Command{
		Use: "finalize", Short: "Raise the cluster version once every process runs the new binary", Args: cobra.NoArgs,
		Long: "Enables the features of the new release, and the recovery and bulk commands.\n" +
			"Afterwards no process can return to an earlier binary.",
	}
	request := &twinkvv1.FinalizeUpgradeRequest{}
	finalize.Flags().BoolVar(&request.AllowMissingNodes, "allow-missing-nodes", false,
		"proceed without the processes that do not answer, such as a whole site; they can return only with the new binary")
	finalize.RunE = func(command *cobra.Command, _ []string) error {
		return cmdutil.RunOperation(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return finalizeUpgrade(ctx, admin, request)
		})
	}
	command := &cobra.Command{Use: "upgrade", Short: "Finish an upgrade"}
	command.AddCommand(finalize)
	return command
}

func finalizeUpgrade(
	ctx context.Context, admin twinkvv1.AdminClient, request *twinkvv1.FinalizeUpgradeRequest,
) (*twinkvv1.OperationResponse, error) {
	// The controller checks this too, but one with an earlier binary ignores AllowMissingNodes.
	current, err := admin.GetStatus(ctx, &twinkvv1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	if blocker := controlpb.FindFinalizationBlocker(current, request.AllowMissingNodes); blocker != "" && !current.Stale {
		return nil, errors.New(blocker)
	}
	return admin.FinalizeUpgrade(ctx, request)
}
