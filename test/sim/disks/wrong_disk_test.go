package disks

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func waitForDegradedReason(c *sim.Cluster, parts ...string) {
	c.PollUntil("a degraded reason with "+strings.Join(parts, " and "), 10*time.Second, func() bool {
		return slices.ContainsFunc(c.GetSummary().GetDegradedReasons(), func(reason string) bool {
			return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(reason, part) })
		})
	})
}

func TestRolledBackVoterWaitsForOnlyOtherHolder(t *testing.T) {
	for name, isLeaderRolledBack := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			simtest.RunSchedule(t, func(c *sim.Cluster, a, _, s, _ *sim.Process) {
				victim, holder := s, a
				if isLeaderRolledBack {
					victim, holder = a, s
				}
				simtest.LoseUnwitnessedWrites(c, victim, 1)
				simtest.StartAllExcept(c, holder)
				require.False(t, c.RunUntil(20*time.Second, func() bool { return c.FindLeader(0) != nil }))
				waitForDegradedReason(c, "until "+holder.Spec.Name, "twinkv node trust-disk "+victim.Spec.Name)
			})
		})
	}
}

// A has lost a write that only the disk of S holds. No accident on S may end the wait of A for that disk.
func TestRolledBackVoterWaitsForSurveyedDisk(t *testing.T) {
	t.Run("unmounted volume", func(t *testing.T) {
		simtest.RunSchedule(t, func(c *sim.Cluster, a, _, s, _ *sim.Process) {
			simtest.LoseUnwitnessedWrites(c, a, 1)
			mount := s.UnmountDisk()
			simtest.StartAllExcept(c)
			require.False(t, c.RunUntil(10*time.Second, func() bool { return c.FindLeader(0) != nil }))
			waitForDegradedReason(c, "until "+s.Spec.Name, "twinkv node trust-disk "+a.Spec.Name)
			mount()
		})
	})
	t.Run("unconfirmed removal", func(t *testing.T) {
		simtest.RunSchedule(t, func(c *sim.Cluster, a, _, s, _ *sim.Process) {
			simtest.LoseUnwitnessedWrites(c, a, 1)
			simtest.StartAllExcept(c, s)
			c.RunFor(5 * time.Second)
			require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: s.Spec.Name}), "last copy")
		})
	})
}

// A loses all that it wrote since its first admission, so it creates its replicas a second time.
func TestRolledBackVoterWaitsAfterSecondBootstrap(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{ShardCount: 1}, func(c *sim.Cluster) {
		a, s := c.GetSiteNodes(simtest.East)[0], c.GetSiteNodes(simtest.West)[0]
		heal := c.Network.Block([]*sim.Process{a, s}, slices.Concat(c.GetSiteNodes(simtest.East)[1:], c.GetSiteNodes(simtest.West)[1:]))
		simtest.StartAllExcept(c)
		backup := a.CopyDisk()
		c.WaitUntil("the admissions", time.Minute, func() bool {
			return !slices.ContainsFunc(c.GetNodes(), func(p *sim.Process) bool { return !p.GetNode().IsServing() })
		})
		simtest.CutPowerOfAll(c.GetControllers()) // They commit no later witness.
		c.WaitUntil("A to lead", time.Minute, func() bool { return c.FindLeader(0) == a })
		b := c.GetLayout(0)[1]
		record := b.Watermark
		c.WaitUntil("B to verify its disk", time.Second, b.GetNode().IsDiskVerified)
		simtest.LoseUnwitnessedWrites(c, a, 1)
		b.Watermark = record // B only restarts, so it waits for no voter.
		a.RestoreDisk(backup)
		heal()
		simtest.StartAllExcept(c, s)
		require.False(t, c.RunUntil(10*time.Second, func() bool { return c.FindLeader(0) != nil }))
		s.Start()
		c.Converge()
	})
}

