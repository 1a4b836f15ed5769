package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
)

// servingTimeout is how long rejoin waits for the shards of a recent promotion to serve.
const servingTimeout = 15 * time.Second

func init() { drSubcommands = append(drSubcommands, newRejoinCommand) }

func newRejoinCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "rejoin",
		Short: "Make the old primary site, or an empty one, the secondary after a promotion",
		Long: "Each node with a disk from before the promotion moves it to a quarantine directory and starts empty.\n" +
			"Nothing is deleted. If nodes of that site are running, the command waits until the cluster is in sync.",
		Args: cobra.NoArgs,
	}
	allowsUnavailable := command.Flags().Bool("allow-unavailable-shards", false, "proceed although nodes that missed the promotion may hold the only replicas of shards")
	unlessNoWait := addWaitFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		current, err := waitUntilRejoinable(globals, command, *allowsUnavailable)
		if err != nil {
			return err
		}
		isFinished := unlessNoWait(func(current *twinkvv1.Status) bool {
			return current.Mode == base.ModeSync.String() && current.UnsettledShardCount == 0 && current.LaggingShardCount == 0
		})
		if current.ServingShardCount < current.ShardCount && *allowsUnavailable {
			fmt.Fprintln(command.ErrOrStderr(), "The cluster cannot return to sync while a shard is unavailable.")
			isFinished = nil
		} else if !slices.ContainsFunc(current.Nodes, func(node *twinkvv1.NodeStatus) bool {
			return node.Site == current.SecondarySite && node.Health != controlpb.HealthDown
		}) {
			fmt.Fprintf(command.ErrOrStderr(), "No process of site %s is reachable yet. Start them, and follow the progress with 'twinkv status --watch'.\n", current.SecondarySite)
			isFinished = nil
		}
		return runAndWait(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return admin.Rejoin(ctx, &twinkvv1.RejoinRequest{})
		}, isFinished)
	}
	return command
}

// waitUntilRejoinable returns the controller's status once no shard depends on a disk that rejoin moves aside.
func waitUntilRejoinable(globals *globalFlags, command *cobra.Command, allowsUnavailable bool) (*twinkvv1.Status, error) {
	for deadline := time.Now().Add(servingTimeout); ; time.Sleep(progressInterval) {
		current, _, err := globals.fetchStatus(command.Context())
		switch {
		case err != nil:
			return nil, err
		case !current.Stale && (!current.AwaitingRejoin || allowsUnavailable || current.ServingShardCount == current.ShardCount):
			return current, nil
		case time.Now().Before(deadline):
		case current.Stale:
			return nil, attachExitCode(exitUnreachable, fmt.Errorf("no controller leader answered within %s", servingTimeout))
		default:
			return nil, fmt.Errorf("only %d of %d shards serve: finish 'twinkv dr promote', run 'twinkv dr readmit' or 'twinkv dr recover', or pass --allow-unavailable-shards",
				current.ServingShardCount, current.ShardCount)
		}
	}
}
