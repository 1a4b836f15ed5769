package feed

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

// startCopies starts the load with a default consumer, one of a single site, and one of a prefix.
func (f *fixture) startCopies(start client.Snapshot) []*feedCopy {
	f.startLoad()
	return []*feedCopy{
		f.startCopy(client.FeedOptions{Snapshot: start}),
		f.startCopy(client.FeedOptions{Snapshot: start, IncludeSingleSite: true}),
		f.startCopy(client.FeedOptions{Snapshot: start, Prefix: []byte("account/")}),
	}
}

func TestCopiesFollowNodeFailuresMovesAndSwitchover(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 6})
	start := f.enableFeed()
	copies := f.startCopies(start)
	f.verifyCopies("start", copies...)

	require.NoError(t, f.Cluster.KillProcesses(f.Context, "west-1"))
	f.verifyCopies("secondary node killed", copies[1]) // The default feed waits for both secondary replicas.
	require.NoError(t, f.Cluster.WipeProcesses(f.Context, "west-1"))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, "west-1"))
	f.WaitUntilSettled()
	f.verifyCopies("secondary node rebuilt", copies...)
	require.NoError(t, f.Cluster.PauseProcesses(f.Context, "east-1"))
	f.verifyCopies("primary node paused", copies...)
	require.NoError(t, f.Cluster.ResumeProcesses(f.Context, "east-1"))
	f.WaitUntilSettled()

	f.RunCommand("node", "drain", "west-2")
	f.verifyCopies("secondary node drained", copies...)
	f.RunCommand("node", "drain", "west-2", "--cancel")
	f.WaitUntilSettled()
	f.RunCommand("dr", "switchover", "--to", devcluster.SiteWest)
	f.verifyCopies("switchover", append(copies, f.startCopy(client.FeedOptions{Snapshot: start}))...)
}