func TestWaiverEndsWaitAndIsAudited(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, _ *sim.Process) {
		simtest.CutPowerOfAll(c.Processes)
		simtest.StartAllExcept(c, s)
		waitForDegradedReason(c, "trust-disk")
		for _, p := range []*sim.Process{a, b} {
			require.Nil(t, c.FindLeader(0))
			c.RunAdmin(&twinkvv1.TrustDiskRequest{Name: p.Spec.Name, ClusterName: sim.ClusterName})
		}
		c.RunOperations(5*time.Second, c.NewPut(0, 0))
		events := c.RunAdmin(&twinkvv1.GetHistoryRequest{}).(*twinkvv1.GetHistoryResponse).Events
		require.True(t, slices.ContainsFunc(events, func(event *twinkvv1.AuditEvent) bool {
			return event.Actor == "simulation" && strings.Contains(event.Detail, "trusted the disks of "+a.Spec.Name)
		}))
	})
}

func TestOrdinaryDoubleFaultsNeedNoOperator(t *testing.T) {
	for name, injectFaults := range map[string]func(c *sim.Cluster, a, b, l *sim.Process) (heal func()){
		"restart as the link fails": func(c *sim.Cluster, a, _, _ *sim.Process) func() {
			a.Kill()
			defer a.Start()
			return c.Network.CutLink()
		},
		"reboots during a link outage": func(c *sim.Cluster, a, b, _ *sim.Process) func() {
			heal := c.Network.CutLink()
			for range 2 {
				c.RunFor(2 * time.Second)
				simtest.CutPowerOfAll([]*sim.Process{a, b})
				simtest.StartAllExcept(c)
			}
			return heal
		},
		"link outage while the node is off": func(c *sim.Cluster, a, _, _ *sim.Process) func() {
			a.CutPower()
			c.RunFor(2 * time.Second)
			defer a.Start()
			return c.Network.CutLink()
		},
		"site loses power and one node stays off": func(c *sim.Cluster, _, b, _ *sim.Process) func() {
			simtest.CutPowerOfAll(c.GetSite(simtest.East))
			simtest.StartAllExcept(c, b)
			return func() {}
		},
		"cluster loses power and the learner stays off": func(c *sim.Cluster, _, _, l *sim.Process) func() {
			simtest.CutPowerOfAll(c.Processes)
			simtest.StartAllExcept(c, l)
			return func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunSchedule(t, func(c *sim.Cluster, a, b, _, l *sim.Process) {
				heal := injectFaults(c, a, b, l)
				c.RunOperations(sim.AvailabilityTimeout, c.NewPut(0, 0))
				heal()
			})
		})
	}
}

func TestWatermarkAloneExposesRollback(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, _, s, _ *sim.Process) {
		record := a.Watermark
		simtest.LoseUnwitnessedWrites(c, a, 1)
		a.Watermark = record
		a.Start()
		a.Kill() // The evidence outlasts a process that no controller has answered.
		simtest.StartAllExcept(c, s)
		c.WaitUntil("the rebuild", 5*time.Second, func() bool { return len(a.Quarantined) == 1 })
	})
}

// The controllers restart too, so only the witnesses that they committed remain.
func TestCommittedWitnessAloneExposesRollback(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, _, _, _ *sim.Process) {
		backup := a.CopyDisk()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.RunFor(3 * time.Second)
		simtest.CutPowerOfAll(c.Processes)
		a.RestoreDisk(backup)
		c.RunFor(2 * sim.MaxRetransmissionTime)
		simtest.StartAllExcept(c, c.GetNodes()...)
		a.Start()
		c.WaitUntil("the rebuild", 5*time.Second, func() bool { return len(a.Quarantined) == 1 })
	})
}

