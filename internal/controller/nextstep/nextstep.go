// Package nextstep holds the order of docs/operating/runbook-primary-loss.md, from the fence until no write is missing.
// The advice of the status, the dashboard and the commands all print the result of ListSteps.
package nextstep

import (
	"fmt"
	"slices"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses"
)

// Action is the words of a command after `twinkv`, without its operands.
type Action string

// The actions.
const (
	DryRun        Action = "dr promote --dry-run"
	Export        Action = "dr reconcile"
	ExportRemoved Action = "dr reconcile removed"
	Apply         Action = "dr reconcile apply"
	ResumeWrites  Action = "dr resume-writes"
	Rejoin        Action = "dr rejoin"
	ListConflicts Action = "dr conflicts list"
	AcceptLoss    Action = "dr accept-loss"
)

// Step is a command that the operator can run next.
type Step struct {
	Action Action
	// Description says when and why, in the imperative and in lower case.
	Description string
	// Missing is the recovery that Export, ExportRemoved, Apply and AcceptLoss concern.
	Missing *twinkvv1.MissingWrites
}

// ListSteps returns the next step of a recovery, followed by its alternatives, or nil if none is known. The first step
// preserves the most data. status may be nil.
func ListSteps(status *twinkvv1.Status) []Step {
	switch {
	case status.GetFenced():
		return []Step{{Action: DryRun, Description: "see what a promotion may lose"}}
	case status == nil, status.Stale:
		return nil
	}
	if names := status.Promotion.GetUnexportedNodes(); len(names) > 0 {
		description := "stop " + strings.Join(names, ", ") + ", and export the dropped writes from all old disks"
		return []Step{{Export, description, &twinkvv1.MissingWrites{Generation: status.Generation}}}
	}
	open := losses.ListOpen(status)
	for _, missing := range slices.Backward(open) { // The export of the last promotion must be applied first.
		if len(listRestoringSteps(status, missing)) > 0 {
			return ListStepsFor(status, missing)
		}
	}
	if len(open) > 0 {
		return ListStepsFor(status, open[0])
	}
	return listServiceSteps(status)
}

// ListStepsFor is ListSteps for one open element of status.MissingWrites.
func ListStepsFor(status *twinkvv1.Status, missing *twinkvv1.MissingWrites) []Step {
	steps, serviceSteps := listRestoringSteps(status, missing), listServiceSteps(status)
	makeAcceptance := func(description string) Step {
		if missing.UnappliedRemovalPath != "" {
			description += ", and that of the removed writes"
		}
		return Step{AcceptLoss, description, missing}
	}
	switch {
	case len(steps) == 0 && missing.OpenConflictCount > 0:
		return append(serviceSteps, Step{ListConflicts, "decide each open conflict", missing})
	case len(steps) == 0 && missing.GetConflictCount() > 0:
		return append(serviceSteps, makeAcceptance("if no further export or apply can put the listed transactions back, accept their loss"))
	case len(steps) == 0:
		return append(serviceSteps, makeAcceptance("once the application has accounted for the writes that "+missing.Id+" may have dropped, accept their loss"))
	case slices.ContainsFunc(steps, func(step Step) bool { return step.Action == Apply }): // Nothing is gained by postponing it.
		return steps
	}
	for _, step := range serviceSteps {
		step.Description = "if those disks are not available yet, " + step.Description
		steps = append(steps, step)
	}
	return append(steps, makeAcceptance("if no further disk is readable, accept the loss"))
}

// listRestoringSteps returns the commands that can still put writes of missing back.
func listRestoringSteps(status *twinkvv1.Status, missing *twinkvv1.MissingWrites) (steps []Step) {
	if missing.Cause != losses.CausePromotion {
		return nil
	}
	applyDescription := "apply the exported writes"
	if losses.State(missing.State).LacksExport() && missing.Generation == status.Generation {
		steps = append(steps, Step{Export, "export the dropped writes from the disks of all stopped nodes of the old site", missing})
		applyDescription = "if no further disk is available, " + applyDescription
	}
	if (missing.HasUnappliedExport || missing.UnappliedRemovalPath != "") && missing.Generation+1 >= status.Generation {
		steps = append(steps, Step{Apply, applyDescription, missing})
		if missing.UnappliedRemovalPath != "" {
			steps = append(steps, Step{ExportRemoved, "if the file of the removed writes is lost, first export them again", missing})
		}
	}
	return steps
}

// listServiceSteps returns at most one step towards a cluster that accepts writes in both sites.
func listServiceSteps(status *twinkvv1.Status) []Step {
	switch {
	case status.Settings.GetWritesHeld():
		return []Step{{Action: ResumeWrites, Description: "let clients write"}}
	case status.AwaitingRejoin:
		return []Step{{Action: Rejoin, Description: "start the nodes and controllers of site " + status.SecondarySite + ", and let it rejoin"}}
	default:
		return nil
	}
}

// ListOperands returns the arguments of the command that follow from the status of the cluster clusterName.
func (s Step) ListOperands(clusterName string) []string {
	switch {
	case s.Action == ExportRemoved:
		return []string{"--generation", fmt.Sprint(s.Missing.Generation)}
	case s.Action == Apply && s.Missing.UnappliedRemovalPath != "":
		return []string{s.Missing.UnappliedRemovalPath}
	case s.Action == AcceptLoss && s.Missing.UnappliedRemovalPath != "": // The step has no alternative that can apply them.
		return []string{"--recovery", s.Missing.Id, "--confirm-data-loss", clusterName, "--discard-removed-writes"}
	case s.Action == AcceptLoss:
		return []string{"--recovery", s.Missing.Id, "--confirm-data-loss", clusterName}
	default:
		return nil
	}
}

// GetExportName returns the name of the file for the output of an Export.
func (s Step) GetExportName() string { return fmt.Sprintf("dropped-%d.jsonl", s.Missing.Generation-1) }

// formatCommand has a placeholder in upper case for each operand that only the operator knows.
func (s Step) formatCommand(clusterName string) string {
	words := append([]string{"twinkv", string(s.Action)}, s.ListOperands(clusterName)...)
	switch {
	case s.Action == Export:
		words = append(words, "OLD_DATA_DIRECTORY...", ">", s.GetExportName())
	case s.Action == Apply && s.Missing.HasUnappliedExport:
		words = append(words, "DROPPED_FILE")
	case s.Action == AcceptLoss:
		words = append(words, "--reason", "TEXT")
	}
	return strings.Join(words, " ")
}

// FormatAdvice returns one sentence for each of steps, with its command for the cluster clusterName in backticks.
func FormatAdvice(clusterName string, steps []Step) string {
	sentences := make([]string, len(steps))
	for index, step := range steps {
		sentence := step.Description + ": `" + step.formatCommand(clusterName) + "`."
		if index > 0 {
			sentence = "or " + sentence
		}
		sentences[index] = strings.ToUpper(sentence[:1]) + sentence[1:]
	}
	return strings.Join(sentences, " ")
}
