package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover"
)

func TestRequestAnsweredInSyncPinsNoLaterWrite(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		syncWrite := u.runOperation(u.NewPut(u.currentShard, 0).RequireBothSites())
		u.startUnevenReplication(west)
		u.runOperation(u.NewPut(u.cutShard, 0))
		u.runOperation(u.NewPut(u.currentShard, 0))
		u.fencePrimary()
		report, err := u.promoteConsistently(failover.PromoteOptions{})
		require.NoError(t, err)
		require.True(t, report.Consistent)
		require.Equal(t, syncWrite.Response.Result.Version, u.getVersion(0))
	})
}

// promoteWithoutVoter loses the secondary voter of currentShard together with the primary site.
func (u *unevenCluster) promoteWithoutVoter(voter *Process, options failover.PromoteOptions) (*twinkvv1.PromotionReport, error) {
	voter.holdDown()
	u.DestroySite(east)
	u.fencePrimary()
	u.Network.Filter = nil
	return u.promoteConsistently(options)
}

// enterConnectedAsync returns in async, between two snapshots that the secondary site would complete.
func (u *unevenCluster) enterConnectedAsync() (voter, learner *Process) {
	layout := u.GetLayout(u.currentShard)
	u.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	u.RunFor(4 * time.Second)
	u.WaitBetweenSnapshotRounds()
	return layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
}

// The learner has a write, but not the pin of a later read that required both sites. The voter, with both, is lost.
func TestConsistentPromotionReportsPossiblyMissingReadPin(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		voter, learner := u.enterConnectedAsync()
		u.runOperation(u.NewPut(u.currentShard, 0))
		u.RunFor(100 * time.Millisecond)
		u.dropEntriesTo(learner)
		u.runOperation(u.NewGet(u.currentShard, 0).RequireBothSites())

		report, err := u.promoteWithoutVoter(voter, failover.PromoteOptions{})
		require.NoError(t, err)
		require.True(t, report.Consistent)
		require.Regexp(t, "In 1 shards with a missing member, a read .* state ID 2", report.Consistency)
		require.EqualValues(t, 1, report.Removal.KeyCount)
		u.removals.checkExport(u.Cluster, report)
		require.Zero(t, u.getVersion(0))
	})
}

// The learner's log ends with the write, so no later entry can tell that it required both sites.
func TestConsistentPromotionKeepsBothSitesWriteWithoutItsVoter(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		voter, learner := u.enterConnectedAsync()
		version := u.runOperation(u.NewPut(u.currentShard, 0).RequireBothSites()).Response.Result.Version
		u.RunFor(100 * time.Millisecond)
		lastID := learner.GetGroup(u.currentShard).GetLastID()
		require.Equal(t, version, base.ComputeVersion(lastID.Term, lastID.Index))

		report, err := u.promoteWithoutVoter(voter, failover.PromoteOptions{HoldWrites: true})
		require.NoError(t, err)
		require.EqualValues(t, 1, report.Removal.ProtectedShardCount)
		require.Equal(t, version, u.getVersion(0))
	})
}

func TestOrdinaryWriteBeforePinDoesNotClaimBothSites(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		u.enterConnectedAsync()
		leader := u.FindLeader(u.currentShard)
		// The secondary voter then commits both writes with one response.
		u.Network.Filter = func(frame *Frame) bool {
			return frame.Header.Kind != wire.KindShardMessages || frame.From != leader || frame.To.Spec.Site == west
		}
		ordinary := u.StartAttempt(leader, u.NewPut(u.currentShard, 0), nil)
		pinned := u.StartAttempt(leader, u.NewPut(u.currentShard, 1).RequireBothSites(), nil)
		u.WaitUntil("both responses", time.Minute, func() bool { return ordinary.Response != nil && pinned.Response != nil })
		u.Network.Filter = nil
		require.True(t, pinned.Response.BothSites)
		require.False(t, ordinary.Response.BothSites)
		u.RunOperations(time.Minute, ordinary.Operation, pinned.Operation)
	})
}

// Only the voter receives the last epoch of sync, and the learner gets its write in async. So no survivor's sync bound
// covers that write. The cut shard holds the complete snapshot back.
func TestConsistentPromotionKeepsSyncWriteWithoutItsVoter(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		layout := u.GetLayout(u.currentShard)
		voter, learner := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		u.WaitBetweenSnapshotRounds()
		u.Network.Filter = func(frame *Frame) bool {
			isDelayed := frame.From.Spec.Site == east && frame.To.Spec.Site == west && frame.To != voter
			return !isDelayed || frame.Header.Kind == wire.KindHeartbeat || frame.Header.Kind == wire.KindControl ||
				frame.To == learner && frame.Header.StateID > base.InitialStateID
		}
		write := u.runOperation(u.NewPut(u.currentShard, 0))
		require.Equal(t, base.InitialStateID, write.Response.StateID)
		u.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		u.WaitUntil("the learner to hold the write", time.Minute, func() bool {
			return learner.holdsEntry(u.currentShard, write.Attempts[len(write.Attempts)-1].Entry)
		})

		_, err := u.promoteWithoutVoter(voter, failover.PromoteOptions{HoldWrites: true})
		require.ErrorContains(t, err, "acknowledged in sync by a missing or restarted node")
	})
}
