package disks

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/wal"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestLateNodeOffersStoreBeforeRetiredStore(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		simtest.Release(voter)
		c.RunResumers(10*time.Second, nil)
		voter.HoldDown()
		c.RunFor(5 * time.Second)
		c.RunAdmin(&twinkvv1.RetireNodesRequest{Names: []string{voter.Spec.Name}, ConfirmDataLoss: sim.ClusterName})
		simtest.Release(voter)
		simtest.Release(learner)
		c.RunResumers(20*time.Second, nil)
		require.Len(t, voter.Quarantined, 2)
		require.NotNil(t, c.FindLeader(0))
	}, 0)
}

// newResumerWithUnreadableStore returns a Resumer whose latest store fails to open with cause.
func newResumerWithUnreadableStore(p *sim.Process, cause error) *reconcile.Resumer {
	resumer := p.NewResumer(nil)
	resumer.Sources = append(resumer.Sources, offline.MakeUnreadableSource("latest", cause))
	return resumer
}

func runResumerRound(p *sim.Process, resumer *reconcile.Resumer) error {
	_, err := resumer.RunRound(p.GetNode().GetTopology())
	p.Cluster.RunFor(time.Second)
	return err
}

func TestLateNodeOffersStoreBeforeCorruptStore(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		simtest.Release(learner)
		c.RunResumers(10*time.Second, nil)
		simtest.Release(voter)
		c.RunFor(10 * time.Second)
		require.ErrorIs(t, runResumerRound(voter, newResumerWithUnreadableStore(voter, syscall.EMFILE)), syscall.EMFILE)
		resumer := newResumerWithUnreadableStore(voter, wal.ErrCorrupt)
		require.NoError(t, runResumerRound(voter, resumer))
		require.Zero(t, c.GetTopology().Layouts[0], "the corrupt store may be from before the promotion")
		require.NoError(t, simtest.ReadmitNode(c, learner), "the learner has the best log of another shard")
		require.NoError(t, runResumerRound(learner, learner.NewResumer(nil)))
		require.NoError(t, runResumerRound(learner, learner.NewResumer(nil)))
		require.Zero(t, c.GetTopology().Layouts[0])
		require.ErrorContains(t, simtest.ReadmitNode(c, voter), "may have been replaced")
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}

// The voter's Resumer restarts after the grant, and cannot tell which of its stores was offered.
func TestGrantIsReleasedIfOfferedStoreMayBeCorrupt(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, _ *sim.Process) {
		simtest.Release(voter)
		c.RunResumers(10*time.Second, nil)
		require.NoError(t, simtest.ReadmitNode(c, voter))
		c.RunFor(time.Second)
		require.ErrorContains(t, runResumerRound(voter, newResumerWithUnreadableStore(voter, wal.ErrCorrupt)), "dr import")
		require.Contains(t, c.GetSummary().WaitingFor, "whose import has failed")
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}

// runReplacedStoreTest calls script once the late voter has offered a store that was replaced before the promotion.
func runReplacedStoreTest(t *testing.T, script func(c *sim.Cluster, voter, learner *sim.Process)) {
	simtest.RunPreparedLateNodeTest(t, func(c *sim.Cluster) { c.GetLayout(0)[2].RebuildStore() }, func(c *sim.Cluster, voter, learner *sim.Process) {
		voter.DeleteCurrentStore()
		simtest.Release(voter)
		c.RunResumers(10*time.Second, nil)
		script(c, voter, learner)
		c.RunResumers(10*time.Second, nil)
		require.Zero(t, c.GetTopology().Layouts[0])
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}

func TestReplacedStoreDoesNotResumeShard(t *testing.T) {
	runReplacedStoreTest(t, func(_ *sim.Cluster, _, learner *sim.Process) { simtest.Release(learner) })
}

func TestReadmissionRefusesReplacedStore(t *testing.T) {
	runReplacedStoreTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		require.ErrorContains(t, simtest.ReadmitNode(c, voter), "replaced before the promotion")
		simtest.Release(learner)
	})
}

// The replaced stores are from before their nodes received the shard, so their offers have no log.
func TestReplacedStoresDoNotLetOutdatedReplicasResumeShard(t *testing.T) {
	rebuildSpareNodes := func(c *sim.Cluster) {
		for _, p := range c.GetSiteNodes(simtest.West) {
			if p.GetGroup(0) == nil {
				p.RebuildStore()
			}
		}
	}
	runPreparedOutdatedReplicaTest(t, rebuildSpareNodes, func(c *sim.Cluster, _ []*sim.Process, _ []string) {
		current := c.GetLayout(0)
		c.PromoteAfterRefusal(simtest.West, c.DestroySite(simtest.East))
		current[2].DeleteCurrentStore()
		current[3].DeleteCurrentStore()
		c.RestoreSite(simtest.West)
		c.RunResumers(20*time.Second, nil)
		require.Zero(t, c.GetTopology().Layouts[0])
	})
}

