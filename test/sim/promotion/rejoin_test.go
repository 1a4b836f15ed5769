package promotion

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// Each node of the rejoining site fails in turn, as soon as it is admitted and before the last one starts.
func TestRejoinFinishesWithoutOneNode(t *testing.T) {
	for victimIndex := range 3 {
		t.Run(fmt.Sprint(victimIndex), func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 4, ShardCount: 4}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.Promote(c.DestroySite(simtest.East))
				c.AllowsRebuilds = true
				c.RunAdmin(&twinkvv1.RejoinRequest{})
				for index, p := range c.GetSiteNodes(simtest.East) {
					p.IsHeldDown = false
					p.Start()
					c.WaitUntil("the admission", time.Minute, func() bool {
						return p.IsRunning() && p.GetNode().GetIdentity().Generation == 2 || p.InspectDisk().Identity.Generation == 2
					})
					if index == victimIndex {
						p.HoldDown()
					}
					c.RunFor(time.Second)
				}
				c.PollUntil("sync", 3*time.Minute, func() bool { return c.GetSummary().GetMode() == "sync" })
				c.RestoreSite(simtest.East)
				c.Converge()
			})
		})
	}
}

// Only the old primary's disks can disprove the operator's statement that a rebooted node's disk is intact.
func TestRejoinAfterAttestedDisksNeedsExport(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, _, _, s, _ *sim.Process) {
		simtest.LoseUnwitnessedWrites(c, s, 50)
		c.DestroySite(simtest.East)
		c.RestoreSite(simtest.West)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), c.MakeClientEvidence())
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{ConfirmDisksIntact: true})
		require.NoError(t, err)
		simtest.RequireVerdict(t, report)
		c.RestoreSite(simtest.East)
		c.RunFor(sim.RecordDelay)
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.RejoinRequest{}), "twinkv dr reconcile")
		c.ExportDroppedWrites()
		report = c.ReadPlan().Report
		simtest.RequireVerdict(t, report, 1)
		require.Len(t, c.CheckPromotion(report), 50)
	})
}

// Only the new controller has learned of its own addition, so it has the longest audit log and the promotion omits it.
func TestPromotionOmitsNewController(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		heal := c.Network.Block(c.GetSite(simtest.East), c.GetSite(simtest.West))
		added := c.AddProcess(topology.RoleController, simtest.West)
		request := &twinkvv1.AddNodeRequest{Node: controlpb.EncodeSpec(&added.Spec)}
		require.NoError(t, c.TryAdmin(request))
		for _, p := range c.GetSite(simtest.West) { // They read the new cluster file.
			p.Kill()
			p.Start()
		}
		c.RunFor(2 * time.Second)
		c.Promote(c.DestroySite(simtest.East))
		require.NoError(t, c.TryAdmin(request))
		heal()
	})
}

// Without compression, the Raft messages of a rejoin have about 1,100 bytes for each shard.
func TestRejoinSendsFewRaftBytesPerShard(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 256}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.Promote(c.DestroySite(simtest.East))
		linkSize := 0
		c.Network.Filter = func(frame *sim.Frame) bool {
			if frame.Header.Kind == wire.KindShardMessages && frame.From.Spec.Site != frame.To.Spec.Site {
				linkSize += len(frame.Data)
			}
			return true
		}
		c.Rejoin(simtest.East)
		c.WaitUntilSettled()
		t.Logf("bytes per shard: %d", linkSize/c.Options.ShardCount)
		require.Less(t, linkSize/c.Options.ShardCount, 450)
		c.CheckReplicas()
	})
}

// measureRejoin returns the catch-up bytes that cross the link in both directions. It calls onFrame with each frame.
func measureRejoin(c *sim.Cluster, site base.SiteID, onFrame func(*sim.Frame)) (linkSize int) {
	return measureFilteredRejoin(c, site, func(frame *sim.Frame) bool {
		onFrame(frame)
		return true
	})
}

