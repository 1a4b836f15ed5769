package promotion

import (
	"bytes"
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
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestConsistentPromotionRemovesDependentWrite(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		syncWrite := u.RunOperation(u.NewPut(u.CurrentShard, 0))
		u.StartUnevenReplication(simtest.West)
		u.RunOperation(u.NewPut(u.CutShard, 0))
		u.RunOperation(u.NewPut(u.CurrentShard, 0))
		u.FencePrimary()

		report, err := promotion.PromoteSecondary(u.NewCoordinator(nil), promotion.PromoteOptions{DryRun: true})
		require.NoError(t, err)
		require.False(t, report.Consistent)
		require.EqualValues(t, 1, report.Removal.KeyCount)

		errDiskFull := errors.New("no space for the export")
		_, err = promotion.PromoteSecondary(u.NewCoordinator(nil), promotion.PromoteOptions{
			CreateExport: func(string, *topology.Topology) (promotion.RemovalExport, error) { return nil, errDiskFull },
		})

		require.ErrorIs(t, err, errDiskFull)

		report, err = u.PromoteConsistently(promotion.PromoteOptions{})
		require.NoError(t, err)
		require.True(t, report.Consistent)
		require.Equal(t, syncWrite.Response.Result.Version, u.GetVersion(0))
		u.Removals.CheckExport(u.Cluster, report)
		require.Len(t, u.CheckConsistentPromotion(report), 1)
	})
}

// The cut shard holds the complete snapshot back, while the other shard still acknowledges a write in sync.
func TestConsistentPromotionKeepsSyncWrite(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		u.CheckSnapshotProgress()
		u.Network.Block(u.GetSite(simtest.East), u.GetSiteNodes(simtest.West)[:2])
		syncWrite := u.RunOperation(u.NewPut(u.CurrentShard, 0)).Response
		require.Equal(t, base.InitialStateID, syncWrite.StateID)
		u.RunOperation(u.NewPut(u.CutShard, 0))
		u.FencePrimary()
		report, err := u.PromoteConsistently(promotion.PromoteOptions{})
		require.NoError(t, err)
		require.EqualValues(t, 2, report.ConsistentBeforeStateId)
		require.Equal(t, syncWrite.Result.Version, u.GetVersion(0))
		require.Len(t, u.CheckConsistentPromotion(report), 1)
	})
}

func makeTransaction(write *sim.Operation) reconcile.Transaction {
	result := write.Response.Result
	exported := command.Reapplication{Version: result.Version, Requests: []command.RequestRecord{
		{RequestID: write.Command.RequestID, Fingerprint: xxhash.Sum64(write.Request.Command), Result: result},
	}}
	for _, next := range write.Command.Writes {
		exported.Writes = append(exported.Writes, command.ExportedWrite{Write: next, Version: result.Version})
	}
	return reconcile.Transaction{Shard: write.Shard, Reapplication: exported}
}

func TestExportsAreAppliedOnceAndInOrder(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		u.StartUnevenReplication(simtest.West)
		removed := u.RunOperation(u.NewPut(u.CurrentShard, 0))
		u.RunFor(time.Second)
		u.Network.CutLink()
		dropped := makeTransaction(u.RunOperation(u.NewPut(u.CurrentShard, 0)))
		// Five writes of this size exceed one command.
		dropped.Writes[0].Value = bytes.Repeat([]byte{' '}, command.MaxValueSize)
		dropped.Writes = slices.Repeat(dropped.Writes, 5)
		for index := range 4 {
			dropped.Writes[index].Key = fmt.Append(u.GetKeyPrefix(u.CurrentShard), "large", index)
		}
		u.FencePrimary()
		report, err := u.PromoteConsistently(promotion.PromoteOptions{HoldWrites: true})
		require.NoError(t, err)
		require.Zero(t, u.GetVersion(0))
		require.Equal(t, command.CodeWritesHeld, simtest.RunAttempt(u.Cluster, u.NewPut(u.CurrentShard, 1)))

		_, err = u.ApplyTransactions([]reconcile.Transaction{dropped}, false)
		require.ErrorIs(t, err, reconcile.ErrRemovalFirst)
		transactions := append([]reconcile.Transaction{dropped}, u.Removals[report.Removal.ExportPath]...)
		for _, run := range []struct {
			isDryRun        bool
			expected        reconcile.ApplySummary
			expectedVersion base.Version
		}{
			{true, reconcile.ApplySummary{AppliedCount: 2}, 0},
			{false, reconcile.ApplySummary{AppliedCount: 2}, dropped.Version},
			{false, reconcile.ApplySummary{SkippedCount: 2}, dropped.Version},
		} {
			summary, err := u.ApplyTransactions(transactions, run.isDryRun)
			require.NoError(t, err)
			run.expected.HighestStateID = base.StateID(report.StateId)
			require.EqualExportedValues(t, run.expected, *summary)
			require.Equal(t, run.expectedVersion, u.GetVersion(0))
		}

		u.ResumeWrites()
		retry := u.RunOperation(&sim.Operation{Shard: removed.Shard, Command: removed.Command, Request: removed.Request})
		require.True(t, retry.Response.Result.Replayed)
		require.Equal(t, removed.Response.Result.Version, retry.Response.Result.Version)
		require.Equal(t, dropped.Version, u.GetVersion(0))
	})
}

