package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover"
)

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

// runSingleAttempt submits operation to its leader once, and returns the response.
func (c *Cluster) runSingleAttempt(operation *Operation) *Attempt {
	attempt := c.SubmitAttempt(c.FindLeader(operation.Shard), operation)
	c.WaitUntil("the response", time.Minute, func() bool { return attempt.Response != nil })
	return attempt
}

// dropReplicationTo keeps nodes up and in contact with the controller, but lets none of their replicas advance.
func (c *Cluster) dropReplicationTo(nodes ...*Process) {
	c.Network.Filter = func(frame *Frame) bool {
		return !slices.Contains(nodes, frame.To) || frame.IsLivenessCheck() || frame.Header.Kind == wire.KindControl
	}
}

// bothSitesRequests expose the ordinary write of key 0 in each possible way, and return the version that must survive.
var bothSitesRequests = map[string]func(u *unevenCluster, write *Operation) base.Version{
	"write": func(u *unevenCluster, _ *Operation) base.Version {
		return u.runOperation(u.NewPut(u.currentShard, 0).RequireBothSites()).Response.Result.Version
	},
	"get": func(u *unevenCluster, _ *Operation) base.Version {
		return u.runOperation(u.NewGet(u.currentShard, 0).RequireBothSites()).Response.Page.Items[0].Version
	},
	"scan": func(u *unevenCluster, _ *Operation) base.Version {
		return u.runOperation(u.NewScan(u.currentShard).RequireBothSites()).Response.Page.Items[0].Version
	},
	"deferred scan": func(u *unevenCluster, _ *Operation) (returned base.Version) {
		var deferral *command.Deferral
		request := command.Request{Shard: u.currentShard, Query: u.NewScan(u.currentShard).Query, RequireBothSites: true, AllowsDeferral: true}
		u.FindLeader(u.currentShard).submitRequest(request, func(response *command.Response) {
			require.False(u.t, response.BothSites)
			deferral, returned = response.Deferral, response.Page.Items[0].Version
		})
		u.WaitUntil("the deferral", 100*time.Millisecond, func() bool { return deferral != nil })
		u.runOperation(u.NewGet(deferral.Shard, 1).RequireBothSites())
		return returned
	},
	"failed condition": func(u *unevenCluster, write *Operation) base.Version {
		update := command.Command{Conditions: []command.Condition{{Key: u.GetKey(u.currentShard, 0)}}, Writes: write.Command.Writes}
		rejected := u.runOperation(u.NewWrite(u.currentShard, update).RequireBothSites())
		require.Equal(u.t, command.StatusConditionFailed, rejected.Response.Result.Status)
		return write.Response.Result.Version
	},
	"replayed retry": func(u *unevenCluster, write *Operation) base.Version {
		retry := u.StartAttempt(u.FindLeader(u.currentShard), write.RequireBothSites(), nil)
		u.waitForResponse(retry)
		require.True(u.t, retry.Response.Result.Replayed && retry.Response.BothSites)
		return retry.Response.Result.Version
	},
	"snapshot read": func(u *unevenCluster, _ *Operation) (returned base.Version) {
		snapshot := u.CreateSnapshot(time.Minute)
		u.PollUntil("the snapshot read", time.Minute, func() bool {
			for _, p := range u.GetLayout(u.currentShard) {
				p.submitRequest(command.Request{
					Shard: u.currentShard, RequireBothSites: true,
					Query: command.Query{Kind: command.QueryGet, Key: u.GetKey(u.currentShard, 0), Snapshot: &snapshot},
				}, func(response *command.Response) {
					for _, item := range response.Page.Items {
						returned = item.Version
					}
				})
			}
			return u.RunUntil(pollInterval, func() bool { return returned != 0 })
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
				runUnevenScenario(t, func(u *unevenCluster) {
					u.enterConnectedAsync()
					u.dropReplicationTo(u.GetSiteNodes(west)[:2]...)
					u.Schedule(2*time.Second, func() { u.Network.Filter = nil })
					u.runOperation(u.NewPut(u.cutShard, 0))
					expected := runRequest(u, u.runOperation(u.NewPut(u.currentShard, 0)))

					report, err := u.promoteWithoutVoter(u.GetSiteNodes(west)[missingIndex], failover.PromoteOptions{})
					require.NoError(t, err)
					require.True(t, report.Consistent)
					require.Equal(t, expected, u.getVersion(0))
				})
			})
		}
	}
}

func TestStaleFloorRefusesBeforeAppendAndFailuresPreventNoPromotion(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		covered := u.runOperation(u.NewPut(u.currentShard, 0).RequireBothSites()).Response.Result.Version
		u.startUnevenReplication(west)
		u.RunFor(time.Second)
		require.Equal(t, covered, u.runSingleAttempt(u.NewGet(u.currentShard, 0).RequireBothSites()).Response.Page.Items[0].Version)

		u.runOperation(u.NewPut(u.cutShard, 0))
		u.runOperation(u.NewPut(u.currentShard, 0))
		expired := u.SubmitAttempt(u.FindLeader(u.currentShard), u.NewScan(u.currentShard).RequireBothSites())
		require.Equal(t, command.CodeLeadershipLost, u.runSingleAttempt(u.NewPut(u.currentShard, 0).RequireBothSites()).Response.Code)
		require.Equal(t, command.CodeSecondaryUnavailable, expired.Response.Code)
		for _, operation := range []*Operation{u.NewPut(u.currentShard, 0), u.NewScan(u.currentShard)} {
			refused := u.runSingleAttempt(operation.RequireBothSites())
			require.Equal(t, command.CodeSecondaryUnavailable, refused.Response.Code)
			require.Zero(t, refused.Entry)
		}

		u.fencePrimary()
		report, err := u.promoteConsistently(failover.PromoteOptions{})
		require.NoError(t, err)
		require.True(t, report.Consistent)
		require.Equal(t, covered, u.getVersion(0))
	})
}

