package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// reconciledShard runs transactions on the only shard of a cluster, and exports and applies them through real files.
type reconciledShard struct {
	*Cluster
	t *testing.T
	// states has the keys after each acknowledged transaction of commitTransaction. Only these states are whole.
	states []shardContents
	// beforeStep is passed to NewCoordinator by tryApply.
	beforeStep func(*failoverpb.Request) bool
}

// shardContents maps each key to its value and version.
type shardContents map[string]string

func describeValue(value []byte, version base.Version) string {
	return fmt.Sprintf("%s@%d", bytes.TrimSpace(value), version)
}

func newReconciledShard(t *testing.T, c *Cluster) *reconciledShard {
	c.AllowsRebuilds = true
	c.WaitUntilSettled()
	return &reconciledShard{Cluster: c, t: t, states: []shardContents{{}}}
}

func runReconcileTest(t *testing.T, options Options, script func(*reconciledShard)) {
	t.Parallel()
	options.Seed, options.ShardCount = *firstSeed, 1
	runScenario(t, options, func(c *Cluster) { script(newReconciledShard(t, c)) })
}

func (s *reconciledShard) makeKey(name string) []byte { return append(s.GetKeyPrefix(0), name...) }

func (s *reconciledShard) makePut(name string, size int) command.Write {
	return command.Write{Key: s.makeKey(name), Value: append(fmt.Append(nil, len(s.Operations)), bytes.Repeat([]byte{' '}, size)...)}
}

func (s *reconciledShard) makeAddition(name string, amount int64) command.Write {
	return command.Write{Key: s.makeKey(name), Add: &command.Addition{Amount: amount, Max: 1 << 40}}
}

func (s *reconciledShard) getLastState() shardContents { return s.states[len(s.states)-1] }

func (s *reconciledShard) commitTransaction(writes ...command.Write) *Operation {
	operation := s.NewWrite(0, command.Command{Writes: writes})
	s.RunOperations(time.Minute, operation)
	if result := operation.Response.Result; result.Status == command.StatusApplied {
		state := maps.Clone(s.getLastState())
		for _, write := range listEffectiveWrites(operation.Command, result) {
			if state[string(write.Key)] = describeValue(write.Value, result.Version); write.Delete {
				delete(state, string(write.Key))
			}
		}
		s.states = append(s.states, state)
	}
	return operation
}

// holdCount is the number of keys that commitPayments deletes and creates.
const holdCount = 40

// createHolds writes the keys that later payments delete.
func (s *reconciledShard) createHolds() {
	s.CreateSnapshot(time.Minute) // Entries have no epoch, and so no history, before the first snapshot.
	writes := []command.Write{s.makeAddition("balance0", 20)}
	for index := range holdCount {
		writes = append(writes, s.makePut(fmt.Sprintf("hold%d/0", index), 0))
	}
	s.commitTransaction(writes...)
	s.RunFor(time.Second)
}

// commitPayments runs transactions with a delete, a put and an addition. Some fail, because the sum would be negative.
func (s *reconciledShard) commitPayments(count int) {
	for range count {
		s.commitTransaction(
			command.Write{Key: s.makeKey(fmt.Sprintf("hold%d/0", s.Random.IntN(2*holdCount))), Delete: true},
			s.makePut(fmt.Sprintf("hold%d/0", holdCount+s.Random.IntN(holdCount)), 500),
			s.makeAddition("balance0", s.Random.Int64N(40)-22),
		)
	}
}

func (s *reconciledShard) retryTransaction(original *Operation) command.Result {
	retry := &Operation{Command: original.Command, request: command.Request{Command: original.request.Command}}
	s.RunOperations(time.Minute, retry)
	return retry.Response.Result
}

// expireRequestIDs writes another key for 40 minutes, because only commands advance the clock of a shard.
func (s *reconciledShard) expireRequestIDs() {
	first := s.commitTransaction(s.makePut("clock0", 0))
	for range 40 {
		s.RunFor(time.Minute)
		s.commitTransaction(s.makePut("clock0", 0))
	}
	require.False(s.t, s.retryTransaction(first).Replayed)
}

func (s *reconciledShard) readContents() shardContents {
	contents := shardContents{}
	for query := (command.Query{Kind: command.QueryScan}); ; {
		scan := s.newRead(0, query)
		s.RunOperations(time.Minute, scan)
		for _, item := range scan.Response.Page.Items {
			contents[string(item.Key)], query.After = describeValue(item.Value, item.Version), item.Key
		}
		if !scan.Response.Page.HasMore {
			return contents
		}
	}
}

func (s *reconciledShard) readValue(name string) string {
	value, _, _ := bytes.Cut([]byte(s.readContents()[string(s.makeKey(name))]), []byte{'@'})
	return string(value)
}

