package dr

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/controller/nextstep"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/ops/adminclient"
	"github.com/puvela/twinkv/internal/ops/agefile"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// Each function of this file returns the steps that may follow one command, as command lines. The first of them preserves the
// most data. Package nextstep chooses all that depend on the state of the cluster.

// printResultAndSteps is PrintResult followed by printNextSteps.
func printResultAndSteps(globals *cmdutil.Globals, command *cobra.Command, value any, steps []nextStep, fillTable func(*cmdutil.Table)) error {
	if err := globals.PrintResult(command, value, fillTable); err != nil {
		return err
	}
	printNextSteps(command, steps...)
	return nil
}

// listStepsAfterCoverage offers a fence only if the primary site's controller does not answer, and the other site has a replica.
func listStepsAfterCoverage(command *cobra.Command, current *twinkvv1.Status, coverages []promotion.SiteCoverage) []nextStep {
	isPromotable := func(site promotion.SiteCoverage) bool { return site.IsPromotionTarget && site.CoveredCount > 0 }
	if !current.GetStale() || !slices.ContainsFunc(coverages, isPromotable) {
		return []nextStep{makeStatusStep(command)}
	}
	return []nextStep{{
		"only if the primary site is lost and no client can reach it, fence it; " +
			"if you have evidence, pass --primary-stopped-at or --highest-acked-state-id instead of --no-evidence",
		formatCommandLine(command, "dr", "fence", "--confirm-primary-fenced", current.ClusterName, "--no-evidence"),
	}}
}

func listStepsAfterFence(command *cobra.Command) []nextStep {
	sharedFlags := listChangedFlags(command, func(name string) bool {
		return slices.Contains([]string{"confirm-data-loss", "operator", "probe-timeout"}, name)
	})
	step := nextstep.ListSteps(&twinkvv1.Status{Fenced: true})[0]
	return []nextStep{{step.Description, formatAction(command, step.Action, sharedFlags...)}}
}

func listPromotionChoices(command *cobra.Command, report *twinkvv1.PromotionReport) []nextStep {
	if report.MultiTagTransactions == verdict.TransactionsPossiblyPartial && !command.Flags().Changed("confirm-data-loss") {
		return append(listDiskConfirmation(command, report), nextStep{
			"only if no missing node can return, keep every surviving write, and hold client writes until the audit of partial transactions",
			formatWithoutDryRun(command, "--consistent=false", "--hold-writes", "--confirm-data-loss", report.ClusterName),
		})
	}
	steps := listPromotionModes(command, report)
	if len(report.Refusals) > 0 {
		for index, step := range steps {
			steps[index] = nextStep{
				"only if no missing node or disk can return, " + step.description, step.commandLine + " --confirm-data-loss " + quoteWord(report.ClusterName),
			}
		}
		return append(listDiskConfirmation(command, report), steps...)
	}
	return steps
}

// listDiskConfirmation returns the dry run that may avoid --confirm-data-loss, or nil if report has no disk to confirm.
func listDiskConfirmation(command *cobra.Command, report *twinkvv1.PromotionReport) []nextStep {
	if len(report.RestartedNodes) == 0 || command.Flags().Changed("confirm-disks-intact") {
		return nil
	}
	return []nextStep{{
		"only if no disk of a restarted node was restored from a copy or replaced by one, repeat the dry run with that statement",
		formatWithoutDryRun(command, "--dry-run", "--confirm-disks-intact"),
	}}
}

func listPromotionModes(command *cobra.Command, report *twinkvv1.PromotionReport) []nextStep {
	isChosen := command.Flags().Changed("consistent") || command.Flags().Changed("hold-writes")
	if isChosen || report.Verdict != verdict.PossibleDataLoss {
		return []nextStep{{"promote site " + report.PromotedSite, formatWithoutDryRun(command)}}
	}
	if report.MultiTagTransactions != "" {
		return []nextStep{
			{"promote site " + report.PromotedSite + ", and let clients write at once; the dropped writes can return later", formatWithoutDryRun(command)},
			{"hold client writes until the dropped ones are applied", formatWithoutDryRun(command, "--hold-writes")},
		}
	}
	plain := nextStep{"keep every surviving write, and let clients write at once; the dropped writes can return later", formatWithoutDryRun(command)}
	if !report.Consistent {
		plain.description += "; a write may survive without an earlier one that it depends on"
	}
	if report.Removal.GetRefusal() != "" {
		return []nextStep{plain, {
			"keep every surviving write, and hold client writes until the dropped ones are applied", formatWithoutDryRun(command, "--hold-writes"),
		}}
	}
	return []nextStep{plain, {
		"return to a consistent state, and hold client writes until the later ones are applied; this cannot be chosen afterwards",
		formatWithoutDryRun(command, "--consistent", "--hold-writes"),
	}}
}

