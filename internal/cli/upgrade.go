package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
)

func init() { registerCommand(newUpgradeCommand) }

func newUpgradeCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{Use: "upgrade", Short: "Finish an upgrade"}
	command.AddCommand(&cobra.Command{
		Use: "finalize", Short: "Raise the cluster version once every process runs the new binary", Args: cobra.NoArgs,
		Long: "Enables the features of the new release. Afterwards no process can return to an earlier binary.",
		RunE: func(command *cobra.Command, _ []string) error { return runOperation(globals, command, finalizeUpgrade) },
	})
	return command
}

func finalizeUpgrade(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
	// The controller checks this too, but a process with an earlier binary does not know the request.
	current, err := admin.GetStatus(ctx, &twinkvv1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	if blocker := controlpb.FindUpgradeBlocker(current); blocker != "" && !current.Stale {
		return nil, errors.New(blocker)
	}
	return admin.FinalizeUpgrade(ctx, &twinkvv1.FinalizeUpgradeRequest{})
}
