package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
)

// waitForCredits returns once the ledger has at least minCount credits.
func (f *fixture) waitForCredits(ctx context.Context, minCount int) (creditCount int) {
	for creditCount < minCount {
		result, err := auditLive(ctx, f.store, "")
		require.NoError(f.t, err)
		creditCount = result.creditCount
	}
	return creditCount
}

func TestTotalSurvivesBackupUnderLoad(t *testing.T) {
	f := startFixture(t)
	ctx, stopPayments := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stopPayments()
	for index := range uint64(16) {
		senders.Go(func() { f.runPayments(ctx, rand.New(rand.NewPCG(1, index))) })
	}
	fullPath, incrementalPath := t.TempDir(), t.TempDir()
	fullCount := f.waitForCredits(ctx, 100)
	f.runCommand("backup", fullPath, "--concurrency=1")
	incrementalCount := f.waitForCredits(ctx, f.waitForCredits(ctx, 1)+100)
	f.runCommand("backup", incrementalPath, "--concurrency=1", "--incremental-from", fullPath)
	stopPayments()
	senders.Wait()
	require.NoError(t, f.cluster.Stop())

	checkRestore := func(minCreditCount int, paths ...string) {
		f.cluster = devtest.StartCluster(t, devcluster.Options{NodeCount: 4, ShardCount: 8, ControllersPerSite: 1})
		f.store = devtest.ConnectClient(t, f.cluster)
		f.runCommand(append([]string{"restore"}, paths...)...)
		creditCount := f.checkTotal()
		require.GreaterOrEqual(t, creditCount, minCreditCount)
		t.Logf("creditCount=%d", creditCount)
	}
	checkRestore(fullCount, fullPath)
	checkRestore(incrementalCount, fullPath, incrementalPath)
}