func listStepsAfterPromotion(command *cobra.Command, report *twinkvv1.PromotionReport) []nextStep {
	if report.DryRun {
		return listPromotionChoices(command, report)
	}
	if report.UnavailableShardCount > 0 {
		return []nextStep{{"see which nodes or disks the unavailable shards need", formatCommandLine(command, "status")}}
	}
	// The controllers of the new generation may not have a leader yet, so this is the status that they will start with.
	loss := verdict.DescribeLoss(&controlpb.PromotionRecord{Report: report})
	steps := listRecoverySteps(command, &twinkvv1.Status{
		ClusterName: report.ClusterName, Generation: report.Generation, SecondarySite: report.Fence.FencedSite, AwaitingRejoin: true,
		Settings:      &twinkvv1.Settings{WritesHeld: &report.HoldWrites},
		MissingWrites: losses.Ledger{}.SetVerdict(report.Generation, loss).ListMissingWrites(),
	})
	if report.MultiTagTransactions == verdict.TransactionsPossiblyPartial { // The history that it needs expires.
		return append([]nextStep{makeAuditStep(command)}, steps...)
	}
	return steps
}

func makeAuditStep(command *cobra.Command) nextStep {
	return nextStep{"list the multi-tag transactions that only some shards have kept", formatCommandLine(command, "dr", "audit")}
}

// listRecoverySteps returns the advice of current, which may be nil. Without any, it returns makeStatusStep.
func listRecoverySteps(command *cobra.Command, current *twinkvv1.Status) []nextStep {
	return listStepsWithExport(command, current, "")
}

// listStepsWithExport is listRecoverySteps for a caller that may know the file with the dropped writes.
func listStepsWithExport(command *cobra.Command, current *twinkvv1.Status, exportPath string) (steps []nextStep) {
	for _, step := range nextstep.ListSteps(current) {
		steps = append(steps, formatStep(command, step, current.ClusterName, exportPath))
	}
	if len(steps) == 0 {
		return []nextStep{makeStatusStep(command)}
	}
	return steps
}

func formatAction(command *cobra.Command, action nextstep.Action, arguments ...string) string {
	return formatCommandLine(command, append(strings.Fields(string(action)), arguments...)...)
}

func listEncryptionFlags(command *cobra.Command) []string {
	return listChangedFlags(command, func(name string) bool { return name == cmdutil.EncryptFlag })
}

func formatExportStep(command *cobra.Command, step nextstep.Step, flags []string) nextStep {
	return nextStep{step.Description + "; first set the Bash array OLD_DATA_DIRECTORIES to their data directories",
		fmt.Sprintf(`%s "${OLD_DATA_DIRECTORIES[@]:?}" > %s`, formatAction(command, step.Action, flags...), step.GetExportName())}
}

// formatStep uses a shell variable for each operand that only the operator knows.
func formatStep(command *cobra.Command, step nextstep.Step, clusterName, exportPath string) nextStep {
	encryption, operands := listEncryptionFlags(command), step.ListOperands(clusterName)
	switch step.Action {
	case nextstep.Export:
		return formatExportStep(command, step, encryption)
	case nextstep.ExportRemoved:
		return nextStep{step.Description, formatAction(command, step.Action, append(encryption, operands...)...)}
	case nextstep.Apply:
		return addDecryption(command, formatApplyStep(command, step, operands, exportPath), strings.HasSuffix(step.Missing.UnappliedRemovalPath, agefile.Suffix))
	case nextstep.AcceptLoss:
		return nextStep{step.Description + "; first set REASON to the text for the audit log", formatAction(command, step.Action, operands...) + ` --reason "${REASON:?}"`}
	default:
		return nextStep{step.Description, formatAction(command, step.Action)}
	}
}