// The dropped transactions write the keys 0 and 1, then 1, and then 2. A client then changes key 0.
func TestConflictStopsDependentTransactions(t *testing.T) {
	for _, change := range []string{"put", "delete", "retry"} {
		t.Run(change, func(t *testing.T) {
			simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
				shard := u.CurrentShard
				for index := range sim.KeyCount {
					u.RunOperation(u.NewPut(shard, index))
				}
				retainedVersion := u.GetVersion(1)
				simtest.CutLinkUntilAsync(u.Cluster)
				first := u.RunOperation(u.NewWrite(shard, command.Command{Writes: []command.Write{
					{Key: u.GetKey(shard, 1), Value: []byte("1")}, {Key: u.GetKey(shard, 0), Value: []byte("0")},
				}}))
				transactions := []reconcile.Transaction{
					makeTransaction(first), makeTransaction(u.RunOperation(u.NewPut(shard, 1))),
					makeTransaction(u.RunOperation(u.NewPut(shard, 2))),
				}
				u.FencePrimary()
				_, err := promotion.PromoteSecondary(u.NewCoordinator(nil), promotion.PromoteOptions{})
				require.NoError(t, err)
				expectedReason := reconcile.ReasonKeyChanged
				switch change {
				case "put":
					u.RunOperation(u.NewPut(shard, 0))
				case "delete":
					u.RunOperation(u.NewWrite(shard, command.Command{Writes: []command.Write{{Key: u.GetKey(shard, 0), Delete: true}}}))
				default:
					u.RunOperation(&sim.Operation{Shard: shard, Command: first.Command, Request: first.Request})
					expectedReason, retainedVersion = reconcile.ReasonRequestRepeated, u.GetVersion(1)
				}
				changedVersion := u.GetVersion(0)
				for _, isDryRun := range []bool{true, false, false} {
					summary, err := u.ApplyTransactions(transactions, isDryRun)
					require.NoError(t, err)
					require.Len(t, summary.Conflicts, 2)
					require.Equal(t, reconcile.ReasonEarlierConflict, summary.Conflicts[1].Reason)
					require.Equal(t, expectedReason, summary.Conflicts[0].Reason)
				}
				require.Equal(t, []base.Version{changedVersion, retainedVersion, transactions[2].Version},
					[]base.Version{u.GetVersion(0), u.GetVersion(1), u.GetVersion(2)})
			})
		})
	}
}

