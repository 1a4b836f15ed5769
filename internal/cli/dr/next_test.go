package dr

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

func parseCommand(t *testing.T, arguments ...string) *cobra.Command {
	root, globals := &cobra.Command{Use: "twinkv"}, &cmdutil.Globals{}
	globals.BindRoot(root)
	root.AddCommand(NewCommand(globals))
	command, flags, err := root.Find(arguments)
	require.NoError(t, err)
	require.NoError(t, command.ParseFlags(flags))
	return command
}

// listStepArguments returns the arguments that Bash passes to the program of step.
func listStepArguments(t *testing.T, step nextStep) []string {
	shell := exec.CommandContext(t.Context(), "bash", "-c", `printf '%s\0' `+step.commandLine)
	shell.Dir = t.TempDir()
	output, err := shell.Output()
	require.NoError(t, err)
	return strings.Split(strings.TrimSuffix(string(output), "\x00"), "\x00")[1:]
}

func TestNextCommandPassesFlagsThroughTheShellUnchanged(t *testing.T) {
	for _, value := range []string{"", "a b", `it's "$HOME"`, "$(echo a)`echo b`; *", "~", "#", "a!b'", "{a,b}", "\"it's\"\n\x1b[2J\xff", "é\\"} {
		command := parseCommand(t, "dr", "fence", "--no-evidence", "--operator="+value, "--config="+value, "-o=json",
			"--endpoints=127.0.0.1:1", "--endpoints=[::1]:2", "--allow-plaintext=false")
		step := listStepsAfterFence(command)[0]
		require.Equal(t, step.commandLine, cmdutil.QuoteUnprintable(step.commandLine))
		require.Equal(t, []string{
			"dr", "promote", "--dry-run", "--operator", value, "--allow-plaintext=false", "--config", value, "--endpoints", "127.0.0.1:1,[::1]:2",
		}, listStepArguments(t, step))
	}
}

// An interactive shell would expand the history inside double quotes.
func TestExclamationMarkIsInSingleQuotes(t *testing.T) {
	require.Equal(t, `'a!b'"'"'c'`, quoteWord("a!b'c"))
}

func TestDryRunOffersOnlyPossiblePromotions(t *testing.T) {
	for expected, report := range map[string]*twinkvv1.PromotionReport{
		"dr promote --allow-missing-nodes":                            {Verdict: "no-data-loss"},
		"dr promote --consistent --hold-writes --allow-missing-nodes": {Verdict: verdict.PossibleDataLoss},
		"dr promote --hold-writes --allow-missing-nodes":              {Verdict: verdict.PossibleDataLoss, Removal: &twinkvv1.Removal{Refusal: "no snapshot"}},
	} {
		steps := listPromotionChoices(parseCommand(t, "dr", "promote", "--dry-run", "--allow-missing-nodes"), report)
		require.Equal(t, "dr promote --allow-missing-nodes", strings.Join(listStepArguments(t, steps[0]), " "))
		require.Equal(t, expected, strings.Join(listStepArguments(t, steps[len(steps)-1]), " "))
	}
}

func TestDryRunWithRefusalAddsConfirmationToEachStep(t *testing.T) {
	report := &twinkvv1.PromotionReport{ClusterName: "dev", Verdict: verdict.PossibleDataLoss, Refusals: []string{"the feed"}}
	steps := listPromotionChoices(parseCommand(t, "dr", "promote", "--dry-run"), report)
	require.Len(t, steps, 2)
	for _, step := range steps {
		require.Contains(t, strings.Join(listStepArguments(t, step), " "), " --confirm-data-loss dev")
	}
}

func TestDryRunOffersDiskConfirmationBeforeDataLoss(t *testing.T) {
	for _, report := range []*twinkvv1.PromotionReport{
		{RestartedNodes: []string{"west-1"}, MultiTagTransactions: verdict.TransactionsPossiblyPartial},
		{RestartedNodes: []string{"west-1"}, Refusals: []string{"the feed"}},
	} {
		steps := listPromotionChoices(parseCommand(t, "dr", "promote", "--dry-run"), report)
		require.Len(t, steps, 2)
		require.Equal(t, []string{"dr", "promote", "--dry-run", "--confirm-disks-intact"}, listStepArguments(t, steps[0]))
		require.Len(t, listPromotionChoices(parseCommand(t, "dr", "promote", "--dry-run", "--confirm-disks-intact"), report), 1)
	}
}

// A primary site that restarts without the secondary site has a stale status too.
func TestCoverageOffersFenceOnlyIfTargetHasReplica(t *testing.T) {
	for coveredCount, expectedCommand := range map[int]string{0: "status", 1: "dr fence --confirm-primary-fenced dev --no-evidence"} {
		steps := listStepsAfterCoverage(parseCommand(t, "dr", "coverage"), &twinkvv1.Status{ClusterName: "dev", Stale: true},
			[]promotion.SiteCoverage{{CoveredCount: 4}, {IsPromotionTarget: true, CoveredCount: coveredCount}})
		require.Len(t, steps, 1)
		require.Equal(t, expectedCommand, strings.Join(listStepArguments(t, steps[0]), " "))
	}
}

func TestStepAfterApplyFollowsCurrentStatus(t *testing.T) {
	command := parseCommand(t, "dr", "reconcile", "apply", "second")
	unapplied := &twinkvv1.MissingWrites{Cause: "promotion", Generation: 2, State: "exported", Open: true, UnappliedRemovalPath: "it's removed"}
	for current, expected := range map[*twinkvv1.Status][]string{
		nil:                    {"status"},
		{Stale: true}:          {"status"},
		{AwaitingRejoin: true}: {"dr", "rejoin"},
		{}:                     {"status"},
		{AwaitingRejoin: true, Settings: &twinkvv1.Settings{WritesHeld: new(true)}}: {"dr", "resume-writes"},
	} {
		steps := listRecoverySteps(command, current)
		require.Len(t, steps, 1)
		require.Equal(t, expected, listStepArguments(t, steps[0]))
	}
	steps := listRecoverySteps(command, &twinkvv1.Status{Generation: 3, MissingWrites: []*twinkvv1.MissingWrites{unapplied}})
	require.Len(t, steps, 2)
	require.Equal(t, []string{"dr", "reconcile", "apply", "it's removed"}, listStepArguments(t, steps[0]))
	require.Equal(t, []string{"dr", "reconcile", "removed", "--generation", "2"}, listStepArguments(t, steps[1]))
}