// runUnknownReplacementTest calls script once the late voter has lost its last store. The survivors were down during
// the rebuild, so only the learner's log names that store.
func runUnknownReplacementTest(t *testing.T, script func(c *sim.Cluster, voter *sim.Process)) {
	runUnwitnessedReplacementTest(t, version.Range{}, func(*sim.Cluster) []*sim.Process { return nil }, script)
}

// runUnwitnessedReplacementTest is runUnknownReplacementTest in which the result of listAbsent misses the replacement too.
// The binary has versions until the disaster.
func runUnwitnessedReplacementTest(
	t *testing.T, versions version.Range, listAbsent func(*sim.Cluster) []*sim.Process, script func(c *sim.Cluster, voter *sim.Process),
) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 9, ShardCount: 1, Versions: versions}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		survivors := slices.DeleteFunc(slices.Clone(c.GetSiteNodes(simtest.West)), func(p *sim.Process) bool { return slices.Contains(layout[:], p) })
		survivors = append(survivors, listAbsent(c)...)
		simtest.HoldDownNodes(survivors...)
		layout[2].RebuildStore()
		simtest.RunPuts(c, 1)
		c.RunFor(3 * time.Second)
		simtest.HoldDownNodes(layout[2:]...)
		evidence := c.DestroySite(simtest.East)
		for _, p := range c.GetSite(simtest.West) {
			p.Versions = version.Range{}
		}
		for _, p := range survivors {
			simtest.Release(p)
		}
		c.RunFor(time.Second)
		c.PromoteAfterRefusal(simtest.West, evidence)
		require.Equal(t, 1+base.StoreSerialGap, c.GetTopology().FindNode(layout[2].Spec.ID).StoreSerial)
		layout[2].DeleteCurrentStore()
		script(c, layout[2])
	})
}

func TestReplacedStoreUnknownToSurvivorsDoesNotResumeShard(t *testing.T) {
	runUnknownReplacementTest(t, func(c *sim.Cluster, _ *sim.Process) {
		c.RestoreSite(simtest.West)
		c.RunResumers(20*time.Second, nil)
		require.Zero(t, c.GetTopology().Layouts[0])
	})
}

// copyDamagedLog returns the write-ahead log of storage with a damaged byte in a batch after its identity.
func copyDamagedLog(t *testing.T, storage sim.Storage) disk.FS {
	names, err := storage.Log.ListFiles()
	require.NoError(t, err)
	for _, name := range names {
		file, err := storage.Log.OpenFile(name)
		require.NoError(t, err)
		data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		for offset := 0; offset < len(data); offset += disk.SectorSize {
			damaged := sim.Storage{State: storage.State.Clone()}
			for bitIndex := range 8 { // The log corrects a single bit.
				damaged.State.Log.FlipBit(name, int64(8*offset+bitIndex))
			}
			if stopped, err := reconcile.ReadStoppedStore(offline.Source{Open: damaged.OpenCopy}); err == nil && stopped.IsDamaged {
				return damaged.State.Log
			}
		}
	}
	require.Fail(t, "no batch follows the identity")
	return nil
}

func TestGrantIsReleasedIfStoreIsDamagedAfterOffer(t *testing.T) {
	for name, test := range map[string]struct{ isLogDamaged, isRestarted bool }{
		"state": {}, "state and restart": {isRestarted: true}, "log": {isLogDamaged: true},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, _ *sim.Process) {
				damagedLog := copyDamagedLog(t, voter.Storage)
				simtest.Release(voter)
				c.RunFor(10 * time.Second)
				resumer, isDamaged := voter.NewResumer(nil), false
				sources, openIntact := resumer.Sources, resumer.Sources[0].Open
				sources[0].Open = func() (disk.FS, engine.Engine, func(), error) {
					log, state, closeAll, err := openIntact()
					if isDamaged && test.isLogDamaged {
						log = damagedLog
					} else if isDamaged {
						state, err = nil, engine.ErrCorrupt
					}
					return log, state, closeAll, err
				}
				require.NoError(t, runResumerRound(voter, resumer))
				require.NoError(t, simtest.ReadmitNode(c, voter))
				c.RunFor(time.Second)
				isDamaged = true
				if test.isRestarted {
					resumer = voter.NewResumer(nil)
					resumer.Sources = sources
				}
				require.ErrorContains(t, runResumerRound(voter, resumer), "dr import")
				require.Contains(t, c.GetSummary().WaitingFor, "whose import has failed")
				_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
				require.NoError(t, err)
			}, 0)
		})
	}
}