// The dropped transactions create the keys 0, 1 and 2. After the promotion, a client writes and deletes key 0, and
// deletes the absent key 1.
func TestExportDoesNotRestoreKeyDeletedAfterPromotion(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		shard := u.CurrentShard
		simtest.CutLinkUntilAsync(u.Cluster)
		var transactions []reconcile.Transaction
		for index := range 3 {
			transactions = append(transactions, makeTransaction(u.RunOperation(u.NewPut(shard, index))))
		}
		u.FencePrimary()
		_, err := promotion.PromoteSecondary(u.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		u.RunOperation(u.NewPut(shard, 0))
		for index := range 2 {
			u.RunOperation(u.NewWrite(shard, command.Command{Writes: []command.Write{{Key: u.GetKey(shard, index), Delete: true}}}))
		}
		for _, isDryRun := range []bool{true, false, false} {
			summary, err := u.ApplyTransactions(transactions, isDryRun)
			require.NoError(t, err)
			require.Len(t, summary.Conflicts, 2)
			for index, conflict := range summary.Conflicts {
				require.Equal(t, reconcile.ReasonKeyChanged, conflict.Reason)
				require.Equal(t, u.GetKey(shard, index), conflict.Key)
			}
		}
		require.Equal(t, []base.Version{0, 0, transactions[2].Version},
			[]base.Version{u.GetVersion(0), u.GetVersion(1), u.GetVersion(2)})
	})
}

// An unapplied entry overwrites an unreadable value of the snapshot, so the surveyed HistoryStart does not show the loss.
func TestConsistentPromotionRefusesUnappliedOverwriteOfDamagedValue(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		shard := u.CurrentShard
		u.RunOperation(u.NewPut(shard, 0))
		u.StartUnevenReplication(simtest.West)
		voter := u.GetLayout(shard)[topology.SlotSecondaryVoter]
		group := voter.GetGroup(shard)
		overwriteIndex := group.GetLastID().Index + 1
		simtest.DropReplicationTo(u.Cluster, u.GetLayout(shard)[topology.SlotLearner]) // The voter would relay the overwrite.
		overwrite := u.SubmitAttempt(u.FindLeader(shard), u.NewPut(shard, 0))
		u.WaitUntil("the append of the overwrite", time.Minute, func() bool { return group.GetLastID().Index >= overwriteIndex })
		u.Network.CutLink()
		u.FencePrimary()
		u.Network.Filter = nil
		require.Less(t, group.GetCommitIndex(), overwriteIndex)
		voter.DamageValue(shard, 0)

		report, err := promotion.PromoteSecondary(u.NewCoordinator(nil), promotion.PromoteOptions{DryRun: true})
		require.NoError(t, err)
		require.Contains(t, report.Removal.Refusal, "the chosen replica is damaged")
		_, err = u.PromoteConsistently(promotion.PromoteOptions{})
		require.ErrorIs(t, err, proof.ErrInconsistent)

		report, err = promotion.PromoteSecondary(u.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		require.False(t, report.Consistent)
		require.Equal(t, overwrite.Response.Result.Version, u.GetVersion(0))
	})
}

func TestRemovalExportUsesOtherReplica(t *testing.T) {
	for _, fault := range []string{"damage", "power loss"} {
		t.Run(fault, func(t *testing.T) {
			simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
				shard, layout := u.CurrentShard, u.GetLayout(u.CurrentShard)
				voter, learner := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
				retained := u.RunOperation(u.NewPut(shard, 0))
				u.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
				u.RunFor(4 * time.Second)
				u.CreateSnapshot(time.Minute)
				removed := u.RunOperation(u.NewPut(shard, 0))
				lastID := u.FindLeader(shard).GetGroup(shard).GetLastID()
				u.WaitUntil("equal logs in the secondary site", time.Minute, func() bool {
					return voter.GetGroup(shard).GetLastID() == lastID && learner.GetGroup(shard).GetLastID() == lastID
				})
				u.Network.CutLink()
				u.FencePrimary()
				if fault == "damage" {
					voter.DamageValue(shard, 0)
				}
				coordinator := u.NewCoordinator(func(request *failoverpb.Request) bool {
					if fault == "power loss" && request.GetReadChanges() != nil && !voter.IsHeldDown {
						voter.HoldDown()
					}
					return false
				})
				report, err := promotion.PromoteSecondary(coordinator,
					promotion.PromoteOptions{AllowMissingNodes: true, CreateExport: u.Removals.CreateExport})

				require.NoError(t, err)
				require.True(t, report.Consistent)
				require.EqualValues(t, 1, report.Removal.KeyCount)
				require.Equal(t, removed.Command.Writes[0], u.Removals[report.Removal.ExportPath][0].Writes[0].Write)
				require.Equal(t, retained.Response.Result.Version, u.GetVersion(0))
			})
		})
	}
}
