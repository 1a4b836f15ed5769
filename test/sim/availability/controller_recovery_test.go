package availability

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

var recoverControllersRequest = &twinkvv1.RecoverControllersRequest{ClusterName: sim.ClusterName}

func runControllerTest(t *testing.T, script func(c *sim.Cluster, east []*sim.Process)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 4}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.RunPuts(c, 1)
		script(c, simtest.ListSiteControllers(c, simtest.East))
	})
}

// wipeControllers restarts controllers with empty disks, and waits until the nodes have noticed.
func wipeControllers(c *sim.Cluster, controllers ...*sim.Process) {
	for _, p := range controllers {
		p.WipeDisk()
		p.Start()
	}
	c.RunFor(3 * time.Second)
}

// recoverControllers sends the request once, through the last running node of site.
func recoverControllers(c *sim.Cluster, site base.SiteID) (*twinkvv1.OperationResponse, error) {
	nodes := slices.DeleteFunc(c.GetSiteNodes(site), func(p *sim.Process) bool { return !p.IsRunning() })
	response, err := nodes[len(nodes)-1].CallAdmin(recoverControllersRequest)
	result, _ := response.(*twinkvv1.OperationResponse)
	return result, err
}

func requireRecovery(t *testing.T, c *sim.Cluster, site base.SiteID) (detail string) {
	response, err := recoverControllers(c, site)
	require.NoError(t, err)
	require.True(t, response.Changed, response.Detail)
	return response.Detail
}

func fetchStatus(c *sim.Cluster) *twinkvv1.Status {
	return c.RunAdmin(&twinkvv1.GetStatusRequest{}).(*twinkvv1.Status)
}

// putOnEveryLeader fails unless the first attempt of a write succeeds in each shard.
func putOnEveryLeader(t *testing.T, c *sim.Cluster) {
	for shard := range base.ShardID(c.Options.ShardCount) {
		attempt := c.SubmitAttempt(c.FindLeader(shard), c.NewPut(shard, 0))
		simtest.WaitForResponse(c, attempt)
		require.Equal(t, command.CodeOK, attempt.Response.Code, "shard=%d", shard)
	}
}

func TestControllersAreRecoveredWhileWritesContinue(t *testing.T) {
	for _, lostIndexes := range [][]int{{0, 1}, {1, 2}, {0, 1, 2}, {0, 1, 2, 3, 4, 5}} {
		t.Run(fmt.Sprint(lostIndexes), func(t *testing.T) {
			runControllerTest(t, func(c *sim.Cluster, east []*sim.Process) {
				c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{AsyncAfterMs: 3500}})
				c.RunFor(time.Second)
				controllers := append(east, simtest.ListSiteControllers(c, simtest.West)...)
				var lost []*sim.Process
				for _, index := range lostIndexes {
					lost = append(lost, controllers[index])
				}
				wipeControllers(c, lost...)
				require.Contains(t, simtest.FetchStatusThrough(c.GetSiteNodes(simtest.East)[0]).Advice,
					"`twinkv dr recover-controllers --confirm-controllers-lost "+sim.ClusterName+"`")
				var response *twinkvv1.OperationResponse
				c.GetSiteNodes(simtest.East)[0].SubmitAdmin(recoverControllersRequest, func(result proto.Message, err error) {
					require.NoError(t, err)
					response = result.(*twinkvv1.OperationResponse)
				})
				for response == nil {
					putOnEveryLeader(t, c)
				}
				require.True(t, response.Changed)
				c.PollUntil("every controller to be up", time.Minute, func() bool { return !fetchStatus(c).Degraded })
				status := fetchStatus(c)
				require.EqualValues(t, base.InitialStateID, status.StateId)
				require.EqualValues(t, 3500, status.Settings.AsyncAfterMs)
				events := c.RunAdmin(&twinkvv1.GetHistoryRequest{}).(*twinkvv1.GetHistoryResponse).Events
				require.Equal(t, len(lost) < len(controllers), events[0].Detail == "the cluster was created")

				heal := simtest.CutLinkUntilAsync(c)
				simtest.RunPuts(c, 1)
				heal()
				c.Converge()
				report, lostWrites := c.Promote(c.DestroySite(simtest.East))
				simtest.RequireVerdict(t, report)
				require.Empty(t, lostWrites)
			})
		})
	}
}

