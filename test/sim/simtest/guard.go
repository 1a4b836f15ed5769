package simtest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
)

var (
	ManualSettings    = &twinkvv1.Settings{AsyncPolicy: string(topology.AsyncManual)}
	ArbiterSettings   = &twinkvv1.Settings{ArbiterAddress: new(sim.ArbiterAddress)}
	UnguardedSettings = &twinkvv1.Settings{AsyncPolicy: string(topology.AsyncAutomatic), ArbiterAddress: new("")}
	ForceRequest      = &twinkvv1.ForceAsyncRequest{ClusterName: sim.ClusterName}
)

// RunGuardTest adds a guard to a running cluster, and then runs schedule.
func RunGuardTest(t *testing.T, guard *twinkvv1.Settings, schedule func(*testing.T, *sim.Cluster)) {
	t.Parallel()
	RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		require.False(t, c.GetSummary().SyncProvable)
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: guard})
		WaitUntilProvable(c)
		c.RunOperations(time.Second, c.NewPut(0, 0))
		schedule(t, c)
	})
}

func WaitUntilProvable(c *sim.Cluster) {
	c.RunFor(3 * time.Second) // The last summary may predate a change.
	c.PollUntil("a provable sync state", time.Minute, func() bool { return c.GetSummary().SyncProvable })
}

// RequireAsyncBlocked requires that the primary site stays in its state and acknowledges no write, for reason.
func RequireAsyncBlocked(c *sim.Cluster, t *testing.T, reason string) {
	stateID, write := c.GetStateID(), c.NewPut(0, 1)
	attempt := c.SubmitAttempt(c.FindLeader(0), write)
	c.RunFor(15 * time.Second)
	require.NotNil(t, attempt.Response, "I10")
	require.NotEqual(t, command.CodeOK, attempt.Response.Code)
	require.Equal(t, stateID, c.GetStateID())
	require.True(t, c.GetSummary().AsyncBlocked)
	require.Contains(t, c.GetSummary().Headline, "async is blocked")
	require.Contains(t, c.GetSummary().WaitingFor, reason)
}

// RequireProvenVerdict promotes without evidence, and returns the report with the number of lost writes.
func RequireProvenVerdict(c *sim.Cluster, t *testing.T, missingIDs ...uint64) (*twinkvv1.PromotionReport, int) {
	report, lost := c.Promote(NoEvidence)
	RequireVerdict(t, report, missingIDs...)
	require.Equal(t, verdict.BasisProven, report.Basis)
	return report, len(lost)
}
