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

// siteStartTimeout is how long rejoin waits for the first report of a secondary site that has just been started.
const siteStartTimeout = 15 * time.Second

// exportTimeout covers the start of a site's remaining nodes, whose disks together may prove that nothing was dropped.
const exportTimeout = 3 * time.Second

func init() { drSubcommands = append(drSubcommands, newRejoinCommand) }

func newRejoinCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "rejoin",
		Short: "Make the old primary site, or an empty one, the secondary after a promotion",
		Long: "Each node with a disk from before the promotion moves it to a quarantine directory, and builds new replicas\n" +
			"from that directory and from the changes since. Only the changes cross the link.\n" +
			"A disk that may hold dropped writes rejoins only after 'dr reconcile' has exported them.\n" +
			"If nodes of that site are running, the command waits until the cluster is in sync.",
		Args: cobra.NoArgs,
	}
	allowsUnavailable := command.Flags().Bool("allow-unavailable-shards", false, "proceed although nodes that missed the promotion may hold the only replicas of shards")
	request := &twinkvv1.RejoinRequest{}
	addDataLossFlag(command, &request.ConfirmDataLoss, "let disks rejoin whose dropped writes have not been exported")
	unlessNoWait := addWaitFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		exports := exportWatch{isWaived: request.ConfirmDataLoss != ""}
		ctx, cancel := context.WithCancelCause(command.Context())
		defer cancel(nil)
		command.SetContext(ctx)
		isFinished := unlessNoWait(func(current *twinkvv1.Status) bool {
			isExported, err := exports.checkStatus(current)
			if err != nil {
				cancel(err)
			}
			return isExported && current.Mode == base.ModeSync.String() && current.UnsettledShardCount == 0 && current.LaggingShardCount == 0
		})
		if isFinished != nil {
			if err := waitForSecondarySite(ctx, globals); err != nil {
				return err
			}
		}
		current, err := waitUntilRejoinable(globals, command, *allowsUnavailable, &exports)
		if err != nil {
			return err
		}
		if current.ServingShardCount < current.ShardCount && *allowsUnavailable {
			fmt.Fprintln(command.ErrOrStderr(), "The cluster cannot return to sync while a shard is unavailable.")
			isFinished = nil
		} else if !isSecondarySiteReachable(current) {
			fmt.Fprintf(command.ErrOrStderr(), "No process of site %s is reachable yet. Start them, and follow the progress with 'twinkv status --watch'.\n", current.SecondarySite)
			isFinished = nil
		}
		return runAndWait(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return admin.Rejoin(ctx, request)
		}, isFinished)
	}
	return command
}

func isSecondarySiteReachable(current *twinkvv1.Status) bool {
	return slices.ContainsFunc(current.Nodes, func(node *twinkvv1.NodeStatus) bool {
		return node.Site == current.SecondarySite && node.Health != controlpb.HealthDown
	})
}

// waitForSecondarySite returns once a process of the secondary site is reachable, or after siteStartTimeout.
func waitForSecondarySite(ctx context.Context, globals *globalFlags) error {
	for deadline := time.Now().Add(siteStartTimeout); time.Now().Before(deadline); time.Sleep(progressInterval) {
		current, _, err := globals.fetchStatus(ctx)
		if err != nil {
			return err
		}
		if !current.Stale && isSecondarySiteReachable(current) {
			break
		}
	}
	return nil
}

// waitUntilRejoinable returns the controller's status once no shard depends on a disk that rejoin moves aside.
func waitUntilRejoinable(globals *globalFlags, command *cobra.Command, allowsUnavailable bool, exports *exportWatch) (*twinkvv1.Status, error) {
	for deadline := time.Now().Add(servingTimeout); ; time.Sleep(progressInterval) {
		current, _, err := globals.fetchStatus(command.Context())
		if err != nil {
			return nil, err
		}
		isExported, err := exports.checkStatus(current)
		switch {
		case err != nil:
			return nil, err
		case !isExported:
		case !current.Stale && (!current.AwaitingRejoin || allowsUnavailable || current.ServingShardCount == current.ShardCount):
			return current, nil
		case time.Now().Before(deadline):
		case current.Stale:
			return nil, attachExitCode(exitUnreachable, fmt.Errorf("no controller leader answered within %s", servingTimeout))
		default:
			return nil, fmt.Errorf("only %d of %d shards serve: finish 'twinkv dr promote', start the missing nodes, run 'twinkv dr import' or 'twinkv dr recover', or pass --allow-unavailable-shards",
				current.ServingShardCount, current.ShardCount)
		}
	}
}

// exportWatch detects nodes that the controller keeps from rejoining.
type exportWatch struct {
	isWaived bool
	// blockedSince is zero while no node waits for an export.
	blockedSince time.Time
}

// checkStatus reports whether no node waits for an export, and fails once one has waited for exportTimeout.
func (w *exportWatch) checkStatus(current *twinkvv1.Status) (bool, error) {
	names := current.GetPromotion().GetUnexportedNodes()
	switch {
	case len(names) == 0 || w.isWaived:
		w.blockedSince = time.Time{}
		return true, nil
	case w.blockedSince.IsZero():
		w.blockedSince = time.Now()
	case time.Since(w.blockedSince) > exportTimeout:
		return false, fmt.Errorf("the verdict is %s, and the disks of %s may hold the dropped writes\n"+
			"Stop those nodes, run 'twinkv dr reconcile' on their data directories and start them again, or pass --confirm-data-loss CLUSTER_NAME",
			current.Promotion.Verdict, formatList(names))
	}
	return false, nil
}