// addDecryption adds --decrypt-with to step if isEncrypted is set, or if command has used encryption.
func addDecryption(command *cobra.Command, step nextStep, isEncrypted bool) nextStep {
	if isEncrypted || command.Flags().Changed(cmdutil.EncryptFlag) || command.Flags().Changed(cmdutil.DecryptFlag) {
		step.description += "; set IDENTITY_FILE to the file with the secret key"
		step.commandLine += " --" + cmdutil.DecryptFlag + ` "${IDENTITY_FILE:?}"`
	}
	return step
}

func formatApplyStep(command *cobra.Command, step nextstep.Step, paths []string, exportPath string) nextStep {
	switch {
	case !step.Missing.HasUnappliedExport:
	case exportPath != "":
		paths = append(paths, exportPath)
	default:
		return nextStep{fmt.Sprintf("%s; first set DROPPED_FILE to the output of 'dr reconcile' for %s", step.Description, step.Missing.Id),
			formatAction(command, step.Action, paths...) + ` "${DROPPED_FILE:?}"`}
	}
	return nextStep{step.Description, formatAction(command, step.Action, paths...)}
}

// findOutputPath returns the regular file to which stdout is redirected, or "".
func findOutputPath(command *cobra.Command) string {
	if output, isFile := command.OutOrStdout().(*os.File); isFile {
		path, _ := filepath.EvalSymlinks(output.Name()) // A pipe has no path, and Stat then fails too.
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
			return path
		}
	}
	return ""
}

// listStepsAfterRejoin offers the failback once the cluster is in sync.
func listStepsAfterRejoin(command *cobra.Command, current *twinkvv1.Status) (steps []nextStep) {
	if current.GetStale() || current.GetMode() != base.ModeSync.String() {
		return []nextStep{{"once the site is running, wait for sync", formatAction(command, nextstep.Rejoin)}}
	}
	if len(losses.ListOpen(current)) > 0 {
		steps = listRecoverySteps(command, current)
	}
	description := "compare the replicas, and make site " + current.SecondarySite + " the primary"
	if names := adminclient.ListUnhealthyNames(current, controlpb.RoleStorage, controlpb.RoleController); len(names) > 0 {
		description = "start or remove " + cmdutil.FormatList(names) + "; then " + description
	}
	return append(steps, nextStep{description,
		formatCommandLine(command, "verify") + " && " + formatCommandLine(command, "dr", "switchover", "--to", current.SecondarySite)})
}

func makeStepAfterDryRun(command *cobra.Command) nextStep {
	return nextStep{"make these changes", formatWithoutDryRun(command)}
}

func makeStatusStep(command *cobra.Command) nextStep {
	return nextStep{"check the cluster", formatCommandLine(command, "status")}
}

// printStatusStep is the PostRun of a command after which the runbooks have no further step.
func printStatusStep(command *cobra.Command, _ []string) {
	printNextSteps(command, makeStatusStep(command))
}

// makeStepPrinter returns the PostRun of a command whose next steps depend on the resulting status. listSteps gets nil if
// no node answers, because that must not fail a command that has succeeded.
func makeStepPrinter(globals *cmdutil.Globals, listSteps func(*cobra.Command, *twinkvv1.Status) []nextStep) func(*cobra.Command, []string) {
	return func(command *cobra.Command, _ []string) {
		current, _, _ := globals.FetchStatus(command.Context())
		printNextSteps(command, listSteps(command, current)...)
	}
}

// printCurrentSteps prints the advice of the resulting status, after a command that has called readPlanOrMembership.
func (f *coordinatorFlags) printCurrentSteps(command *cobra.Command) {
	listSteps := listRecoverySteps
	if f.isPlanMissing {
		listSteps = listStepsWithoutPlan
	}
	makeStepPrinter(f.Globals, listSteps)(command, nil)
}

// listStepsWithoutPlan is listRecoverySteps for a promotion whose plan is lost. The cluster records no export of it, and so keeps advising one.
func listStepsWithoutPlan(command *cobra.Command, current *twinkvv1.Status) []nextStep {
	steps := listRecoverySteps(command, current)
	for index, step := range nextstep.ListSteps(current) {
		if step.Action == nextstep.Export {
			step.Description = "only if you have not exported every disk yet, " + step.Description
			steps[index] = formatExportStep(command, step, append(listEncryptionFlags(command), "--allow-missing-plan"))
		}
	}
	return steps
}

// makeCurrentStepsPrinter returns the PostRun that prints the advice of the resulting status.
func makeCurrentStepsPrinter(globals *cmdutil.Globals) func(*cobra.Command, []string) {
	return makeStepPrinter(globals, listRecoverySteps)
}
