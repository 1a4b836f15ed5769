package disks

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// A leader is paused, deposed and removed. It resumes after the barrier, and still believes that it reaches its voters.
func TestRemovedLeaderAppendsNothingAfterBarrier(t *testing.T) {
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 6}, func(c *sim.Cluster) {
		s := simtest.NewPointCluster(t, c, simtest.ExposeByWrite)
		c.Network.Block([]*sim.Process{s.LeaderB}, c.Processes)
		s.LeaderB.Pause()
		s.RemoveLeaderBAndCutLink()
		s.ExposeA()
		c.RunFor(timing.BarrierReportTimeout)
		require.Equal(t, base.StateID(2), c.GetPointRecord(c.Generation).CompleteBarrierID)
		last := s.LeaderB.GetGroup(s.ShardB).GetLastID()
		s.LeaderB.Resume()
		for range 20 { // It refuses every request for the first heartbeat intervals after a pause.
			simtest.WaitForResponse(c, c.StartAttempt(s.LeaderB, c.NewPut(s.ShardB, 0), nil))
			c.RunFor(timing.HeartbeatInterval / 2)
		}
		require.Equal(t, last, s.LeaderB.GetGroup(s.ShardB).GetLastID())
	})
}

// The removed node hears no controller. The nodes that do must stop confirming its leadership.
func TestRemovedLeaderLosesItsVoters(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		c.HasChangedNodes = true
		defer simtest.BlockSpareNodes(c, layout)()
		defer c.Network.Block(layout[:1], c.GetControllers())()
		c.RunFor(2 * time.Second)
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: layout[0].Spec.Name, ConfirmDataLoss: sim.ClusterName})
		c.RunFor(timing.AppendEchoTimeout)
		require.False(t, layout[0].GetGroup(0).HasReachableQuorum())
		simtest.RunPuts(c, 1)
	})
}

// Two removed voters hear no controller, and echo each other. The former leader therefore appends after the barrier, and
// its entry reaches the former learner. A consistent promotion must not retain it. From version.V6 on, the serving lease
// prevents that append.
func TestAppendOfRemovedLeaderAfterBarrierIsNotRetained(t *testing.T) {
	t.Parallel()
	for name, maxVersion := range map[string]version.Version{"version 5": version.V5, "version 6": version.V6} {
		t.Run(name, func(t *testing.T) { checkAppendOfRemovedLeader(t, version.Range{Min: version.V4, Max: maxVersion}) })
	}
}

func checkAppendOfRemovedLeader(t *testing.T, versions version.Range) {
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 4, ShardCount: 1, Versions: versions}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.HasChangedNodes = true
		u, layout := &simtest.UnevenCluster{Cluster: c, T: t, Removals: sim.RemovalRecorder{}}, c.GetLayout(0)
		leader, voter, learner := layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter], layout[topology.SlotLearner]
		isolated := []*sim.Process{leader, learner}
		c.Network.Filter = func(frame *sim.Frame) bool {
			revealsTerm := frame.From == voter && slices.Contains(isolated, frame.To) && frame.Header.Kind != wire.KindHeartbeat
			return slices.Contains(isolated, frame.From) == slices.Contains(isolated, frame.To) && !revealsTerm
		}
		for _, p := range isolated {
			p.Pause()
		}
		for _, p := range []*sim.Process{leader, learner, voter} {
			if p == voter {
				isolated = append(isolated, voter)
				voter.Pause()
			}
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: p.Spec.Name})
			c.RunFor(20 * time.Second)
		}
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: leader.Spec.Name})
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: voter.Spec.Name})
		c.RunFor(10 * time.Second)
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		c.WaitUntil("the barrier", time.Minute, func() bool { return c.GetPointRecord(c.Generation).CompleteBarrierID == 2 })
		for _, p := range isolated {
			p.Resume()
		}
		c.RunFor(300 * time.Millisecond)
		late := c.StartAttempt(leader, c.NewPut(0, 0), nil)
		c.RunFor(time.Second)
		if versions.Max >= version.V6 {
			require.Equal(t, command.CodeNotServing, late.Response.Code)
			require.Zero(t, late.Entry)
		} else {
			require.NotZero(t, late.Entry)
			require.True(t, learner.HoldsEntry(0, late.Entry))
		}

		u.FencePrimary()
		c.Network.Filter = nil
		for _, p := range c.GetSite(simtest.West) { // The promotion needs the new binary.
			p.StopGracefully()
			p.Versions = version.GetSupported()
			p.Start()
		}
		c.RunFor(time.Second)
		report, err := u.PromoteConsistently(promotion.PromoteOptions{})
		require.NoError(t, err)
		require.True(t, report.Consistent)
		require.Zero(t, u.GetVersion(0))
	})
}

// The link fails just after a leader in sync has started a step of a restore from another cluster's backup.
func TestVersionsIncreaseAfterLinkCutDuringRaise(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		leader := s.FindLeader(0)
		leader.Call(func() {
			leader.GetNode().SubmitInTerm(leader.GetNode().ComputeTermHeadroom(0).MaxReplicatedTerm,
				command.Request{Command: command.AppendRestoration(nil, nil), Responder: simtest.IgnoringResponder{}})
		})
		simtest.CutLinkUntilAsync(s.Cluster)
		droppedVersion := s.CommitTransaction(s.MakePut("lease0", 0)).Response.Result.Version
		require.Greater(t, droppedVersion, base.VersionsPerGeneration/4)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Empty(t, s.ApplyExport(file))
		s.ResumeWrites()
		require.Greater(t, s.CommitTransaction(s.MakePut("lease0", 0)).Response.Result.Version, droppedVersion)
	})
}