// promoteSecondary kills the primary site behind its cut link.
func (f *fixture) promoteSecondary() (exportDirectory string) {
	require.NoError(f.T, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	require.NoError(f.T, f.Cluster.HealLink(f.Context))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	exportDirectory = f.T.TempDir()
	f.RunCommand("dr", "promote", "--export-directory", exportDirectory)
	return exportDirectory
}

func (f *fixture) applyDroppedWrites(exportDirectory string) {
	export := f.RunCommand("dr", "reconcile", filepath.Join(f.Cluster.GetDirectory(), "data"))
	require.NoError(f.T, os.WriteFile(filepath.Join(exportDirectory, "dropped.jsonl"), []byte(export), 0o600))
	paths, err := filepath.Glob(filepath.Join(exportDirectory, "*.jsonl"))
	require.NoError(f.T, err)
	applied := f.TryCommand(append([]string{"dr", "reconcile", "apply"}, paths...)...)
	require.Contains(f.T, []int{0, 5}, applied.ExitCode, applied.Stderr) // The load causes conflicts.
}

func TestCopiesFollowLinkCutPromotionApplyAndRejoin(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	start := f.enableFeed()
	copies := f.startCopies(start)
	safeCopy, singleSiteCopy := copies[0], copies[1]
	cutLink := func(key string) {
		require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
		f.WaitForMode("async")
		f.commitWrites(key, makePut(key, "1"), makePut(key+"/second", "2"))
		f.verifyCopies("link cut", singleSiteCopy)
		require.Contains(t, singleSiteCopy.getLastState().values, key)
		require.NotContains(t, safeCopy.getLastState().values, key)
	}
	f.verifyCopies("start", copies...)
	cutLink("kept")
	require.NoError(t, f.Cluster.HealLink(f.Context))
	f.verifyCopies("link healed", copies...)
	f.WaitUntilSettled()

	cutLink("dropped")
	exportDirectory := f.promoteSecondary()
	f.verifyCopies("promotion", singleSiteCopy)
	require.NotContains(t, singleSiteCopy.getLastState().values, "dropped")

	f.applyDroppedWrites(exportDirectory)
	f.verifyCopies("apply", singleSiteCopy)

	require.NoError(t, f.Cluster.StartProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "rejoin")
	lateCopy := f.startCopy(client.FeedOptions{Snapshot: start})
	f.verifyCopies("rejoin", append(copies, lateCopy)...)
	f.requireSameTransactions(safeCopy, singleSiteCopy, lateCopy)
	require.Contains(t, safeCopy.getLastState().values, "dropped")
	countsByCause, _ := safeCopy.getCounts()
	require.Positive(t, countsByCause[client.CauseReapplied])
	_, rollbackCount := singleSiteCopy.getCounts()
	require.Equal(t, 1, rollbackCount)
}

// A reapplied addition with one tag does not wait for the intents of the transfers on its counter.
func TestCopyFollowsApplyOfHotCounters(t *testing.T) {
	const accountCount, batchCount, batchSize = 4, 20, 200
	f := startFixture(t, devcluster.Options{})
	start := f.enableFeed()
	f.waitForCursor(f.startCopy(client.FeedOptions{Snapshot: start}), f.createSnapshot())
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	for range batchCount {
		operations := make([]client.Operation, batchSize)
		for index := range operations {
			payer := fmt.Sprintf("account/{%d}", rand.IntN(accountCount))
			payee := []string{payer + "/fees", fmt.Sprintf("account/{%d}", rand.IntN(accountCount))}[index%2]
			operations[index].Transaction = &client.Transaction{Writes: []client.Write{makeAddition(payer, -1), makeAddition(payee, 1)}}
		}
		_, err := f.store.RunBatch(f.Context, operations)
		require.NoError(t, err)
	}
	exportDirectory := f.promoteSecondary()
	singleSiteCopy := f.startCopy(client.FeedOptions{Snapshot: start, IncludeSingleSite: true})
	f.applyDroppedWrites(exportDirectory)
	f.verifyCopies("apply", singleSiteCopy)
}

func TestForcedRecoveryEndsCursor(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 6})
	start := f.enableFeed()
	f.commitWrites("before", makePut("key", "1"))
	type layout struct {
		Leader         string `json:"leader"`
		SecondaryVoter string `json:"secondary_voter"`
	}
	members := e2e.RunJSON[[]layout](f.Fixture, "shard", "list")[f.store.ComputeShard([]byte("key"))]
	require.NoError(t, f.Cluster.KillProcesses(f.Context, members.Leader, members.SecondaryVoter))
	f.RunCommand("dr", "recover", "--dead-nodes", members.Leader+","+members.SecondaryVoter, "--confirm-nodes-dead", devcluster.ClusterName)
	_, err := f.readEvents(client.FeedOptions{Snapshot: start, Until: f.createSnapshot(), IncludeSingleSite: true})
	require.Equal(t, client.CodeChangesLost, client.GetCode(err), err)
}

func TestExpiredKeyIsChangeAndExpiredCursorIsError(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	disabled := f.createSnapshot()
	f.commitWrites("unrecorded", makePut("key", "1"))
	_, err := f.readEvents(client.FeedOptions{Snapshot: disabled})
	require.Equal(t, client.CodeFeedDisabled, client.GetCode(err), err)
	f.RequireRefusal(1, "settings set --feed-retention", "feed")

	start := f.enableFeed()
	_, err = f.readEvents(client.FeedOptions{Snapshot: disabled})
	require.Equal(t, client.CodeSnapshotExpired, client.GetCode(err), err)
	f.commitWrites("hold", client.Write{Key: []byte("hold"), TTL: time.Millisecond})
	for event, err := range f.store.ReadFeed(f.Context, client.FeedOptions{Snapshot: start}) {
		require.NoError(t, err)
		if event.Change.Cause == client.CauseExpiry {
			require.Equal(t, []client.FeedWrite{{Key: []byte("hold"), Delete: true}}, event.Change.Writes)
			break
		}
	}

	f.RunCommand("settings", "set", "--feed-retention=1s")
	for err = nil; err == nil; {
		_, err = f.readEvents(client.FeedOptions{Snapshot: start, Until: f.createSnapshot()})
	}
	require.Equal(t, client.CodeSnapshotExpired, client.GetCode(err), err)
}