// runUpgradeTest starts script once every process has the new binary, before the finalization.
func runUpgradeTest(t *testing.T, earlier version.Version, script func(c *sim.Cluster, east []*sim.Process)) {
	t.Parallel()
	options := sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 4, Versions: version.Range{Min: version.V4, Max: earlier}}
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.RunPuts(c, 1)
		for _, p := range slices.Concat(c.GetNodes(), c.GetControllers()) {
			restartWithVersions(c, p, version.Range{})
		}
		script(c, simtest.ListSiteControllers(c, simtest.East))
	})
}

func restartWithVersions(c *sim.Cluster, p *sim.Process, versions version.Range) {
	p.Kill()
	p.Versions = versions
	p.Start()
	c.RunFor(3 * time.Second)
	c.WaitUntilSettled()
}

func TestControllersAreRecoveredBeforeFinalization(t *testing.T) {
	for _, earlier := range []version.Version{version.V4, version.V5} {
		for _, lostCount := range []int{2, 3} {
			t.Run(fmt.Sprintf("version=%d,lost_count=%d", earlier, lostCount), func(t *testing.T) {
				runUpgradeTest(t, earlier, func(c *sim.Cluster, east []*sim.Process) {
					wipeControllers(c, east[:lostCount]...)
					requireRecovery(t, c, simtest.East)
					require.EqualValues(t, version.V5, fetchStatus(c).ClusterVersion)
					heal := simtest.CutLinkUntilAsync(c)
					simtest.RunPuts(c, 1)
					heal()
					c.Converge()
					c.RunAdmin(&twinkvv1.FinalizeUpgradeRequest{})
					report, lostWrites := c.Promote(c.DestroySite(simtest.East))
					simtest.RequireVerdict(t, report)
					require.Empty(t, lostWrites)
				})
			})
		}
	}
}

func TestControllerRecoveryAtVersion4NamesWhatItNeeds(t *testing.T) {
	runUpgradeTest(t, version.V4, func(c *sim.Cluster, east []*sim.Process) {
		earlierNode, west := c.GetSiteNodes(simtest.West)[0], simtest.ListSiteControllers(c, simtest.West)
		restartWithVersions(c, earlierNode, version.Range{Min: version.V4, Max: version.V4})
		west[0].Kill()
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{AsyncAfterMs: 3500}})
		c.RunFor(time.Second)
		wipeControllers(c, east...)
		_, err := recoverControllers(c, simtest.East)
		require.ErrorContains(t, err, "the binary of "+earlierNode.Spec.Name)
		earlierNode.Kill()
		earlierNode.Versions = version.Range{}
		west[1].Pause()
		west[2].Pause()
		west[0].Start()
		c.RunFor(3 * time.Second)
		_, err = recoverControllers(c, simtest.East)
		require.ErrorContains(t, err, "no controller that answers has the current one")
		west[1].Resume()
		west[2].Resume()
		requireRecovery(t, c, simtest.East)
		require.EqualValues(t, 3500, fetchStatus(c).Settings.AsyncAfterMs)
		earlierNode.Start()
		c.Converge()
	})
}

func TestControllersAreRecoveredBehindCutLink(t *testing.T) {
	runControllerTest(t, func(c *sim.Cluster, east []*sim.Process) {
		wipeControllers(c, east...)
		heal := c.Network.CutLink()
		c.RunFor(5 * time.Second)
		require.Contains(t, requireRecovery(t, c, simtest.East), c.GetSiteNodes(simtest.West)[0].Spec.Name)
		simtest.RunPuts(c, 1)
		require.EqualValues(t, 2, c.GetStateID())
		wipeControllers(c, east[1:]...)
		requireRecovery(t, c, simtest.East)
		restarted := c.GetSiteNodes(simtest.East)[0]
		restarted.Kill()
		restarted.Start()
		c.PollUntil("the admission", 5*time.Second, restarted.GetNode().IsServing)
		heal()
		c.Converge()
		c.PollUntil("the learners to join", time.Minute, func() bool { return !fetchStatus(c).Degraded })
	})
}

