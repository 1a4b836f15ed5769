package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/dev/link"
)

var seedCount = flag.Uint64("seeds", 1, "number of fault schedules of each test that calls runRandomFaults")

const testOpeningCents = 1_000_000

// fixture is a ledger on a cluster of real processes.
type fixture struct {
	t        *testing.T
	cluster  *devcluster.Cluster
	store    *client.Client
	books    ledger
	accounts []string
}

func startFixture(t *testing.T) *fixture {
	settings := topology.Settings{AsyncAfter: 1500 * time.Millisecond, RecoverAfter: time.Second}
	f := &fixture{t: t, cluster: devtest.StartCluster(t, devcluster.Options{NodeCount: 8, ShardCount: *shardCount, Settings: settings})}
	options, err := client.LoadOptions(f.cluster.GetClientConfigPath())
	require.NoError(t, err)
	f.store, err = client.Connect(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(f.store.Close)
	f.books = ledger{f.store}
	for index := range max(16, *chainCount) {
		f.accounts = append(f.accounts, fmt.Sprint("account-", index))
		require.NoError(t, f.books.openAccount(t.Context(), f.accounts[index], testOpeningCents))
	}
	return f
}

func (f *fixture) runCommand(arguments ...string) string {
	result := devtest.RunCommand(f.t, f.cluster, arguments...)
	require.Zero(f.t, result.ExitCode, result.Stderr)
	return result.Stdout
}

// listSecondaryNodes returns the two nodes that hold the shard of account in the secondary site.
func (f *fixture) listSecondaryNodes(account string) []string {
	var shards []struct {
		Voter   string `json:"secondary_voter"`
		Learner string `json:"learner"`
	}
	require.NoError(f.t, json.Unmarshal([]byte(f.runCommand("shard", "list", "--output=json")), &shards))
	shard := shards[f.store.ComputeShard(makeKey(account, ""))]
	return []string{shard.Voter, shard.Learner}
}

// promoteSecondary destroys primarySite, and promotes the other site.
func (f *fixture) promoteSecondary(primarySite string, flags ...string) {
	require.NoError(f.t, f.cluster.WipeProcesses(f.t.Context(), primarySite))
	require.NoError(f.t, f.cluster.HealLink(f.t.Context()))
	f.runCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	f.runCommand(append([]string{"dr", "promote", "--export-directory", f.t.TempDir()}, flags...)...)
}

// checkTotal verifies that each balance follows from the records of the payments, and returns their number.
// No payment may be running.
func (f *fixture) checkTotal() (paymentCount int) {
	result, err := auditAccounts(f.t.Context(), f.store, "")
	require.NoError(f.t, err)
	require.EqualValues(f.t, len(f.accounts)*testOpeningCents, result.totalCents)
	for account, cents := range result.openingCents {
		require.EqualValues(f.t, testOpeningCents, cents, "account=%s", account)
	}
	return result.paymentCount
}

func TestLiveAuditsBalance(t *testing.T) {
	require.NoError(t, runLedger(t.Context(), startFixture(t).cluster.GetClientConfigPath()))
}

// An earlier attempt that a paused node delivers late is the same request as the last one here.
func TestDelayedPaymentStaysRejected(t *testing.T) {
	f := startFixture(t)
	p := payment{ID: "1", From: f.accounts[0], To: f.accounts[1], Cents: testOpeningCents + 1}
	require.ErrorIs(t, f.books.postPayment(t.Context(), p), errInsufficientFunds)
	require.NoError(t, f.books.postPayment(t.Context(), payment{ID: "2", From: p.To, To: p.From, Cents: 1}))
	require.ErrorIs(t, f.books.postPayment(t.Context(), p), errInsufficientFunds)
}

func TestPaymentDroppedByPromotionAppliesOnceWhenRepeated(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.cluster.CutLink(t.Context(), link.Cut{}))
	_, err := f.cluster.WaitForMode(t.Context(), "async")
	require.NoError(t, err)
	p := payment{ID: "1", From: f.accounts[0], To: f.accounts[1], Cents: testOpeningCents}
	require.NoError(t, f.books.postPayment(t.Context(), p))
	require.Eventually(t, func() bool { // A call that needs several attempts has no final rejection in async.
		overdraft := payment{ID: fmt.Sprint(rand.Uint64()), From: p.From, To: p.To, Cents: 1}
		return errors.Is(f.books.postPayment(t.Context(), overdraft), errInsufficientFunds)
	}, time.Minute, 20*time.Millisecond)
	f.promoteSecondary(devcluster.SiteEast)
	require.Zero(t, f.checkTotal())
	for range 2 {
		require.Eventually(t, func() bool { return f.books.postPayment(t.Context(), p) == nil }, time.Minute, 20*time.Millisecond)
		require.Equal(t, 1, f.checkTotal())
	}
}

