package dr

import (
	"context"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/ops/adminclient"
)

func newForceAsyncCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use: "force-async", Short: "Resume writes in the primary site although the async policy or the arbiter blocks async",
		Long: "Resume writes in the primary site although the async policy or the arbiter blocks async.\n\n" +
			"The secondary site cannot learn of this while it is cut off. If it is promoted meanwhile, its report omits\n" +
			"the writes of this state, so tell its operators. The override applies to one switch, and is audited.",
		Args: cobra.NoArgs, PostRun: printStatusStep,
	}
	clusterName := command.Flags().String("confirm-no-promotion", "",
		"the cluster's name, to confirm that the secondary site is not being promoted (required)")
	unlessNoWait := cmdutil.AddWaitFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *clusterName == "" {
			return cmdutil.NewUsageError("--confirm-no-promotion CLUSTER_NAME is required")
		}
		forceAsync := func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return admin.ForceAsync(ctx, &twinkvv1.ForceAsyncRequest{ClusterName: *clusterName})
		}
		return cmdutil.RunAndWait(globals, command, forceAsync, unlessNoWait(adminclient.AsyncCondition))
	}
	return command
}
