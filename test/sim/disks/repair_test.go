package disks

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// Only A and S are current, and neither can send the snapshot that B and L need. One of them has every key.
func TestUnreadableHistoryNeedsNoSalvage(t *testing.T) {
	for name, injectDamage := range map[string]func(t *testing.T, a, s *sim.Process){
		"values on the leader": func(t *testing.T, a, s *sim.Process) {
			simtest.DamageRecords(t, a, 'u')
			s.DamageValue(0, 0)
		},
		"values on the follower": func(t *testing.T, a, s *sim.Process) {
			a.DamageValue(0, 0)
			simtest.DamageRecords(t, s, 'u')
		},
		"a range on both": func(_ *testing.T, a, s *sim.Process) {
			a.Storage.State.DamageRange(engine.KeyRange{Start: []byte("a"), End: []byte("d")})
			s.Storage.State.DamageRange(engine.KeyRange{Start: []byte("u"), End: []byte("v")})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10, MaxArchiveSize: 2 << 10}
			simtest.RunScenario(t, options, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				layout := c.GetLayout(0)
				layout[1].Kill()
				layout[3].Kill()
				for index := range 200 {
					c.RunOperations(time.Minute, c.NewPut(0, index%2))
					c.RunFor(20 * time.Millisecond)
				}
				c.WaitUntil("S to apply the puts that would overwrite its damage", time.Minute, func() bool {
					return layout[2].GetShardState(0).Applied.Index == layout[0].GetGroup(0).GetLastID().Index
				})
				injectDamage(t, layout[0], layout[2])
				sim.MakeGroupStart(layout[:])()
				c.RunFor(10 * time.Second)
				require.False(t, c.IsSettled())
				c.Converge()
				simtest.WaitForRepairs(c, 0, layout[:]...)
			})
		})
	}
}

func TestLocalRepairKeepsReadableHistory(t *testing.T) {
	runStorageTest(t, "unreadable archive on both partners in async", func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		defer simtest.CutLinkUntilAsync(c)()
		for range 200 {
			c.RunOperations(time.Minute, c.NewPut(0, 0))
		}
		expected := layout[0].GetShardState(0).HistoryStart
		for _, p := range layout[:2] {
			simtest.DamageRecords(t, p, 'a')
			p.Storage.State.StartScrub()
		}
		simtest.WaitForRepairs(c, 1, layout[:2]...)
		require.False(t, layout[0].HasUnreadableRecords(0, "a"))
		require.Equal(t, expected, layout[0].GetShardState(0).HistoryStart)
	})
}

// failTableReads restarts processes with flushed write buffers, and fails their reads of tables with EIO until endFailure.
func failTableReads(t *testing.T, c *sim.Cluster, processes []*sim.Process) (endFailure func()) {
	for _, p := range processes {
		require.NoError(t, p.Storage.State.GetEngine().Flush())
		p.Kill()
		p.Start()
	}
	c.RunFor(15 * time.Second)
	for _, p := range processes {
		p.Storage.State.Tables.SetFault(func(operation disk.Operation) error {
			if operation == disk.OperationRead {
				return syscall.EIO
			}
			return nil
		})
	}
	return func() {
		for _, p := range processes {
			p.Storage.State.Tables.SetFault(nil)
		}
	}
}

func TestTransientReadErrorLosesNothing(t *testing.T) {
	runStorageTest(t, "a salvage lists no key", func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		endFailure := failTableReads(t, c, layout[:])
		for _, p := range layout {
			require.Empty(t, p.ListStateKeys([]byte{'d'}))
		}
		c.RunFor(500 * time.Millisecond)
		endFailure()
		losses := c.FindLeader(0).FindLosses()
		require.NotEmpty(t, losses)
		for _, loss := range losses {
			require.NoError(t, loss.Refusal)
			require.Empty(t, loss.Plan.Loss.DescribeRanges())
		}
		simtest.WaitForRepairs(c, 1, layout[:]...)
	})
	runStorageTest(t, "the stopped entry is applied", func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		endFailure, key := failTableReads(t, c, layout[:]), c.GetKey(0, 1)
		insert := c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key}}, Writes: []command.Write{{Key: key}}})
		c.SubmitAttempt(c.FindLeader(0), insert)
		c.RunFor(time.Second)
		for _, p := range layout {
			require.NotZero(t, p.GetShardState(0).Fault)
		}
		endFailure()
		c.RunOperations(30*time.Second, insert)
		require.Equal(t, command.StatusConditionFailed, insert.Response.Result.Status)
		simtest.WaitForRepairs(c, 1, layout[:]...)
	})
	runStorageTest(t, "the archive stays", func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		defer simtest.CutLinkUntilAsync(c)()
		for range 200 {
			c.RunOperations(time.Minute, c.NewPut(0, 0))
		}
		endFailure := failTableReads(t, c, layout[:2])
		expected := layout[0].GetShardState(0).ArchiveFirst
		require.NotZero(t, expected)
		require.Empty(t, layout[0].ListStateKeys([]byte{'a'}))
		c.RunFor(3 * time.Second)
		endFailure()
		c.RunFor(30 * time.Second)
		require.Equal(t, expected, layout[0].GetShardState(0).ArchiveFirst)
		require.Empty(t, layout[0].Storage.State.GetEngine().TakeDamage().Ranges)
	})
}

// A and S repair each other while B and L are down, and then both lose key 0. Only their archives can make an intact
// replica current (I11).
func TestRepairKeepsArchive(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		layout[1].Kill()
		layout[3].Kill()
		for index := range 200 {
			c.RunOperations(time.Minute, c.NewPut(0, min(index, 1)))
		}
		c.RunFor(2 * time.Second)
		current := []*sim.Process{layout[0], layout[2]}
		for _, p := range current {
			p.DamageValue(0, 1)
			p.Storage.State.StartScrub()
			simtest.WaitForRepairs(c, 1, p)
		}
		for _, p := range current {
			p.DamageValue(0, 0)
			p.Storage.State.StartScrub()
		}
		c.RunFor(time.Second)
		sim.MakeGroupStart(layout[:])()
		require.False(t, c.SalvageLostCopies())
		simtest.WaitForRepairs(c, 2, current...)
		c.Converge()
	})
}

func TestInspectFindsDamagedHistory(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		for range 3 {
			c.RunOperations(time.Minute, c.NewPut(0, 0))
			c.RunFor(2 * time.Second)
		}
		p := c.GetLayout(0)[0]
		simtest.DamageRecords(t, p, 'u')
		p.Kill()
		require.ErrorIs(t, offline.VisitStore(p.MakeSource(p.Storage), func(store *offline.Store) error {
			_, err := store.Inspect(offline.InspectOptions{Verify: true})
			return err
		}), kv.ErrCorrupt)
		p.Storage.State.RemoveDamage()
		p.Start()
	})
}
