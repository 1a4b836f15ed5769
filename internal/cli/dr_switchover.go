package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/ops/retry"
)

func init() {
	drSubcommands = append(drSubcommands, newSwitchoverCommand, newConfirmNoPromotionCommand)
}

func newSwitchoverCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{Use: "switchover", Short: "Exchange the roles of the sites, in sync and without loss", Args: cobra.NoArgs}
	site := command.Flags().String("to", "", "the site that becomes the primary; makes a repeated command harmless (default: the secondary site)")
	unlessNoWait := addWaitFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *site == "" {
			current, _, err := globals.fetchStatus(command.Context())
			if err != nil {
				return err
			}
			if current.SwitchoverRunning {
				return newUsageError("a switchover is running; to wait for it, repeat the command with --to")
			}
			*site = current.SecondarySite
		}
		condition := unlessNoWait(makeSwitchoverCondition(*site))
		response, err := startSwitchover(globals, command, *site, condition != nil)
		mayHaveStarted := err == nil || hasUnknownOutcome(err)
		if err == nil {
			err = finishOperation(globals, command, response, condition)
		}
		if err != nil && mayHaveStarted && !command.Flags().Changed("to") {
			return fmt.Errorf("%w\nRepeat it only with --to=%s, because it may otherwise switch back", err, *site)
		}
		return err
	}
	command.PostRun = printStatusStep
	return command
}

// startSwitchover sends the request. If mayWait is set and the cause of a refusal is transient, such as the rebalancing
// that follows a rejoin, it waits until that cause has ended and sends the request again.
func startSwitchover(globals *globalFlags, command *cobra.Command, site string, mayWait bool) (response *twinkvv1.OperationResponse, err error) {
	err = retry.PollUntil(command.Context(), progressInterval, func() (bool, error) {
		var refusal error
		response, refusal = callAdmin(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return admin.Switchover(ctx, &twinkvv1.SwitchoverRequest{Site: site})
		})
		if refusal == nil || !mayWait || controlpb.GetRefusalReason(refusal) != controlpb.RefusalSwitchoverBlocked {
			return true, refusal
		}
		if err := waitForStatus(globals, command, switchoverReadyCondition); err != nil {
			return false, fmt.Errorf("cannot switch over: %w", err)
		}
		return false, nil
	})
	return response, err
}

var switchoverReadyCondition = waitCondition{
	isMet: func(current *twinkvv1.Status) (bool, error) {
		blocker, isTransient := controlpb.FindSwitchoverBlocker(current)
		if blocker != "" && !isTransient {
			return false, errors.New(blocker)
		}
		return blocker == "" || current.SwitchoverRunning, nil
	},
	findBlocker: func(current *twinkvv1.Status) string {
		if current.Operation != "" && len(controlpb.ListUnhealthyNodes(current)) == 0 {
			return findMoveBlocker(current)
		}
		blocker, _ := controlpb.FindSwitchoverBlocker(current)
		return blocker
	},
}

func makeSwitchoverCondition(site string) waitCondition {
	return waitCondition{
		isMet: func(current *twinkvv1.Status) (bool, error) {
			if !current.SwitchoverRunning && current.PrimarySite != site {
				return false, fmt.Errorf("the switchover ended with primary site %s; see `twinkv history`", current.PrimarySite)
			}
			return !current.SwitchoverRunning, nil
		},
		findBlocker: func(current *twinkvv1.Status) string {
			if names := listUnhealthyNames(current, controlpb.RoleStorage, controlpb.RoleController); len(names) > 0 {
				return current.Operation + "; start " + formatList(names)
			}
			if current.UnavailableShardCount == 0 && current.UnprotectedShardCount > 0 {
				return current.Operation + "; " + controlpb.FormatCount(current.UnprotectedShardCount, "shard") + " unprotected; see 'twinkv status'"
			}
			return describeUnavailableShards(current)
		},
	}
}

func newConfirmNoPromotionCommand(globals *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use: "confirm-no-promotion CLUSTER_NAME", Short: "Let a restarted primary site serve while the secondary site is unreachable",
		Long: "After most controllers or all storage nodes of the primary site restart, no node is admitted until the secondary site\n" +
			"reports that it was not promoted. Run this only if you know that nobody has run `twinkv dr fence`: otherwise both sites\n" +
			"accept writes.",
		Args: cobra.ExactArgs(1), PostRun: printStatusStep,
		RunE: func(command *cobra.Command, arguments []string) error {
			return runOperation(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
				return admin.ConfirmNoPromotion(ctx, &twinkvv1.ConfirmNoPromotionRequest{ClusterName: arguments[0]})
			})
		},
	}
}
