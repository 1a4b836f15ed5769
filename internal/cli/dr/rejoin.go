package dr

import (
	"fmt"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/ops/adminclient"
)

func newRejoinCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "rejoin",
		Short: "Make the old primary site, or an empty one, the secondary after a promotion",
		Long: "Each node with a disk from before the promotion moves it to a quarantine directory, and builds new replicas\n" +
			"from that directory and from the changes since. Only the changes cross the link.\n" +
			"A disk that may hold dropped writes rejoins only after 'dr reconcile' has exported them.\n" +
			"The command waits until the cluster is in sync, and fails if no process of that site is reachable.",
		Args: cobra.NoArgs, PostRun: makeStepPrinter(globals, listStepsAfterRejoin),
	}
	allowsUnavailable := command.Flags().Bool("allow-unavailable-shards", false, "proceed although nodes that missed the promotion may hold the only replicas of shards")
	request := &twinkvv1.RejoinRequest{}
	cmdutil.AddDataLossFlag(command, &request.ConfirmDataLoss, "let disks rejoin whose dropped writes have not been exported")
	unlessNoWait := cmdutil.AddWaitFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, admin := command.Context(), globals.MakeAdminClient()
		exports := adminclient.ExportWatch{IsWaived: request.ConfirmDataLoss != ""}
		condition := unlessNoWait(adminclient.MakeRejoinCondition(&exports))
		if condition != nil {
			if err := admin.WaitForSecondarySite(ctx); err != nil {
				return err
			}
		}
		current, err := admin.WaitUntilRejoinable(ctx, *allowsUnavailable, &exports)
		if err != nil {
			return err
		}
		if current.ServingShardCount < current.ShardCount && *allowsUnavailable {
			fmt.Fprintln(command.ErrOrStderr(), "The cluster cannot return to sync while a shard is unavailable.")
			condition = nil
		}
		response, err := admin.RequestRejoin(ctx, request)
		if err != nil {
			return err
		}
		if condition != nil && !adminclient.IsSecondarySiteReachable(current) {
			return fmt.Errorf("%s, but none of its processes was reachable within %s\nIt rejoins once they are: start them, check the link, "+
				"and run this command again to wait for sync", response.Detail, adminclient.SiteStartTimeout)
		}
		return cmdutil.FinishOperation(globals, command, response, condition)
	}
	return command
}