// The engine reports an EIO of a key table as both engine.ErrCorrupt and disk.ErrReadFailed.
func TestFailedReadDoesNotCountAsCorruptStore(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, _ *sim.Process) {
		simtest.Release(voter)
		c.RunFor(10 * time.Second)
		resumer := voter.NewResumer(nil)
		openIntact := resumer.Sources[0].Open
		resumer.Sources[0].Open = func() (disk.FS, engine.Engine, func(), error) {
			log, _, closeAll, err := openIntact()
			return log, nil, closeAll, errors.Join(err, engine.ErrCorrupt, disk.ErrReadFailed)
		}
		c.Logf("round with a failed read: error=%v", runResumerRound(voter, resumer))
		resumer.Sources = voter.ListQuarantinedSources()
		require.NoError(t, runResumerRound(voter, resumer))
		require.NoError(t, simtest.ReadmitNode(c, voter))
		c.RunFor(time.Second)
		require.NotZero(t, c.GetTopology().Layouts[0])
		c.RunResumers(10*time.Second, nil)
	}, 0)
}

// The node restarts after its offer, and every later read of the store's state fails with EIO.
func TestUnreadableSectorReleasesImportGrant(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, _ *sim.Process) {
		simtest.Release(voter)
		c.RunFor(10 * time.Second)
		require.NoError(t, runResumerRound(voter, voter.NewResumer(nil)))
		require.NoError(t, simtest.ReadmitNode(c, voter))
		c.RunFor(time.Second)
		resumer := voter.NewResumer(nil)
		openIntact := resumer.Sources[0].Open
		resumer.Sources[0].Open = func() (disk.FS, engine.Engine, func(), error) {
			log, _, closeAll, err := openIntact()
			return log, nil, closeAll, errors.Join(err, engine.ErrCorrupt, disk.ErrReadFailed)
		}
		for range 30 {
			c.Logf("round with a failed read: error=%v", runResumerRound(voter, resumer))
		}
		require.Contains(t, c.GetSummary().WaitingFor, "whose import has failed")
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}

func TestUnreadableLogReleasesImportGrant(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, _ *sim.Process) {
		simtest.Release(voter)
		c.RunFor(10 * time.Second)
		resumer := voter.NewResumer(nil)
		source := resumer.Sources[0]
		resumer.Sources[0].Open = func() (disk.FS, engine.Engine, func(), error) { return source.Open() }
		require.NoError(t, runResumerRound(voter, resumer))
		require.NoError(t, simtest.ReadmitNode(c, voter))
		c.RunFor(time.Second)
		source = offline.MakeUnreadableSource("unreadable", disk.ErrReadFailed)
		for range 6 {
			require.NotContains(t, c.GetSummary().WaitingFor, "whose import has failed")
			require.ErrorIs(t, runResumerRound(voter, resumer), disk.ErrReadFailed)
		}
		require.Contains(t, c.GetSummary().WaitingFor, "whose import has failed")
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}

func TestUnreadableStoreIsOfferedOnceReadsSucceed(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		simtest.Release(learner)
		c.RunResumers(10*time.Second, nil)
		simtest.Release(voter)
		c.RunFor(10 * time.Second)
		resumer := voter.NewResumer(nil)
		resumer.Sources = []offline.Source{offline.MakeUnreadableSource("unreadable", disk.ErrReadFailed)}
		for range 10 {
			require.ErrorIs(t, runResumerRound(voter, resumer), disk.ErrReadFailed)
		}
		require.NoError(t, simtest.ReadmitNode(c, voter), "the node has made an offer without logs")
		require.Zero(t, c.GetTopology().Layouts[0], "the unreadable store has the last write of shard=0")
		resumer.Sources = voter.ListQuarantinedSources()
		require.NoError(t, runResumerRound(voter, resumer))
		require.NotZero(t, c.GetTopology().Layouts[0])
		c.RunResumers(10*time.Second, nil)
	}, 0)
}

// runDeletedGrantTest deletes the quarantined store for which the late voter has a grant, and calls script after rounds
// of restarted Resumers.
func runDeletedGrantTest(t *testing.T, prepareVoter func(*sim.Process), script func(c *sim.Cluster, voter *sim.Process)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 5, ShardCount: 1}, func(c *sim.Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		simtest.RunPuts(c, 1)
		voter, learner := c.GetLayout(0)[2], c.GetLayout(0)[3]
		prepareVoter(voter)
		learner.HoldDown()
		simtest.RunPuts(c, 2)
		voter.HoldDown()
		c.PromoteAfterRefusal(simtest.West, c.DestroySite(simtest.East))
		simtest.Release(voter)
		c.RunResumers(10*time.Second, nil)
		require.NoError(t, simtest.ReadmitNode(c, voter))
		c.RunFor(time.Second)
		voter.Quarantined = voter.Quarantined[:len(voter.Quarantined)-1]
		c.RunResumers(10*time.Second, nil)
		script(c, voter)
	})
}