// Both sites have the ordinary write when it is acknowledged, but a consistent promotion may still remove it.
func TestOrdinaryWriteAboveFloorDoesNotClaimBothSites(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		u.enterConnectedAsync()
		leader := u.FindLeader(u.currentShard)
		// The secondary voter then commits both writes with one response.
		u.Network.Filter = func(frame *Frame) bool {
			return frame.Header.Kind != wire.KindShardMessages || frame.From != leader || frame.To.Spec.Site == west
		}
		ordinary := u.SubmitAttempt(leader, u.NewPut(u.currentShard, 0))
		required := u.SubmitAttempt(leader, u.NewPut(u.currentShard, 1).RequireBothSites())
		u.waitForResponse(ordinary)
		u.Network.Filter = nil
		require.Nil(t, required.Response)
		u.waitForResponse(required)
		require.Equal(t, []bool{false, true}, []bool{ordinary.Response.BothSites, required.Response.BothSites})
	})
}

func (u *unevenCluster) requireBothSitesWritesWithin(maxLatency time.Duration) {
	for shard := range base.ShardID(u.Options.ShardCount) {
		startedAt := u.now
		require.Equal(u.t, command.CodeOK, u.runSingleAttempt(u.NewPut(shard, 0).RequireBothSites()).Response.Code)
		require.Less(u.t, u.now-startedAt, maxLatency)
		u.RunFor(u.DrawDuration(0, time.Second))
	}
}

func TestFloorAdvancesWithoutOneSecondaryNode(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		u.requireBothSitesWritesWithin(100 * time.Millisecond)
		u.enterConnectedAsync()
		u.requireBothSitesWritesWithin(2 * time.Second)
		for _, p := range u.GetSiteNodes(west) {
			p.Kill()
			u.RunFor(3 * time.Second)
			u.requireBothSitesWritesWithin(2 * time.Second)
			p.Start()
			u.RunFor(10 * time.Second)
		}
	})
}

func TestFloorWaitsForLearnerThatIsUp(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		voter, learner := u.enterConnectedAsync()
		u.dropReplicationTo(learner)
		require.Equal(t, command.CodeLeadershipLost, u.runSingleAttempt(u.NewPut(u.currentShard, 0).RequireBothSites()).Response.Code)
		report, err := u.promoteWithoutVoter(voter, failover.PromoteOptions{})
		require.NoError(t, err)
		require.True(t, report.Consistent)
	})
}

// The learner stays up, and its complete snapshot equals the floor.
func TestFloorPassesStalledNode(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		_, learner := u.enterConnectedAsync()
		u.dropReplicationTo(learner)
		u.RunFor(timing.FloorStallTimeout + 2*timing.MaxFloorLag)
		u.requireBothSitesWritesWithin(2 * time.Second)
		expected := u.getVersion(0)
		report, err := u.promoteWithoutVoter(learner, failover.PromoteOptions{})
		require.NoError(t, err)
		require.True(t, report.Consistent)
		require.Equal(t, expected, u.getVersion(0))
	})
}

// The controller receives every report, but only one of three secondary nodes receives its proposals.
func TestFloorNeedsMajorityOfSecondaryNodes(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		u.enterConnectedAsync()
		excluded := u.GetSiteNodes(west)[:2]
		u.Network.Filter = func(frame *Frame) bool {
			return frame.Header.Kind != wire.KindControl || !slices.Contains(excluded, frame.To)
		}
		waiting := u.SubmitAttempt(u.FindLeader(u.currentShard), u.NewPut(u.currentShard, 0).RequireBothSites())
		u.RunFor(timing.MaxFloorLag)
		require.Nil(t, waiting.Response)
		excluded = excluded[:1]
		u.waitForResponse(waiting)
		require.True(t, waiting.Response.BothSites)
		u.Network.Filter = nil
	})
}

// Only the voter receives the last epoch of sync, and the learner gets its write in async. Other shards of the voter
// hold the complete snapshot back.
func TestConsistentPromotionKeepsSyncWriteWithoutItsVoter(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		layout := u.GetLayout(u.currentShard)
		voter, learner := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		u.WaitBetweenSnapshotRounds()
		u.Network.Filter = func(frame *Frame) bool {
			isDelayed := frame.From.Spec.Site == east && frame.To.Spec.Site == west && frame.To != voter
			return !isDelayed || frame.IsLivenessCheck() || frame.Header.Kind == wire.KindControl ||
				frame.To == learner && frame.Header.StateID > base.InitialStateID
		}
		write := u.runOperation(u.NewPut(u.currentShard, 0))
		require.Equal(t, base.InitialStateID, write.Response.StateID)
		u.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		u.WaitUntil("the learner to hold the write", time.Minute, func() bool {
			return learner.holdsEntry(u.currentShard, write.Attempts[len(write.Attempts)-1].Entry)
		})

		_, err := u.promoteWithoutVoter(voter, failover.PromoteOptions{HoldWrites: true})
		require.ErrorIs(t, err, failover.ErrMissingSyncWrite)
	})
}
