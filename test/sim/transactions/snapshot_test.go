package transactions

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/recovery/commitaudit"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// dropFramesBetween causes no failover. It replaces the previous filter.
func (f *fixture) dropFramesBetween(from *sim.Process, receivers ...*sim.Process) {
	f.Network.Filter = func(frame *sim.Frame) bool {
		return frame.IsLivenessCheck() || frame.From != from || !slices.Contains(receivers, frame.To)
	}
}

// transferWithoutResolve moves 30 from other to third, and keeps the resolve from third until the next filter.
func (f *fixture) transferWithoutResolve() *call {
	transfer := f.startTransfer(f.other, f.third, 30)
	f.requireApplied(transfer)
	f.dropFramesBetween(f.FindLeader(f.other), f.FindLeader(f.third))
	return transfer
}

// stopReplicationOf keeps the later entries of shard from the secondary site.
func (f *fixture) stopReplicationOf(shard base.ShardID) {
	layout := f.GetLayout(shard)
	f.dropFramesBetween(f.FindLeader(shard), layout[topology.SlotSecondaryVoter:]...)
}

func (f *fixture) readSnapshot(p *sim.Process, shard base.ShardID, snapshot base.Snapshot) (response *command.Response) {
	query := command.Query{Kind: command.QueryGet, Key: f.getAccount(shard), Snapshot: &snapshot}
	p.SubmitQuery(shard, query, func(received *command.Response) { response = new(*received) })
	f.WaitUntil("the snapshot read", time.Minute, func() bool { return response != nil })
	return response
}

func (f *fixture) getSecondaryEpoch() base.Epoch {
	held, _ := base.ParseSnapshot(f.GetSummary().GetSecondarySnapshot())
	return held.Epoch
}

func (f *fixture) enterMaintenance() {
	f.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	f.WaitUntil("async", time.Minute, func() bool { return f.GetStateID().GetMode() == base.ModeAsync })
	f.CheckSnapshotProgress()
}

func (f *fixture) fenceLostPrimary() {
	_, err := promotion.FencePrimary(f.NewCoordinator(nil), f.DestroySite(simtest.East))
	require.NoError(f.t, err)
	f.Network.Filter = nil
}

func (f *fixture) promoteSecondary(options promotion.PromoteOptions, expectedState string) *twinkvv1.PromotionReport {
	options.Exports, options.WaitForRetry = sim.RemovalRecorder{}, func(int) bool { return false }
	report, err := promotion.PromoteSecondary(f.NewCoordinator(nil), options)
	require.NoError(f.t, err)
	require.Equal(f.t, expectedState, report.MultiTagTransactions)
	return report
}

// rejoinLostSite gives up the dropped writes.
func (f *fixture) rejoinLostSite() {
	f.AllowsRebuilds = true
	f.RestoreSite(simtest.East)
	f.PollUntil("the rejoin", time.Minute, func() bool {
		return f.TryAdmin(&twinkvv1.RejoinRequest{ConfirmDataLoss: sim.ClusterName}) == nil && !f.GetSummary().GetAwaitingRejoin()
	})
	f.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
}

func (f *fixture) listBrokenTransactions() []commitaudit.Transaction {
	join := commitaudit.Join{}
	for shard := range base.ShardID(f.Options.ShardCount) {
		f.WaitUntil("a leader", time.Minute, func() bool { return f.FindLeader(shard) != nil })
		view, err := f.FindLeader(shard).GetNode().GetStore().OpenView(shard)
		require.NoError(f.t, err)
		for commit, err := range view.IterateCommits(view.GetOldestCommitEpoch()) {
			require.NoError(f.t, err)
			join.AddCommit(shard, &commit)
		}
		require.NoError(f.t, view.Close())
	}
	return join.ListBrokenTransactions(0)
}

func TestSnapshotWaitsForLateResolve(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		earlier := f.CreateSnapshot(time.Minute)
		f.transferWithoutResolve()
		snapshot := f.CreateSnapshot(time.Minute)
		f.RunFor(3 * time.Second)
		require.Equal(t, 1, f.loadTable(f.third).CountIntents())
		require.Less(t, f.getSecondaryEpoch(), snapshot.Epoch)
		for _, p := range f.GetLayout(f.third) {
			require.Equal(t, command.CodeSnapshotUnavailable, f.readSnapshot(p, f.third, snapshot).Code)
			require.EqualValues(t, initialBalance, f.parseBalance(f.readSnapshot(p, f.third, earlier)))
		}

		f.Network.Filter = nil
		f.PollUntil("the secondary snapshot", 10*time.Second, func() bool { return f.getSecondaryEpoch() >= snapshot.Epoch })
		f.requireApplied(f.startTransfer(f.other, f.third, 5))
		for slot := range f.GetLayout(f.third) {
			require.EqualValues(t, 70, f.parseBalance(f.readSnapshot(f.GetLayout(f.other)[slot], f.other, snapshot)))
			require.EqualValues(t, 130, f.parseBalance(f.readSnapshot(f.GetLayout(f.third)[slot], f.third, snapshot)))
		}
	})
}