// The payer's shard loses its secondary replicas. Its debit then commits in the primary site alone, while the payee's shard
// still replicates.
func TestPromotionKeepsNoCreditOfSingleSiteDebit(t *testing.T) {
	f := startFixture(t)
	p := payment{ID: "1", From: f.accounts[0], Cents: 250}
	cutNodes := f.listSecondaryNodes(p.From)
	for _, account := range f.accounts {
		if nodes := f.listSecondaryNodes(account); !slices.Contains(cutNodes, nodes[0]) && !slices.Contains(cutNodes, nodes[1]) {
			p.To = account
		}
	}
	require.NotEmpty(t, p.To)
	require.NoError(t, f.cluster.CutLink(t.Context(), link.Cut{Nodes: cutNodes}))
	// The blocked write starts async.
	require.Eventually(t, func() bool { return f.books.postPayment(t.Context(), p) == nil }, time.Minute, 20*time.Millisecond)
	require.NoError(t, checkBalance(t.Context(), f.books, p.To, testOpeningCents+p.Cents))
	time.Sleep(time.Second) // The credit reaches the secondary site.
	f.promoteSecondary(devcluster.SiteEast)
	require.Zero(t, f.checkTotal())
}

// runPayments posts random payments until ctx ends. It retries as postPayment prescribes.
func (f *fixture) runPayments(ctx context.Context, random *rand.Rand) {
	for ctx.Err() == nil {
		order := random.Perm(len(f.accounts))
		p := payment{ID: fmt.Sprint(random.Uint64()), From: f.accounts[order[0]], To: f.accounts[order[1]], Cents: 1 + random.Int64N(500)}
		for isFinished := false; !isFinished && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			attemptContext, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
			err := f.books.postPayment(attemptContext, p)
			isFinished = err == nil || errors.Is(err, errInsufficientFunds)
			cancel()
		}
	}
}

// injectFaults ends with a partial cut, so that the promotion finds some shards current and others not.
func (f *fixture) injectFaults(random *rand.Rand, secondarySite string) {
	ctx := f.t.Context()
	for range 3 {
		node := fmt.Sprint([]string{devcluster.SiteEast, devcluster.SiteWest}[random.IntN(2)], "-", 1+random.IntN(4))
		duration := time.Duration(random.Int64N(int64(2 * time.Second)))
		switch random.IntN(3) {
		case 0:
			require.NoError(f.t, f.cluster.KillProcesses(ctx, node))
			time.Sleep(duration)
			require.NoError(f.t, f.cluster.StartProcesses(ctx, node))
		case 1:
			require.NoError(f.t, f.cluster.PauseProcesses(ctx, node))
			time.Sleep(duration)
			require.NoError(f.t, f.cluster.ResumeProcesses(ctx, node))
		default:
			require.NoError(f.t, f.cluster.CutLink(ctx, link.Cut{FromSite: []string{"", secondarySite}[random.IntN(2)]}))
			time.Sleep(duration)
			require.NoError(f.t, f.cluster.HealLink(ctx))
		}
	}
	require.NoError(f.t, f.cluster.WaitUntilReady(ctx))
	cutNodes := f.listSecondaryNodes(f.accounts[random.IntN(len(f.accounts))])
	require.NoError(f.t, f.cluster.CutLink(ctx, link.Cut{Nodes: cutNodes}))
	_, err := f.cluster.WaitForMode(ctx, "async")
	require.NoError(f.t, err)
	time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
}

// runRandomFaults runs 16 senders during faults, a promotion, the rejoin and further faults. It then promotes the first site.
func (f *fixture) runRandomFaults(seed uint64, runSender func(context.Context, *rand.Rand, uint64), promoteFlags ...string) {
	random := rand.New(rand.NewPCG(seed, 0))
	ctx, stopPayments := context.WithTimeout(f.t.Context(), 4*time.Minute)
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stopPayments()
	for index := range uint64(16) {
		senders.Go(func() { runSender(ctx, rand.New(rand.NewPCG(seed, 1+index)), index) })
	}
	f.injectFaults(random, devcluster.SiteWest)
	f.promoteSecondary(devcluster.SiteEast, promoteFlags...)
	require.NoError(f.t, f.cluster.StartProcesses(ctx, devcluster.SiteEast))
	f.runCommand("dr", "rejoin", "--no-wait")
	_, err := f.cluster.WaitForMode(ctx, "sync")
	require.NoError(f.t, err)

	f.injectFaults(random, devcluster.SiteEast)
	require.NoError(f.t, f.cluster.KillProcesses(ctx, devcluster.SiteWest))
	stopPayments()
	senders.Wait()
	f.promoteSecondary(devcluster.SiteWest, promoteFlags...)
}

func TestTotalSurvivesRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f := startFixture(t)
			f.runRandomFaults(seed, func(ctx context.Context, random *rand.Rand, _ uint64) { f.runPayments(ctx, random) })
			paymentCount := f.checkTotal()
			require.Positive(t, paymentCount)
			t.Logf("paymentCount=%d", paymentCount)
		})
	}
}
