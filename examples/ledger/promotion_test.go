package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/dev/link"
)

var (
	shardCount       = flag.Int("shards", 16, "number of shards of each cluster")
	chainCount       = flag.Int("chains", 8, "number of senders of TestConsistentPromotionDuringCatchUp")
	backlogDuration  = flag.Duration("backlog", 8*time.Second, "duration of its link outage")
	linkMegabits     = flag.String("link-mbit", "28", "its link capacity during catch-up")
	remainingPercent = flag.Uint64("remaining-percent", 60, "the share of its backlog that the status shows at the disaster")
)

const (
	stepValueSize = 2 << 10
	stepInterval  = 20 * time.Millisecond
)

// chainLoad is senders that each alternate between a payment and the next key of a chain of dependent writes.
type chainLoad struct {
	// recordKeys has the acknowledged payments, and stepCount counts the acknowledged keys of all chains.
	recordKeys sync.Map
	stepCount  atomic.Int64
}

func (l *chainLoad) startChains(f *fixture) (stopChains func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var senders sync.WaitGroup
	for chain := range *chainCount {
		senders.Go(func() { l.runChain(ctx, f, chain) })
	}
	return func() {
		cancel()
		senders.Wait()
	}
}

// runChain accepts async acknowledgments, and repeats a step until it succeeds.
func (l *chainLoad) runChain(ctx context.Context, f *fixture, chain int) {
	for step := 0; ctx.Err() == nil; time.Sleep(stepInterval) {
		p := payment{ID: fmt.Sprint(chain, "-", step), From: f.accounts[chain], To: f.accounts[(chain+step)%len(f.accounts)], Cents: 7}
		if f.books.postPayment(ctx, p) != nil {
			continue
		}
		l.recordKeys.Store(string(p.makeRecordKey()), true)
		value := make([]byte, stepValueSize)
		_, _ = rand.Read(value)
		if _, err := f.store.Put(ctx, fmt.Appendf(nil, "chain/%d/%d", chain, step), value); err == nil {
			l.stepCount.Add(1)
			step++
		}
	}
}

// countChainSteps requires that each chain is a prefix.
func (f *fixture) countChainSteps() (totalCount int) {
	counts, lengths := map[int]int{}, map[int]int{}
	for item, err := range f.store.ScanAll(f.t.Context(), []byte("chain/")) {
		require.NoError(f.t, err)
		var chain, step int
		_, err = fmt.Sscanf(string(item.Key), "chain/%d/%d", &chain, &step)
		require.NoError(f.t, err)
		counts[chain], lengths[chain], totalCount = counts[chain]+1, max(lengths[chain], step+1), totalCount+1
	}
	require.Equal(f.t, lengths, counts)
	return totalCount
}

// stopDuringCatchUp kills the primary site once part of the backlog is copied. The first estimates of the backlog vary
// widely, so it also waits for a complete snapshot that was taken after minTime.
func (f *fixture) stopDuringCatchUp(minTime time.Time) {
	var backlogSize uint64
	_, err := f.cluster.WaitForStatus(f.t.Context(), func(status *twinkvv1.Status) bool {
		remainingSize := status.CatchUp.GetRemainingBytes()
		backlogSize = max(backlogSize, remainingSize)
		complete, _ := base.ParseSnapshot(status.SecondarySnapshot)
		return remainingSize <= backlogSize**remainingPercent/100 && complete.UnixMilli > minTime.UnixMilli()
	})
	require.NoError(f.t, err)
	require.NoError(f.t, f.cluster.KillProcesses(f.t.Context(), devcluster.SiteEast))
}

type promotionReport struct {
	Consistent bool   `json:"consistent"`
	LastMode   string `json:"last_mode"`
	Removal    struct {
		KeyCount   int    `json:"key_count"`
		ExportPath string `json:"export_path"`
	} `json:"removal"`
}

func (f *fixture) runPromotion(arguments ...string) (report promotionReport) {
	output := f.runCommand(append([]string{"dr", "promote", "--output=json"}, arguments...)...)
	require.NoError(f.t, json.Unmarshal([]byte(output), &report))
	return report
}

