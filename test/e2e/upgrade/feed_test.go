package upgrade

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/test/e2e"
)

func TestFeedKeepsItsIDsAndCursorsThroughUpgradeAndPromotion(t *testing.T) {
	c := startReleasedCluster(t, version.V5, devcluster.Options{NodeCount: 4, ShardCount: 4, ControllersPerSite: 1})
	c.runOldCommand("settings", "set", "--feed-retention=1h")
	c.WaitUntilSettled()
	connected := c.ConnectClient()
	createSnapshot := func() string {
		snapshot, err := retry.CreateSnapshot(c.Context, connected, e2e.Timeout)
		require.NoError(t, err)
		return snapshot.String()
	}
	start := createSnapshot()
	var writers sync.WaitGroup
	for writer := range 8 { // An intent from an earlier epoch makes the IDs of the two versions differ.
		writers.Go(func() {
			for index := range 20 {
				_, transferErr := connected.Commit(c.Context, makeTransfer(100*writer+index))
				_, putErr := connected.Commit(c.Context, &client.Transaction{Writes: []client.Write{{Key: fmt.Append(nil, payeeKey, writer), Value: []byte("1")}}})
				assert.NoError(t, errors.Join(transferErr, putErr))
			}
		})
	}
	for range 10 {
		createSnapshot()
	}
	writers.Wait()
	arguments := []string{"feed", "--cursor", start, "--until", createSnapshot()}
	expected := listTransactionIDs(c.runOldCommand(arguments...))
	require.Len(t, expected, 320)

	c.restartTogether(devcluster.TargetAll)
	finalizeUpgrade(c.Fixture)
	c.WaitUntilSettled()
	require.Equal(t, expected, listTransactionIDs(c.RunCommand(arguments...)))

	require.NoError(t, c.Cluster.KillProcesses(c.Context, devcluster.SiteEast))
	c.RunCommand("dr", "fence", "--confirm-primary-fenced=dev", "--no-evidence")
	c.RunCommand("dr", "promote", "--export-directory", t.TempDir())
	promoted := c.WaitForStatus(func(status *twinkvv1.Status) bool { return status.Generation == 2 && status.ServingShardCount == 4 })
	require.EqualValues(t, base.StateID(promoted.StateId).GetFirstEpoch(), promoted.Settings.FeedVersion6Epoch)
	require.Equal(t, expected, listTransactionIDs(c.RunCommand(arguments...)))
	require.Equal(t, expected, listTransactionIDs(c.runOldCommand(arguments...)))
}

// listTransactionIDs omits the IDs of sums, which depend on the windows.
func listTransactionIDs(lines string) []string {
	return slices.Sorted(slices.Values(regexp.MustCompile(`"id":"[et]-[^"]*"`).FindAllString(lines, -1)))
}
