package operations

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
)

// The secondary site restarts with reversed sites and new addresses, when no controller can record them.
func TestPromotionAfterClusterFileChanged(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	runWithClusterFile := func(arguments string) string {
		result := devtest.RunCommand(t, nil, append(strings.Fields(arguments), "--config", cluster.GetClusterConfigPath())...)
		require.Zero(t, result.ExitCode, result.Stderr)
		return result.Stdout
	}
	runWithClusterFile("put key value")
	_, err := cluster.WaitForStatus(ctx, (*twinkvv1.Status).GetPromotionReady)
	require.NoError(t, err)
	require.NoError(t, cluster.KillProcesses(ctx, devcluster.TargetAll))

	file, err := cluster.LoadConfig()
	require.NoError(t, err)
	file.ReverseSites()
	for _, prefix := range []string{"west-", "west-controller-"} {
		first, second := file.FindNode(prefix+"1"), file.FindNode(prefix+"2")
		first.Addresses, second.Addresses = second.Addresses, first.Addresses
	}
	content, err := file.Encode(cluster.GetDirectory())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(cluster.GetClusterConfigPath(), content, 0o644))
	require.NoError(t, cluster.StartProcesses(ctx, devcluster.SiteWest))

	runWithClusterFile("dr fence --confirm-primary-fenced dev --highest-acked-state-id 1")
	require.Contains(t, runWithClusterFile("dr promote -o json"), `"no-data-loss"`)
	require.Contains(t, runWithClusterFile("get key"), " value\n")
	runWithClusterFile("put key next")
	_, err = cluster.WaitForStatus(ctx, func(status *twinkvv1.Status) bool { return !status.Stale && status.PrimarySite == devcluster.SiteWest })
	require.NoError(t, err)
}
