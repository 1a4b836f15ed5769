package sim

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// runDeletedGrantTest deletes the quarantined store for which the late voter has a grant, and calls script after rounds
// of restarted Resumers.
func runDeletedGrantTest(t *testing.T, prepareVoter func(*Process), script func(c *Cluster, voter *Process)) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 5, ShardCount: 1}, func(c *Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		c.runPuts(1)
		voter, learner := c.GetLayout(0)[2], c.GetLayout(0)[3]
		prepareVoter(voter)
		learner.holdDown()
		c.runPuts(2)
		voter.holdDown()
		c.promoteAfterRefusal(west, c.DestroySite(east))
		voter.release()
		c.RunResumers(10*time.Second, nil)
		require.NoError(t, c.readmitNode(voter))
		c.RunFor(time.Second)
		voter.Quarantined = voter.Quarantined[:len(voter.Quarantined)-1]
		c.RunResumers(10*time.Second, nil)
		script(c, voter)
	})
}

func TestGrantIsReleasedIfOnlyReplacedStoreRemains(t *testing.T) {
	runDeletedGrantTest(t, (*Process).rebuildStore, func(c *Cluster, voter *Process) {
		isImported := voter.GetGroup(0) != nil
		require.False(t, isImported, "shard=0 continues from the replaced store")
		require.Contains(t, c.GetSummary().WaitingFor, "whose import has failed")
		_, err := c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
	})
}

func TestGrantIsReleasedIfNoQuarantinedStoreRemains(t *testing.T) {
	runDeletedGrantTest(t, func(*Process) {}, func(c *Cluster, voter *Process) {
		voter.Call(voter.GetNode().ForgetQuarantinedStores)
		c.RunFor(3 * time.Second)
		require.Contains(t, c.GetSummary().WaitingFor, "whose import has failed")
		_, err := c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
	})
}

func TestGrantIsReleasedIfOfferedDirectoryIsDeleted(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, _ *Process) {
		voter.release()
		c.RunFor(10 * time.Second)
		resumer := voter.newResumer(nil)
		source := resumer.Sources[0]
		resumer.Sources[0].Open = func() (disk.FS, engine.Engine, func(), error) { return source.Open() }
		require.NoError(t, voter.runResumerRound(resumer))
		require.NoError(t, c.readmitNode(voter))
		c.RunFor(time.Second)
		source = offline.MakeUnreadableSource("deleted", fs.ErrNotExist)
		require.ErrorContains(t, voter.runResumerRound(resumer), "dr import")
		_, err := c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}

func TestReadmissionRefusesReplacedStoreUnknownToSurvivors(t *testing.T) {
	runUnknownReplacementTest(t, func(c *Cluster, voter *Process) {
		voter.release()
		c.RunResumers(10*time.Second, nil)
		require.ErrorContains(t, c.readmitNode(voter), "dr import")
		_, err := c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
	})
}

func TestReadmissionRefusesReplacedStoreKnownOnlyToControllers(t *testing.T) {
	runUnknownReplacementTest(t, func(c *Cluster, voter *Process) {
		voter.admissions = nil // An earlier release records none.
		voter.release()
		c.RunResumers(10*time.Second, nil)
		require.ErrorContains(t, c.readmitNode(voter), "dr import")
		_, err := c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
	})
}

func TestKnownIssueReadmissionGrantsStoreReplacedUnderEarlierRelease(t *testing.T) {
	listControllers := func(c *Cluster) []*Process { return c.listSiteControllers(west) }
	runUnwitnessedReplacementTest(t, listControllers, func(c *Cluster, voter *Process) {
		voter.admissions = nil // An earlier release records none.
		voter.release()
		c.RunResumers(10*time.Second, nil)
		err := c.readmitNode(voter)
		if err != nil {
			require.ErrorContains(t, err, "dr import")
		}
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Error(t, err) })
	})
}

func TestImportReportsEmptiedStoreAsCorrupt(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		voter := c.GetLayout(0)[2]
		storage := voter.Storage
		stopped, err := reconcile.ReadStoppedStore(offline.Source{
			Open: func() (disk.FS, engine.Engine, func(), error) {
				log, _, closeAll, _ := storage.openCopy() // Only the log is replaced.
				_, state, _, err := voter.Storage.openCopy()
				return log, state, closeAll, err
			},
		})
		require.NoError(t, err)
		require.Len(t, stopped.Logs, 1)
		storage = voter.makeEmptyStorage()
		corruptShards, err := stopped.SendShards([]base.ShardID{0}, func(base.ShardID, *failoverpb.ImportChunk) error { return nil })
		require.ErrorContains(t, err, "does not have the log")
		require.Equal(t, []uint32{0}, corruptShards)
	})
}
