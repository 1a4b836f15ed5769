package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// unevenCluster is in async. The secondary site receives the writes of currentShard, but not those of cutShard.
type unevenCluster struct {
	*Cluster
	t                      *testing.T
	cutShard, currentShard base.ShardID
	removals               removalRecorder
}

func runUnevenScenario(t *testing.T, script func(*unevenCluster)) {
	t.Parallel()
	runSerialUnevenScenario(t, Options{}, script)
}

func runSerialUnevenScenario(t *testing.T, options Options, script func(*unevenCluster)) {
	options.Seed, options.ShardCount = 1, 12
	runScenario(t, options, func(c *Cluster) {
		c.WaitUntilSettled()
		u, connected := &unevenCluster{Cluster: c, t: t, removals: removalRecorder{}}, c.GetSiteNodes(west)[2]
		for shard, layout := range connected.GetNode().GetTopology().Layouts {
			if layout[topology.SlotSecondaryVoter] == connected.Spec.ID {
				u.currentShard = base.ShardID(shard)
			} else if layout[topology.SlotLearner] != connected.Spec.ID {
				u.cutShard = base.ShardID(shard)
			}
		}
		script(u)
	})
}

func (u *unevenCluster) runOperation(operation *Operation) *Operation {
	u.RunOperations(time.Minute, operation)
	u.RunFor(time.Millisecond)
	return operation
}

func (u *unevenCluster) getVersion(keyIndex int) base.Version {
	for _, item := range u.runOperation(u.NewGet(u.currentShard, keyIndex)).Response.Page.Items {
		return item.Version
	}
	return 0
}

func (u *unevenCluster) fencePrimary() {
	u.RunFor(500 * time.Millisecond)
	_, err := u.NewCoordinator(nil).FencePrimary(u.DestroySite(east))
	require.NoError(u.t, err)
}

func (u *unevenCluster) promoteConsistently(options failover.PromoteOptions) (*twinkvv1.PromotionReport, error) {
	options.CreateExport = u.removals.createExport
	return u.NewCoordinator(nil).PromoteSecondary(options)
}

func (u *unevenCluster) applyTransactions(transactions []reconcile.Transaction, isDryRun bool) (*reconcile.ApplySummary, error) {
	plan, err := u.NewCoordinator(nil).ReadPlan()
	require.NoError(u.t, err)
	sorted := slices.SortedFunc(slices.Values(transactions), func(a, b reconcile.Transaction) int {
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Version, b.Version))
	})
	sequence := func(yield func(*reconcile.Transaction, error) bool) {
		for index := range sorted {
			if !yield(&sorted[index], nil) {
				return
			}
		}
	}
	return reconcile.ApplyTransactions(u.NewCoordinator(nil), plan, sequence, reconcile.ApplyOptions{
		DryRun: isDryRun,
		WaitForRetry: func(failureCount int) bool {
			u.RunFor(250 * time.Millisecond)
			return failureCount < 100
		},
	})
}

func TestConsistentPromotionRemovesDependentWrite(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		syncWrite := u.runOperation(u.NewPut(u.currentShard, 0))
		u.startUnevenReplication(west)
		u.runOperation(u.NewPut(u.cutShard, 0))
		u.runOperation(u.NewPut(u.currentShard, 0))
		u.fencePrimary()

		report, err := u.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{DryRun: true})
		require.NoError(t, err)
		require.False(t, report.Consistent)
		require.EqualValues(t, 1, report.Removal.KeyCount)

		errDiskFull := errors.New("no space for the export")
		_, err = u.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{
			CreateExport: func(string, *topology.Topology) (failover.RemovalExport, error) { return nil, errDiskFull },
		})
		require.ErrorIs(t, err, errDiskFull)

		report, err = u.promoteConsistently(failover.PromoteOptions{})
		require.NoError(t, err)
		require.True(t, report.Consistent)
		require.Equal(t, syncWrite.Response.Result.Version, u.getVersion(0))
		u.removals.checkExport(u.Cluster, report)
		require.Len(t, u.CheckConsistentPromotion(report), 1)
	})
}

// The cut shard holds the complete snapshot back, while the other shard still acknowledges a write in sync.
func TestConsistentPromotionKeepsSyncWrite(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		u.CheckSnapshotProgress()
		u.Network.Block(u.GetSite(east), u.GetSiteNodes(west)[:2])
		syncWrite := u.runOperation(u.NewPut(u.currentShard, 0)).Response
		require.Equal(t, base.InitialStateID, syncWrite.StateID)
		u.runOperation(u.NewPut(u.cutShard, 0))
		u.fencePrimary()
		report, err := u.promoteConsistently(failover.PromoteOptions{})
		require.NoError(t, err)
		require.EqualValues(t, 2, report.ConsistentBeforeStateId)
		require.Equal(t, syncWrite.Result.Version, u.getVersion(0))
		require.Len(t, u.CheckConsistentPromotion(report), 1)
	})
}

func makeTransaction(write *Operation) reconcile.Transaction {
	result := write.Response.Result
	exported := command.Reapplication{Version: result.Version, Requests: []command.RequestRecord{
		{RequestID: write.Command.RequestID, Fingerprint: xxhash.Sum64(write.request.Command), Result: result},
	}}
	for _, next := range write.Command.Writes {
		exported.Writes = append(exported.Writes, command.ExportedWrite{Write: next, Version: result.Version})
	}
	return reconcile.Transaction{Shard: write.Shard, Reapplication: exported}
}