func TestOriginalDiskIsRebuiltAfterItsCloneRan(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, _, _, _ *sim.Process) {
		returnToOriginal := a.CloneDisk()
		a.Start()
		c.WaitUntil("the admission", 5*time.Second, a.GetNode().IsServing)
		simtest.CutPowerOfAll(c.Processes)
		returnToOriginal()
		c.RunFor(2 * sim.MaxRetransmissionTime)
		simtest.StartAllExcept(c, c.GetNodes()...)
		a.Start()
		c.WaitUntil("the rebuild", 5*time.Second, func() bool { return len(a.Quarantined) == 1 })
	})
}

func TestEmptyDirectoriesDoNotDisplaceNeededDisks(t *testing.T) {
	for name, isAsync := range map[string]bool{"sync": false, "async": true} {
		t.Run(name, func(t *testing.T) {
			simtest.RunSchedule(t, func(c *sim.Cluster, a, b, _, _ *sim.Process) {
				heal := func() {}
				if isAsync {
					heal = c.Network.CutLink()
				}
				c.RunOperations(sim.AvailabilityTimeout, c.NewPut(0, 0))
				mountA, mountB := a.UnmountDisk(), b.UnmountDisk()
				heal()
				simtest.StartAllExcept(c)
				waitForDegradedReason(c, "empty data directory", a.Spec.Name, b.Spec.Name, "twinkv dr recover")
				c.RunFor(5 * time.Second)
				mountA()
				mountB()
				simtest.StartAllExcept(c)
				c.RunOperations(sim.AvailabilityTimeout, c.NewGet(0, 0))
				require.Empty(t, slices.Concat(a.Quarantined, b.Quarantined))
			})
		})
	}
}

// S stops at the same moment, so A still counts it as reachable when B's empty directory reports.
func TestEmptyDirectoryWaitsForVoterThatStoppedWithIt(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, _, b, s, _ *sim.Process) {
		s.CutPower()
		b.WipeDisk()
		b.Start()
		c.RunFor(5 * time.Second)
		require.Equal(t, base.StoreSerial(1), c.GetTopology().FindNode(b.Spec.ID).StoreSerial)
		s.Start() // Only the operator knows that the disk of B is wiped, not unmounted.
		waitForDegradedReason(c, "until "+b.Spec.Name, "twinkv node trust-disk "+s.Spec.Name)
		c.RunAdmin(&twinkvv1.TrustDiskRequest{Name: s.Spec.Name, ClusterName: sim.ClusterName})
	})
}

func TestEmptyControllersDoNotDisplaceMajority(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, _, _, _, _ *sim.Process) {
		followers := slices.DeleteFunc(slices.Clone(c.GetControllers()[:sim.ControllerCount]), func(p *sim.Process) bool {
			return p == c.GetControllerLeader()
		})
		mountFirst, mountSecond := followers[0].UnmountDisk(), followers[1].UnmountDisk()
		simtest.StartAllExcept(c)
		c.RunFor(3 * time.Second)
		mountFirst()
		mountSecond()
		simtest.StartAllExcept(c)
		c.RunFor(5 * time.Second)
		for _, p := range followers {
			require.Equal(t, base.StoreSerial(1), c.GetTopology().FindNode(p.Spec.ID).StoreSerial)
		}
	})
}

