package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// This file holds the order of docs/operating/runbook-primary-loss.md. Each function returns the steps that may follow
// one command. The first of them preserves the most data.

// printResultAndSteps is printResult followed by printNextSteps.
func (g *globalFlags) printResultAndSteps(command *cobra.Command, value any, steps []nextStep, fillTable func(*table)) error {
	if err := g.printResult(command, value, fillTable); err != nil {
		return err
	}
	printNextSteps(command, steps...)
	return nil
}

// listStepsAfterCoverage offers a fence only if the primary site's controller does not answer, and the other site has a replica.
func listStepsAfterCoverage(command *cobra.Command, current *twinkvv1.Status, coverages []failover.SiteCoverage) []nextStep {
	isPromotable := func(site failover.SiteCoverage) bool { return site.IsPromotionTarget && site.CoveredCount > 0 }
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
	arguments := append([]string{"dr", "promote", "--dry-run"}, sharedFlags...)
	return []nextStep{{"see what a promotion may lose, and choose its kind", formatCommandLine(command, arguments...)}}
}

func listPromotionChoices(command *cobra.Command, report *twinkvv1.PromotionReport) []nextStep {
	isChosen := command.Flags().Changed("consistent") || command.Flags().Changed("hold-writes")
	if isChosen || report.Verdict != failover.VerdictPossibleDataLoss {
		return []nextStep{{"promote site " + report.PromotedSite, formatWithoutDryRun(command)}}
	}
	plain := nextStep{"keep every surviving write, and let clients write at once", formatWithoutDryRun(command)}
	if !report.Consistent {
		plain.description += "; a write may survive without an earlier one that it depends on"
	}
	if report.Removal.GetRefusal() != "" {
		return []nextStep{{
			"keep every surviving write, and hold client writes until the dropped ones are applied", formatWithoutDryRun(command, "--hold-writes"),
		}, plain}
	}
	return []nextStep{{
		"return to a consistent state, and hold client writes until the later ones are applied; this cannot be chosen afterwards",
		formatWithoutDryRun(command, "--consistent", "--hold-writes"),
	}, plain}
}

func listStepsAfterPromotion(command *cobra.Command, report *twinkvv1.PromotionReport) []nextStep {
	if report.DryRun {
		return listPromotionChoices(command, report)
	}
	if report.UnavailableShardCount > 0 {
		return []nextStep{{"see which nodes or disks the unavailable shards need", formatCommandLine(command, "status")}}
	}
	withoutExport := makeApplyStep(command, report)
	hasAttestedDisks := report.Basis == failover.BasisAttested && len(report.RestartedNodes) > 0
	if report.Verdict != failover.VerdictPossibleDataLoss && !hasAttestedDisks {
		return []nextStep{withoutExport}
	}
	withoutExport.description = "if none of those disks is readable, " + withoutExport.description
	return []nextStep{{
		"export the dropped writes; first set the Bash array OLD_DATA_DIRECTORIES to the data directories of the stopped nodes of site " +
			report.Fence.FencedSite,
		fmt.Sprintf(`%s "${OLD_DATA_DIRECTORIES[@]:?}" > dropped-%d.jsonl`, formatCommandLine(command, "dr", "reconcile"), report.Generation-1),
	}, withoutExport}
}

// makeStepAfterExport names the file to which stdout is redirected.
func makeStepAfterExport(command *cobra.Command, report *twinkvv1.PromotionReport) nextStep {
	if output, isFile := command.OutOrStdout().(*os.File); isFile {
		path, _ := filepath.EvalSymlinks(output.Name()) // A pipe has no path, and Stat then fails too.
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
			return makeApplyStep(command, report, quoteWord(path))
		}
	}
	step := makeApplyStep(command, report, `"${DROPPED_FILE:?}"`)
	step.description += "; first set DROPPED_FILE to a file with the output of this command"
	return step
}

