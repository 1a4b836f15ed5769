package dr

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/ops/failoverclient"
)

// NewCommand returns `twinkv dr` with its subcommands.
func NewCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{Use: "dr", Short: "Recover from the loss of a site, or exchange the sites' roles"}
	command.AddCommand(
		newAcceptLossCommand(globals),
		newAuditCommand(globals),
		newConfirmNoPromotionCommand(globals),
		newConflictsCommand(globals),
		newCoverageCommand(globals),
		newFenceCommand(globals),
		newForceAsyncCommand(globals),
		newImportCommand(globals),
		newPromoteCommand(globals),
		newReadmitCommand(globals),
		newReconcileCommand(globals),
		newRecoverCommand(globals),
		newRecoverControllersCommand(globals),
		newRejoinCommand(globals),
		newReportCommand(globals),
		newResumeWritesCommand(globals),
		newSwitchoverCommand(globals),
	)
	return command
}

// coordinatorFlags are the flags of the commands that address storage nodes directly.
type coordinatorFlags struct {
	*cmdutil.Globals
	operator     string
	probeTimeout time.Duration
	// isPlanMissing is set once readPlanOrMembership has found no plan.
	isPlanMissing bool
	// planView is the one in which readPlanOrMembership has looked for the plan.
	planView *failover.ClusterView
}

func addCoordinatorFlags(command *cobra.Command, globals *cmdutil.Globals) *coordinatorFlags {
	flags := &coordinatorFlags{Globals: globals}
	command.Flags().DurationVar(&flags.probeTimeout, "probe-timeout", failover.DefaultProbeTimeout, "silence after which a node counts as absent")
	return flags
}

// addOperatorFlag is for the commands that leave an audit record.
func (f *coordinatorFlags) addOperatorFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.operator, "operator", "", "unverified name for the report and the audit log; with TLS, both add the certificate's name (default: user@host)")
}

func (f *coordinatorFlags) newCoordinator(command *cobra.Command) (*failover.Coordinator, error) {
	if f.probeTimeout <= 0 {
		return nil, cmdutil.NewUsageError("--probe-timeout=%s: must be positive", f.probeTimeout)
	}
	if cmdutil.QuoteUnprintable(f.operator) != f.operator {
		return nil, cmdutil.NewUsageError("--operator=%q: must be printable text", f.operator)
	}
	endpoints, err := f.ResolveEndpoints()
	if err != nil {
		return nil, err
	}
	coordinator := failoverclient.NewCoordinator(command.Context(), endpoints, cmp.Or(f.operator, cmdutil.DescribeLocalUser()))
	coordinator.ProbeTimeout, f.HasCoordinator = f.probeTimeout, true
	coordinator.CheckClusterVersion = f.CheckClusterVersion
	return coordinator, nil
}

// readPlan returns the stored plan of the last promotion, and the coordinator that read it.
func (f *coordinatorFlags) readPlan(command *cobra.Command) (*failover.Coordinator, *failoverpb.Plan, error) {
	coordinator, err := f.newCoordinator(command)
	if err != nil {
		return nil, nil, err
	}
	plan, err := coordinator.ReadPlan()
	if err != nil {
		return nil, nil, explainRecoveryError(err)
	}
	return coordinator, plan, nil
}

