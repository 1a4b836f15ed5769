package runbook

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/link"
)

// The primary site goes async behind a cut link and is destroyed. Only its clients know of state 2.
func TestClientsRefuteStaleEvidence(t *testing.T) {
	f := newFixture(t, primaryLossPage, 4)
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	cutTime := "--primary-stopped-at=" + time.Now().Format(time.RFC3339Nano)
	f.WaitForMode("async")
	f.RunCommand("put", "key", "value")
	require.NoError(t, f.Cluster.WipeProcesses(f.Context, east))

	fence := []string{"dr", "fence", "--confirm-primary-fenced", "dev"}
	for _, evidence := range [][]string{{"--highest-acked-state-id=1"}, {cutTime, "--highest-acked-state-id=1"}} {
		f.RequireRefusal(1, "a client has told node", append(fence, evidence...)...)
	}
	f.runSection("1. Fence the primary site", "EVIDENCE=--no-evidence")
	preview := f.TryCommand("dr", "promote", "--dry-run").Stdout
	require.Contains(t, preview, "ACKNOWLEDGED WRITES MAY BE LOST")
	require.Regexp(t, `Basis: +proven`, preview)
	require.NotContains(t, preview, "Promoted")
	f.runSection("3. Promote the secondary site")
	f.load.VerifyHistory(2)
}
