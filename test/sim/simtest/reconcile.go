package simtest

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/test/sim"
)

// ReconciledShard runs transactions on the only shard of a cluster, and exports and applies them through real files.
type ReconciledShard struct {
	*sim.Cluster
	T *testing.T
	// States has the keys after each acknowledged transaction of CommitTransaction. Only these states are whole.
	States []ShardContents
	// BeforeStep is passed to NewCoordinator by TryApply.
	BeforeStep func(*failoverpb.Request) bool
	// IsLastPromotionSettled is that option of TryApply.
	IsLastPromotionSettled bool
	// EpochBatchSize is that field of the exportfile.Index in TryApply.
	EpochBatchSize int64
	// PartSize is that option of TryApply.
	PartSize int
	// PassCount is the number of times that the last TryApply has read all transactions.
	PassCount int
}

// ShardContents maps each key to its value and version.
type ShardContents map[string]string

func describeValue(value []byte, version base.Version) string {
	return fmt.Sprintf("%s@%d", bytes.TrimSpace(value), version)
}

func NewReconciledShard(t *testing.T, c *sim.Cluster) *ReconciledShard {
	c.AllowsRebuilds = true
	c.WaitUntilSettled()
	return &ReconciledShard{Cluster: c, T: t, States: []ShardContents{{}}}
}

func RunReconcileTest(t *testing.T, options sim.Options, script func(*ReconciledShard)) {
	t.Parallel()
	options.Seed, options.ShardCount = *FirstSeed, 1
	RunScenario(t, options, func(c *sim.Cluster) { script(NewReconciledShard(t, c)) })
}

func (s *ReconciledShard) MakeKey(name string) []byte { return append(s.GetKeyPrefix(0), name...) }

func (s *ReconciledShard) MakePut(name string, size int) command.Write {
	return command.Write{Key: s.MakeKey(name), Value: append(fmt.Append(nil, len(s.Operations)), bytes.Repeat([]byte{' '}, size)...)}
}

func (s *ReconciledShard) MakeAddition(name string, amount int64) command.Write {
	return command.Write{Key: s.MakeKey(name), Add: &command.Addition{Amount: amount, Max: 1 << 40}}
}

func (s *ReconciledShard) GetLastState() ShardContents { return s.States[len(s.States)-1] }

func (s *ReconciledShard) CommitTransaction(writes ...command.Write) *sim.Operation {
	operation := s.NewWrite(0, command.Command{Writes: writes})
	s.RunOperations(time.Minute, operation)
	if result := operation.Response.Result; result.Status == command.StatusApplied {
		state := maps.Clone(s.GetLastState())
		for _, write := range sim.ListEffectiveWrites(operation.Command, result) {
			if state[string(write.Key)] = describeValue(write.Value, result.Version); write.Delete {
				delete(state, string(write.Key))
			}
		}
		s.States = append(s.States, state)
	}
	return operation
}

// holdCount is the number of keys that CommitPayments deletes and creates.
const holdCount = 40

// CreateHolds writes the keys that later payments delete.
func (s *ReconciledShard) CreateHolds() {
	s.CreateSnapshot(time.Minute) // Entries have no epoch, and so no history, before the first snapshot.
	writes := []command.Write{s.MakeAddition("balance0", 20)}
	for index := range holdCount {
		writes = append(writes, s.MakePut(fmt.Sprintf("hold%d/0", index), 0))
	}
	s.CommitTransaction(writes...)
	s.RunFor(time.Second)
}

// CommitPayments runs transactions with a delete, a put and an addition. Some fail, because the sum would be negative.
func (s *ReconciledShard) CommitPayments(count int) {
	for range count {
		s.CommitTransaction(
			command.Write{Key: s.MakeKey(fmt.Sprintf("hold%d/0", s.Random.IntN(2*holdCount))), Delete: true},
			s.MakePut(fmt.Sprintf("hold%d/0", holdCount+s.Random.IntN(holdCount)), 500),
			s.MakeAddition("balance0", s.Random.Int64N(40)-22),
		)
	}
}

func (s *ReconciledShard) RetryTransaction(original *sim.Operation) command.Result {
	retry := &sim.Operation{Command: original.Command, Request: command.Request{Command: original.Request.Command}}
	s.RunOperations(time.Minute, retry)
	return retry.Response.Result
}

func (s *ReconciledShard) ReadContents() ShardContents {
	contents := ShardContents{}
	for query := (command.Query{Kind: command.QueryScan}); ; {
		scan := s.NewRead(0, query)
		s.RunOperations(time.Minute, scan)
		for _, item := range scan.Response.Page.Items {
			contents[string(item.Key)], query.After = describeValue(item.Value, item.Version), item.Key
		}
		if !scan.Response.Page.HasMore {
			return contents
		}
	}
}

func (s *ReconciledShard) PromoteAfterLoss(site base.SiteID, options promotion.PromoteOptions) {
	_, err := promotion.FencePrimary(s.NewCoordinator(nil), s.DestroySite(site))
	require.NoError(s.T, err)
	_, err = promotion.PromoteSecondary(s.NewCoordinator(nil), options)
	require.NoError(s.T, err)
}