func TestControllersAreRecoveredAfterPowerLossOfAllNodes(t *testing.T) {
	runControllerTest(t, func(c *sim.Cluster, _ []*sim.Process) {
		c.RunFor(3 * time.Second)
		simtest.CutPowerOfAll(c.GetNodes())
		for _, p := range c.GetNodes() {
			p.Start()
		}
		wipeControllers(c, c.GetControllers()...)
		requireRecovery(t, c, simtest.East)
		c.Converge()
	})
}

// The lost controllers have started async for two nodes alone, which acknowledge writes in it. A lease of the sync state
// would prove that no such write exists.
func TestRecoveredControllersGrantNoLeaseBeforeUnseenAsyncState(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 5, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout, east := c.GetLayout(0), simtest.ListSiteControllers(c, simtest.East)
		witnesses := slices.Concat(layout[:topology.SlotSecondaryVoter], east)
		heal := c.Network.Block(witnesses, c.SelectProcesses(func(p *sim.Process) bool { return !slices.Contains(witnesses, p) }))
		simtest.WaitForState(c, 2)
		attempt := c.SubmitAttempt(layout[0], c.NewPut(0, 0))
		simtest.WaitForResponse(c, attempt)
		require.EqualValues(t, 2, attempt.Response.StateID)
		simtest.HoldDownNodes(layout[:topology.SlotSecondaryVoter]...)
		wipeControllers(c, east...)
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.Header.StateID < 2 || frame.From.IsRunning() && frame.Header.Kind == wire.KindControl
		}
		heal()
		c.RunFor(5 * time.Second)
		c.Network.Filter = nil
		c.ForgetDirectives()
		requireRecovery(t, c, simtest.East)
		for range 24 {
			if status := fetchStatus(c); !status.Stale {
				require.Greater(t, status.StateId, uint64(base.InitialStateID), "the status shows the sync state that two nodes have left")
			}
			c.RunFor(250 * time.Millisecond)
		}
		require.Greater(t, fetchStatus(c).StateId, uint64(base.InitialStateID))
		require.Greater(t, c.GetSiteNodes(simtest.West)[0].GetNode().GetIdentity().StateID, base.InitialStateID)
		for _, p := range layout[:topology.SlotSecondaryVoter] {
			simtest.Release(p)
		}
		c.Converge()
	})
}

// The earlier disks were only unmounted. When they return, they are a quorum of the earlier group.
func TestReplacedControllerGroupDoesNotReturn(t *testing.T) {
	runControllerTest(t, func(c *sim.Cluster, east []*sim.Process) {
		var backups []sim.Backup
		for _, p := range east[:2] {
			p.Kill()
			backups = append(backups, p.CopyDisk())
		}
		wipeControllers(c, east[:2]...)
		requireRecovery(t, c, simtest.East)
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		simtest.WaitForState(c, 2)
		for index, p := range east[:2] {
			p.RestoreDisk(backups[index])
			p.Start()
		}
		c.RunFor(5 * time.Second)
		require.True(t, simtest.FetchStatusThrough(c.GetSiteNodes(simtest.East)[0]).Stale)
		requireRecovery(t, c, simtest.East)
		require.EqualValues(t, 2, fetchStatus(c).StateId)
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		c.Converge()
	})
}

func TestRecoveryOfControllersIsRefused(t *testing.T) {
	for expected, prepare := range map[string]func(c *sim.Cluster, east []*sim.Process){
		"no majority of the 3 controllers": func(c *sim.Cluster, east []*sim.Process) { simtest.HoldDownNodes(east[1:]...) },
		"no controller has started":        func(c *sim.Cluster, east []*sim.Process) { simtest.HoldDownNodes(east...) },
		"do not answer": func(c *sim.Cluster, east []*sim.Process) {
			wipeControllers(c, east...)
			c.Network.CutLink()
			simtest.HoldDownNodes(c.GetSiteNodes(simtest.East)[:3]...)
		},
		"is fenced": func(c *sim.Cluster, east []*sim.Process) {
			wipeControllers(c, east...)
			heal := c.Network.CutLink()
			_, err := promotion.FencePrimary(c.NewCoordinator(nil), promotion.FenceOptions{ClusterName: sim.ClusterName})
			c.Logf("fence: %v", err)
			heal()
		},
	} {
		t.Run(expected, func(t *testing.T) {
			runControllerTest(t, func(c *sim.Cluster, east []*sim.Process) {
				prepare(c, east)
				c.RunFor(3 * time.Second)
				electionCount := c.Counts["controller election"]
				_, err := recoverControllers(c, simtest.East)
				require.ErrorContains(t, err, expected)
				require.Zero(t, c.Counts["controller election"]-electionCount)
			})
		})
	}
}