// makeApplyStep applies the promotion's own export and the shell words droppedFiles. Without either, it returns the
// step after that.
func makeApplyStep(command *cobra.Command, report *twinkvv1.PromotionReport, droppedFiles ...string) nextStep {
	arguments := []string{"dr", "reconcile", "apply"}
	if path := report.Removal.GetExportPath(); path != "" {
		arguments = append(arguments, path)
	} else if len(droppedFiles) == 0 {
		return makeResumeOrRejoinStep(command, report)
	}
	step := nextStep{"apply the exported writes", formatCommandLine(command, arguments...)}
	for _, word := range droppedFiles {
		step.commandLine += " " + word
	}
	return step
}

func makeResumeOrRejoinStep(command *cobra.Command, report *twinkvv1.PromotionReport) nextStep {
	if report.HoldWrites {
		return makeResumeStep(command)
	}
	return makeRejoinStep(command, report.Fence.FencedSite)
}

func makeResumeStep(command *cobra.Command) nextStep {
	return nextStep{"let clients write", formatCommandLine(command, "dr", "resume-writes")}
}

// listStepsAfterApply takes the hold and the rejoin from report only if current is nil or stale, because an apply can follow both.
func listStepsAfterApply(
	command *cobra.Command, report *twinkvv1.PromotionReport, current *twinkvv1.Status, conflicts []reconcile.Conflict,
) []nextStep {
	step := makeStepAfterResume(command, current)
	if current == nil || current.Stale {
		step = makeResumeOrRejoinStep(command, report)
	} else if current.Settings.GetWritesHeld() {
		step = makeResumeStep(command)
	}
	if len(conflicts) > 0 {
		step.description = "keep the list of conflicts, which only the application can resolve; then " + step.description
	}
	if !slices.ContainsFunc(conflicts, func(conflict reconcile.Conflict) bool { return conflict.Reason == reconcile.ReasonEarlierExport }) {
		return []nextStep{step}
	}
	step.description = "if that export was applied before this run, " + step.description
	return []nextStep{{
		fmt.Sprintf("apply the export of generation %d, and then these files again; first set the Bash array EARLIER_FILES to its files",
			report.Generation-2),
		formatCommandLine(command, "dr", "reconcile", "apply") + ` "${EARLIER_FILES[@]:?}"; ` + formatWithoutDryRun(command),
	}, step}
}

func makeRejoinStep(command *cobra.Command, site string) nextStep {
	return nextStep{"start the nodes and controllers of site " + site + ", and let it rejoin", formatCommandLine(command, "dr", "rejoin")}
}

func makeStepAfterResume(command *cobra.Command, current *twinkvv1.Status) nextStep {
	if current.GetAwaitingRejoin() {
		return makeRejoinStep(command, current.SecondarySite)
	}
	return makeStatusStep(command)
}

func makeStepAfterRejoin(command *cobra.Command, current *twinkvv1.Status) nextStep {
	if current.GetStale() || current.GetMode() != base.ModeSync.String() {
		return nextStep{"once the site is running, wait for sync", formatCommandLine(command, "dr", "rejoin")}
	}
	description := "compare the replicas, and make site " + current.SecondarySite + " the primary"
	if names := listUnhealthyNames(current, controlpb.RoleStorage, controlpb.RoleController); len(names) > 0 {
		description = "start or remove " + formatList(names) + "; then " + description
	}
	return nextStep{description,
		formatCommandLine(command, "verify") + " && " + formatCommandLine(command, "dr", "switchover", "--to", current.SecondarySite)}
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

// makeStepPrinter returns the PostRun of a command whose next step depends on the resulting status. makeStep gets nil if
// no node answers, because that must not fail a command that has succeeded.
func makeStepPrinter(globals *globalFlags, makeStep func(*cobra.Command, *twinkvv1.Status) nextStep) func(*cobra.Command, []string) {
	return func(command *cobra.Command, _ []string) {
		current, _, _ := globals.fetchStatus(command.Context())
		printNextSteps(command, makeStep(command, current))
	}
}
