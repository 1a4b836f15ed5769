package operations

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/cli"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

// The paused node keeps the probe waiting until the interrupt, which cancels the calls that count the replicas.
func TestInterruptedCoveragePrintsNoResult(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 4})
	require.NoError(t, f.Cluster.PauseProcesses(f.Context, "west-2"))
	defer func() { require.NoError(t, f.Cluster.ResumeProcesses(f.Context, "west-2")) }()
	ctx, cancel := context.WithCancel(f.Context)
	defer cancel()
	time.AfterFunc(time.Second, cancel)
	var stdout, stderr strings.Builder
	arguments := []string{"dr", "coverage", "--probe-timeout=10m", "--config", f.Cluster.GetClientConfigPath()}
	require.NotZero(t, cli.RunCommand(ctx, arguments, nil, &stdout, &stderr), stdout.String())
	require.Contains(t, stderr.String(), "The command was interrupted")
	require.Empty(t, stdout.String())
}