// explainRecoveryError adds the exit code and the operator's next step.
func explainRecoveryError(err error) error {
	if unconfirmed, found := errors.AsType[*shardrecovery.UnconfirmedLossError](err); found {
		err = fmt.Errorf("%w\nAdd the data directories of their other replicas. To import them without the listed records, "+
			"pass --confirm-loss %s", err, unconfirmed.Token)
	}
	if quorum, found := errors.AsType[*failover.QuorumError](err); found && quorum.IntactCount > 0 && len(quorum.MissingNodes) > 0 {
		return fmt.Errorf("%w\nStart the missing nodes. If they are stopped for good and were not promoted, run 'twinkv dr fence' with "+
			"--dead-nodes %s --confirm-data-loss %s", err, strings.Join(quorum.MissingNodes, ","), quorum.ClusterName)
	}
	switch {
	case errors.Is(err, promotion.ErrMinorityUnconfirmed):
		return fmt.Errorf("%w\nStart those nodes, or pass --confirm-data-loss CLUSTER_NAME", err)
	case errors.Is(err, promotion.ErrPartialTransactions):
		return fmt.Errorf("%w\nTo keep every surviving write anyway, pass --confirm-data-loss CLUSTER_NAME, and then run 'twinkv dr audit'", err)
	case errors.Is(err, failover.ErrUnreachable):
		return cmdutil.AttachExitCode(cmdutil.ExitUnreachable, err)
	case errors.Is(err, failover.ErrPlanNotStored):
		return fmt.Errorf("%w\nStart a node that took part in the promotion, on its disk of that time. If all those disks are replaced, "+
			"nothing shows which writes it dropped; 'twinkv dr reconcile --allow-missing-plan' then exports all writes of the old disks as unproven", err)
	case errors.Is(err, promotion.ErrNotFenced):
		return fmt.Errorf("%w\nRun 'twinkv dr fence' first", err)
	case errors.Is(err, promotion.ErrNodesMissing):
		return fmt.Errorf("%w\nStart those nodes and run the command again, or pass --allow-missing-nodes if they are lost", err)
	case errors.Is(err, proof.ErrEvidenceRefused):
		return fmt.Errorf("%w\nDo not adjust the value until it is accepted. Run 'twinkv dr fence' with what the primary site's"+
			" power log or all clients show, or with --no-evidence", err)
	case errors.Is(err, promotion.ErrEarlierDisksNeeded):
		return fmt.Errorf("%w\nRestart those nodes on their earlier disks, and start any missing node. If a node has quarantined its earlier store, "+
			"stop it, move store/ aside and rename quarantine-TIME/ to store/. If the disks are lost, pass --confirm-data-loss CLUSTER_NAME", err)
	case errors.Is(err, promotion.ErrLongerLogsDropped):
		return fmt.Errorf("%w\nStart any missing node, or bring the other site back. If neither is possible, pass "+
			"--confirm-data-loss CLUSTER_NAME; 'twinkv dr reconcile' then finds those writes only on the disks of the other voters", err)
	case errors.Is(err, promotion.ErrFeedChangesMissing):
		return fmt.Errorf("%w\nStart those nodes on their current disks. If that is impossible, pass --confirm-data-loss CLUSTER_NAME", err)
	case errors.Is(err, promotion.ErrShardsUncovered):
		return fmt.Errorf("%w\nStart the missing nodes, or bring the primary site back. If neither is possible, pass "+
			"--confirm-data-loss CLUSTER_NAME; 'twinkv dr import' can later restore the unavailable shards from any surviving disk", err)
	case errors.Is(err, promotion.ErrRemovalIncomplete):
		return fmt.Errorf("%w\nThe shards keep their removed writes. Once the cause is fixed, export them with 'twinkv dr reconcile removed'", err)
	case errors.Is(err, shardrecovery.ErrLogDisconnected):
		return fmt.Errorf("%w\nStart a dead node or run 'twinkv dr import' on its disk, if either is possible. Otherwise pass --confirm-data-loss CLUSTER_NAME", err)
	case errors.Is(err, shardrecovery.ErrDeadNodesMayServe):
		return fmt.Errorf("%w\nCut their power or their whole network, and then pass --confirm-powered-off CLUSTER_NAME", err)
	case errors.Is(err, shardrecovery.ErrLinkNeeded):
		return fmt.Errorf("%w\nThe cluster continues by itself; 'twinkv status' shows what it waits for", err)
	case errors.Is(err, shardrecovery.ErrCopiesIncomplete):
		return fmt.Errorf("%w\nAdd the current data directories of the other voters, or start the stopped nodes. If they are lost, pass --confirm-data-loss CLUSTER_NAME", err)
	default:
		return err
	}
}
