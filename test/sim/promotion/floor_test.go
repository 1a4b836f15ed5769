package promotion

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// promoteWithoutVoter loses the secondary voter of currentShard together with the primary site.
func promoteWithoutVoter(u *simtest.UnevenCluster, voter *sim.Process, options promotion.PromoteOptions) (*twinkvv1.PromotionReport, error) {
	voter.HoldDown()
	u.DestroySite(simtest.East)
	u.FencePrimary()
	u.Network.Filter = nil
	return u.PromoteConsistently(options)
}

// enterConnectedAsync returns in async, between two snapshots that the secondary site would complete.
func enterConnectedAsync(u *simtest.UnevenCluster) (voter, learner *sim.Process) {
	layout := u.GetLayout(u.CurrentShard)
	u.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	u.RunFor(4 * time.Second)
	u.WaitBetweenSnapshotRounds()
	return layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
}

// bothSitesRequests expose the ordinary write of key 0 in each possible way, and return the version that must survive.
var bothSitesRequests = map[string]func(u *simtest.UnevenCluster, write *sim.Operation) base.Version{
	"write": func(u *simtest.UnevenCluster, _ *sim.Operation) base.Version {
		return u.RunOperation(u.NewPut(u.CurrentShard, 0).RequireBothSites()).Response.Result.Version
	},
	"get": func(u *simtest.UnevenCluster, _ *sim.Operation) base.Version {
		return u.RunOperation(u.NewGet(u.CurrentShard, 0).RequireBothSites()).Response.Page.Items[0].Version
	},
	"scan": func(u *simtest.UnevenCluster, _ *sim.Operation) base.Version {
		return u.RunOperation(u.NewScan(u.CurrentShard).RequireBothSites()).Response.Page.Items[0].Version
	},
	"deferred scan": func(u *simtest.UnevenCluster, _ *sim.Operation) (returned base.Version) {
		var deferral *command.Deferral
		request := command.Request{Shard: u.CurrentShard, Query: u.NewScan(u.CurrentShard).Query, RequireBothSites: true, AllowsDeferral: true}
		u.FindLeader(u.CurrentShard).SubmitRequest(request, func(response *command.Response) {
			require.False(u.T, response.BothSites)
			deferral, returned = response.Deferral, response.Page.Items[0].Version
		})
		u.WaitUntil("the deferral", 100*time.Millisecond, func() bool { return deferral != nil })
		u.RunOperation(u.NewGet(deferral.Shard, 1).RequireBothSites())
		return returned
	},
	"failed condition": func(u *simtest.UnevenCluster, write *sim.Operation) base.Version {
		update := command.Command{Conditions: []command.Condition{{Key: u.GetKey(u.CurrentShard, 0)}}, Writes: write.Command.Writes}
		rejected := u.RunOperation(u.NewWrite(u.CurrentShard, update).RequireBothSites())
		require.Equal(u.T, command.StatusConditionFailed, rejected.Response.Result.Status)
		return write.Response.Result.Version
	},
	"replayed retry": func(u *simtest.UnevenCluster, write *sim.Operation) base.Version {
		retry := u.StartAttempt(u.FindLeader(u.CurrentShard), write.RequireBothSites(), nil)
		simtest.WaitForResponse(u.Cluster, retry)
		require.True(u.T, retry.Response.Result.Replayed && retry.Response.BothSites)
		return retry.Response.Result.Version
	},
	"snapshot read": func(u *simtest.UnevenCluster, _ *sim.Operation) (returned base.Version) {
		snapshot := u.CreateSnapshot(time.Minute)
		u.PollUntil("the snapshot read", time.Minute, func() bool {
			for _, p := range u.GetLayout(u.CurrentShard) {
				p.SubmitRequest(command.Request{
					Shard: u.CurrentShard, RequireBothSites: true,
					Query: command.Query{Kind: command.QueryGet, Key: u.GetKey(u.CurrentShard, 0), Snapshot: &snapshot},
				}, func(response *command.Response) {
					for _, item := range response.Page.Items {
						returned = item.Version
					}
				})
			}
			return u.RunUntil(sim.PollInterval, func() bool { return returned != 0 })
		})
		return returned
	},
}