// ExportDisks does what `dr reconcile` does with the directories of nodes, but does not record the export.
func (s *ReconciledShard) ExportDisks(nodes ...*sim.Process) ([]byte, *reconcile.Summary) {
	var sources []offline.Source
	for _, p := range nodes {
		sources = append(sources, p.MakeSource(p.Storage))
	}
	return s.ExportSources(sources)
}

func (s *ReconciledShard) ExportSources(sources []offline.Source) ([]byte, *reconcile.Summary) {
	var file bytes.Buffer
	plan := s.ReadPlan()
	writer := exportfile.NewWriter(&file, exportfile.MakeOrigin(plan))
	summary, err := reconcile.ExportWrites(plan, sources, s.NewReapplier(plan), writer.WriteDropped)
	require.NoError(s.T, err)
	require.NoError(s.T, writer.Flush())
	return file.Bytes(), summary
}

func (s *ReconciledShard) TryApply(file []byte, isDryRun bool) (*reconcile.ApplySummary, error) {
	plan, err := s.NewCoordinator(nil).ReadPlanOrMembership()
	require.NoError(s.T, err)
	index := exportfile.NewIndex(exportfile.MakeOrigin(plan), plan.GetShardCount())
	index.EpochBatchSize = s.EpochBatchSize
	require.NoError(s.T, index.AddFile("export", bytes.NewReader(file)))
	options := reconcile.ApplyOptions{DryRun: isDryRun, Outlines: index.IterateOutlines, IsLastPromotionSettled: s.IsLastPromotionSettled, WaitForRetry: s.WaitForLeaders}
	options.PartSize = s.PartSize
	s.PassCount = 0
	return reconcile.ApplyTransactions(s.NewCoordinator(s.BeforeStep), plan, func(yield func(*reconcile.Transaction, error) bool) {
		s.PassCount++
		index.IterateTransactions(yield)
	}, options)
}

// ApplyExport returns the reasons of the conflicts. A dry run before, and a rerun after, must list the same transactions.
func (s *ReconciledShard) ApplyExport(file []byte) (reasons []reconcile.Reason) {
	var versions [3][]base.Version
	var droppedCounts [3]uint64
	for run := range versions {
		summary, err := s.TryApply(file, run == 0)
		require.NoError(s.T, err)
		droppedCounts[run] = summary.CountDroppedWrites()
		for _, conflict := range summary.Conflicts {
			if versions[run] = append(versions[run], conflict.Version); run == 1 {
				reasons = append(reasons, conflict.Reason)
			}
		}
		require.Equal(s.T, versions[0], versions[run], "run=%d", run)
		require.True(s.T, run < 2 || summary.AppliedCount == 0, "a rerun applied %d transactions", summary.AppliedCount)
	}
	require.Equal(s.T, droppedCounts[1], droppedCounts[2], "a rerun has counted other dropped writes")
	return reasons
}

// RequireFullRecovery exports nodes and applies the file. Every transaction must then be back.
func (s *ReconciledShard) RequireFullRecovery(nodes ...*sim.Process) *reconcile.Summary {
	file, summary := s.ExportDisks(nodes...)
	require.Empty(s.T, summary.Unreadable)
	require.Empty(s.T, summary.UncoveredShards)
	require.Len(s.T, summary.ExportedStores, len(nodes))
	require.Empty(s.T, s.ApplyExport(file))
	require.Equal(s.T, s.GetLastState(), s.ReadContents())
	return summary
}

var HeldPromotion = promotion.PromoteOptions{HoldWrites: true}

// MakeForgetfulOptions returns a cluster that soon trims its archives and expires its history.
func MakeForgetfulOptions() sim.Options {
	settings := topology.MakeDefaultSettings()
	settings.HistoryRetention, settings.RecoverAfter = 10*time.Second, 2*time.Second
	return sim.Options{Settings: settings, CheckpointSize: 8 << 10, MaxArchiveSize: 8 << 10}
}

// ExpireHistory makes the primary site of a cluster with MakeForgetfulOptions drop its history, which it keeps behind a cut
// link unless an operator gives it up.
func ExpireHistory(c *sim.Cluster) {
	AllowHistoryLoss(c)
	SetTemporaryDiskLevel(c, space.LevelFull)
}

// AllowHistoryLoss sets drop_async_history, which every node assumes below version.V6.
func AllowHistoryLoss(c *sim.Cluster) {
	if c.GetTopology().ClusterVersion >= version.V6 {
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{DropAsyncHistory: new(true)}})
	}
}

// SetTemporaryDiskLevel keeps the disks of the primary site at temporaryLevel for 30 s, and waits as long afterwards.
func SetTemporaryDiskLevel(c *sim.Cluster, temporaryLevel space.Level) {
	for _, level := range []space.Level{temporaryLevel, space.LevelNormal} {
		for _, p := range c.GetSiteNodes(c.GetTopology().PrimarySite) {
			p.DiskUsage.Level = level
		}
		c.RunFor(30 * time.Second)
	}
}