func (s *reconciledShard) promoteAfterLoss(site base.SiteID, options failover.PromoteOptions) {
	_, err := s.NewCoordinator(nil).FencePrimary(s.DestroySite(site))
	require.NoError(s.t, err)
	_, err = s.NewCoordinator(nil).PromoteSecondary(options)
	require.NoError(s.t, err)
}

// exportDisks does what `dr reconcile` does with the directories of nodes, but does not record the export.
func (s *reconciledShard) exportDisks(nodes ...*Process) ([]byte, *reconcile.Summary) {
	var sources []offline.Source
	for _, p := range nodes {
		sources = append(sources, p.makeSource(p.Storage))
	}
	return s.exportSources(sources)
}

func (s *reconciledShard) exportSources(sources []offline.Source) ([]byte, *reconcile.Summary) {
	var file bytes.Buffer
	plan := s.ReadPlan()
	writer := exportfile.NewWriter(&file, exportfile.MakeOrigin(plan))
	summary, err := reconcile.ExportWrites(plan, sources, s.newReapplier(plan), writer.WriteDropped)
	require.NoError(s.t, err)
	require.NoError(s.t, writer.Flush())
	return file.Bytes(), summary
}

// encodeExport returns a file with transactions, whose versions follow last.
func (s *reconciledShard) encodeExport(last base.Version, rules command.ReapplicationRules, transactions ...[]command.Write) []byte {
	var file bytes.Buffer
	writer := exportfile.NewWriter(&file, exportfile.MakeOrigin(s.ReadPlan()))
	for _, writes := range transactions {
		last++
		for _, write := range writes {
			exported := command.ExportedWrite{Write: write, Version: last}
			require.NoError(s.t, writer.WriteDropped(&reconcile.Write{ExportedWrite: exported, Transaction: last, Rules: rules}))
		}
	}
	require.NoError(s.t, writer.Flush())
	return file.Bytes()
}

func (s *reconciledShard) tryApply(file []byte, isDryRun bool) (*reconcile.ApplySummary, error) {
	plan, err := s.NewCoordinator(nil).ReadPlanOrOutline()
	require.NoError(s.t, err)
	index := exportfile.NewIndex(exportfile.MakeOrigin(plan), plan.GetShardCount())
	require.NoError(s.t, index.AddFile("export", bytes.NewReader(file)))
	options := reconcile.ApplyOptions{DryRun: isDryRun, WaitForRetry: s.waitForLeaders}
	return reconcile.ApplyTransactions(s.NewCoordinator(s.beforeStep), plan, index.IterateTransactions, options)
}

// applyExport returns the reasons of the conflicts. A dry run before, and a rerun after, must list the same transactions.
func (s *reconciledShard) applyExport(file []byte) (reasons []reconcile.Reason) {
	var versions [3][]base.Version
	for run := range versions {
		summary, err := s.tryApply(file, run == 0)
		require.NoError(s.t, err)
		for _, conflict := range summary.Conflicts {
			if versions[run] = append(versions[run], conflict.Version); run == 1 {
				reasons = append(reasons, conflict.Reason)
			}
		}
		require.Equal(s.t, versions[0], versions[run], "run=%d", run)
		require.True(s.t, run < 2 || summary.AppliedCount == 0, "a rerun applied %d transactions", summary.AppliedCount)
	}
	return reasons
}

// requireWholeState checks that the shard has exactly the first transactions, and returns their number.
func (s *reconciledShard) requireWholeState() int {
	contents := s.readContents()
	count := slices.IndexFunc(s.states, func(state shardContents) bool { return maps.Equal(state, contents) })
	if count < 0 {
		s.Failf("I14: the keys are not those after any transaction: %v, and the last state is %v", contents, s.getLastState())
	}
	return count
}

// requireFullRecovery exports nodes and applies the file. Every transaction must then be back.
func (s *reconciledShard) requireFullRecovery(nodes ...*Process) *reconcile.Summary {
	file, summary := s.exportDisks(nodes...)
	require.Empty(s.t, summary.Unreadable)
	require.Empty(s.t, summary.UncoveredShards)
	require.Len(s.t, summary.ExportedStores, len(nodes))
	require.Empty(s.t, s.applyExport(file))
	require.Equal(s.t, s.getLastState(), s.readContents())
	return summary
}

// rebuildNode replaces the disk of p, and waits until p votes with the shard's data again.
func (s *reconciledShard) rebuildNode(p *Process) {
	p.WipeDisk()
	p.Start()
	s.PollUntil("the rebuild", 2*time.Minute, func() bool {
		group := p.GetGroup(0)
		if group == nil || group.GetConfig() == nil || group.IsLogOnly() {
			return false
		}
		member := group.GetConfig().FindMember(group.GetID())
		return member != nil && member.Voter && !group.GetConfig().IsJoint()
	})
}
