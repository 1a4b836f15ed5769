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
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
)

// pointCluster runs a schedule in which a client sees write A, and then sends write B to another shard.
type pointCluster struct {
	*Cluster
	t *testing.T
	// leaderB has no replica of shardA.
	shardA, shardB   base.ShardID
	leaderA, leaderB *Process
	exposure         exposureKind
	// hasExposure is set by exposeA.
	hasExposure bool
	// heal ends the latest network fault.
	heal func()
}

// exposureKind is the request through which the client sees A.
type exposureKind int

const (
	exposeByWrite exposureKind = iota
	exposeByRead
	exposeByCondition
	exposeByRetry
	exposureKindCount
)

// pointOutcome is the expected result of a consistent promotion. checkRefusal must also justify every refusal.
type pointOutcome int

const (
	succeedsWithoutAnyNode pointOutcome = iota
	succeedsWithWholeSite
	// lacksOrderProof expects failover.ErrUnprovenOrder from the whole site.
	lacksOrderProof
)

type pointStep struct {
	name     string
	run      func(*pointCluster)
	expected pointOutcome
}

// runPointSchedule promotes after each prefix of steps, with the whole secondary site and without each of its nodes. A
// step that exposes A is tried with every exposureKind.
func runPointSchedule(t *testing.T, steps ...pointStep) {
	t.Parallel()
	for last, step := range steps {
		hasExposure := false
		runVariant := func(missingIndex int, exposure exposureKind) {
			t.Run(fmt.Sprintf("%d %s/missing node %d/exposure %d", last, step.name, missingIndex, exposure), func(t *testing.T) {
				runScenario(t, Options{Seed: *firstSeed, ShardCount: 6}, func(c *Cluster) {
					s := newPointCluster(t, c, exposure)
					for _, step := range steps[:last+1] {
						s.hasExposure = false
						step.run(s)
					}
					hasExposure = s.hasExposure
					s.checkOutcome(missingIndex, step.expected)
				})
			})
		}
		for missingIndex := range 3 {
			runVariant(missingIndex, exposureKind(last+missingIndex)%exposureKindCount)
		}
		for exposure := range exposureKindCount {
			if exposure == exposeByWrite || hasExposure {
				runVariant(-1, exposure)
			}
		}
	}
}

func newPointCluster(t *testing.T, c *Cluster, exposure exposureKind) *pointCluster {
	c.WaitUntilSettled()
	c.WaitBetweenSnapshotRounds()
	layoutA := c.GetLayout(0)
	s := &pointCluster{Cluster: c, t: t, leaderA: layoutA[topology.SlotLeader], exposure: exposure}
	for slices.Contains(layoutA[:], c.FindLeader(s.shardB)) {
		s.shardB++
	}
	s.leaderB = c.FindLeader(s.shardB)
	return s
}

// checkOutcome destroys the primary site, and the secondary node of missingIndex unless that is negative.
func (s *pointCluster) checkOutcome(missingIndex int, expected pointOutcome) {
	if missingIndex >= 0 {
		s.GetSiteNodes(west)[missingIndex].holdDown()
	}
	_, err := s.promoteWithoutEvidence()
	switch {
	case missingIndex >= 0 && expected != succeedsWithoutAnyNode:
	case expected == lacksOrderProof:
		require.ErrorIs(s.t, err, failover.ErrUnprovenOrder)
	default:
		require.NoError(s.t, err)
	}
}

// fenceDelay is how long frames of the destroyed primary site can still arrive in promoteWithoutEvidence.
const fenceDelay = 100 * time.Millisecond

// promoteWithoutEvidence destroys the primary site, runs a consistent promotion that no verdict can help, and verifies
// its result or its refusal.
func (c *Cluster) promoteWithoutEvidence() (*twinkvv1.PromotionReport, error) {
	c.DestroySite(east)
	c.Network.Filter, c.Network.GetExtraDelay = nil, nil
	c.RunFor(fenceDelay)
	if _, err := c.NewCoordinator(nil).FencePrimary(failover.FenceOptions{ClusterName: ClusterName}); err != nil {
		c.Failf("fence: %v", err)
	}
	removals, startedAt := removalRecorder{}, c.now
	report, err := c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{CreateExport: removals.createExport})
	if err != nil {
		c.CheckRefusal(west, startedAt, err)
		if c.RunFor(time.Second); c.generation != 1 {
			c.Failf("I14: generation=%d has started despite the refusal %q", c.generation, err)
		}
		return nil, err
	}
	if !report.Consistent {
		c.Failf("I14: a consistent promotion succeeded with {%v}", report)
	}
	c.RunFor(time.Second) // The new leaders commit their logs.
	removals.checkExport(c, report)
	c.CheckConsistentPromotion(report)
	return report, nil
}

// exposeA returns at the instant at which the client sees a new write A.
func (s *pointCluster) exposeA() {
	leader, write := s.FindLeader(s.shardA), s.NewPut(s.shardA, 0)
	request := write
	s.hasExposure = true
	if s.exposure != exposeByWrite {
		lost := s.StartAttempt(leader, write, nil) // Its response reaches no client.
		s.WaitUntil("A to apply", time.Minute, func() bool { return leader.GetGroup(s.shardA).GetAppliedMeta().Index >= lost.Entry.Index })
	}
	switch s.exposure {
	case exposeByRead:
		request = s.NewGet(s.shardA, 0)
	case exposeByCondition:
		isAbsent := command.Condition{Key: s.GetKey(s.shardA, 0)}
		request = s.NewWrite(s.shardA, command.Command{Conditions: []command.Condition{isAbsent}, Writes: write.Command.Writes})
	default:
	}
	attempt := s.SubmitAttempt(leader, request)
	s.WaitUntil("the client to see A", time.Minute, func() bool { return attempt.Response != nil })
	require.Equal(s.t, command.CodeOK, attempt.Response.Code)
}

// sendB has leaderB append B, and returns once the secondary site can have received it.
func (s *pointCluster) sendB() *Attempt {
	s.RunFor(time.Microsecond)
	attempt := s.SubmitAttempt(s.leaderB, s.NewPut(s.shardB, 0))
	require.NotZero(s.t, attempt.Entry.Index)
	s.RunFor(60 * time.Millisecond)
	return attempt
}

func (s *pointCluster) writeBoth() {
	s.exposeA()
	s.sendB()
}

// waitForState returns at the instant at which the controller announces stateID.
func (s *pointCluster) waitForState(stateID base.StateID) {
	s.WaitUntil(fmt.Sprintf("stateID=%d", stateID), 2*time.Minute, func() bool { return s.GetStateID() >= stateID })
	require.Equal(s.t, stateID, s.GetStateID())
}

// listPrimaryWithout returns the processes of the primary site except excluded.
func (s *pointCluster) listPrimaryWithout(excluded *Process) []*Process {
	return slices.DeleteFunc(s.GetSite(east), func(p *Process) bool { return p == excluded })
}
