package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// The best log has an unreadable archive, and the other voter lacks only its last entry.
func TestExportCombinesDamagedAndShorterLog(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		c.Network.CutLink()
		for index := range 200 {
			c.RunOperations(time.Minute, c.NewPut(0, index%2))
		}
		layout[1].Pause()
		c.SubmitAttempt(layout[0], c.NewPut(0, 0))
		c.RunFor(100 * time.Millisecond)
		evidence := c.DestroySite(east)
		for _, key := range layout[0].listStateKeys([]byte{'a'}) {
			layout[0].Storage.State.DamageValue(key)
		}
		_, lost := c.Promote(evidence)
		require.Len(t, lost, 200)
		c.CheckExport(east, lost)
		require.Zero(t, c.counts["partial export"])
		require.Equal(t, len(lost), c.counts["exported write"])
	})
}

// The old leader does not know that its last entry committed. The other voter has that write only in a damaged image.
func TestPartialExportListsTailOfShorterLog(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.createHolds()
		layout := s.GetLayout(0)
		s.cutLinkUntilAsync()
		s.waitForThirdVoter()
		last := s.commitTransaction(s.makeAddition("balance0", 5))
		layout[0].holdDown()
		earlyDisk := layout[0].CopyDisk()
		s.commitTransaction(s.makePut("later0", 0))
		layout[0].release()
		s.RunFor(5 * time.Second)
		s.rebuildNode(layout[1])
		s.promoteAfterLoss(east, heldPromotion)
		layout[0].RestoreDisk(earlyDisk)
		for _, key := range layout[1].listStateKeys([]byte{'d'}) {
			layout[1].Storage.State.DamageValue(key)
		}
		export := s.collectExport(s.ReadPlan(), []offline.Source{layout[0].makeSource(layout[0].Storage), layout[1].makeSource(layout[1].Storage)})
		expected, version := command.Write{Key: s.makeKey("balance0"), Value: []byte("25")}, last.Response.Result.Version
		require.Contains(t, export.writes, describeExportedWrite(&expected, version))
		require.Less(t, export.provenVersions[string(expected.Key)], version)
	})
}

// Only the leader and the third voter have the dropped entries. The other primary voter has the keys that they change.
func TestExportReadsLogOfStoreWithoutAppliedState(t *testing.T) {
	runReconcileTest(t, Options{CheckpointSize: 8 << 20}, func(s *reconciledShard) {
		s.createHolds()
		layout := s.GetLayout(0)
		s.cutLinkUntilAsync()
		s.waitForThirdVoter()
		layout[1].holdDown()
		last := s.commitTransaction(s.makeAddition("balance0", 5))
		s.promoteAfterLoss(east, heldPromotion)
		layout[0].Storage.State.DamageValue([]byte{'m'})
		export := s.collectExport(s.ReadPlan(), []offline.Source{layout[0].makeSource(layout[0].Storage), layout[1].makeSource(layout[1].Storage)})
		expected, version := command.Write{Key: s.makeKey("balance0"), Value: []byte("25")}, last.Response.Result.Version
		require.Contains(t, export.writes, describeExportedWrite(&expected, version))
		require.Equal(t, version, export.provenVersions[string(expected.Key)])
		require.Len(t, export.Unreadable, 1)
		require.ErrorContains(t, export.Unreadable[0], "only the write-ahead log is readable")
		require.Len(t, export.ExportedStores, 1)
	})
}

// The other disks seem to cover every majority, because one is an old copy. A checkpoint has released the leader's entries,
// so only its commit index shows that the export is incomplete (I14).
func TestExportNamesShardWhoseCommittedEntriesAreUnreadable(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 2, CheckpointSize: 8 << 10}, func(c *Cluster) {
		c.WaitUntilSettled()
		leader, partner := c.GetLayout(0)[0], c.GetLayout(0)[1]
		c.Network.CutLink()
		c.waitForState(2)
		partner.holdDown()
		earlyDisk := partner.CopyDisk()
		partner.release()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		for range 200 {
			c.RunOperations(time.Minute, c.NewPut(1, 0))
		}
		c.DestroySite(east)
		_, err := c.NewCoordinator(nil).FencePrimary(failover.FenceOptions{ClusterName: ClusterName})
		require.NoError(t, err)
		_, err = c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
		require.NoError(t, err)
		damaged := leader.Storage.State.Clone()
		damaged.DamageValue([]byte{'m'})
		listFailures := func() []error {
			sources := []offline.Source{leader.makeSource(makeStorage(damaged)), partner.makeSource(partner.Storage)}
			return c.collectExport(c.ReadPlan(), sources).Unreadable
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
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 20}, func(c *Cluster) {
		c.WaitUntilSettled()
		leader, follower := c.GetLayout(0)[0], c.GetLayout(0)[1]
		c.Network.CutLink()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.RunFor(5 * time.Second)
		earlyDisk, put := leader.CopyDisk(), c.NewPut(0, 1)
		term := leader.GetGroup(0).GetLastID().Term
		c.SubmitAttempt(leader, put)
		commitCount := c.counts["commit"]
		c.RunUntil(time.Second, func() bool { return c.counts["commit"] > commitCount })
		c.crash(follower)
		c.crash(leader)
		c.RunFor(time.Second)
		leader.Start()
		follower.Start()
		c.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: ClusterName})
		require.True(t, c.RunUntil(time.Minute, func() bool { return follower.InspectDisk().Log.Replicas[0].HardState.Term > term }))
		follower.holdDown()
		c.Promote(c.DestroySite(east))
		leader.RestoreDisk(earlyDisk)
		follower.Storage.State.DamageValue([]byte{'m'})
		export := c.collectExport(c.ReadPlan(), []offline.Source{leader.makeSource(leader.Storage), follower.makeSource(follower.Storage)})
		require.ErrorContains(t, errors.Join(export.Unreadable...), "shard=0 is exported only in part")
	})
}

// The leader's keys and archive are unreadable. The third voter has the entries, but its log starts later.
func TestPartialExportListsEntriesOfDamagedArchiveFromOtherStore(t *testing.T) {
	runReconcileTest(t, Options{CheckpointSize: 8 << 10}, func(s *reconciledShard) {
		s.createHolds()
		layout := s.GetLayout(0)
		s.cutLinkUntilAsync()
		thirdVoter := s.waitForThirdVoter()
		layout[1].holdDown()
		archived := s.commitTransaction(s.makePut("archived0", 0))
		s.commitPayments(100)
		s.promoteAfterLoss(east, heldPromotion)
		for _, key := range append(layout[0].listStateKeys([]byte{'a'}), layout[0].listStateKeys([]byte{'d'})...) {
			layout[0].Storage.State.DamageValue(key)
		}
		export := s.collectExport(s.ReadPlan(), []offline.Source{layout[0].makeSource(layout[0].Storage), thirdVoter.makeSource(thirdVoter.Storage)})
		require.Contains(t, export.writes, describeExportedWrite(&archived.Command.Writes[0], archived.Response.Result.Version))
	})
}
