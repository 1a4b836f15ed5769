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

// waitForPayments returns once the ledger has at least minCount payments.
func (f *fixture) waitForPayments(ctx context.Context, minCount int) (paymentCount int) {
	for paymentCount < minCount {
		result, err := auditLive(ctx, f.store, "")
		require.NoError(f.t, err)
		paymentCount = result.paymentCount
	}
	return paymentCount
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
	fullCount := f.waitForPayments(ctx, 100)
	f.runCommand("backup", fullPath, "--concurrency=1")
	incrementalCount := f.waitForPayments(ctx, f.waitForPayments(ctx, 1)+100)
	f.runCommand("backup", incrementalPath, "--concurrency=1", "--incremental-from", fullPath)
	stopPayments()
	senders.Wait()
	require.NoError(t, f.cluster.Stop())

	checkRestore := func(minPaymentCount int, paths ...string) {
		f.cluster = devtest.StartCluster(t, devcluster.Options{NodeCount: 4, ShardCount: 8, ControllersPerSite: 1})
		f.store = devtest.ConnectClient(t, f.cluster)
		f.runCommand(append([]string{"restore"}, paths...)...)
		paymentCount := f.checkTotal()
		require.GreaterOrEqual(t, paymentCount, minPaymentCount)
		t.Logf("paymentCount=%d", paymentCount)
	}
	checkRestore(fullCount, fullPath)
	checkRestore(incrementalCount, fullPath, incrementalPath)
}
