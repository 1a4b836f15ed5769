package simtest

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
)

// LargeRemoval is a fenced cluster whose currentShard has several pages of writes after the snapshot.
type LargeRemoval struct {
	*UnevenCluster
	// Retained and latest are the items of that shard at the snapshot and at the fence.
	Retained, Latest    []command.Item
	Options             promotion.PromoteOptions
	expectedLargeShards []uint32
	HealLink            func()
}

func PrepareLargeRemoval(u *UnevenCluster) *LargeRemoval { return PrepareLongRemoval(u, 0) }

// PrepareLongRemoval adds extraWriteCount removed writes, each of which takes most of a step.
func PrepareLongRemoval(u *UnevenCluster, extraWriteCount int) *LargeRemoval {
	l, shard := &LargeRemoval{UnevenCluster: u, Options: u.MakePartOptions(u.Removals, 2<<10)}, u.CurrentShard
	l.Options.CreateExport, l.expectedLargeShards = u.Removals.CreateExport, []uint32{uint32(shard)}
	for index := range sim.KeyCount - 1 {
		u.RunOperation(u.NewPut(shard, index))
	}
	l.Retained = u.ScanItems()
	l.HealLink = u.StartUnevenReplication(West)
	u.RunOperation(u.NewPut(u.CutShard, 0))
	for range extraWriteCount {
		u.RunOperation(u.NewPut(shard, 0))
	}
	for range 3 {
		for index := range sim.KeyCount {
			u.RunOperation(u.NewPut(shard, index))
		}
		u.CreateSnapshot(time.Minute)
	}
	u.RunOperation(u.NewWrite(shard, command.Command{Writes: []command.Write{{Key: u.GetKey(shard, 1), Delete: true}}}))
	l.Latest = u.ScanItems()
	u.RunFor(3 * time.Second)
	u.FencePrimary()
	return l
}

// CheckResult completes the promotion, and verifies the retained items and that the export restores the others.
func (l *LargeRemoval) CheckResult() {
	var report *twinkvv1.PromotionReport
	l.PollUntil("the promotion", 2*time.Minute, func() bool {
		var err error
		report, err = promotion.PromoteSecondary(l.NewCoordinator(nil), l.Options)
		l.Logf("RECOVERY error=%v", err)
		return err == nil
	})
	require.True(l.T, report.Consistent)
	require.Equal(l.T, l.expectedLargeShards, report.Removal.LargeShards)
	require.Equal(l.T, l.Retained, l.ScanItems())
	l.Removals.CheckExport(l.Cluster, report)
	summary, err := l.ApplyTransactions(l.Removals[report.Removal.ExportPath], false)
	require.NoError(l.T, err)
	require.Empty(l.T, summary.Conflicts)
	require.Equal(l.T, l.Latest, l.ScanItems())
}

// fullDisk fails every export after the promotion.
type fullDisk struct{ sim.RemovalRecorder }

var errNoSpace = errors.New("no space for the export")

func (fullDisk) RecreateExport(*failoverpb.Plan) (promotion.RemovalExport, error) {
	return nil, errNoSpace
}

// PromoteWithoutExport returns before the removal has ended.
func (l *LargeRemoval) PromoteWithoutExport() {
	options := l.Options
	options.Exports, options.WaitForRetry = fullDisk{}, func(int) bool { return false }
	_, err := promotion.PromoteSecondary(l.NewCoordinator(nil), options)
	require.ErrorIs(l.T, err, errNoSpace)
}

// FlushAfterSteps promotes, and flushes the state of the leader once that has applied stepCount more entries.
func (l *LargeRemoval) FlushAfterSteps(stepCount int) (leader *sim.Process, phase command.RemovalPhase) {
	l.PromoteWithoutExport()
	var firstIndex base.LogIndex
	l.WaitUntil("the steps of the removal", time.Minute, func() bool {
		if leader = l.FindLeader(l.CurrentShard); leader == nil {
			return false
		}
		state, appliedIndex := leader.GetNode().GetStore().GetRemovalState(l.CurrentShard)
		if phase = state.Phase; state.IsRunning() {
			firstIndex = cmp.Or(firstIndex, appliedIndex)
		}
		return firstIndex != 0 && (appliedIndex >= firstIndex+base.LogIndex(stepCount) || !state.IsRunning())
	})
	require.NoError(l.T, leader.Storage.State.GetEngine().Flush())
	return leader, phase
}

// CheckStoredWrites is CheckResult with an export from `dr reconcile removed`.
func (l *LargeRemoval) CheckStoredWrites() {
	require.Equal(l.T, l.Retained, l.ScanItems())
	transactions, _, err := l.ExportRemovedWrites(2)
	require.NoError(l.T, err)
	summary, err := l.ApplyTransactions(transactions, false)
	require.NoError(l.T, err)
	require.Empty(l.T, summary.Conflicts)
	require.Equal(l.T, l.Latest, l.ScanItems())
}

func (l *LargeRemoval) ListReplicas() []*sim.Process {
	return slices.DeleteFunc(l.GetSiteNodes(West), func(p *sim.Process) bool {
		group := p.GetGroup(l.CurrentShard)
		return group == nil || group.IsLogOnly()
	})
}