// For two seconds, another shard keeps the write out of every complete snapshot, although its own shard replicates. The
// link fails at the instant of the response.
func TestConsistentPromotionKeepsWhatBothSitesRequestReturned(t *testing.T) {
	for name, runRequest := range bothSitesRequests {
		for missingIndex := range 3 {
			t.Run(fmt.Sprintf("%s without node %d", name, missingIndex), func(t *testing.T) {
				simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
					enterConnectedAsync(u)
					simtest.DropReplicationTo(u.Cluster, u.GetSiteNodes(simtest.West)[:2]...)
					u.Schedule(2*time.Second, func() { u.Network.Filter = nil })
					u.RunOperation(u.NewPut(u.CutShard, 0))
					expected := runRequest(u, u.RunOperation(u.NewPut(u.CurrentShard, 0)))

					report, err := promoteWithoutVoter(u, u.GetSiteNodes(simtest.West)[missingIndex], promotion.PromoteOptions{})
					require.NoError(t, err)
					require.True(t, report.Consistent)
					require.Equal(t, expected, u.GetVersion(0))
				})
			})
		}
	}
}

func TestStaleFloorRefusesBeforeAppendAndFailuresPreventNoPromotion(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		covered := u.RunOperation(u.NewPut(u.CurrentShard, 0).RequireBothSites()).Response.Result.Version
		u.StartUnevenReplication(simtest.West)
		u.RunFor(time.Second)
		require.Equal(t, covered, simtest.RunSingleAttempt(u.Cluster, u.NewGet(u.CurrentShard, 0).RequireBothSites()).Response.Page.Items[0].Version)

		u.RunOperation(u.NewPut(u.CutShard, 0))
		u.RunOperation(u.NewPut(u.CurrentShard, 0))
		expired := u.SubmitAttempt(u.FindLeader(u.CurrentShard), u.NewScan(u.CurrentShard).RequireBothSites())
		require.Equal(t, command.CodeLeadershipLost, simtest.RunSingleAttempt(u.Cluster, u.NewPut(u.CurrentShard, 0).RequireBothSites()).Response.Code)
		require.Equal(t, command.CodeSecondaryUnavailable, expired.Response.Code)
		for _, operation := range []*sim.Operation{u.NewPut(u.CurrentShard, 0), u.NewScan(u.CurrentShard)} {
			refused := simtest.RunSingleAttempt(u.Cluster, operation.RequireBothSites())
			require.Equal(t, command.CodeSecondaryUnavailable, refused.Response.Code)
			require.Zero(t, refused.Entry)
		}

		u.FencePrimary()
		report, err := u.PromoteConsistently(promotion.PromoteOptions{})
		require.NoError(t, err)
		require.True(t, report.Consistent)
		require.Equal(t, covered, u.GetVersion(0))
	})
}

// Both sites have the ordinary write when it is acknowledged, but a consistent promotion may still remove it.
func TestOrdinaryWriteAboveFloorDoesNotClaimBothSites(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		enterConnectedAsync(u)
		leader := u.FindLeader(u.CurrentShard)
		// The secondary voter then commits both writes with one response.
		u.Network.Filter = func(frame *sim.Frame) bool {
			return frame.Header.Kind != wire.KindShardMessages || frame.From != leader || frame.To.Spec.Site == simtest.West
		}
		ordinary := u.SubmitAttempt(leader, u.NewPut(u.CurrentShard, 0))
		required := u.SubmitAttempt(leader, u.NewPut(u.CurrentShard, 1).RequireBothSites())
		simtest.WaitForResponse(u.Cluster, ordinary)
		u.Network.Filter = nil
		require.Nil(t, required.Response)
		simtest.WaitForResponse(u.Cluster, required)
		require.Equal(t, []bool{false, true}, []bool{ordinary.Response.BothSites, required.Response.BothSites})
	})
}

func requireBothSitesWritesWithin(u *simtest.UnevenCluster, maxLatency time.Duration) {
	for shard := range base.ShardID(u.Options.ShardCount) {
		startedAt := u.GetTime()
		require.Equal(u.T, command.CodeOK, simtest.RunSingleAttempt(u.Cluster, u.NewPut(shard, 0).RequireBothSites()).Response.Code)
		require.Less(u.T, u.GetTime()-startedAt, maxLatency)
		u.RunFor(u.DrawDuration(0, time.Second))
	}
}

