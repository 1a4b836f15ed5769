package dr

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// maxAffectedRowCount bounds the shards in a table. JSON output lists all of them.
const maxAffectedRowCount = 10

const (
	removalRetryInterval = 250 * time.Millisecond
	// removalTimeout bounds the wait for a shard without a leader. Its second replica may have gigabytes to copy.
	removalTimeout = 10 * time.Minute
)

func newFenceCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "fence --confirm-primary-fenced CLUSTER_NAME ([--primary-stopped-at TIME] [--highest-acked-state-id N] | --no-evidence)",
		Short: "Confirm that the primary site acknowledges no more writes",
		Long: "Fence permanently stops the current generation on every node that it reaches, and stores the confirmation\n" +
			"in the secondary site. It cannot stop a primary site that it cannot reach: cut that site off from its clients first.\n" +
			"The evidence determines what 'dr promote' can prove about data loss. With an arbiter or\n" +
			"async_policy=manual, --no-evidence is enough.",
		Args: cobra.NoArgs,
	}
	flags := addCoordinatorFlags(command, globals)
	flags.addOperatorFlag(command)
	var options promotion.FenceOptions
	command.Flags().StringVar(&options.ClusterName, "confirm-primary-fenced", "", "the cluster's name, to confirm that no client can reach its primary site")
	stoppedAt := command.Flags().String("primary-stopped-at", "", "RFC 3339 time by which the primary site had stopped")
	highestAcked := command.Flags().Uint64("highest-acked-state-id", 0, "highest state ID in any acknowledgment that any client received")
	command.Flags().Bool("no-evidence", false, "state that neither is known")
	command.Flags().StringSliceVar(&options.DeadNodes, "dead-nodes", nil,
		"secondary storage nodes that are stopped for good and were not promoted; all others then suffice without a majority")
	cmdutil.AddDataLossFlag(command, &options.ConfirmDataLoss, "proceed although the secondary site has no replica of some shards, or no majority")
	noPromotionConfirmation := command.Flags().String("confirm-no-promotion", "",
		"the cluster's name, to confirm that a site that was lost during a switchover has not been promoted")
	_ = command.MarkFlagRequired("confirm-primary-fenced") // It fails only for an unknown flag.
	command.MarkFlagsOneRequired("primary-stopped-at", "highest-acked-state-id", "no-evidence")
	command.MarkFlagsMutuallyExclusive("primary-stopped-at", "no-evidence")
	command.MarkFlagsMutuallyExclusive("highest-acked-state-id", "no-evidence")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if command.Flags().Changed("primary-stopped-at") {
			if options.PrimaryStoppedAt, err = time.Parse(time.RFC3339, *stoppedAt); err != nil || options.PrimaryStoppedAt.IsZero() {
				return cmdutil.NewUsageError("--primary-stopped-at=%q: expected an RFC 3339 time with a zone, such as 2027-01-31T14:05:09Z", *stoppedAt)
			}
		}
		if options.HighestAckedStateID = base.StateID(*highestAcked); command.Flags().Changed("highest-acked-state-id") && *highestAcked == 0 {
			return cmdutil.NewUsageError("--highest-acked-state-id=0: must be at least 1")
		}
		coordinator, err := flags.newCoordinator(command)
		if err != nil {
			return err
		}
		coordinator.ConfirmNoPromotion = *noPromotionConfirmation
		fence, err := promotion.FencePrimary(coordinator, options)
		if err != nil {
			return explainRecoveryError(err)
		}
		return printResultAndSteps(globals, command, fence, listStepsAfterFence(command), func(t *cmdutil.Table) {
			t.AddRow("Fenced site:", fmt.Sprintf("%s (generation %d of cluster %s)", fence.FencedSite, fence.Generation, fence.ClusterName))
			t.AddRow("Confirmed:", fence.ConfirmedAt.AsTime().Format(time.RFC3339)+" by "+fence.Operator)
			t.AddRow("Missing secondary nodes:", cmdutil.FormatList(fence.MissingNodes))
			t.AddRow("Primary nodes reached and stopped:", len(fence.PrimaryNodes))
			if arbiter := fence.Arbiter; arbiter.GetError() != "" {
				t.AddRow("Arbiter:", "NOT fenced; run this command again once it answers: "+arbiter.Error)
			} else if arbiter != nil {
				t.AddRow("Arbiter:", "fenced at "+arbiter.Address)
			}
		})
	}
	return command
}

func newPromoteCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "promote",
		Short: "Make the secondary site the primary after a fence, and report what may be lost",
		Long:  "Promote needs a majority of the secondary site's storage nodes, or all that the fence has not named as dead.\nIt is safe to run again after any failure.",
		Args:  cobra.NoArgs,
	}
	flags := addCoordinatorFlags(command, globals)
	flags.addOperatorFlag(command)
	var options promotion.PromoteOptions
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "print the report and change nothing")
	isConsistent := command.Flags().Bool("consistent", false,
		"return to the newest consistent point and export the later writes, or else promote nothing;\n"+
			"the default in a cluster that has had multi-tag transactions, unless --consistent=false")
	var exports exportfile.Directory
	cmdutil.AddEncryptFlag(command, &exports.Recipients)
	command.Flags().StringVar(&exports.Path, "export-directory", "",
		"directory for the export of --consistent; the default is that of an earlier run, or else the working directory")
	command.Flags().BoolVar(&options.HoldWrites, "hold-writes", false, "refuse client writes until 'dr resume-writes'")
	command.Flags().BoolVar(&options.AllowMissingNodes, "allow-missing-nodes", false, "proceed without nodes that stopped answering after the fence")
	cmdutil.AddDataLossFlag(command, &options.ConfirmDataLoss, "proceed although the secondary site has no replica of some shards, an earlier promotion is unfinished,\n"+
		"changes that the feed has delivered may be dropped, or multi-tag transactions may be kept in part")
	command.Flags().BoolVar(&options.ConfirmDisksIntact, "confirm-disks-intact", false,
		"state that no restarted node runs on an older copy of its disk; the verdict is then attested")
	command.RunE = func(command *cobra.Command, _ []string) error {
		coordinator, err := flags.newCoordinator(command)
		if err != nil {
			return err
		}
		if *isConsistent {
			options.CreateExport = exports.CreateRemovalExport
		}
		options.Exports, options.KeepsAllWrites = exports, command.Flags().Changed("consistent") && !*isConsistent
		options.WaitForRetry = retry.MakeWaitFunc(command.Context(), removalRetryInterval, removalTimeout)
		options.OnExportStart = func(path string) {
			command.PrintErrf("The site is promoted, and clients need not wait for the export of the removed writes to %s.\n", path)
		}
		var exported *promotion.RemovedWritesSummary
		options.OnExportEnd = func(summary *promotion.RemovedWritesSummary) { exported = summary }
		options.OnPhaseEnd = func(name string, duration time.Duration) {
			command.PrintErrf("Phase '%s' took %s.\n", name, duration.Round(time.Millisecond))
		}
		report, err := promotion.PromoteSecondary(coordinator, options)
		if errors.Is(err, proof.ErrInconsistent) {
			return fmt.Errorf("%w\n'twinkv dr promote --hold-writes' needs no such proof, and lets no client write", err)
		}
		if err != nil {
			return explainRecoveryError(err)
		}
		if exported != nil {
			setRemovalSize(report, exported.GetSize())
			recordRemovalExport(globals, command, exported)
		}
		if options.HoldWrites && !report.HoldWrites {
			command.PrintErrln("Warning: writes are not held, because an earlier run chose the plan without --hold-writes.")
		}
		return printResultAndSteps(globals, command, markInexactShards(report), listStepsAfterPromotion(command, report), func(t *cmdutil.Table) { fillPromotionTable(t, report) })
	}
	return command
}

func newReportCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{Use: "report", Short: "Print the report of the last promotion, and which writes are still missing", Args: cobra.NoArgs}
	flags := addCoordinatorFlags(command, globals)
	command.RunE = func(command *cobra.Command, _ []string) error {
		coordinator, plan, err := flags.readPlan(command)
		if err != nil {
			return err
		}
		plan.Report.FirstWriteAt = readFirstWriteTime(command, coordinator, plan)
		current, _, _ := globals.FetchStatus(command.Context()) // The stored report needs no controller.
		if current != nil && !current.Stale && current.Generation == plan.Report.Generation {
			plan.Report.MissingWrites, plan.Report.WritesHeld = current.MissingWrites, new(current.Settings.GetWritesHeld())
			setRemovalSize(plan.Report, losses.FindPromotion(current, current.Generation).GetRemovalSize())
		}
		return globals.PrintResult(command, markInexactShards(plan.Report), func(t *cmdutil.Table) {
			addProgressRows(t, plan.Report)
			fillPromotionTable(t, plan.Report)
		})
	}
	return command
}

// setRemovalSize replaces the partial counts of report, unless size is nil.
func setRemovalSize(report *twinkvv1.PromotionReport, size *twinkvv1.RemovalSize) {
	if removal := report.Removal; size != nil && len(removal.GetLargeShards()) > 0 {
		removal.KeyCount, removal.ByteCount, removal.LargeShards = size.KeyCount, size.ByteCount, nil
	}
}

// markInexactShards returns a copy of report whose RetainedVersions decide each write. The others become InexactRetainedVersions.
func markInexactShards(report *twinkvv1.PromotionReport) *twinkvv1.PromotionReport {
	marked := proto.CloneOf(report)
	for _, shard := range marked.Shards {
		if !shard.TransactionsSettled || shard.GetLastRetainedVersion() > shard.GetLastCommittedVersion() {
			shard.RetainedVersions, shard.InexactRetainedVersions = nil, shard.RetainedVersions
		}
	}
	return marked
}

func fillPromotionTable(t *cmdutil.Table, report *twinkvv1.PromotionReport) {
	addVerdictRows(t, report.Verdict, report.Summary, report.DryRun)
	for _, refusal := range report.Refusals {
		t.AddRow("Needs --confirm-data-loss:", strings.ReplaceAll(refusal, "\n", "; "))
	}
	for _, amendment := range report.Amendments {
		t.AddRow("Amended:", amendment.Time.AsTime().Format(time.RFC3339)+": "+amendment.Evidence)
		t.AddRow("", amendment.Change)
	}
	t.AddRow("Basis:", describeBasis(report.Basis))
	if report.Assumption != "" {
		t.AddRow("Assumption:", report.Assumption)
	}
	addSentenceRows(t, "Evidence:", report.Evidence)
	addConsistencyRows(t, report)
	missingIDs := cmdutil.FormatList(report.PossiblyMissingStateIds) + verdict.DescribeMissingGaps(report, report.PossiblyMissingStateIds)
	if report.LaterStatesPossiblyMissing {
		missingIDs += ", and any higher one of the fenced site"
	}
	t.AddRow("Possibly missing state IDs:", missingIDs)
	t.AddRow("Fenced:", fmt.Sprintf("site %s at %s by %s", report.Fence.FencedSite, report.Fence.ConfirmedAt.AsTime().Format(time.RFC3339), report.Fence.Operator))
	generationLabel := "New generation:"
	if report.DryRun {
		generationLabel = "Would start generation:"
		t.AddRow("Would promote:", "site "+report.PromotedSite)
	} else {
		t.AddRow("Promoted:", fmt.Sprintf("site %s at %s by %s", report.PromotedSite, report.PlannedAt.AsTime().Format(time.RFC3339), report.Operator))
	}
	t.AddRow(generationLabel, fmt.Sprintf("%d of cluster %s, starting in async state %d", report.Generation, report.ClusterName, report.StateId))
	t.AddRow("Missing nodes:", cmdutil.FormatList(report.MissingNodes))
	t.AddRow("Restarted nodes with unverified disks:", cmdutil.FormatList(report.RestartedNodes))
	t.AddRow("Rolled-back nodes:", cmdutil.FormatList(report.RolledBackNodes))
	if len(report.Shards) > 0 {
		t.AddRow("Single writes:", "the versions below do not decide every retried or multi-tag write; see docs/operating/promotion.md#report")
	}
	addShardRows(t, report.Shards)
}