func measureFilteredRejoin(c *sim.Cluster, site base.SiteID, isDelivered func(*sim.Frame) bool) (linkSize int) {
	c.Network.Filter = func(frame *sim.Frame) bool {
		if frame.Header.Kind == wire.KindCatchUp && frame.From.Spec.Site != frame.To.Spec.Site {
			linkSize += wire.HeaderSize + len(frame.Payload)
			return isDelivered(frame)
		}
		return true
	}
	c.Rejoin(site)
	c.WaitUntilSettled()
	c.Network.Filter = nil
	c.StopClients()
	c.CheckReplicas()
	return linkSize
}

func runWithBulkKeys(t *testing.T, shardCount int, scenario func(*sim.Cluster)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 4, ShardCount: shardCount, CheckpointSize: 256 << 10}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.WriteBulkKeys(c, 0, simtest.BulkKeyCount, simtest.BulkValueSize)
		scenario(c)
	})
}

func TestRejoinTransfersOnlyChangesAfterEachPromotion(t *testing.T) {
	runWithBulkKeys(t, 3, func(c *sim.Cluster) {
		for index, primary := range []base.SiteID{simtest.East, simtest.West, simtest.East} {
			changedSize := simtest.DivergeSites(c, primary, 10*index)
			linkSize := measureRejoin(c, primary, func(*sim.Frame) {})
			t.Logf("linkSize=%d changedSize=%d", linkSize, changedSize)
			require.Less(t, linkSize, changedSize*13/10)
		}
	})
}

// The promoted site's layouts are irregular, so only the promotion's plan says which nodes of the old site hold a shard.
func TestRejoinIsIncrementalAfterNodeMissedPromotion(t *testing.T) {
	runWithBulkKeys(t, 2, func(c *sim.Cluster) {
		c.GetLayout(0)[topology.SlotLearner].HoldDown()
		changedSize := simtest.DivergeSites(c, simtest.East, 0)
		c.AllowsRebuilds = true
		linkSize := measureRejoin(c, simtest.East, func(*sim.Frame) { c.Schedule(0, func() { c.RestoreSite(simtest.West) }) })
		require.Less(t, linkSize, changedSize*13/10)
	})
}

// The sender or the receiver of one catch-up frame loses power.
func TestIncrementalRejoinSurvivesCrashAtEveryFrame(t *testing.T) {
	const frameCount = 12
	for index := range 2 * frameCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runWithBulkKeys(t, 1, func(c *sim.Cluster) {
				simtest.DivergeSites(c, simtest.East, 0)
				remainingCount := index / 2
				linkSize := measureRejoin(c, simtest.East, func(frame *sim.Frame) {
					if remainingCount--; remainingCount == -1 {
						victim := []*sim.Process{frame.From, frame.To}[index%2]
						c.Schedule(0, victim.CutPower)
						c.Schedule(200*time.Millisecond, victim.Start)
					}
				})
				require.Negative(t, remainingCount, "the rejoin had fewer frames")
				require.Less(t, linkSize, simtest.BulkShardSize/5)
			})
		})
	}
}

// Lost frames end sessions, so exchanges restart on snapshots that the clients have changed meanwhile.
func TestIncrementalRejoinUnderLoadAndFrameLoss(t *testing.T) {
	runWithBulkKeys(t, 3, func(c *sim.Cluster) {
		simtest.DivergeSites(c, simtest.East, 0)
		bulkCount := len(c.Operations)
		c.StartClients(4, 10*time.Millisecond)
		c.Network.LossRate = 0.02
		c.Schedule(20*time.Second, func() { c.Network.LossRate = 0 })
		require.Less(t, measureRejoin(c, simtest.East, func(*sim.Frame) {}), simtest.BulkShardSize)
		c.ResolveOperations()
		c.CheckHistory(c.Operations[bulkCount:]) // The model has only the clients' keys.
	})
}

