package snapshots_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

// exposeKeys writes keyCount keys with prefix at once, and requires both sites for a write, a get, a scan or a snapshot
// read of each. It returns the keys for which that succeeded within timeout.
func (f *fixture) exposeKeys(prefix string, keyCount int, timeout time.Duration) (exposedKeys []string) {
	f.writeKeys(prefix, keyCount, "value")
	view := f.store.WithBothSites()
	snapshotView, errs := view.WithSnapshot(f.createSnapshot()), make([]error, keyCount)
	ctx, cancel := context.WithTimeout(f.Context, timeout)
	defer cancel()
	var requests sync.WaitGroup
	for index := range keyCount {
		requests.Go(func() {
			switch key := fmt.Append(nil, prefix, index); index % 4 {
			case 0:
				_, errs[index] = view.Put(ctx, key, []byte("value"))
			case 1:
				_, errs[index] = view.Get(ctx, key)
			case 2:
				_, errs[index] = view.Scan(ctx, client.ScanOptions{Prefix: key})
			default:
				_, errs[index] = snapshotView.Get(ctx, key)
			}
		})
	}
	requests.Wait()
	for index, err := range errs {
		if err == nil {
			exposedKeys = append(exposedKeys, fmt.Sprint(prefix, index))
		} else {
			f.T.Logf("key=%s%d: %v", prefix, index, err)
		}
	}
	return exposedKeys
}

func TestConsistentPromotionAfterBothSitesRequests(t *testing.T) {
	const keyCount = 32
	f := startFixture(t)
	stopChains := f.startChains()
	defer stopChains()
	f.RunCommand("maintenance", "start")
	f.WaitForMode("async")
	asyncSteps := f.advanceChains()
	exposedKeys := f.exposeKeys("connected/", keyCount, 8*time.Second)
	require.Len(t, exposedKeys, keyCount)

	shard := e2e.RunJSON[[]map[string]any](f.Fixture, "shard", "list")[0]
	cut := link.Cut{Nodes: []string{shard["secondary_voter"].(string), shard["learner"].(string)}}
	require.NoError(t, f.Cluster.CutLink(f.Context, cut))
	require.Empty(t, f.exposeKeys("uneven/", keyCount, 4*time.Second))
	var failure *client.Error
	for index := range keyCount {
		_, err := f.store.WithBothSites().Put(f.Context, fmt.Append(nil, "refused/", index), nil)
		require.ErrorAs(t, err, &failure)
		require.Equal(t, client.CodeSecondaryUnavailable, failure.Code)
		require.Equal(t, client.OutcomeNotApplied, failure.Outcome)
	}
	require.Empty(t, f.readKeys(f.store, "refused/"))

	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	stopChains()
	f.checkConsistentPromotion(asyncSteps)
	require.Len(t, f.readKeys(f.store, "connected/"), keyCount)
}

func TestBothSitesScansHoldNoSlotWhileTheyWait(t *testing.T) {
	const keyCount = 256 // A quarter are scanned at once.
	f := startFixture(t)
	defer f.startChains()()
	f.RunCommand("maintenance", "start")
	f.WaitForMode("async")
	require.Len(t, f.exposeKeys("connected/", keyCount, 8*time.Second), keyCount)
}

func TestSecondarySnapshotIsReadableWithoutPrimarySite(t *testing.T) {
	const keyCount = 100
	f := startBackupFixture(t)
	stopChains := f.startChains()
	defer stopChains()
	f.writeKeys("key/", keyCount, "value")
	steps, writtenAt := f.advanceChains(), time.Now()
	// The secondary nodes store a snapshot as their floor before they complete the second one after it.
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		complete, _ := client.ParseSnapshot(status.SecondarySnapshot)
		return complete.GetTime().After(writtenAt.Add(3 * time.Second))
	})
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	stopChains()

	checkSnapshot := func() {
		token, _ := e2e.RunJSON[map[string]any](f.Fixture, "status")["secondary_snapshot"].(string)
		snapshot, err := client.ParseSnapshot(token)
		require.NoError(t, err)
		values := f.readKeys(f.ConnectClient().WithSnapshot(snapshot), "")
		f.requirePrefixes(values, steps)
		require.Len(t, values, keyCount+chainCount*ringSize)
		require.Equal(t, len(values), strings.Count(f.RunCommand("export", "--snapshot", token), "\n"))
		f.paths = nil
		f.RunCommand(f.makeBackupCommand("--snapshot", token)...)
		require.Equal(t, values, f.restoreKeys())
		require.Equal(t, values, f.scanHTTP("west-1", token))
	}
	checkSnapshot()
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteWest))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, "west-1", "west-2", "west-3"))
	checkSnapshot()
}