// Each schedule cuts the power of a secondary node at the instant at which it has stored its progress.
func TestRestartedSecondaryServesItsReportedSnapshot(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second; delay += 130 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runSchedule(t, func(f *fixture) {
				f.transferWithoutResolve()
				snapshot, secondary := f.CreateSnapshot(time.Minute), f.GetLayout(f.third)[topology.SlotSecondaryVoter]
				f.RunFor(delay)
				f.Network.Filter = nil
				f.WaitUntil("the progress", 10*time.Second, func() bool { return secondary.GetNode().GetSnapshotProgress().Snapshot.Epoch >= snapshot.Epoch })
				heal := f.Network.CutLink()
				secondary.CutPower()
				secondary.Start()
				f.RunFor(5 * time.Second)
				require.EqualValues(t, 130, f.parseBalance(f.readSnapshot(secondary, f.third, snapshot)))
				heal()
			})
		})
	}
}

// The home's decide and forget reach the secondary site, and no entry of the other shard does.
func (f *fixture) loseCreditOfTransfer() {
	f.enterMaintenance()
	f.stopReplicationOf(f.third)
	f.requireApplied(f.startTransfer(f.other, f.third, 30))
	f.waitUntilForgotten()
	f.RunFor(100 * time.Millisecond)
	f.fenceLostPrimary()
}

func TestPromotionWithoutFlagsConservesMoney(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		f.loseCreditOfTransfer()
		report := f.promoteSecondary(promotion.PromoteOptions{}, verdict.TransactionsWhole)
		require.True(t, report.Consistent)
		require.NotEmpty(t, report.Removal.ExportPath)
		f.requireBalances(100, 100, 100)
		require.Empty(t, f.listBrokenTransactions())
		f.rejoinLostSite()
	})
}

func TestRestartOfAllSurvivorsKeepsTransactionsWhole(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		f.requireApplied(f.startTransfer(f.other, f.third, 30))
		f.DestroySite(simtest.East)
		for _, p := range f.GetSite(simtest.West) {
			p.Kill()
		}
		f.RunFor(3 * time.Second)
		sim.MakeGroupStart(f.GetSite(simtest.West))()
		f.RunFor(time.Second)
		_, err := promotion.FencePrimary(f.NewCoordinator(nil), f.MakeClientEvidence())
		require.NoError(t, err)
		require.Equal(t, verdict.NoDataLoss, f.promoteSecondary(promotion.PromoteOptions{}, verdict.TransactionsWhole).Verdict)
		f.requireBalances(100, 70, 130)
		f.rejoinLostSite()
	})
}

func TestRefusalAfterRebootOfAllSurvivorsNamesDiskConfirmation(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		f.requireApplied(f.startTransfer(f.other, f.third, 30))
		f.DestroySite(simtest.East)
		for _, p := range f.GetSite(simtest.West) {
			p.CutPower()
		}
		f.RunFor(3 * time.Second)
		sim.MakeGroupStart(f.GetSite(simtest.West))()
		f.RunFor(time.Second)
		_, err := promotion.FencePrimary(f.NewCoordinator(nil), f.MakeClientEvidence())
		require.NoError(t, err)
		_, err = promotion.PromoteSecondary(f.NewCoordinator(nil), promotion.PromoteOptions{})
		require.ErrorIs(t, err, promotion.ErrPartialTransactions)
		require.ErrorContains(t, err, "first repeat the command with --confirm-disks-intact")
		report := f.promoteSecondary(promotion.PromoteOptions{ConfirmDisksIntact: true}, verdict.TransactionsWhole)
		require.Equal(t, verdict.NoDataLoss, report.Verdict)
		f.requireBalances(100, 70, 130)
		f.rejoinLostSite()
	})
}

func TestPlainPromotionNeedsConfirmationAndAuditListsItsPartialTransfer(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		f.loseCreditOfTransfer()
		_, err := promotion.PromoteSecondary(f.NewCoordinator(nil), promotion.PromoteOptions{KeepsAllWrites: true})
		require.ErrorIs(t, err, promotion.ErrPartialTransactions)
		f.promoteSecondary(promotion.PromoteOptions{KeepsAllWrites: true, ConfirmDataLoss: sim.ClusterName}, verdict.TransactionsPossiblyPartial)
		f.requireBalances(100, 70, 100)
		broken := f.listBrokenTransactions()
		require.Len(t, broken, 1)
		require.Equal(t, []base.ShardID{f.third}, broken[0].MissingShards)
		f.rejoinLostSite()
	})
}

