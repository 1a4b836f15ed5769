package simtest

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
)

// UnevenCluster is in async. The secondary site receives the writes of currentShard, but not those of cutShard.
type UnevenCluster struct {
	*sim.Cluster
	T                      *testing.T
	CutShard, CurrentShard base.ShardID
	Removals               sim.RemovalRecorder
}

func RunUnevenScenario(t *testing.T, script func(*UnevenCluster)) {
	t.Parallel()
	RunSerialUnevenScenario(t, sim.Options{}, script)
}

func RunSerialUnevenScenario(t *testing.T, options sim.Options, script func(*UnevenCluster)) {
	options.Seed, options.ShardCount = 1, 12
	RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		u, connected := &UnevenCluster{Cluster: c, T: t, Removals: sim.RemovalRecorder{}}, c.GetSiteNodes(West)[2]
		for shard, layout := range connected.GetNode().GetTopology().Layouts {
			if layout[topology.SlotSecondaryVoter] == connected.Spec.ID {
				u.CurrentShard = base.ShardID(shard)
			} else if layout[topology.SlotLearner] != connected.Spec.ID {
				u.CutShard = base.ShardID(shard)
			}
		}
		script(u)
	})
}

func (u *UnevenCluster) RunOperation(operation *sim.Operation) *sim.Operation {
	u.RunOperations(time.Minute, operation)
	u.RunFor(time.Millisecond)
	return operation
}

func (u *UnevenCluster) GetVersion(keyIndex int) base.Version {
	for _, item := range u.RunOperation(u.NewGet(u.CurrentShard, keyIndex)).Response.Page.Items {
		return item.Version
	}
	return 0
}

func (u *UnevenCluster) FencePrimary() {
	u.RunFor(500 * time.Millisecond)
	_, err := promotion.FencePrimary(u.NewCoordinator(nil), u.DestroySite(East))
	require.NoError(u.T, err)
}

func (u *UnevenCluster) PromoteConsistently(options promotion.PromoteOptions) (*twinkvv1.PromotionReport, error) {
	options.CreateExport = u.Removals.CreateExport
	return promotion.PromoteSecondary(u.NewCoordinator(nil), options)
}

func (u *UnevenCluster) ApplyTransactions(transactions []reconcile.Transaction, isDryRun bool) (*reconcile.ApplySummary, error) {
	plan, err := u.NewCoordinator(nil).ReadPlan()
	require.NoError(u.T, err)
	sorted := slices.SortedFunc(slices.Values(transactions), func(a, b reconcile.Transaction) int {
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Version, b.Version))
	})
	sequence := func(yield func(*reconcile.Transaction, error) bool) {
		for index := range sorted {
			if !yield(&sorted[index], nil) {
				return
			}
		}
	}
	return reconcile.ApplyTransactions(u.NewCoordinator(nil), plan, sequence, reconcile.ApplyOptions{
		DryRun: isDryRun,
		WaitForRetry: func(failureCount int) bool {
			u.RunFor(250 * time.Millisecond)
			return failureCount < 100
		},
	})
}

// RemoveLeaderBAndCutLink requires that leaderB is unreachable. It returns in async state 2.
func (s *PointCluster) RemoveLeaderBAndCutLink() {
	s.RunFor(5 * time.Second)
	s.HasChangedNodes = true
	s.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: s.LeaderB.Spec.Name})
	s.RunFor(10 * time.Second)
	s.Network.CutLink()
	s.WaitForState(2)
}

// PointCluster runs a schedule in which a client sees write A, and then sends write B to another shard.
type PointCluster struct {
	*sim.Cluster
	T *testing.T
	// leaderB has no replica of ShardA.
	ShardA, ShardB   base.ShardID
	LeaderA, LeaderB *sim.Process
	exposure         ExposureKind
	// HasExposure is set by ExposeA.
	HasExposure bool
	// Heal ends the latest network fault.
	Heal func()
}

// ExposureKind is the request through which the client sees A.
type ExposureKind int

const (
	ExposeByWrite ExposureKind = iota
	exposeByRead
	exposeByCondition
	exposeByRetry
	ExposureKindCount
)

func NewPointCluster(t *testing.T, c *sim.Cluster, exposure ExposureKind) *PointCluster {
	c.WaitUntilSettled()
	c.WaitBetweenSnapshotRounds()
	layoutA := c.GetLayout(0)
	s := &PointCluster{Cluster: c, T: t, LeaderA: layoutA[topology.SlotLeader], exposure: exposure}
	for slices.Contains(layoutA[:], c.FindLeader(s.ShardB)) {
		s.ShardB++
	}
	s.LeaderB = c.FindLeader(s.ShardB)
	return s
}

// ExposeA returns at the instant at which the client sees a new write A.
func (s *PointCluster) ExposeA() {
	leader, write := s.FindLeader(s.ShardA), s.NewPut(s.ShardA, 0)
	request := write
	s.HasExposure = true
	if s.exposure != ExposeByWrite {
		lost := s.StartAttempt(leader, write, nil) // Its response reaches no client.
		s.WaitUntil("A to apply", time.Minute, func() bool { return leader.GetGroup(s.ShardA).GetAppliedMeta().Index >= lost.Entry.Index })
	}
	switch s.exposure {
	case exposeByRead:
		request = s.NewGet(s.ShardA, 0)
	case exposeByCondition:
		isAbsent := command.Condition{Key: s.GetKey(s.ShardA, 0)}
		request = s.NewWrite(s.ShardA, command.Command{Conditions: []command.Condition{isAbsent}, Writes: write.Command.Writes})
	default:
	}
	attempt := s.SubmitAttempt(leader, request)
	s.WaitUntil("the client to see A", time.Minute, func() bool { return attempt.Response != nil })
	require.Equal(s.T, command.CodeOK, attempt.Response.Code)
}

// WaitForState returns at the instant at which the controller announces stateID.
func (s *PointCluster) WaitForState(stateID base.StateID) {
	s.WaitUntil(fmt.Sprintf("stateID=%d", stateID), 2*time.Minute, func() bool { return s.GetStateID() >= stateID })
	require.Equal(s.T, stateID, s.GetStateID())
}

func (u *UnevenCluster) ScanItems() []command.Item {
	return u.RunOperation(u.NewScan(u.CurrentShard)).Response.Page.Items
}