func TestRejoinFromRolledBackDisksTransfersWhatTheyLack(t *testing.T) {
	runWithBulkKeys(t, 1, func(c *sim.Cluster) {
		nodes := c.GetSiteNodes(simtest.East)
		var backups []sim.Backup
		for _, p := range nodes {
			backups = append(backups, p.CopyDisk())
		}
		const lateCount = 20
		simtest.WriteBulkKeys(c, 200, lateCount, simtest.BulkValueSize)
		// The disks lack the value and the undo record of each late update.
		changedSize := simtest.DivergeSites(c, simtest.East, 0) + 2*lateCount*simtest.BulkValueSize
		for index, p := range nodes {
			p.RestoreDisk(backups[index])
		}
		require.Less(t, measureRejoin(c, simtest.East, func(*sim.Frame) {}), changedSize*13/10)
	})
}

func TestRejoinCopiesOnlyShardsWithoutBasis(t *testing.T) {
	runWithBulkKeys(t, 2, func(c *sim.Cluster) {
		wiped, kept := c.GetLayout(0), c.GetLayout(1)
		changedSize := simtest.DivergeSites(c, simtest.East, 0)
		for _, p := range wiped[:2] {
			require.False(t, slices.Contains(kept[:], p))
			p.WipeDisk()
		}
		linkSize := measureRejoin(c, simtest.East, func(*sim.Frame) {})
		require.Greater(t, linkSize, simtest.BulkShardSize)
		require.Less(t, linkSize, (simtest.BulkShardSize+changedSize)*11/10)
	})
}

// runOnSlowLink runs scenario on a link on which every answer with data is sent in fragments.
func runOnSlowLink(t *testing.T, shardCount, keyCount int, scenario func(c *sim.Cluster, changedSize int)) {
	t.Parallel()
	settings := topology.MakeDefaultSettings()
	settings.LinkBitsPerSecond, settings.RecoverAfter = 4_000_000, 2*time.Second
	options := sim.Options{Seed: 1, NodeCount: 2, ShardCount: shardCount, Settings: settings, CheckpointSize: 1 << 20}
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.WriteBulkKeys(c, 0, keyCount, simtest.BulkValueSize)
		changedSize := simtest.DivergeSites(c, simtest.East, 0)
		c.Network.LinkBytesPerSecond = int(settings.LinkBitsPerSecond / 8)
		scenario(c, changedSize)
	})
}

// Each source has more shards than it serves at once.
func TestIncrementalRejoinCrossesSlowLinkOnce(t *testing.T) {
	runOnSlowLink(t, 48, 20, func(c *sim.Cluster, changedSize int) {
		require.Less(t, measureRejoin(c, simtest.East, func(*sim.Frame) {}), changedSize*115/100, "no learner may cross the link")
	})
}

func TestIncrementalRejoinResumesAfterLostFragments(t *testing.T) {
	runOnSlowLink(t, 1, simtest.BulkKeyCount, func(c *sim.Cluster, changedSize int) {
		frameCount := 0
		linkSize := measureFilteredRejoin(c, simtest.East, func(*sim.Frame) bool {
			frameCount++
			return frameCount%7 != 0
		})
		require.Less(t, linkSize, 2*changedSize)
	})
}

func TestHistoryTellsKeptDisksFromNewOnes(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		c.Promote(c.DestroySite(simtest.East))
		wiped := c.GetSiteNodes(simtest.East)[0]
		wiped.WipeDisk()
		c.Rejoin(simtest.East)
		details := map[string]string{}
		for _, event := range c.RunAdmin(&twinkvv1.GetHistoryRequest{}).(*twinkvv1.GetHistoryResponse).Events {
			if event.Action == twinkvv1.AuditAction_AUDIT_ACTION_NEW_STORE {
				details[event.Subject] = event.Detail
			}
		}
		for _, p := range c.GetSite(simtest.East) {
			expected := "on its earlier disk"
			if p == wiped {
				expected = "with a new disk"
			}
			require.Contains(t, details[p.Spec.Name], expected)
		}
	})
}