func addConsistencyRows(t *cmdutil.Table, report *twinkvv1.PromotionReport) {
	t.AddRow("Consistent:", map[bool]string{true: "yes", false: "not proven"}[report.Consistent])
	addSentenceRows(t, "", report.Consistency)
	if state := report.MultiTagTransactions; state != "" {
		t.AddRow("Multi-tag transactions:", state)
	}
	removal, label := report.Removal, "Removed:"
	if report.DryRun && report.MultiTagTransactions == verdict.TransactionsWhole {
		label = "Would remove:"
	} else if report.DryRun {
		label = "--consistent would remove:"
	}
	switch {
	case removal == nil:
	case removal.Refusal != "":
		t.AddRow("--consistent is impossible:", removal.Refusal)
	case removal.ShardCount == 0:
		t.AddRow(label, "nothing")
	default:
		writes := "the writes outside sync mode"
		if removal.SnapshotTime != nil {
			writes = "the writes after " + removal.SnapshotTime.AsTime().Format(time.RFC3339)
		}
		size := fmt.Sprintf("%d keys (%d bytes)", removal.KeyCount, removal.ByteCount)
		if len(removal.LargeShards) > 0 {
			size = "an unknown number of keys"
		}
		t.AddRow(label, fmt.Sprintf("%s to %s in %d shards", writes, size, removal.ShardCount))
	}
	if path := removal.GetExportPath(); path != "" {
		t.AddRow("Exported to:", path)
	}
	if report.HoldWrites && report.WritesHeld == nil {
		t.AddRow("Client writes:", "held from the promotion until 'twinkv dr resume-writes'")
	}
}

// describeBasis treats a report without a basis, which an earlier release stored, as attested.
func describeBasis(basis string) string {
	if basis == verdict.BasisProven {
		return basis + " (by the cluster's own records)"
	}
	return verdict.BasisAttested + " (true only if the operator's statements are)"
}

func addVerdictRows(t *cmdutil.Table, verdictText, summary string, isDryRun bool) {
	if verdictText == verdict.PossibleDataLoss {
		t.AddRow("WARNING:", "ACKNOWLEDGED WRITES MAY BE LOST")
	}
	if isDryRun {
		verdictText += " (dry run: nothing was changed)"
	}
	t.AddRow("Verdict:", verdictText)
	addSentenceRows(t, "", summary)
}

func addSentenceRows(t *cmdutil.Table, label, text string) {
	for sentence := range strings.SplitAfterSeq(text, ". ") {
		t.AddRow(label, strings.TrimSpace(sentence))
		label = ""
	}
}

func addShardRows(t *cmdutil.Table, shards []*twinkvv1.AffectedShard) {
	if len(shards) == 0 {
		return
	}
	t.AddRow()
	t.AddRow("SHARD", "RETAINED VERSIONS", "POSSIBLY MISSING STATE IDS", "MISSING MEMBERS")
	for _, shard := range shards[:min(len(shards), maxAffectedRowCount)] {
		versions, ids := formatVersions(shard), cmdutil.FormatList(shard.PossiblyMissingStateIds)
		if shard.Unavailable {
			versions = "unavailable"
		} else if shard.Damaged {
			versions += " (damaged)"
		}
		if len(shard.PossiblyMissingStateIds) == 0 && !shard.Complete {
			ids = "any"
		}
		t.AddRow(shard.Shard, versions, ids, cmdutil.FormatList(shard.MissingMembers))
	}
	if len(shards) > maxAffectedRowCount {
		t.AddRow(fmt.Sprintf("and %d more shards; --output=json lists all of them", len(shards)-maxAffectedRowCount))
	}
}

func formatVersions(shard *twinkvv1.AffectedShard) string {
	if len(shard.RetainedVersions) <= 1 {
		return fmt.Sprint("up to ", shard.GetLastRetainedVersion())
	}
	var ranges []string
	for _, versions := range shard.RetainedVersions {
		ranges = append(ranges, fmt.Sprintf("%d-%d", versions.First, versions.Last))
	}
	return cmdutil.FormatList(ranges)
}