func TestRecoveryChangesNothingWhileControllersHaveQuorum(t *testing.T) {
	runControllerTest(t, func(c *sim.Cluster, east []*sim.Process) {
		east[0].WipeDisk()
		east[0].Start()
		response, err := recoverControllers(c, simtest.East)
		require.NoError(t, err)
		require.False(t, response.Changed)
		_, err = c.GetNodes()[0].CallAdmin(&twinkvv1.RecoverControllersRequest{ClusterName: "other"})
		require.ErrorContains(t, err, "this cluster is")
	})
}

// forceShardBehindCutLink runs `dr recover`, of which the secondary site learns nothing.
func forceShardBehindCutLink(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) (heal func()) {
	heal = simtest.CutLinkUntilAsync(c)
	deadNodes := simtest.HoldDownNodes(layout[topology.SlotPrimaryVoter], simtest.WaitForThirdVoter(c))
	c.RunFor(5 * time.Second)
	simtest.RecoverShards(c, t, deadNodes)
	return heal
}

func hasOpenRecovery(c *sim.Cluster) bool {
	return slices.ContainsFunc(losses.ListOpen(fetchStatus(c)), func(missing *twinkvv1.MissingWrites) bool { return missing.Cause == "recover" })
}

func TestRecoveredControllersKnowForcedRecovery(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		heal := forceShardBehindCutLink(t, c, layout)
		forced := c.GetTopology().ForcedRecoveries
		require.Equal(t, []uint8{1}, forced)
		wipeControllers(c, simtest.ListSiteControllers(c, simtest.East)...)
		heal()
		requireRecovery(t, c, simtest.East)
		c.RunFor(time.Second)
		require.True(t, hasOpenRecovery(c))
		require.Equal(t, forced, c.GetTopology().ForcedRecoveries)
	})
}

func TestPromotedSiteLearnsForcedRecoveryFromReturningNodes(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		heal := forceShardBehindCutLink(t, c, layout)
		evidence := c.DestroySite(simtest.East)
		for _, p := range simtest.ListSiteControllers(c, simtest.East) {
			p.WipeDisk()
		}
		c.RunFor(10 * time.Second)
		c.Promote(evidence)
		heal()
		require.False(t, hasOpenRecovery(c))
		c.Rejoin(simtest.East)
		require.True(t, hasOpenRecovery(c))
	})
}

// Each seed loses the quorum three times, at a random moment of a mode switch, and with random nodes down.
func TestRandomControllerRecoveries(t *testing.T) {
	simtest.RunSeeds(t, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.StartClients(4, 50*time.Millisecond)
		for range 3 {
			heal := func() {}
			if c.DrawChance(0.5) {
				heal = c.Network.CutLink()
			}
			c.RunFor(c.DrawDuration(0, 8*time.Second))
			if c.DrawChance(0.5) {
				heal()
				heal = func() {}
				c.RunFor(c.DrawDuration(0, 15*time.Second))
			}
			east, stopped := simtest.ListSiteControllers(c, simtest.East), sim.DrawItem(c, c.GetNodes())
			survivors := c.DrawSubset()
			survivor := sim.DrawItem(c, append(east, nil))
			if c.DrawChance(0.5) {
				stopped.Kill()
			}
			wipeControllers(c, slices.DeleteFunc(slices.Clone(c.GetControllers()), func(p *sim.Process) bool {
				return p == survivor || p.Spec.Site == simtest.West && slices.Contains(survivors, p)
			})...)
			c.PollUntil("the recovery", time.Minute, func() bool {
				_, err := recoverControllers(c, simtest.East)
				return err == nil
			})
			c.RunFor(c.DrawDuration(0, 8*time.Second))
			stopped.Start()
			heal()
			c.RunFor(c.DrawDuration(0, 15*time.Second))
		}
		c.Converge()
	})
}

