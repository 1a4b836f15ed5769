package dr

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses"
)

func TestExportStepWithoutPlanAllowsMissingPlan(t *testing.T) {
	steps := listStepsWithoutPlan(&cobra.Command{Use: "twinkv"}, &twinkvv1.Status{Generation: 2, MissingWrites: []*twinkvv1.MissingWrites{
		{Cause: losses.CausePromotion, Generation: 2, State: string(losses.StateUnknown), Open: true},
	}})
	require.Len(t, steps, 2)
	require.Contains(t, steps[0].commandLine, "dr reconcile --allow-missing-plan ")
	require.Contains(t, steps[1].commandLine, "dr accept-loss ")
}
