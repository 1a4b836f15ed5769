package dr

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/ops/adminclient"
)

func newSwitchoverCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{Use: "switchover", Short: "Exchange the roles of the sites, in sync and without loss", Args: cobra.NoArgs}
	site := command.Flags().String("to", "", "the site that becomes the primary; makes a repeated command harmless (default: the secondary site)")
	unlessNoWait := cmdutil.AddWaitFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *site == "" {
			current, _, err := globals.FetchStatus(command.Context())
			if err != nil {
				return err
			}
			if current.SwitchoverRunning {
				return cmdutil.NewUsageError("a switchover is running; to wait for it, repeat the command with --to")
			}
			*site = current.SecondarySite
		}
		condition := unlessNoWait(adminclient.MakeSwitchoverCondition(*site))
		response, err := globals.MakeAdminClient().StartSwitchover(command.Context(), *site, condition != nil, cmdutil.MakeProgressPrinter(command))
		mayHaveStarted := err == nil || adminclient.HasUnknownOutcome(err)
		if err == nil {
			err = cmdutil.FinishOperation(globals, command, response, condition)
		}
		if err != nil && mayHaveStarted && !command.Flags().Changed("to") {
			return fmt.Errorf("%w\nRepeat it only with --to=%s, because it may otherwise switch back", err, *site)
		}
		return err
	}
	command.PostRun = printStatusStep
	return command
}

func newConfirmNoPromotionCommand(globals *cmdutil.Globals) *cobra.Command {
	return &cobra.Command{
		Use: "confirm-no-promotion CLUSTER_NAME", Short: "Let a restarted primary site serve while the secondary site is unreachable",
		Long: "After most controllers or all storage nodes of the primary site restart, no node is admitted until the secondary site\n" +
			"reports that it was not promoted. Run this only if you know that nobody has run `twinkv dr fence`: otherwise both sites\n" +
			"accept writes.",
		Args: cobra.ExactArgs(1), PostRun: printStatusStep,
		RunE: func(command *cobra.Command, arguments []string) error {
			return cmdutil.RunOperation(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
				return admin.ConfirmNoPromotion(ctx, &twinkvv1.ConfirmNoPromotionRequest{ClusterName: arguments[0]})
			})
		},
	}
}
