package reconcile

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The best log has an unreadable archive, and the other voter lacks only its last entry.
func TestExportCombinesDamagedAndShorterLog(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		c.Network.CutLink()
		for index := range 200 {
			c.RunOperations(time.Minute, c.NewPut(0, index%2))
		}
		layout[1].Pause()
		c.SubmitAttempt(layout[0], c.NewPut(0, 0))
		c.RunFor(100 * time.Millisecond)
		evidence := c.DestroySite(simtest.East)
		for _, key := range layout[0].ListStateKeys([]byte{'a'}) {
			layout[0].Storage.State.DamageValue(key)
		}
		_, lost := c.Promote(evidence)
		require.Len(t, lost, 200)
		c.CheckExport(simtest.East, lost)
		require.Zero(t, c.Counts["partial export"])
		require.Equal(t, len(lost), c.Counts["exported write"])
	})
}

// The old leader does not know that its last entry committed. The other voter has that write only in a damaged image.
func TestPartialExportListsTailOfShorterLog(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{CheckpointSize: 8 << 20}, func(s *simtest.ReconciledShard) {
		s.CreateHolds()
		layout := s.GetLayout(0)
		simtest.CutLinkUntilAsync(s.Cluster)
		simtest.WaitForThirdVoter(s.Cluster)
		last := s.CommitTransaction(s.MakeAddition("balance0", 5))
		layout[0].HoldDown()
		earlyDisk := layout[0].CopyDisk()
		s.CommitTransaction(s.MakePut("later0", 0))
		simtest.Release(layout[0])
		s.RunFor(5 * time.Second)
		rebuildNode(s, layout[1])
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		layout[0].RestoreDisk(earlyDisk)
		for _, key := range layout[1].ListStateKeys([]byte{'d'}) {
			layout[1].Storage.State.DamageValue(key)
		}
		export := s.CollectExport(s.ReadPlan(), []offline.Source{layout[0].MakeSource(layout[0].Storage), layout[1].MakeSource(layout[1].Storage)})
		expected, version := command.Write{Key: s.MakeKey("balance0"), Value: []byte("25")}, last.Response.Result.Version
		require.Contains(t, export.Writes, sim.DescribeExportedWrite(&expected, version))
		require.Less(t, export.ProvenVersions[string(expected.Key)], version)
	})
}

// Only the leader and the third voter have the dropped entries. The other primary voter has the keys that they change.
func TestExportReadsLogOfStoreWithoutAppliedState(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{CheckpointSize: 8 << 20}, func(s *simtest.ReconciledShard) {
		s.CreateHolds()
		layout := s.GetLayout(0)
		simtest.CutLinkUntilAsync(s.Cluster)
		simtest.WaitForThirdVoter(s.Cluster)
		layout[1].HoldDown()
		last := s.CommitTransaction(s.MakeAddition("balance0", 5))
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		layout[0].Storage.State.DamageValue([]byte{'m'})
		export := s.CollectExport(s.ReadPlan(), []offline.Source{layout[0].MakeSource(layout[0].Storage), layout[1].MakeSource(layout[1].Storage)})
		expected, version := command.Write{Key: s.MakeKey("balance0"), Value: []byte("25")}, last.Response.Result.Version
		require.Contains(t, export.Writes, sim.DescribeExportedWrite(&expected, version))
		require.Equal(t, version, export.ProvenVersions[string(expected.Key)])
		require.Len(t, export.Unreadable, 1)
		require.ErrorContains(t, export.Unreadable[0], "only the write-ahead log is readable")
		require.Len(t, export.ExportedStores, 1)
	})
}