// The transfer precedes the consistent point, and its resolve and forget follow it.
func TestUndoKeepsTransferWithLateResolve(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		f.enterMaintenance()
		transfer := f.transferWithoutResolve()
		f.RunFor(50 * time.Millisecond) // The decide precedes the point too.
		snapshot := f.CreateSnapshot(time.Minute)
		f.RunFor(500 * time.Millisecond)
		f.stopReplicationOf(f.home)
		f.requireApplied(f.startWrite(f.makeAddition(f.home, 1)))
		f.waitUntilForgotten()
		f.RunFor(100 * time.Millisecond)
		f.fenceLostPrimary()
		require.Equal(t, snapshot.String(), f.promoteSecondary(promotion.PromoteOptions{}, verdict.TransactionsWhole).Snapshot)
		f.requireBalances(100, 70, 130)
		require.True(t, f.retryRequest(transfer.request).Result.Replayed)
		f.requireBalances(100, 70, 130)
		require.Empty(t, f.listBrokenTransactions())
		f.rejoinLostSite()
	})
}

// The resolve follows the end of sync, and reaches the secondary site or not.
func TestEachPromotionKeepsTransferThatWasAcknowledgedInSync(t *testing.T) {
	for name, options := range map[string]promotion.PromoteOptions{
		"default": {}, "plain": {KeepsAllWrites: true, ConfirmDataLoss: sim.ClusterName},
	} {
		for _, laggingShard := range []string{"home", "participant", "other"} {
			t.Run(name+"/"+laggingShard, func(t *testing.T) {
				runSchedule(t, func(f *fixture) {
					require.True(t, f.transferWithoutResolve().response.BothSites)
					f.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
					f.WaitUntil("async", time.Minute, func() bool { return f.GetStateID().GetMode() == base.ModeAsync })
					shard := map[string]base.ShardID{"home": f.other, "participant": f.third, "other": f.home}[laggingShard]
					f.stopReplicationOf(shard)
					f.requireApplied(f.startWrite(f.makeAddition(shard, 0)))
					f.requireApplied(f.startTransfer(f.third, f.other, 0))
					f.RunFor(3 * time.Second)
					f.fenceLostPrimary()
					options.Exports = sim.RemovalRecorder{}
					_, err := promotion.PromoteSecondary(f.NewCoordinator(nil), options)
					require.NoError(t, err)
					f.requireBalances(100, 70, 130)
					f.rejoinLostSite()
				})
			})
		}
	}
}

// One leader misses the switch to async, and acknowledges a write in sync after an async response.
func TestPromotionWithoutOrderProofKeepsTransactionsWhole(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		point := simtest.NewPointCluster(t, f.Cluster, simtest.ExposeByWrite)
		others := slices.DeleteFunc(f.GetSite(simtest.East), func(p *sim.Process) bool { return p == point.LeaderB })
		heal := f.Network.Block(others, append(f.GetSite(simtest.West), point.LeaderB))
		point.WaitForState(2)
		f.RunFor(100 * time.Millisecond)
		point.ExposeA()
		write := f.startWrite(f.makePut(point.ShardB, 7))
		require.True(t, f.waitForResponse(write).BothSites)
		f.fenceLostPrimary()

		_, err := promotion.PromoteSecondary(f.NewCoordinator(nil), promotion.PromoteOptions{CreateExport: sim.RemovalRecorder{}.CreateExport})
		require.ErrorIs(t, err, proof.ErrUnprovenOrder)
		require.False(t, f.promoteSecondary(promotion.PromoteOptions{}, verdict.TransactionsWhole).Consistent)
		require.True(t, f.retryRequest(write.request).Result.Replayed)
		heal()
		f.rejoinLostSite()
	})
}

// The survivors of a stalled switchover have gone on in async, and so hold every entry.
func TestPromotionWithoutLossRemovesNoTransfer(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		simtest.StartSwitchoverWithoutWestControllers(f.Cluster)
		evidence := f.DestroySite(simtest.West)
		simtest.WaitForState(f.Cluster, 2)
		transfer := f.makeRequest(command.Command{Writes: []command.Write{f.makeAddition(f.other, -30), f.makeAddition(f.third, 30)}})
		require.EqualValues(t, 2, f.retryRequest(transfer).StateID)
		report, _ := f.Promote(evidence)
		require.Equal(t, verdict.NoDataLoss, report.Verdict)
		require.Nil(t, report.Removal)
		require.Equal(t, verdict.TransactionsWhole, report.MultiTagTransactions)
		f.requireBalances(100, 70, 130)
		f.Rejoin(simtest.West)
	})
}
