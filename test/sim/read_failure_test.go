package sim

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// failTableReads restarts processes with flushed write buffers, and fails their reads of tables with EIO until endFailure.
func failTableReads(t *testing.T, c *Cluster, processes []*Process) (endFailure func()) {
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
	runStorageTest(t, "a salvage lists no key", func(t *testing.T, c *Cluster, layout shardLayout) {
		endFailure := failTableReads(t, c, layout[:])
		for _, p := range layout {
			require.Empty(t, p.listStateKeys([]byte{'d'}))
		}
		c.RunFor(500 * time.Millisecond)
		endFailure()
		losses := c.FindLeader(0).FindLosses()
		require.NotEmpty(t, losses)
		for _, loss := range losses {
			require.NoError(t, loss.Refusal)
			require.Empty(t, loss.Plan.Loss.DescribeRanges())
		}
		c.waitForRepairs(1, layout[:]...)
	})
	runStorageTest(t, "the stopped entry is applied", func(t *testing.T, c *Cluster, layout shardLayout) {
		endFailure, key := failTableReads(t, c, layout[:]), c.GetKey(0, 1)
		insert := c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key}}, Writes: []command.Write{{Key: key}}})
		c.SubmitAttempt(c.FindLeader(0), insert)
		c.RunFor(time.Second)
		for _, p := range layout {
			require.NotZero(t, p.getShardState(0).Fault)
		}
		endFailure()
		c.RunOperations(30*time.Second, insert)
		require.Equal(t, command.StatusConditionFailed, insert.Response.Result.Status)
		c.waitForRepairs(1, layout[:]...)
	})
	runStorageTest(t, "the archive stays", func(t *testing.T, c *Cluster, layout shardLayout) {
		defer c.cutLinkUntilAsync()()
		for range 200 {
			c.RunOperations(time.Minute, c.NewPut(0, 0))
		}
		endFailure := failTableReads(t, c, layout[:2])
		expected := layout[0].getShardState(0).ArchiveFirst
		require.NotZero(t, expected)
		require.Empty(t, layout[0].listStateKeys([]byte{'a'}))
		c.RunFor(3 * time.Second)
		endFailure()
		c.RunFor(30 * time.Second)
		require.Equal(t, expected, layout[0].getShardState(0).ArchiveFirst)
		require.Empty(t, layout[0].Storage.State.GetEngine().TakeDamage().Ranges)
	})
}
