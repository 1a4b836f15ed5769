package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
)

// replaceSecondaryMembers isolates the secondary voter and learner in async, until a new member has taken the vote.
func (c *Cluster) replaceSecondaryMembers() (newVoter *Process, heal func()) {
	layout := c.GetLayout(0)
	newVoter = c.findSpareSecondary(layout[2], layout[3])
	c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	c.waitForState(2)
	heal = c.Network.Block(layout[2:], c.GetNodes())
	c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: layout[3].Spec.Name})
	c.WaitUntil("the swap", time.Minute, func() bool { return isVoterIn(layout[0].GetGroup(0), newVoter) })
	return newVoter, heal
}

// The floor has covered the write through a voter that is in no surviving configuration. No later sync state is listed.
func TestReportNamesUnlistedVoterBelowFloor(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.createHolds()
		newVoter, heal := s.replaceSecondaryMembers()
		s.RunOperations(time.Minute, s.NewPut(0, 0).RequireBothSites())
		evidence := s.DestroySite(east)
		newVoter.holdDown()
		s.RunFor(maxRetransmissionTime)
		heal()
		report, lost := s.Promote(evidence)
		require.Len(t, lost, 1)
		requireVerdict(t, report, 2)
		require.Equal(t, []string{newVoter.Spec.Name}, report.Shards[0].MissingMembers)
	})
}

// The only reachable member in the configuration of the damaged partner has deleted its replica.
func TestDamagedPartnerCopiesFromLeaderOutsideItsConfig(t *testing.T) {
	settings := topology.MakeDefaultSettings()
	settings.RepairAfter = 3 * time.Second
	runReconcileTest(t, Options{Settings: settings}, func(s *reconciledShard) {
		s.RunOperations(time.Second, s.NewPut(0, 1))
		s.CheckReplicas()
		layout := s.GetLayout(0)
		partner, learner := layout[2], layout[3]
		newVoter := s.findSpareSecondary(partner, learner)
		s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		s.waitForState(2)
		learner.holdDown()
		s.RunOperations(time.Minute, s.NewPut(0, 0))
		s.RunFor(time.Second)
		heal := s.Network.Block([]*Process{partner}, s.GetNodes())
		s.PollUntil("the swap", time.Minute, func() bool { return isVoterIn(layout[0].GetGroup(0), newVoter) })
		s.DestroySite(east)
		learner.release()
		partner.DamageValue(0, 1)
		partner.Storage.State.StartScrub()
		s.RunFor(2 * maxRetransmissionTime)
		heal()
		s.promoteAfterLoss(east, failover.PromoteOptions{})
		require.Nil(t, partner.GetGroup(0).GetConfig().FindNode(newVoter.Spec.ID))
		require.False(t, s.RepairSite(west))
		s.checkSalvagedShards(west)
	})
}

// The salvage plan commits the forced configuration. No epoch has started since the partner's last entry, so the history
// does not show that the promotion has retained that entry.
func TestSalvageUsesLaggingPartnerAcrossPromotion(t *testing.T) {
	runReconcileTest(t, Options{NodeCount: 2, CheckpointSize: 8 << 10, MaxArchiveSize: 2 << 10}, func(s *reconciledShard) {
		s.createHolds()
		put := s.NewPut(0, 1)
		s.RunOperations(time.Second, put)
		s.RunFor(3 * time.Second)
		s.WaitBetweenSnapshotRounds()
		layout := s.GetLayout(0)
		for range 3 {
			s.RunOperations(time.Second, s.NewPut(0, 0))
			s.RunFor(50 * time.Millisecond)
		}
		heal := s.Network.Block(layout[3:], s.GetNodes())
		s.writeBulkKeys(0, 30, 4000) // The archive cannot hold these entries.
		s.RunFor(10 * time.Second)
		s.DestroySite(east)
		layout[2].DamageValue(0, 1)
		layout[2].Storage.State.StartScrub()
		s.RunFor(2 * maxRetransmissionTime)
		heal()
		s.promoteAfterLoss(east, failover.PromoteOptions{})
		s.RunFor(repairRoundDuration)
		losses := layout[2].FindLosses()
		require.NoError(t, losses[0].Refusal)
		require.Empty(t, losses[0].Plan.Loss)
		require.NoError(t, s.NewSalvageCoordinator().SalvageShards(losses))
		require.Equal(t, put.Command.Writes[0].Value, getStoredItems(t, layout[2].GetNode().GetStore(), 0, s.GetKey(0, 1))[0].Value)
	})
}

// The only exported replica with data ends before the promoted log. The third voter has the entries in between.
func TestExportExtendsLaggingReplicaWithThirdVoterLog(t *testing.T) {
	runReconcileTest(t, Options{CheckpointSize: 8 << 20}, func(s *reconciledShard) {
		s.createHolds()
		layout := s.GetLayout(0)
		layout[1].holdDown()
		thirdVoter := s.waitForThirdVoter()
		layout[1].release() // It gets the entries before the third voter's first one.
		s.RunFor(time.Second)
		layout[1].holdDown()
		s.commitTransaction(s.makeAddition("balance0", 1))
		s.RunFor(time.Second)
		s.cutLinkUntilAsync()
		s.commitPayments(5)
		s.promoteAfterLoss(east, heldPromotion)
		s.requireFullRecovery(layout[1], thirdVoter)
	})
}

// The promotion has dropped only the first entry of a new leader.
func TestExportOfNoCommandNeedsNoKeys(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.createHolds()
		layout := s.GetLayout(0)
		layout[1].holdDown()
		thirdVoter := s.waitForThirdVoter()
		s.RunFor(time.Second)
		s.cutLinkUntilAsync()
		retained := thirdVoter.GetGroup(0).GetLastID()
		layout[0].Kill()
		layout[0].Start()
		s.PollUntil("an election", time.Minute, func() bool { return retained.IsBehind(thirdVoter.GetGroup(0).GetLastID()) })
		s.RunFor(time.Second)
		s.promoteAfterLoss(east, heldPromotion)
		_, summary := s.exportDisks(thirdVoter)
		require.Empty(t, summary.Unreadable)
	})
}