// waitForHeldWrites waits until all shards serve reads after a promotion with --hold-writes.
func (f *fixture) waitForHeldWrites() {
	_, err := f.cluster.WaitForStatus(f.t.Context(), func(status *twinkvv1.Status) bool {
		return !status.Stale && status.Settings.GetWritesHeld() && status.ServingShardCount == status.ShardCount
	})
	require.NoError(f.t, err)
}

func TestConsistentPromotionDuringCatchUp(t *testing.T) {
	f, ctx, directory := startFixture(t), t.Context(), t.TempDir()
	f.runCommand("settings", "set", "--link-mbit", *linkMegabits)
	require.NoError(t, f.cluster.CutLink(ctx, link.Cut{}))
	_, err := f.cluster.WaitForMode(ctx, "async")
	require.NoError(t, err)
	var load chainLoad
	stopChains, loadStartedAt := load.startChains(f), time.Now()
	defer stopChains()
	time.Sleep(*backlogDuration)
	backlogCount := load.stepCount.Load()
	require.NoError(t, f.cluster.HealLink(ctx))
	f.stopDuringCatchUp(loadStartedAt.Add(time.Second))
	stopChains()
	f.runCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")

	preview, startedAt := f.runPromotion("--dry-run"), time.Now()
	report := f.runPromotion("--consistent", "--hold-writes", "--export-directory", directory)
	f.waitForHeldWrites()
	t.Logf("all shards served %s after the start of the promotion", time.Since(startedAt))
	require.True(t, preview.Consistent, "it is the default outside sync, once a cluster has had multi-tag transactions")
	require.True(t, report.Consistent)
	require.Equal(t, preview.Removal.KeyCount, report.Removal.KeyCount)
	_, err = f.store.Put(ctx, []byte("key"), nil)
	require.Equal(t, client.CodeWritesHeld, client.GetCode(err))
	f.checkTotal()
	removed, err := os.ReadFile(report.Removal.ExportPath)
	require.NoError(t, err)
	keptCount, removedCount := f.countChainSteps(), bytes.Count(removed, []byte(`"key":"chain/`))
	t.Logf("chain keys: %d in the backlog, %d acknowledged, %d copied, %d kept",
		backlogCount, load.stepCount.Load(), keptCount+removedCount, keptCount)
	require.Positive(t, keptCount)

	droppedPath := filepath.Join(directory, "dropped.jsonl")
	dropped := f.runCommand("dr", "reconcile", filepath.Join(f.cluster.GetDirectory(), "data"))
	require.NoError(t, os.WriteFile(droppedPath, []byte(dropped[:len(dropped)-2]), 0o600))
	arguments := []string{"dr", "reconcile", "apply", "--output=json", droppedPath, report.Removal.ExportPath}
	require.Contains(t, devtest.RunCommand(t, f.cluster, arguments...).Stderr, "nothing is applied")
	require.NoError(t, os.WriteFile(droppedPath, []byte(dropped), 0o600))
	f.runCommand(append(arguments, "--dry-run")...)
	require.Equal(t, keptCount, f.countChainSteps())
	startedAt = time.Now()
	t.Logf("%s took %s", f.runCommand(arguments...), time.Since(startedAt))
	require.Contains(t, f.runCommand(arguments...), `"applied_count": 0`)
	require.GreaterOrEqual(t, f.countChainSteps(), int(load.stepCount.Load()))
	f.checkTotal()
	for key := range load.recordKeys.Range {
		_, err := f.store.Get(ctx, []byte(key.(string)))
		require.NoError(t, err, key)
	}

	f.runCommand("dr", "resume-writes")
	require.NoError(t, f.cluster.StartProcesses(ctx, devcluster.SiteEast))
	f.runCommand("settings", "set", "--link-mbit", "10000")
	f.runCommand("dr", "rejoin")
	require.NoError(t, f.books.postPayment(ctx, payment{ID: "last", From: f.accounts[0], To: f.accounts[1], Cents: 1}))
	f.runCommand("verify")
}
