package dr

import (
	"context"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
)

func newRecoverControllersCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use: "recover-controllers", Short: "Rebuild the controllers after most of their disks are lost",
		Long: "Rebuild the controllers after most of their disks are lost.\n\n" +
			"First start a majority of the primary site's controllers, the lost ones with empty data directories. They take the\n" +
			"control state from the surviving controllers and the storage nodes, while writes continue. It changes nothing\n" +
			"if the controllers have a leader.",
		Args: cobra.NoArgs, PostRun: printStatusStep,
	}
	clusterName := command.Flags().String("confirm-controllers-lost", "",
		"the cluster's name, to confirm that the earlier disks of the controllers do not return (required)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *clusterName == "" {
			return cmdutil.NewUsageError("--confirm-controllers-lost CLUSTER_NAME is required")
		}
		client, err := globals.MakeAdminClient().SelectPrimarySite(command.Context())
		if err != nil {
			return err
		}
		response, err := client.ChangeCluster(command.Context(), func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return admin.RecoverControllers(ctx, &twinkvv1.RecoverControllersRequest{ClusterName: *clusterName})
		})
		if err != nil {
			return err
		}
		return cmdutil.FinishOperation(globals, command, response, nil)
	}
	return command
}
