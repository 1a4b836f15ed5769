package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
)

func (c *Cluster) waitForDegradedReason(parts ...string) {
	c.PollUntil("a degraded reason with "+strings.Join(parts, " and "), 10*time.Second, func() bool {
		return slices.ContainsFunc(c.GetSummary().GetDegradedReasons(), func(reason string) bool {
			return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(reason, part) })
		})
	})
}

func (c *Cluster) startAllExcept(excluded ...*Process) {
	for _, p := range c.Processes {
		if !slices.Contains(excluded, p) {
			p.Start()
		}
	}
}

func cutPowerOfAll(processes []*Process) {
	for _, p := range processes {
		p.CutPower()
	}
}

// loseUnwitnessedWrites commits writes on A and S only, stops the cluster, and rolls victim back.
func (c *Cluster) loseUnwitnessedWrites(victim *Process, writeCount int) {
	layout := c.GetLayout(0)
	for _, p := range c.Processes {
		if p != layout[0] && p != layout[2] {
			p.Pause()
		}
	}
	backup := victim.CopyDisk()
	for range writeCount {
		c.waitForResponse(c.SubmitAttempt(layout[0], c.NewPut(0, 0)))
	}
	cutPowerOfAll(c.Processes)
	victim.RestoreDisk(backup)
	c.RunFor(2 * maxRetransmissionTime)
}

func TestRolledBackVoterWaitsForOnlyOtherHolder(t *testing.T) {
	for name, isLeaderRolledBack := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, func(c *Cluster, a, _, s, _ *Process) {
				victim, holder := s, a
				if isLeaderRolledBack {
					victim, holder = a, s
				}
				c.loseUnwitnessedWrites(victim, 1)
				c.startAllExcept(holder)
				require.False(t, c.RunUntil(20*time.Second, func() bool { return c.FindLeader(0) != nil }))
				c.waitForDegradedReason("until "+holder.Spec.Name, "twinkv node trust-disk "+victim.Spec.Name)
			})
		})
	}
}

// A has lost a write that only the disk of S holds. No accident on S may end the wait of A for that disk.
func TestRolledBackVoterWaitsForSurveyedDisk(t *testing.T) {
	t.Run("unmounted volume", func(t *testing.T) {
		runSchedule(t, func(c *Cluster, a, _, s, _ *Process) {
			c.loseUnwitnessedWrites(a, 1)
			mount := s.UnmountDisk()
			c.startAllExcept()
			require.False(t, c.RunUntil(10*time.Second, func() bool { return c.FindLeader(0) != nil }))
			c.waitForDegradedReason("until "+s.Spec.Name, "twinkv node trust-disk "+a.Spec.Name)
			mount()
		})
	})
	t.Run("unconfirmed removal", func(t *testing.T) {
		runSchedule(t, func(c *Cluster, a, _, s, _ *Process) {
			c.loseUnwitnessedWrites(a, 1)
			c.startAllExcept(s)
			c.RunFor(5 * time.Second)
			require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: s.Spec.Name}), "last copy")
		})
	})
}

// A loses all that it wrote since its first admission, so it creates its replicas a second time.
func TestRolledBackVoterWaitsAfterSecondBootstrap(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{ShardCount: 1}, func(c *Cluster) {
		a, s := c.GetSiteNodes(east)[0], c.GetSiteNodes(west)[0]
		heal := c.Network.Block([]*Process{a, s}, slices.Concat(c.GetSiteNodes(east)[1:], c.GetSiteNodes(west)[1:]))
		c.startAllExcept()
		backup := a.CopyDisk()
		c.WaitUntil("the admissions", time.Minute, func() bool {
			return !slices.ContainsFunc(c.GetNodes(), func(p *Process) bool { return !p.GetNode().IsServing() })
		})
		cutPowerOfAll(c.GetControllers()) // They commit no later witness.
		c.WaitUntil("A to lead", time.Minute, func() bool { return c.FindLeader(0) == a })
		b := c.GetLayout(0)[1]
		record := b.watermark
		c.WaitUntil("B to verify its disk", time.Second, b.GetNode().IsDiskVerified)
		c.loseUnwitnessedWrites(a, 1)
		b.watermark = record // B only restarts, so it waits for no voter.
		a.RestoreDisk(backup)
		heal()
		c.startAllExcept(s)
		require.False(t, c.RunUntil(10*time.Second, func() bool { return c.FindLeader(0) != nil }))
		s.Start()
		c.Converge()
	})
}