// The verdict and the plan come back from the promoted disks, so the export still precedes the rejoin.
func TestControllersOfPromotedSiteAreRecovered(t *testing.T) {
	runControllerTest(t, func(c *sim.Cluster, _ []*sim.Process) {
		heal := simtest.LoseWriteBehindCutLink(c)
		_, lost := c.Promote(c.DestroySite(simtest.East))
		require.NotEmpty(t, lost)
		heal()
		c.RunFor(sim.RecordDelay)
		before := fetchStatus(c)
		wipeControllers(c, simtest.ListSiteControllers(c, simtest.West)...)
		requireRecovery(t, c, simtest.West)
		after := fetchStatus(c)
		require.True(t, after.AwaitingRejoin)
		require.Equal(t, before.Promotion.String(), after.Promotion.String())
		require.Equal(t, fmt.Sprint(before.MissingWrites), fmt.Sprint(after.MissingWrites))
		c.RunFor(sim.RecordDelay)
		stored := c.RunAdmin(&controlpb.PromotionRecord{IsPlanRequested: true}).(*controlpb.PromotionRecord)
		require.False(t, stored.IsPlanMissing)
		c.Rejoin(simtest.East)
		c.WaitUntilSettled()
		require.NotEmpty(t, losses.ListOpen(fetchStatus(c)))
	})
}

// The controllers are lost at a random moment of other faults, and the operator repeats the command whenever no leader answers.
func TestRandomFaultsWithLostControllers(t *testing.T) {
	simtest.RunSeeds(t, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.StartClients(3, 200*time.Millisecond)
		c.StartBank()
		c.Schedule(c.DrawDuration(0, 15*time.Second), func() {
			survivor := sim.DrawItem(c, append(c.GetControllers(), nil))
			for _, p := range c.GetControllers() {
				if p != survivor {
					p.WipeDisk()
					p.Start()
				}
			}
			c.ForgetUnusedState()
		})
		var repeatRequest func()
		repeatRequest = func() {
			c.SubmitRequest(recoverControllersRequest)
			c.Schedule(c.DrawDuration(time.Second, 8*time.Second), repeatRequest)
		}
		repeatRequest()
		c.InjectRandomFaults(25 * time.Second)
		c.RunFor(15 * time.Second)
		c.ConfirmNoPromotion()
		c.ConvergeWithSalvage()
	})
}

func TestControllersAreRecoveredOnOtherMachines(t *testing.T) {
	runControllerTest(t, func(c *sim.Cluster, east []*sim.Process) {
		for _, p := range east {
			p.ChangeAddresses()
		}
		wipeControllers(c, east...)
		requireRecovery(t, c, simtest.East)
		c.PollUntil("every controller to be up", time.Minute, func() bool { return !fetchStatus(c).Degraded })
	})
}

// The copies are a quorum, but elect no leader, because the nodes know a later state. Their logs end with entries that are not applied.
func TestControllersAreRecoveredFromOldCopies(t *testing.T) {
	runControllerTest(t, func(c *sim.Cluster, east []*sim.Process) {
		c.RunFor(3 * time.Second)
		var backups []sim.Backup
		for _, p := range east {
			backups = append(backups, p.CopyDisk())
		}
		heal := simtest.CutLinkUntilAsync(c)
		c.RunFor(time.Second)
		for index, p := range east {
			p.RestoreDisk(backups[index])
		}
		c.RunFor(3 * time.Second)
		for _, p := range east {
			p.Start()
		}
		c.RunFor(3 * time.Second)
		requireRecovery(t, c, simtest.East)
		require.EqualValues(t, 2, simtest.FetchStatusThrough(c.GetSiteNodes(simtest.East)[0]).StateId)
		heal()
		c.Converge()
	})
}
