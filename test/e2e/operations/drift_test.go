package operations

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

// The secondary site restarts with reversed sites and new addresses, when no controller can record them.
func TestPromotionAfterClusterFileChanged(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{})
	f.RunWithClusterFile("put", "key", "value")
	f.WaitForStatus((*twinkvv1.Status).GetPromotionReady)
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.TargetAll))

	file := f.LoadConfig()
	file.ReverseSites()
	for _, prefix := range []string{"west-", "west-controller-"} {
		first, second := file.FindNode(prefix+"1"), file.FindNode(prefix+"2")
		first.Addresses, second.Addresses = second.Addresses, first.Addresses
	}
	content, err := file.Encode(f.Cluster.GetDirectory())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(f.Cluster.GetClusterConfigPath(), content, 0o644))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, devcluster.SiteWest))

	f.RunWithClusterFile("dr", "fence", "--confirm-primary-fenced", "dev", "--highest-acked-state-id", "1")
	require.Contains(t, f.RunWithClusterFile("dr", "promote", "-o", "json"), `"no-data-loss"`)
	require.Contains(t, f.RunWithClusterFile("get", "key"), " value\n")
	f.RunWithClusterFile("put", "key", "next")
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return !status.Stale && status.PrimarySite == devcluster.SiteWest })
}