func TestWaiverEndsWaitAndIsAudited(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, b, s, _ *Process) {
		cutPowerOfAll(c.Processes)
		c.startAllExcept(s)
		c.waitForDegradedReason("trust-disk")
		for _, p := range []*Process{a, b} {
			require.Nil(t, c.FindLeader(0))
			c.RunAdmin(&twinkvv1.TrustDiskRequest{Name: p.Spec.Name, ClusterName: ClusterName})
		}
		c.RunOperations(5*time.Second, c.NewPut(0, 0))
		events := c.RunAdmin(&twinkvv1.GetHistoryRequest{}).(*twinkvv1.GetHistoryResponse).Events
		require.True(t, slices.ContainsFunc(events, func(event *twinkvv1.AuditEvent) bool {
			return event.Actor == "simulation" && strings.Contains(event.Detail, "trusted the disks of "+a.Spec.Name)
		}))
	})
}

func TestOrdinaryDoubleFaultsNeedNoOperator(t *testing.T) {
	for name, injectFaults := range map[string]func(c *Cluster, a, b, l *Process) (heal func()){
		"restart as the link fails": func(c *Cluster, a, _, _ *Process) func() {
			a.Kill()
			defer a.Start()
			return c.Network.CutLink()
		},
		"reboots during a link outage": func(c *Cluster, a, b, _ *Process) func() {
			heal := c.Network.CutLink()
			for range 2 {
				c.RunFor(2 * time.Second)
				cutPowerOfAll([]*Process{a, b})
				c.startAllExcept()
			}
			return heal
		},
		"link outage while the node is off": func(c *Cluster, a, _, _ *Process) func() {
			a.CutPower()
			c.RunFor(2 * time.Second)
			defer a.Start()
			return c.Network.CutLink()
		},
		"site loses power and one node stays off": func(c *Cluster, _, b, _ *Process) func() {
			cutPowerOfAll(c.GetSite(east))
			c.startAllExcept(b)
			return func() {}
		},
		"cluster loses power and the learner stays off": func(c *Cluster, _, _, l *Process) func() {
			cutPowerOfAll(c.Processes)
			c.startAllExcept(l)
			return func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, func(c *Cluster, a, b, _, l *Process) {
				heal := injectFaults(c, a, b, l)
				c.RunOperations(availabilityTimeout, c.NewPut(0, 0))
				heal()
			})
		})
	}
}

func TestWatermarkAloneExposesRollback(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, _, s, _ *Process) {
		record := a.watermark
		c.loseUnwitnessedWrites(a, 1)
		a.watermark = record
		a.Start()
		a.Kill() // The evidence outlasts a process that no controller has answered.
		c.startAllExcept(s)
		c.WaitUntil("the rebuild", 5*time.Second, func() bool { return len(a.Quarantined) == 1 })
	})
}

// The controllers restart too, so only the witnesses that they committed remain.
func TestCommittedWitnessAloneExposesRollback(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, _, _, _ *Process) {
		backup := a.CopyDisk()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.RunFor(3 * time.Second)
		cutPowerOfAll(c.Processes)
		a.RestoreDisk(backup)
		c.RunFor(2 * maxRetransmissionTime)
		c.startAllExcept(c.GetNodes()...)
		a.Start()
		c.WaitUntil("the rebuild", 5*time.Second, func() bool { return len(a.Quarantined) == 1 })
	})
}

func TestOriginalDiskIsRebuiltAfterItsCloneRan(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, _, _, _ *Process) {
		returnToOriginal := a.CloneDisk()
		a.Start()
		c.WaitUntil("the admission", 5*time.Second, a.GetNode().IsServing)
		cutPowerOfAll(c.Processes)
		returnToOriginal()
		c.RunFor(2 * maxRetransmissionTime)
		c.startAllExcept(c.GetNodes()...)
		a.Start()
		c.WaitUntil("the rebuild", 5*time.Second, func() bool { return len(a.Quarantined) == 1 })
	})
}

