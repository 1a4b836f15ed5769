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
	"github.com/puvela/twinkv/internal/ops/retry"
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
			"The command waits until the cluster is in sync, and fails if no process of that site is reachable.",
		Args: cobra.NoArgs, PostRun: makeStepPrinter(globals, listStepsAfterRejoin),
	}
	allowsUnavailable := command.Flags().Bool("allow-unavailable-shards", false, "proceed although nodes that missed the promotion may hold the only replicas of shards")
	request := &twinkvv1.RejoinRequest{}
	addDataLossFlag(command, &request.ConfirmDataLoss, "let disks rejoin whose dropped writes have not been exported")
	unlessNoWait := addWaitFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		exports := exportWatch{isWaived: request.ConfirmDataLoss != ""}
		condition := unlessNoWait(makeRejoinCondition(&exports))
		if condition != nil {
			if err := waitForSecondarySite(command.Context(), globals); err != nil {
				return err
			}
		}
		current, err := waitUntilRejoinable(globals, command, *allowsUnavailable, &exports)
		if err != nil {
			return err
		}
		if current.ServingShardCount < current.ShardCount && *allowsUnavailable {
			fmt.Fprintln(command.ErrOrStderr(), "The cluster cannot return to sync while a shard is unavailable.")
			condition = nil
		}
		response, err := requestRejoin(globals, command, request)
		if err != nil {
			return err
		}
		if condition != nil && !isSecondarySiteReachable(current) {
			return fmt.Errorf("%s, but none of its processes was reachable within %s\nIt rejoins once they are: start them, check the link, "+
				"and run this command again to wait for sync", response.Detail, siteStartTimeout)
		}
		return finishOperation(globals, command, response, condition)
	}
	return command
}

// requestRejoin retries once, because a node of the old site may forward the request, and restart before its answer.
func requestRejoin(globals *globalFlags, command *cobra.Command, request *twinkvv1.RejoinRequest) (*twinkvv1.OperationResponse, error) {
	callRejoin := func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
		return admin.Rejoin(ctx, request)
	}
	response, err := callAdmin(globals, command, callRejoin)
	if err != nil && getExitCode(err) == exitUnreachable {
		response, retryError := callAdmin(globals, command, callRejoin)
		return response, keepUnknownOutcome(err, retryError)
	}
	return response, err
}

// makeRejoinCondition is met once every shard is current in both sites. The shards of a storage node that is not up stay
// unsettled until its repair, which is no part of the rejoin. It is then enough that no running replica is catching up.
func makeRejoinCondition(exports *exportWatch) waitCondition {
	return waitCondition{findBlocker: findSyncBlocker, isMet: func(current *twinkvv1.Status) (bool, error) {
		isExported, err := exports.checkStatus(current)
		isSettled := current.UnsettledShardCount == 0 ||
			len(listUnhealthyNames(current, controlpb.RoleStorage)) > 0 && current.CatchUp.GetReplicaCount() == 0
		isInBothSites := current.LaggingShardCount+current.UnconfirmedShardCount+current.UnavailableShardCount == 0
		return isExported && current.Mode == base.ModeSync.String() && isInBothSites && isSettled, err
	}}
}

func isSecondarySiteReachable(current *twinkvv1.Status) bool {
	return slices.ContainsFunc(current.Nodes, func(node *twinkvv1.NodeStatus) bool {
		return node.Site == current.SecondarySite && node.Health != controlpb.HealthDown
	})
}

// waitForSecondarySite returns once a process of the secondary site is reachable, or after siteStartTimeout.
func waitForSecondarySite(ctx context.Context, globals *globalFlags) error {
	deadline := time.Now().Add(siteStartTimeout)
	return retry.PollUntil(ctx, progressInterval, func() (bool, error) {
		current, _, err := globals.fetchStatus(ctx)
		return err == nil && !current.Stale && isSecondarySiteReachable(current) || time.Now().After(deadline), err
	})
}

// waitUntilRejoinable returns the controller's status once no shard depends on a disk that rejoin moves aside.
func waitUntilRejoinable(globals *globalFlags, command *cobra.Command, allowsUnavailable bool, exports *exportWatch) (current *twinkvv1.Status, err error) {
	deadline := time.Now().Add(servingTimeout)
	err = retry.PollUntil(command.Context(), progressInterval, func() (isDone bool, err error) {
		if current, _, err = globals.fetchStatus(command.Context()); err != nil {
			return false, err
		}
		isExported, err := exports.checkStatus(current)
		switch {
		case !isExported:
			return false, err
		case !current.Stale && (!current.AwaitingRejoin || allowsUnavailable || current.ServingShardCount == current.ShardCount):
			return true, nil
		case time.Now().Before(deadline):
			return false, nil
		case current.Stale:
			return false, attachExitCode(exitUnreachable, fmt.Errorf("no controller leader answered within %s", servingTimeout))
		default:
			return false, fmt.Errorf("only %d of %d shards serve: finish 'twinkv dr promote', start the missing nodes, run 'twinkv dr import' or 'twinkv dr recover', or pass --allow-unavailable-shards",
				current.ServingShardCount, current.ShardCount)
		}
	})
	return current, err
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
