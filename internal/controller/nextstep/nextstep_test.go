package nextstep

import (
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses"
)

// makeStatus returns that of generation with held writes, after a promotion to generation 2 whose writes are in state.
func makeStatus(generation uint32, state losses.State, hasUnappliedExport bool) *twinkvv1.Status {
	return &twinkvv1.Status{
		Generation: generation, AwaitingRejoin: true, Settings: &twinkvv1.Settings{WritesHeld: new(true)},
		MissingWrites: []*twinkvv1.MissingWrites{{
			Cause: losses.CausePromotion, Generation: 2, State: string(state), Open: state.IsOpen(), HasUnappliedExport: hasUnappliedExport,
		}},
	}
}

func TestOpenConflictsAreListedInsteadOfAccepted(t *testing.T) {
	status := makeStatus(2, losses.StateInConflict, false)
	status.MissingWrites[0].OpenConflictCount, status.Settings, status.AwaitingRejoin = 1, nil, false
	require.Equal(t, "Decide each open conflict: `twinkv dr conflicts list`.", FormatAdvice("dev", ListSteps(status)))
}

func TestStepOrder(t *testing.T) {
	for status, expected := range map[*twinkvv1.Status][]Action{
		nil:                                 nil,
		{}:                                  nil,
		{Stale: true, Fenced: true}:         {DryRun},
		{Stale: true, AwaitingRejoin: true}: nil,
		{AwaitingRejoin: true}:              {Rejoin},
		{Promotion: &twinkvv1.PromotionStatus{UnexportedNodes: []string{"east-1"}}}: {Export},
		makeStatus(2, losses.StateUnknown, false):                                   {Export, ResumeWrites, AcceptLoss},
		makeStatus(2, losses.StateNotExported, false):                               {Export, ResumeWrites, AcceptLoss},
		makeStatus(2, losses.StatePartlyExported, true):                             {Export, Apply},
		makeStatus(2, losses.StateExported, true):                                   {Apply},
		makeStatus(2, losses.StateInConflict, false):                                {ResumeWrites, AcceptLoss},
		makeStatus(2, losses.StateApplied, false):                                   {ResumeWrites},
		makeStatus(3, losses.StateExported, true):                                   {Apply},
		makeStatus(3, losses.StateNotExported, false):                               {ResumeWrites, AcceptLoss},
		makeStatus(4, losses.StateExported, true):                                   {ResumeWrites, AcceptLoss},
	} {
		var actions []Action
		for _, step := range ListSteps(status) {
			actions = append(actions, step.Action)
		}
		require.Equal(t, expected, actions, "status=%v", status)
	}
}

func TestAdviceNamesExportOfRemovedWrites(t *testing.T) {
	status := makeStatus(2, losses.StateExported, false)
	status.MissingWrites[0].UnappliedRemovalPath = "removed.jsonl"
	require.Equal(t, "Apply the exported writes: `twinkv dr reconcile apply removed.jsonl`. "+
		"Or if the file of the removed writes is lost, first export them again: `twinkv dr reconcile removed --generation 2`.", FormatAdvice("dev", ListSteps(status)))
}

func TestAdviceHasOperands(t *testing.T) {
	status := makeStatus(2, losses.StateNotExported, false)
	status.MissingWrites[0].Id = "promotion-2"
	advice := FormatAdvice("dev", ListSteps(status))
	require.Contains(t, advice, "`twinkv dr reconcile OLD_DATA_DIRECTORY... > dropped-1.jsonl`")
	require.Contains(t, advice, "`twinkv dr accept-loss --recovery promotion-2 --confirm-data-loss dev --reason TEXT`")
	require.Contains(t, FormatAdvice("dev", ListSteps(makeStatus(2, losses.StateExported, true))), "`twinkv dr reconcile apply DROPPED_FILE`")
}