func TestEmptyDirectoriesDoNotDisplaceNeededDisks(t *testing.T) {
	for name, isAsync := range map[string]bool{"sync": false, "async": true} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, func(c *Cluster, a, b, _, _ *Process) {
				heal := func() {}
				if isAsync {
					heal = c.Network.CutLink()
				}
				c.RunOperations(availabilityTimeout, c.NewPut(0, 0))
				mountA, mountB := a.UnmountDisk(), b.UnmountDisk()
				heal()
				c.startAllExcept()
				c.waitForDegradedReason("empty data directory", a.Spec.Name, b.Spec.Name, "twinkv dr recover")
				c.RunFor(5 * time.Second)
				mountA()
				mountB()
				c.startAllExcept()
				c.RunOperations(availabilityTimeout, c.NewGet(0, 0))
				require.Empty(t, slices.Concat(a.Quarantined, b.Quarantined))
			})
		})
	}
}

// S stops at the same moment, so A still counts it as reachable when B's empty directory reports.
func TestEmptyDirectoryWaitsForVoterThatStoppedWithIt(t *testing.T) {
	runSchedule(t, func(c *Cluster, _, b, s, _ *Process) {
		s.CutPower()
		b.WipeDisk()
		b.Start()
		c.RunFor(5 * time.Second)
		require.Equal(t, base.StoreSerial(1), c.GetTopology().FindNode(b.Spec.ID).StoreSerial)
		s.Start() // Only the operator knows that the disk of B is wiped, not unmounted.
		c.waitForDegradedReason("until "+b.Spec.Name, "twinkv node trust-disk "+s.Spec.Name)
		c.RunAdmin(&twinkvv1.TrustDiskRequest{Name: s.Spec.Name, ClusterName: ClusterName})
	})
}

func TestEmptyControllersDoNotDisplaceMajority(t *testing.T) {
	runSchedule(t, func(c *Cluster, _, _, _, _ *Process) {
		followers := slices.DeleteFunc(slices.Clone(c.GetControllers()[:controllerCount]), func(p *Process) bool {
			return p == c.GetControllerLeader()
		})
		mountFirst, mountSecond := followers[0].UnmountDisk(), followers[1].UnmountDisk()
		c.startAllExcept()
		c.RunFor(3 * time.Second)
		mountFirst()
		mountSecond()
		c.startAllExcept()
		c.RunFor(5 * time.Second)
		for _, p := range followers {
			require.Equal(t, base.StoreSerial(1), c.GetTopology().FindNode(p.Spec.ID).StoreSerial)
		}
	})
}

// A wrong waiver loses a write that S knows to be committed.
func TestReplicaPreservesCommittedEntryThatLeaderLacks(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		a, s := layout[0], layout[2]
		c.loseUnwitnessedWrites(a, 50) // A checkpoint saves the commit index.
		lost := s.InspectDisk().recoverGroup(0)
		require.Greater(t, lost.GetCommitIndex(), a.InspectDisk().recoverGroup(0).GetLastID().Index)
		clear(c.commits) // The operator has taken responsibility for the loss.
		c.startAllExcept(s)
		c.waitForDegradedReason("trust-disk")
		c.RunAdmin(&twinkvv1.TrustDiskRequest{Name: SiteNames[east], ClusterName: ClusterName})
		c.WaitUntil("a leader", 5*time.Second, func() bool { return c.FindLeader(0) != nil })
		c.Network.Filter = func(*Frame) bool { clear(c.commits); return true }
		c.RunFor(3 * time.Second) // L becomes the voter, so the shard keeps a majority when A is rebuilt.
		for range 2 {
			s.Kill()
			s.Start()
			c.RunFor(10 * time.Second)
			c.waitForDegradedReason(s.Spec.Name, "committed writes that the leader of shard 0 lacks")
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