// S leads behind a cut link, so its round cannot finish. The next generation lacks a write that precedes the request.
func TestSnapshotRequestEndsAtFence(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, a, b, s, _ *sim.Process) {
		b.Kill()
		c.RunFor(time.Second)
		a.StopGracefully()
		c.WaitUntil("S to lead", 5*time.Second, s.GetGroup(0).HasCommittedInTerm)
		heal := c.DropCrossSiteFrames()
		c.RunFor(time.Second)
		simtest.StartAllExcept(c)
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		evidence := c.DestroySite(simtest.East)
		c.RunFor(time.Second)
		heal()

		var response *command.Response
		s.SubmitQuery(command.CoordinatorShard, command.Query{Kind: command.QueryCreateSnapshot}, func(r *command.Response) {
			response = new(*r)
		})
		require.Nil(t, response)
		report, _ := c.Promote(evidence)
		require.Equal(t, verdict.PossibleDataLoss, report.Verdict)
		c.WaitUntil("the response", time.Second, func() bool { return response != nil })
		require.Equal(t, command.CodeNotServing, response.Code)
	})
}

// The third voter has copied the data by the time that B gets a new disk. The shard must survive a second loss of B.
func TestNewDiskJoinsThirdVoterWithData(t *testing.T) {
	options := sim.Options{NodeCount: 3, Settings: topology.MakeDefaultSettings()}
	options.Settings.RepairAfter = 3 * time.Second
	simtest.RunThirdVoterTest(t, options, func(c *sim.Cluster, layout simtest.ShardLayout) {
		defer c.Network.CutLink()()
		b, host := layout[1], simtest.WaitForThirdVoter(c)
		c.PollUntil("the copy", time.Minute, func() bool { return !simtest.GetLeaderConfig(c).FindNode(host.Spec.ID).LogOnly })
		b.WipeDisk()
		b.Start()
		c.RunFor(3 * time.Second)
		// A new leader does not know for how long the shard has had a bare majority.
		leader := c.FindLeader(0)
		leader.Call(func() { require.NoError(t, leader.GetGroup(0).TransferLeadership(host.GetGroup(0).GetID())) })
		c.PollUntil("the new disk to vote", time.Minute, func() bool {
			group := b.GetGroup(0)
			return group != nil && group.CanCampaign() && !group.HasPendingConfig()
		})
		b.WipeDisk()
		b.Start()
		simtest.RunPuts(c, 1)
	})
}

// S fails before it receives the joint configuration that replaces B, which therefore cannot commit in both sites.
func TestSwapDoesNotWaitForJointConfig(t *testing.T) {
	simtest.RunGuardTest(t, simtest.ManualSettings, func(t *testing.T, c *sim.Cluster) {
		layout := c.GetLayout(0)
		a, b, s := layout[0], layout[1], layout[topology.SlotSecondaryVoter]
		b.Kill()
		c.WaitUntil("a joint configuration", time.Minute, func() bool { return a.GetGroup(0).GetConfig().IsJoint() })
		s.Kill()
		b.Start()
		c.RunOperations(3*time.Second, c.NewPut(0, 0))
		require.EqualValues(t, 1, c.GetStateID())
		simtest.StartAllExcept(c)
		c.Converge()
	})
}

// A and B are a majority, but without the disks of S and L they could commit nothing until an operator forces async.
func TestEmptyDirectoriesDoNotDisplaceLastSecondaryVoter(t *testing.T) {
	simtest.RunGuardTest(t, simtest.ManualSettings, func(t *testing.T, c *sim.Cluster) {
		layout := c.GetLayout(0)
		s, l := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		mountS, mountL := s.UnmountDisk(), l.UnmountDisk()
		simtest.StartAllExcept(c)
		c.RunFor(10 * time.Second)
		mountS()
		mountL()
		simtest.StartAllExcept(c)
		c.RunOperations(sim.AvailabilityTimeout, c.NewPut(0, 0))
		require.EqualValues(t, 1, c.GetStateID())
		c.Converge()
	})
}

func TestWipedSecondaryPairRefillsAfterForcedAsync(t *testing.T) {
	simtest.RunGuardTest(t, simtest.ManualSettings, func(t *testing.T, c *sim.Cluster) {
		layout := c.GetLayout(0)
		layout[topology.SlotSecondaryVoter].WipeDisk()
		layout[topology.SlotLearner].WipeDisk()
		simtest.StartAllExcept(c)
		simtest.RequireAsyncBlocked(c, t, "async_policy=manual")
		waitForDegradedReason(c, "empty data directory", "blocked switch to async")
		c.ScheduleRequiredAsync()
		c.Converge()
	})
}

func TestRefusedRemovalOfLastSecondaryVoterKeepsSync(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 5, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		voter := layout[topology.SlotSecondaryVoter]
		voter.Kill()
		layout[topology.SlotLearner].Kill()
		c.RunFor(30 * time.Second)
		require.Equal(t, base.InitialStateID, c.GetStateID())
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: voter.Spec.Name}), "only voter")
		c.RunFor(30 * time.Second)
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}