func TestExportsAreAppliedOnceAndInOrder(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		u.startUnevenReplication(west)
		removed := u.runOperation(u.NewPut(u.currentShard, 0))
		u.RunFor(time.Second)
		u.Network.CutLink()
		dropped := makeTransaction(u.runOperation(u.NewPut(u.currentShard, 0)))
		// Five writes of this size exceed one command.
		dropped.Writes[0].Value = bytes.Repeat([]byte{' '}, command.MaxValueSize)
		dropped.Writes = slices.Repeat(dropped.Writes, 5)
		for index := range 4 {
			dropped.Writes[index].Key = fmt.Append(u.GetKeyPrefix(u.currentShard), "large", index)
		}
		u.fencePrimary()
		report, err := u.promoteConsistently(failover.PromoteOptions{HoldWrites: true})
		require.NoError(t, err)
		require.Zero(t, u.getVersion(0))
		require.Equal(t, command.CodeWritesHeld, u.runAttempt(u.NewPut(u.currentShard, 1)))

		_, err = u.applyTransactions([]reconcile.Transaction{dropped}, false)
		require.ErrorIs(t, err, reconcile.ErrRemovalFirst)
		transactions := append([]reconcile.Transaction{dropped}, u.removals[report.Removal.ExportPath]...)
		for _, run := range []struct {
			isDryRun        bool
			expected        reconcile.ApplySummary
			expectedVersion base.Version
		}{
			{true, reconcile.ApplySummary{AppliedCount: 2}, 0},
			{false, reconcile.ApplySummary{AppliedCount: 2}, dropped.Version},
			{false, reconcile.ApplySummary{SkippedCount: 2}, dropped.Version},
		} {
			summary, err := u.applyTransactions(transactions, run.isDryRun)
			require.NoError(t, err)
			run.expected.HighestStateID = base.StateID(report.StateId)
			require.Equal(t, run.expected, *summary)
			require.Equal(t, run.expectedVersion, u.getVersion(0))
		}

		u.ResumeWrites()
		retry := u.runOperation(&Operation{Shard: removed.Shard, Command: removed.Command, request: removed.request})
		require.True(t, retry.Response.Result.Replayed)
		require.Equal(t, removed.Response.Result.Version, retry.Response.Result.Version)
		require.Equal(t, dropped.Version, u.getVersion(0))
	})
}

// The dropped transactions write the keys 0 and 1, then 1, and then 2. A client then changes key 0.
func TestConflictStopsDependentTransactions(t *testing.T) {
	for _, change := range []string{"put", "delete", "retry"} {
		t.Run(change, func(t *testing.T) {
			runUnevenScenario(t, func(u *unevenCluster) {
				shard := u.currentShard
				for index := range KeyCount {
					u.runOperation(u.NewPut(shard, index))
				}
				retainedVersion := u.getVersion(1)
				u.cutLinkUntilAsync()
				first := u.runOperation(u.NewWrite(shard, command.Command{Writes: []command.Write{
					{Key: u.GetKey(shard, 1), Value: []byte("1")}, {Key: u.GetKey(shard, 0), Value: []byte("0")},
				}}))
				transactions := []reconcile.Transaction{
					makeTransaction(first), makeTransaction(u.runOperation(u.NewPut(shard, 1))),
					makeTransaction(u.runOperation(u.NewPut(shard, 2))),
				}
				u.fencePrimary()
				_, err := u.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
				require.NoError(t, err)
				expectedReason := reconcile.ReasonKeyChanged
				switch change {
				case "put":
					u.runOperation(u.NewPut(shard, 0))
				case "delete":
					u.runOperation(u.NewWrite(shard, command.Command{Writes: []command.Write{{Key: u.GetKey(shard, 0), Delete: true}}}))
				default:
					u.runOperation(&Operation{Shard: shard, Command: first.Command, request: first.request})
					expectedReason, retainedVersion = reconcile.ReasonRequestRepeated, u.getVersion(1)
				}
				changedVersion := u.getVersion(0)
				for _, isDryRun := range []bool{true, false, false} {
					summary, err := u.applyTransactions(transactions, isDryRun)
					require.NoError(t, err)
					require.Len(t, summary.Conflicts, 2)
					require.Equal(t, reconcile.ReasonEarlierConflict, summary.Conflicts[1].Reason)
					require.Equal(t, expectedReason, summary.Conflicts[0].Reason)
				}
				require.Equal(t, []base.Version{changedVersion, retainedVersion, transactions[2].Version},
					[]base.Version{u.getVersion(0), u.getVersion(1), u.getVersion(2)})
			})
		})
	}
}

// The dropped transactions create the keys 0, 1 and 2. After the promotion, a client writes and deletes key 0, and
// deletes the absent key 1.
func TestExportDoesNotRestoreKeyDeletedAfterPromotion(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		shard := u.currentShard
		u.cutLinkUntilAsync()
		var transactions []reconcile.Transaction
		for index := range 3 {
			transactions = append(transactions, makeTransaction(u.runOperation(u.NewPut(shard, index))))
		}
		u.fencePrimary()
		_, err := u.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
		require.NoError(t, err)
		u.runOperation(u.NewPut(shard, 0))
		for index := range 2 {
			u.runOperation(u.NewWrite(shard, command.Command{Writes: []command.Write{{Key: u.GetKey(shard, index), Delete: true}}}))
		}
		for _, isDryRun := range []bool{true, false, false} {
			summary, err := u.applyTransactions(transactions, isDryRun)
			require.NoError(t, err)
			require.Len(t, summary.Conflicts, 2)
			for index, conflict := range summary.Conflicts {
				require.Equal(t, reconcile.ReasonKeyChanged, conflict.Reason)
				require.Equal(t, u.GetKey(shard, index), conflict.Key)
			}
		}
		require.Equal(t, []base.Version{0, 0, transactions[2].Version},
			[]base.Version{u.getVersion(0), u.getVersion(1), u.getVersion(2)})
	})
}