func TestFloorAdvancesWithoutOneSecondaryNode(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		requireBothSitesWritesWithin(u, 100*time.Millisecond)
		enterConnectedAsync(u)
		requireBothSitesWritesWithin(u, 2*time.Second)
		for _, p := range u.GetSiteNodes(simtest.West) {
			p.Kill()
			u.RunFor(3 * time.Second)
			requireBothSitesWritesWithin(u, 2*time.Second)
			p.Start()
			u.RunFor(10 * time.Second)
		}
	})
}

func TestFloorWaitsForLearnerThatIsUp(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		voter, learner := enterConnectedAsync(u)
		simtest.DropReplicationTo(u.Cluster, learner)
		require.Equal(t, command.CodeLeadershipLost, simtest.RunSingleAttempt(u.Cluster, u.NewPut(u.CurrentShard, 0).RequireBothSites()).Response.Code)
		report, err := promoteWithoutVoter(u, voter, promotion.PromoteOptions{})
		require.NoError(t, err)
		require.True(t, report.Consistent)
	})
}

// The learner stays up, and its complete snapshot equals the floor.
func TestFloorPassesStalledNode(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		_, learner := enterConnectedAsync(u)
		simtest.DropReplicationTo(u.Cluster, learner)
		u.RunFor(timing.FloorStallTimeout + 2*timing.MaxFloorLag)
		requireBothSitesWritesWithin(u, 2*time.Second)
		expected := u.GetVersion(0)
		report, err := promoteWithoutVoter(u, learner, promotion.PromoteOptions{})
		require.NoError(t, err)
		require.True(t, report.Consistent)
		require.Equal(t, expected, u.GetVersion(0))
	})
}

// The controller receives every report, but only one of three secondary nodes receives its proposals.
func TestFloorNeedsMajorityOfSecondaryNodes(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		enterConnectedAsync(u)
		excluded := u.GetSiteNodes(simtest.West)[:2]
		u.Network.Filter = func(frame *sim.Frame) bool {
			return frame.Header.Kind != wire.KindControl || !slices.Contains(excluded, frame.To)
		}
		waiting := u.SubmitAttempt(u.FindLeader(u.CurrentShard), u.NewPut(u.CurrentShard, 0).RequireBothSites())
		u.RunFor(timing.MaxFloorLag)
		require.Nil(t, waiting.Response)
		excluded = excluded[:1]
		simtest.WaitForResponse(u.Cluster, waiting)
		require.True(t, waiting.Response.BothSites)
		u.Network.Filter = nil
	})
}

// Only the voter receives the last epoch of sync, and the learner gets its write in async. Other shards of the voter
// hold the complete snapshot back.
func TestConsistentPromotionKeepsSyncWriteWithoutItsVoter(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		layout := u.GetLayout(u.CurrentShard)
		voter, learner := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		u.WaitBetweenSnapshotRounds()
		u.Network.Filter = func(frame *sim.Frame) bool {
			isDelayed := frame.From.Spec.Site == simtest.East && frame.To.Spec.Site == simtest.West && frame.To != voter
			return !isDelayed || frame.IsLivenessCheck() || frame.Header.Kind == wire.KindControl ||
				frame.To == learner && frame.Header.StateID > base.InitialStateID
		}
		write := u.RunOperation(u.NewPut(u.CurrentShard, 0))
		require.Equal(t, base.InitialStateID, write.Response.StateID)
		u.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		u.WaitUntil("the learner to hold the write", time.Minute, func() bool {
			return learner.HoldsEntry(u.CurrentShard, write.Attempts[len(write.Attempts)-1].Entry)
		})

		_, err := promoteWithoutVoter(u, voter, promotion.PromoteOptions{HoldWrites: true})
		require.ErrorIs(t, err, proof.ErrMissingSyncWrite)
	})
}

