package sim

import (
	"errors"
	"io"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// copyDamagedLog returns the write-ahead log of storage with a damaged byte in a batch after its identity.
func copyDamagedLog(t *testing.T, storage Storage) disk.FS {
	names, err := storage.Log.ListFiles()
	require.NoError(t, err)
	for _, name := range names {
		file, err := storage.Log.OpenFile(name)
		require.NoError(t, err)
		data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		for offset := 0; offset < len(data); offset += disk.SectorSize {
			damaged := Storage{State: storage.State.Clone()}
			for bitIndex := range 8 { // The log corrects a single bit.
				damaged.State.Log.FlipBit(name, int64(8*offset+bitIndex))
			}
			if stopped, err := reconcile.ReadStoppedStore(offline.Source{Open: damaged.openCopy}); err == nil && stopped.IsDamaged {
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
			runLateNodeTest(t, func(c *Cluster, voter, _ *Process) {
				damagedLog := copyDamagedLog(t, voter.Storage)
				voter.release()
				c.RunFor(10 * time.Second)
				resumer, isDamaged := voter.newResumer(nil), false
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
				require.NoError(t, voter.runResumerRound(resumer))
				require.NoError(t, c.readmitNode(voter))
				c.RunFor(time.Second)
				isDamaged = true
				if test.isRestarted {
					resumer = voter.newResumer(nil)
					resumer.Sources = sources
				}
				require.ErrorContains(t, voter.runResumerRound(resumer), "dr import")
				require.Contains(t, c.GetSummary().WaitingFor, "whose import has failed")
				_, err := c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
				require.NoError(t, err)
			}, 0)
		})
	}
}

// The engine reports an EIO of a key table as both engine.ErrCorrupt and disk.ErrReadFailed.
func TestFailedReadDoesNotCountAsCorruptStore(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, _ *Process) {
		voter.release()
		c.RunFor(10 * time.Second)
		resumer := voter.newResumer(nil)
		openIntact := resumer.Sources[0].Open
		resumer.Sources[0].Open = func() (disk.FS, engine.Engine, func(), error) {
			log, _, closeAll, err := openIntact()
			return log, nil, closeAll, errors.Join(err, engine.ErrCorrupt, disk.ErrReadFailed)
		}
		c.Logf("round with a failed read: error=%v", voter.runResumerRound(resumer))
		resumer.Sources = voter.listQuarantinedSources()
		require.NoError(t, voter.runResumerRound(resumer))
		require.NoError(t, c.readmitNode(voter))
		c.RunFor(time.Second)
		require.NotZero(t, c.GetTopology().Layouts[0])
		c.RunResumers(10*time.Second, nil)
	}, 0)
}

// The node restarts after its offer, and every later read of the store's state fails with EIO.
func TestUnreadableSectorReleasesImportGrant(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, _ *Process) {
		voter.release()
		c.RunFor(10 * time.Second)
		require.NoError(t, voter.runResumerRound(voter.newResumer(nil)))
		require.NoError(t, c.readmitNode(voter))
		c.RunFor(time.Second)
		resumer := voter.newResumer(nil)
		openIntact := resumer.Sources[0].Open
		resumer.Sources[0].Open = func() (disk.FS, engine.Engine, func(), error) {
			log, _, closeAll, err := openIntact()
			return log, nil, closeAll, errors.Join(err, engine.ErrCorrupt, disk.ErrReadFailed)
		}
		for range 30 {
			c.Logf("round with a failed read: error=%v", voter.runResumerRound(resumer))
		}
		require.Contains(t, c.GetSummary().WaitingFor, "whose import has failed")
		_, err := c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}

func TestUnreadableLogReleasesImportGrant(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, _ *Process) {
		voter.release()
		c.RunFor(10 * time.Second)
		resumer := voter.newResumer(nil)
		source := resumer.Sources[0]
		resumer.Sources[0].Open = func() (disk.FS, engine.Engine, func(), error) { return source.Open() }
		require.NoError(t, voter.runResumerRound(resumer))
		require.NoError(t, c.readmitNode(voter))
		c.RunFor(time.Second)
		source = offline.MakeUnreadableSource("unreadable", disk.ErrReadFailed)
		for range 6 {
			require.NotContains(t, c.GetSummary().WaitingFor, "whose import has failed")
			require.ErrorIs(t, voter.runResumerRound(resumer), disk.ErrReadFailed)
		}
		require.Contains(t, c.GetSummary().WaitingFor, "whose import has failed")
		_, err := c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}

func TestUnreadableStoreIsOfferedOnceReadsSucceed(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		learner.release()
		c.RunResumers(10*time.Second, nil)
		voter.release()
		c.RunFor(10 * time.Second)
		resumer := voter.newResumer(nil)
		resumer.Sources = []offline.Source{offline.MakeUnreadableSource("unreadable", disk.ErrReadFailed)}
		for range 10 {
			require.ErrorIs(t, voter.runResumerRound(resumer), disk.ErrReadFailed)
		}
		require.NoError(t, c.readmitNode(voter), "the node has made an offer without logs")
		require.Zero(t, c.GetTopology().Layouts[0], "the unreadable store has the last write of shard=0")
		resumer.Sources = voter.listQuarantinedSources()
		require.NoError(t, voter.runResumerRound(resumer))
		require.NotZero(t, c.GetTopology().Layouts[0])
		c.RunResumers(10*time.Second, nil)
	}, 0)
}