// The other disks seem to cover every majority, because one is an old copy. A checkpoint has released the leader's entries,
// so only its commit index shows that the export is incomplete (I14).
func TestExportNamesShardWhoseCommittedEntriesAreUnreadable(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 2, CheckpointSize: 8 << 10}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		leader, partner := c.GetLayout(0)[0], c.GetLayout(0)[1]
		c.Network.CutLink()
		simtest.WaitForState(c, 2)
		partner.HoldDown()
		earlyDisk := partner.CopyDisk()
		simtest.Release(partner)
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		for range 200 {
			c.RunOperations(time.Minute, c.NewPut(1, 0))
		}
		c.DestroySite(simtest.East)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), promotion.FenceOptions{ClusterName: sim.ClusterName})
		require.NoError(t, err)
		_, err = promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		damaged := leader.Storage.State.Clone()
		damaged.DamageValue([]byte{'m'})
		listFailures := func() []error {
			sources := []offline.Source{leader.MakeSource(sim.MakeStorage(damaged)), partner.MakeSource(partner.Storage)}
			return c.CollectExport(c.ReadPlan(), sources).Unreadable
		}
		require.NotContains(t, errors.Join(listFailures()...).Error(), "shard=0")
		partner.RestoreDisk(earlyDisk)
		require.ErrorContains(t, errors.Join(listFailures()...), "shard=0 is exported only in part")
	})
}

// The leader's disk is an old copy. The follower never learned that its last entry had committed, and has since entered a later
// term, so its log is unusable without the applied state. Only its last entry shows that the export is incomplete (I14).
func TestExportNamesShardWhoseLastEntryIsUnreadable(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 20}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		leader, follower := c.GetLayout(0)[0], c.GetLayout(0)[1]
		c.Network.CutLink()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.RunFor(5 * time.Second)
		earlyDisk, put := leader.CopyDisk(), c.NewPut(0, 1)
		term := leader.GetGroup(0).GetLastID().Term
		c.SubmitAttempt(leader, put)
		commitCount := c.Counts["commit"]
		c.RunUntil(time.Second, func() bool { return c.Counts["commit"] > commitCount })
		c.Crash(follower)
		c.Crash(leader)
		c.RunFor(time.Second)
		leader.Start()
		follower.Start()
		c.Network.Filter = func(frame *sim.Frame) bool { // The next leader's appends would tell the follower of the commit.
			return frame.Header.Kind != wire.KindShardMessages || frame.From.GetGroup(0).GetRole() != raft.RoleLeader
		}
		c.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: sim.ClusterName})
		require.True(t, c.RunUntil(time.Minute, func() bool { return follower.InspectDisk().Log.Replicas[0].HardState.Term > term }))
		c.Network.Filter = nil
		follower.HoldDown()
		c.Promote(c.DestroySite(simtest.East))
		leader.RestoreDisk(earlyDisk)
		follower.Storage.State.DamageValue([]byte{'m'})
		export := c.CollectExport(c.ReadPlan(), []offline.Source{leader.MakeSource(leader.Storage), follower.MakeSource(follower.Storage)})
		require.ErrorContains(t, errors.Join(export.Unreadable...), "shard=0 is exported only in part")
	})
}

// The leader's keys and archive are unreadable. The third voter has the entries, but its log starts later.
func TestPartialExportListsEntriesOfDamagedArchiveFromOtherStore(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{CheckpointSize: 8 << 10}, func(s *simtest.ReconciledShard) {
		s.CreateHolds()
		layout := s.GetLayout(0)
		simtest.CutLinkUntilAsync(s.Cluster)
		thirdVoter := simtest.WaitForThirdVoter(s.Cluster)
		layout[1].HoldDown()
		archived := s.CommitTransaction(s.MakePut("archived0", 0))
		s.CommitPayments(100)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		for _, key := range append(layout[0].ListStateKeys([]byte{'a'}), layout[0].ListStateKeys([]byte{'d'})...) {
			layout[0].Storage.State.DamageValue(key)
		}
		export := s.CollectExport(s.ReadPlan(), []offline.Source{layout[0].MakeSource(layout[0].Storage), thirdVoter.MakeSource(thirdVoter.Storage)})
		require.Contains(t, export.Writes, sim.DescribeExportedWrite(&archived.Command.Writes[0], archived.Response.Result.Version))
	})
}
