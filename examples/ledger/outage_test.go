package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
)

var (
	promotionCount  = flag.Uint64("promotions", 1, "number of runs of TestConsistentPromotionAtRandomPoint")
	firstPromotion  = flag.Uint64("first-promotion", 1, "the seed of its first run")
	outageDuration  = flag.Duration("outage", 4*time.Second, "duration of its link outage")
	catchUpDuration = flag.Duration("catch-up", 4*time.Second, "expected duration of the catch-up after that outage")
)

// bothSitesClientCount is the number of clients of a bothSitesLoad for each kind of request.
const bothSitesClientCount = 4

// bothSitesLoad is clients whose requests all require both sites.
type bothSitesLoad struct {
	*fixture
	// returnedKeys has the permanent records that such a request has written or read.
	returnedKeys               sync.Map
	successCount, failureCount atomic.Int64
}

func (l *bothSitesLoad) startClients(seed uint64) (stopClients func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	var clients sync.WaitGroup
	requests := []func(context.Context, *rand.Rand) error{l.postPayment, l.scanCurrentState, l.scanSnapshot}
	for index := range bothSitesClientCount * len(requests) {
		clients.Go(func() {
			for random := rand.New(rand.NewPCG(seed, uint64(1+index))); ctx.Err() == nil; time.Sleep(5 * stepInterval) {
				if err := requests[index%len(requests)](ctx, random); err == nil {
					l.successCount.Add(1)
				} else {
					l.failureCount.Add(1)
				}
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func (l *bothSitesLoad) postPayment(ctx context.Context, random *rand.Rand) error {
	order := random.Perm(len(l.accounts))
	p := payment{ID: fmt.Sprint(random.Uint64()), From: l.accounts[order[0]], To: l.accounts[order[1]], Cents: 1 + random.Int64N(500)}
	err := ledger{l.store.WithBothSites()}.postPayment(ctx, p)
	if err == nil {
		l.returnedKeys.Store(string(p.makeRecordKey()), true)
	}
	return err
}

func (l *bothSitesLoad) scanCurrentState(ctx context.Context, random *rand.Rand) error {
	return l.scanPayments(ctx, l.store.WithBothSites(), random)
}

func (l *bothSitesLoad) scanSnapshot(ctx context.Context, random *rand.Rand) error {
	snapshot, err := l.store.FindSnapshot(ctx, time.Now())
	if err != nil {
		return err
	}
	return l.scanPayments(ctx, l.store.WithBothSites().WithSnapshot(snapshot), random)
}

// scanPayments reads the payments of one account, which include those of senders that accept async acknowledgments.
func (l *bothSitesLoad) scanPayments(ctx context.Context, store *client.Client, random *rand.Rand) error {
	for item, err := range store.ScanAll(ctx, makeKey(l.accounts[random.IntN(len(l.accounts))], "payment/")) {
		if err != nil {
			return err
		}
		l.returnedKeys.Store(string(item.Key), true)
	}
	return nil
}

// listAbsentKeys returns those of keys that no account has.
func (f *fixture) listAbsentKeys(keys *sync.Map) (absent []string, totalCount int) {
	isStored := map[string]bool{}
	for item, err := range f.store.ScanAll(f.t.Context(), []byte("{")) {
		require.NoError(f.t, err)
		isStored[string(item.Key)] = true
	}
	for key := range keys.Range {
		if totalCount++; !isStored[key.(string)] {
			absent = append(absent, key.(string))
		}
	}
	return absent, totalCount
}

// runOutage cuts the link for -outage. It returns the status of the primary site at fraction of that outage and its
// catch-up, but not before async, and the time since the cut. If the catch-up ends earlier, it repeats
// the outage with the measured duration.
func (f *fixture) runOutage(fraction float64) (*twinkvv1.Status, time.Duration) {
	delay := time.Duration(fraction * float64(*outageDuration+*catchUpDuration))
	catchUpFraction := float64(delay-*outageDuration) / float64(*catchUpDuration)
	for expectedDuration := *catchUpDuration; ; {
		require.NoError(f.t, f.cluster.CutLink(f.t.Context(), link.Cut{}))
		cutAt := time.Now()
		_, err := f.cluster.WaitForMode(f.t.Context(), "async")
		require.NoError(f.t, err)
		if time.Sleep(min(delay, *outageDuration) - time.Since(cutAt)); delay <= *outageDuration {
			return f.getPrimaryStatus(), time.Since(cutAt)
		}
		require.NoError(f.t, f.cluster.HealLink(f.t.Context()))
		healedAt := time.Now()
		for status := f.getPrimaryStatus(); status.Mode != "sync"; status = f.getPrimaryStatus() {
			if elapsed := time.Since(healedAt); elapsed.Seconds() >= catchUpFraction*expectedDuration.Seconds() {
				return status, *outageDuration + elapsed
			}
			time.Sleep(5 * stepInterval)
		}
		expectedDuration = time.Since(healedAt)
		f.t.Logf("the catch-up ended after %.1f s; repeating the outage", expectedDuration.Seconds())
	}
}

func (f *fixture) getPrimaryStatus() *twinkvv1.Status {
	status, err := f.cluster.GetStatus(f.t.Context(), devcluster.SiteEast)
	require.NoError(f.t, err)
	return status
}

// TestConsistentPromotionAtRandomPoint loses the primary site at a random time of a link outage or of its catch-up.
func TestConsistentPromotionAtRandomPoint(t *testing.T) {
	for seed := *firstPromotion; seed < *firstPromotion+*promotionCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			fraction := rand.New(rand.NewPCG(seed, 0)).Float64()
			runPromotionAfterOutage(t, seed, func(f *fixture) (*twinkvv1.Status, time.Duration) { return f.runOutage(fraction) })
		})
	}
}

// The secondary site has writes after its last complete snapshot, and cannot tell whether the primary site has left sync.
func TestConsistentPromotionBeforeSwitchToAsync(t *testing.T) {
	const delay = 300 * time.Millisecond
	runPromotionAfterOutage(t, *firstPromotion, func(f *fixture) (*twinkvv1.Status, time.Duration) {
		require.NoError(t, f.cluster.CutLink(t.Context(), link.Cut{}))
		time.Sleep(delay)
		return f.getPrimaryStatus(), delay
	})
}

// runPromotionAfterOutage loses the primary site once runOutage has returned the results of fixture.runOutage.
func runPromotionAfterOutage(t *testing.T, seed uint64, runOutage func(*fixture) (*twinkvv1.Status, time.Duration)) {
	f, directory := startFixture(t), t.TempDir()
	f.runCommand("settings", "set", "--link-mbit", *linkMegabits)
	chains, bothSites := &chainLoad{}, &bothSitesLoad{fixture: f}
	stopChains, stopClients := chains.startChains(f), bothSites.startClients(seed)
	defer stopChains()
	defer stopClients()
	time.Sleep(2 * time.Second)
	status, delay := runOutage(f)
	require.NoError(t, f.cluster.KillProcesses(t.Context(), devcluster.SiteEast))
	stopChains()
	stopClients()
	t.Logf("disaster %.1f s after the cut: mode=%s stateID=%d remainingBytes=%d; both-sites requests: %d succeeded, %d failed", delay.Seconds(),
		status.Mode, status.StateId, status.CatchUp.GetRemainingBytes(), bothSites.successCount.Load(), bothSites.failureCount.Load())

	f.runCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	report := f.runPromotion("--consistent", "--hold-writes", "--export-directory", directory)
	require.True(t, report.Consistent)
	f.waitForHeldWrites()
	f.checkTotal()
	f.countChainSteps()
	takenBack, returnedCount := f.listAbsentKeys(&bothSites.returnedKeys)
	require.Empty(t, takenBack)
	require.Positive(t, returnedCount)
	missing, paymentCount := f.listAbsentKeys(&chains.recordKeys)
	t.Logf("promoted from %s: %d keys removed, %d of %d ordinary payments missing, all %d records of both-sites requests present",
		report.LastMode, report.Removal.KeyCount, len(missing), paymentCount, returnedCount)

	arguments := []string{"dr", "reconcile", "apply", filepath.Join(directory, "dropped.jsonl")}
	dropped := f.runCommand("dr", "reconcile", filepath.Join(f.cluster.GetDirectory(), "data"))
	require.NoError(t, os.WriteFile(arguments[3], []byte(dropped), 0o600))
	if path := report.Removal.ExportPath; path != "" {
		arguments = append(arguments, path)
	}
	f.runCommand(arguments...)
	f.checkTotal()
	require.GreaterOrEqual(t, f.countChainSteps(), int(chains.stepCount.Load()))
	for _, keys := range []*sync.Map{&chains.recordKeys, &bothSites.returnedKeys} {
		missing, _ = f.listAbsentKeys(keys)
		require.Empty(t, missing)
	}
}