// A shard loses both secondary replicas, and is assigned to nodes that cannot copy it. Their reports from before that
// assignment name no missing shard, and must not count for it.
func TestEarlierReportDoesNotCoverNewlyAssignedShard(t *testing.T) {
	t.Parallel()
	settings := topology.MakeDefaultSettings()
	settings.RepairAfter = 10 * time.Second
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 5, ShardCount: 5, Settings: settings}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(3 * time.Second)
		layout := c.GetLayout(0)
		layout[topology.SlotSecondaryVoter].HoldDown()
		layout[topology.SlotLearner].HoldDown()
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.Lane != env.LaneBulk }
		lastHeld := layout[topology.SlotLeader].GetNode().GetSnapshotCatalog().GetNewest()
		for range 400 {
			c.RunFor(50 * time.Millisecond)
			claimed, _ := base.ParseSnapshot(simtest.FetchStatusThrough(layout[topology.SlotLeader]).GetSecondarySnapshot())
			require.LessOrEqual(t, claimed.Epoch, lastHeld.Epoch)
		}
		require.NotEqual(t, layout[topology.SlotLearner].Spec.ID, c.GetLayout(0)[topology.SlotLearner].Spec.ID)
	})
}

// A dead learner keeps the shard's majority in the site that a switchover has made the secondary. That majority commits
// in async, and completes the floor, without the only replica of the primary site. The switchover is still running, so the
// floor also needs most nodes of the primary site.
func TestFloorAloneDoesNotProveBothSites(t *testing.T) {
	t.Parallel()
	settings := topology.MakeDefaultSettings()
	settings.MaxWriteStall = 10 * time.Second
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 5, ShardCount: 1, Settings: settings}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		simtest.StartSwitchoverToWest(c)
		layout[topology.SlotLearner].HoldDown()
		c.RunFor(5 * time.Second)
		layout[topology.SlotSecondaryVoter].HoldDown()
		c.RunFor(2 * time.Second)

		write := simtest.RunSingleAttempt(c, c.NewPut(0, 0).RequireBothSites())
		require.Equal(t, command.CodeTimeout, write.Response.Code)
		require.GreaterOrEqual(t, write.Process.GetGroup(0).GetCommitIndex(), write.Entry.Index)

		snapshot := c.CreateSnapshot(time.Minute)
		c.RunFor(3 * time.Second)
		var code command.Code
		query := command.Query{Kind: command.QueryGet, Key: c.GetKey(0, 0), Snapshot: &snapshot}
		write.Process.SubmitRequest(command.Request{RequireBothSites: true, Query: query}, func(response *command.Response) { code = response.Code })
		c.RunFor(time.Second)
		require.Equal(t, command.CodeSnapshotUnavailable, code)
	})
}

// The old disks hold a write, but not the floor under which a read has returned it.
func TestConsistentPromotionRefusesDisksThatForgotFloor(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		enterConnectedAsync(u)
		u.RunOperation(u.NewPut(u.CurrentShard, 0))
		u.RunFor(100 * time.Millisecond)
		var backups []sim.Backup
		for _, p := range u.GetSite(simtest.West) {
			backups = append(backups, p.CopyDisk())
		}
		u.RunOperation(u.NewGet(u.CurrentShard, 0).RequireBothSites())
		u.DestroySite(simtest.East)
		u.DestroySite(simtest.West)
		u.RunFor(2 * sim.MaxRetransmissionTime)
		for index, p := range u.GetSite(simtest.West) {
			p.RestoreDisk(backups[index])
		}
		u.RestoreSite(simtest.West)
		u.FencePrimary()
		_, err := u.PromoteConsistently(promotion.PromoteOptions{})
		require.ErrorIs(t, err, proof.ErrBelowFloor)
		require.ErrorContains(t, err, "most disks are missing or may be old copies")
	})
}

// The shard continues from a learner that stopped before the last sync write.
func TestContinuedShardNamesMissingMembers(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		simtest.Release(learner)
		c.RunResumers(10*time.Second, nil)
		require.NoError(t, simtest.ReadmitNode(c, learner))
		c.RunResumers(5*time.Second, nil)
		require.Equal(t, []string{voter.Spec.Name}, sim.FindAffectedShard(c.ReadPlan().Report.Shards, 0).MissingMembers)
	}, 1)
}
