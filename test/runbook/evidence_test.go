package runbook

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/dev/link"
)

// The primary site goes async behind a cut link and is destroyed. Only its clients know of state 2.
func TestClientsRefuteStaleEvidence(t *testing.T) {
	f := newFixture(t, primaryLossPage, 4)
	require.NoError(t, f.cluster.CutLink(f.ctx, link.Cut{}))
	cutTime := "--primary-stopped-at=" + time.Now().Format(time.RFC3339Nano)
	f.waitForStatus(isAsync)
	require.Zero(t, devtest.RunCommand(t, f.cluster, "put", "key", "value").ExitCode)
	require.NoError(t, f.cluster.WipeProcesses(f.ctx, east))

	fence := []string{"dr", "fence", "--confirm-primary-fenced", "dev"}
	for _, evidence := range [][]string{{"--highest-acked-state-id=1"}, {cutTime, "--highest-acked-state-id=1"}} {
		f.requireRefusal(1, "a client has told node", append(fence, evidence...)...)
	}
	f.runSection("With neither")
	preview := devtest.RunCommand(t, f.cluster, "dr", "promote", "--dry-run").Stdout
	require.Contains(t, preview, "ACKNOWLEDGED WRITES MAY BE LOST")
	require.Regexp(t, `Basis: +proven`, preview)
	require.NotContains(t, preview, "Promoted")
	f.runSection("2. Promote the secondary site")
	f.verifyLoad(2)
}