// A wrong waiver loses a write that S knows to be committed.
func TestReplicaPreservesCommittedEntryThatLeaderLacks(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		a, s := layout[0], layout[2]
		simtest.LoseUnwitnessedWrites(c, a, 50) // A checkpoint saves the commit index.
		lost := s.InspectDisk().RecoverGroup(0)
		require.Greater(t, lost.GetCommitIndex(), a.InspectDisk().RecoverGroup(0).GetLastID().Index)
		clear(c.Commits) // The operator has taken responsibility for the loss.
		simtest.StartAllExcept(c, s)
		waitForDegradedReason(c, "trust-disk")
		c.RunAdmin(&twinkvv1.TrustDiskRequest{Name: sim.SiteNames[simtest.East], ClusterName: sim.ClusterName})
		c.WaitUntil("a leader", 5*time.Second, func() bool { return c.FindLeader(0) != nil })
		c.Network.Filter = func(*sim.Frame) bool { clear(c.Commits); return true }
		c.RunFor(3 * time.Second) // L becomes the voter, so the shard keeps a majority when A is rebuilt.
		for range 2 {
			s.Kill()
			s.Start()
			c.RunFor(10 * time.Second)
			waitForDegradedReason(c, s.Spec.Name, "committed writes that the leader of shard 0 lacks")
			require.True(t, s.InspectDisk().HoldsEntry(0, lost.GetLastID()))
		}
		// Neither its removal from the shard nor a new member on the same store deletes the replica.
		for _, request := range []*twinkvv1.DrainNodeRequest{
			{Name: s.Spec.Name}, {Name: s.Spec.Name, Cancel: true}, {Name: layout[3].Spec.Name},
		} {
			c.RunAdmin(request)
			c.RunFor(30 * time.Second)
			require.Nil(t, c.FindLeader(0).GetGroup(0).GetConfig().FindMember(lost.GetID()))
			require.True(t, s.InspectDisk().HoldsEntry(0, lost.GetLastID()), "%v", request)
		}
	})
}

// The recovery of a log deletes a segment that the manifest does not list, and erases a torn batch.
func TestRefusedDiskIsNotRecovered(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, _, _ *sim.Process) {
		c.StartClients(3, time.Millisecond)
		for _, pair := range [][]*sim.Process{{a, b}, c.GetControllers()[:2]} {
			owner, other := pair[0], pair[1]
			c.RunFor(100 * time.Millisecond)
			other.Kill()
			owner.CutPower()
			require.NoError(t, disk.ReplaceFile(owner.Storage.Log, "99999999.wal", []byte("unlisted")))
			c.CheckDiskRefusal(other, owner)
		}
	})
}

// The original returns with a watermark that agrees with it, and its host does not reboot. One kind of process in the
// secondary site has seen the copy.
func TestPromotionDetectsOriginalOfClonedDisk(t *testing.T) {
	for name, listUninformed := range map[string]func(*sim.Cluster) []*sim.Process{
		"nodes": (*sim.Cluster).GetControllers, "controllers": (*sim.Cluster).GetNodes,
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunPromotionSchedule(t, func(c *sim.Cluster, _, _, s, _ *sim.Process) {
				uninformed := slices.DeleteFunc(slices.Clone(listUninformed(c)), func(p *sim.Process) bool { return p == s || p.Spec.Site == simtest.East })
				for _, p := range uninformed {
					p.Kill()
				}
				record := s.Watermark
				s.CutPower()
				original := s.CopyDisk()
				s.Start()
				c.RunOperations(time.Minute, c.NewPut(0, 1))
				c.RunFor(500 * time.Millisecond)
				evidence := c.DestroySite(simtest.East)
				s.RestoreDisk(original)
				s.Watermark = record
				c.RunFor(2 * sim.MaxRetransmissionTime)
				sim.MakeGroupStart(append(uninformed, s))()
				c.RunFor(2 * time.Second)
				report, _ := c.Promote(evidence)
				require.Equal(t, []string{s.Spec.Name}, report.RolledBackNodes)
			})
		})
	}
}

// `node trust-disk` lets a replica vote. Only a leader's commit makes its disk count for a verdict.
func TestWaiverProvesNoDiskToPromotion(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		voter := c.GetLayout(0)[topology.SlotSecondaryVoter]
		simtest.DropReplicationTo(c, voter)
		c.RunFor(time.Second)
		voter.CutPower()
		voter.Start()
		c.RunFor(time.Second)
		c.RunAdmin(&twinkvv1.TrustDiskRequest{Name: voter.Spec.Name, ClusterName: sim.ClusterName})
		c.RunFor(time.Second)
		evidence := c.DestroySite(simtest.East)
		c.Network.Filter = nil
		report, _ := c.Promote(evidence)
		require.Equal(t, []string{voter.Spec.Name}, report.RestartedNodes)
	})
}