func TestGrantIsReleasedIfOnlyReplacedStoreRemains(t *testing.T) {
	runDeletedGrantTest(t, (*sim.Process).RebuildStore, func(c *sim.Cluster, voter *sim.Process) {
		isImported := voter.GetGroup(0) != nil
		require.False(t, isImported, "shard=0 continues from the replaced store")
		require.Contains(t, c.GetSummary().WaitingFor, "whose import has failed")
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
	})
}

func TestGrantIsReleasedIfNoQuarantinedStoreRemains(t *testing.T) {
	runDeletedGrantTest(t, func(*sim.Process) {}, func(c *sim.Cluster, voter *sim.Process) {
		voter.Call(voter.GetNode().ForgetQuarantinedStores)
		c.RunFor(3 * time.Second)
		require.Contains(t, c.GetSummary().WaitingFor, "whose import has failed")
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
	})
}

func TestGrantIsReleasedIfOfferedDirectoryIsDeleted(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, _ *sim.Process) {
		simtest.Release(voter)
		c.RunFor(10 * time.Second)
		resumer := voter.NewResumer(nil)
		source := resumer.Sources[0]
		resumer.Sources[0].Open = func() (disk.FS, engine.Engine, func(), error) { return source.Open() }
		require.NoError(t, runResumerRound(voter, resumer))
		require.NoError(t, simtest.ReadmitNode(c, voter))
		c.RunFor(time.Second)
		source = offline.MakeUnreadableSource("deleted", fs.ErrNotExist)
		require.ErrorContains(t, runResumerRound(voter, resumer), "dr import")
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}

func TestReadmissionRefusesReplacedStoreUnknownToSurvivors(t *testing.T) {
	runUnknownReplacementTest(t, func(c *sim.Cluster, voter *sim.Process) {
		simtest.Release(voter)
		c.RunResumers(10*time.Second, nil)
		require.ErrorContains(t, simtest.ReadmitNode(c, voter), "dr import")
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
	})
}

func TestReadmissionRefusesReplacedStoreKnownOnlyToControllers(t *testing.T) {
	runUnknownReplacementTest(t, func(c *sim.Cluster, voter *sim.Process) {
		voter.Admissions = nil // An earlier release records none.
		simtest.Release(voter)
		c.RunResumers(10*time.Second, nil)
		require.ErrorContains(t, simtest.ReadmitNode(c, voter), "dr import")
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
	})
}

// No disk of the promoted site shows whether the offered store has had a successor.
func TestReadmissionOfStoreWithUnrecordedSuccessorNeedsConfirmation(t *testing.T) {
	listControllers := func(c *sim.Cluster) []*sim.Process { return simtest.ListSiteControllers(c, simtest.West) }
	for name, versions := range map[string]version.Range{"earlier release": {Min: version.V4, Max: version.V4}, "other volume": {}} {
		t.Run(name, func(t *testing.T) {
			runUnwitnessedReplacementTest(t, versions, listControllers, func(c *sim.Cluster, voter *sim.Process) {
				voter.Admissions = nil // An earlier release records none, and a volume lacks those of another one.
				simtest.Release(voter)
				c.RunResumers(10*time.Second, nil)
				require.ErrorContains(t, simtest.RunReadmission(c, voter, ""), "--confirm-data-loss")
				require.Zero(t, c.GetTopology().Layouts[0])
				require.NoError(t, simtest.ReadmitNode(c, voter))
				require.NotZero(t, c.GetTopology().Layouts[0])
			})
		})
	}
}

// The voter has the last write, and its process does not listen yet.
func TestReadmissionBesideStartingNodeNeedsConfirmation(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		simtest.Release(learner)
		c.RunResumers(10*time.Second, nil)
		require.ErrorContains(t, simtest.RunReadmission(c, learner, ""), "the earlier store of "+voter.Spec.Name)
		simtest.Release(voter)
		c.RunResumers(10*time.Second, nil)
	}, 0)
}

func TestImportReportsEmptiedStoreAsCorrupt(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		voter := c.GetLayout(0)[2]
		storage := voter.Storage
		stopped, err := reconcile.ReadStoppedStore(offline.Source{
			Open: func() (disk.FS, engine.Engine, func(), error) {
				log, _, closeAll, _ := storage.OpenCopy() // Only the log is replaced.
				_, state, _, err := voter.Storage.OpenCopy()
				return log, state, closeAll, err
			},
		})
		require.NoError(t, err)
		require.Len(t, stopped.Logs, 1)
		storage = voter.MakeEmptyStorage()
		corruptShards, err := stopped.SendShards([]base.ShardID{0}, func(base.ShardID, *failoverpb.ImportChunk) error { return nil })
		require.ErrorContains(t, err, "does not have the log")
		require.Equal(t, []uint32{0}, corruptShards)
	})
}
