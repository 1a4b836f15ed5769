package runbook

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/internal/ops/failoverclient"
	"github.com/puvela/twinkv/test/e2e"
)

var (
	applyShardCount       = flag.Int("apply-shards", 20_000, "number of shards in BenchmarkApply")
	applyTransactionCount = flag.Int("apply-transactions", 50, "number of dropped transactions of each shard in BenchmarkApply")
)

// listShardTags returns a tag for each shard.
func listShardTags(shardCount int) []string {
	tags := make([]string, shardCount)
	for serial, missingCount := 0, shardCount; missingCount > 0; serial++ {
		tag := fmt.Sprintf("{%d}", serial)
		if shard := topology.ComputeShard([]byte(tag), shardCount); tags[shard] == "" {
			tags[shard], missingCount = tag, missingCount-1
		}
	}
	return tags
}

// exportGenerator writes an export for the shards of report, and returns the expected value of the key payee of shard 0.
type exportGenerator func(t testing.TB, writer *exportfile.Writer, report *twinkvv1.PromotionReport, tags []string) (payee int)

func writeExport(f *e2e.Fixture, tags []string, generate exportGenerator) (path string, payee int) {
	endpoints, err := f.Cluster.LoadEndpoints()
	require.NoError(f.T, err)
	plan, err := failoverclient.NewCoordinator(f.Context, endpoints, "benchmark").ReadPlan()
	require.NoError(f.T, err)
	file, err := os.Create(filepath.Join(f.T.TempDir(), "dropped.jsonl"))
	require.NoError(f.T, err)
	defer file.Close()
	writer := exportfile.NewWriter(file, exportfile.MakeOrigin(plan))
	payee = generate(f.T, writer, plan.Report, tags)
	require.NoError(f.T, writer.Flush())
	return file.Name(), payee
}

// generatePayments gives each transaction a bounded debit, a credit and a record of 300 bytes.
func generatePayments(t testing.TB, writer *exportfile.Writer, report *twinkvv1.PromotionReport, tags []string) (payee int) {
	for _, affected := range report.Shards {
		for serial := range int64(*applyTransactionCount) {
			id, tag := fmt.Sprintf("%016x", rand.Uint64()), tags[affected.Shard]
			next := reconcile.Write{
				Shard: base.ShardID(affected.Shard), Transaction: base.Version(affected.GetLastRetainedVersion()) + base.Version(serial) + 1,
				Rules: command.ReapplicationRules{IsCommand: true}, RequestID: []byte(id), Counters: command.MakeCounters(-serial-1, serial+1), Time: time.Now(), Committed: true,
			}
			makeAddition := func(name string, amount int64) command.ExportedWrite {
				write := command.Write{Key: []byte(tag + name), Value: strconv.AppendInt(nil, amount*(serial+1), 10)}
				return command.ExportedWrite{Write: write, Delta: &command.Addition{Amount: amount, Min: -1 << 40, Max: math.MaxInt64}, IsCommutative: true}
			}
			record := command.ExportedWrite{Write: command.Write{Key: []byte(tag + id), Value: fmt.Appendf(nil, "%300s", id)}}
			for _, next.ExportedWrite = range []command.ExportedWrite{makeAddition("payer", -1), makeAddition("payee", 1), record} {
				next.Version = next.Transaction
				require.NoError(t, writer.WriteDropped(&next))
			}
		}
	}
	return *applyTransactionCount + 1
}

// generateTransfers has such payments between random shards, of which 30% involve shard 0. Each round of 2 ms has prepared
// 100 of them, and has written those of two rounds before.
func generateTransfers(t testing.TB, writer *exportfile.Writer, report *twinkvv1.PromotionReport, tags []string) (payee int) {
	const roundSize, roundsPerEpoch = 100, 500
	type transfer struct{ serial, payer, payee int32 }
	transfersByShard, payee := make([][]transfer, len(tags)), 1
	for serial := range int32(len(tags) * *applyTransactionCount) {
		shards := [2]int32{rand.Int32N(int32(len(tags)-1)) + 1, rand.Int32N(int32(len(tags)-1)) + 1}
		if shards[0] == shards[1] || rand.IntN(10) < 3 {
			side := rand.IntN(2)
			shards[side], payee = 0, payee+2*side-1
		}
		for _, shard := range shards {
			transfersByShard[shard] = append(transfersByShard[shard], transfer{serial, shards[0], shards[1]})
		}
	}
	for _, affected := range report.Shards {
		for _, next := range transfersByShard[affected.Shard] {
			round, step, id := int(next.serial/roundSize), int(next.serial%roundSize), fmt.Sprintf("%016x", xxhash.Sum64(fmt.Append(nil, next.serial)))
			line := reconcile.Write{Shard: base.ShardID(affected.Shard), Transaction: base.Version(affected.GetLastRetainedVersion()) + base.Version(round) + 3, Time: time.Now(), Committed: true}
			line.Rules = command.ReapplicationRules{IsCommand: true, Epoch: base.Epoch(1 + (round+2)/roundsPerEpoch), Part: command.ExportedPart{
				Attempt: command.Attempt{Term: 1, Sequence: uint64(next.serial), Home: base.ShardID(next.payer)}, VoteVersion: line.Transaction - 2,
				VoteStep: step, WriteStep: step, CommitEpoch: base.Epoch(1 + round/roundsPerEpoch),
			}}
			addition := &command.Addition{Amount: 1, Min: math.MinInt64, Max: math.MaxInt64}
			writes := []command.ExportedWrite{{Write: command.Write{Key: []byte(tags[affected.Shard] + "payee")}, Delta: addition, IsCommutative: true}}
			if next.payer == int32(affected.Shard) {
				addition.Amount, addition.Min, line.RequestID, line.Rules.Part.PartCount = -1, -1<<40, []byte(id), 2
			} else {
				writes = append(writes, command.ExportedWrite{Write: command.Write{Key: []byte(tags[affected.Shard] + id), Value: fmt.Appendf(nil, "%300s", id)}})
			}
			for _, line.ExportedWrite = range writes {
				line.Version = line.Transaction
				require.NoError(t, writer.WriteDropped(&line))
			}
		}
	}
	return payee
}

// BenchmarkApply needs -benchtime 1x. It applies a generated export to counters that clients have added to, beside 5,000 requests/s.
func BenchmarkApply(b *testing.B) { measureApply(b, generatePayments) }

// BenchmarkTransferApply is BenchmarkApply for transactions across shards.
func BenchmarkTransferApply(b *testing.B) { measureApply(b, generateTransfers) }

func measureApply(b *testing.B, generate exportGenerator) {
	f := e2e.Start(b, devcluster.Options{NodeCount: 8, ShardCount: *applyShardCount})
	f.Context = context.WithoutCancel(f.Context)
	require.NoError(b, f.Cluster.KillProcesses(f.Context, east))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	f.RunCommand("dr", "promote")
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return isServingAllShards(status) && status.GetUnprotectedShardCount() == 0
	})
	tags, store := listShardTags(*applyShardCount), f.ConnectClient()
	path, expectedPayee := writeExport(f, tags, generate)
	var additions errgroup.Group
	additions.SetLimit(256)
	for _, tag := range tags {
		additions.Go(func() error {
			_, err := store.Commit(f.Context, &client.Transaction{Writes: []client.Write{{Key: []byte(tag + "payee"), Add: &client.Addition{Amount: 1}}}})
			return err
		})
	}
	require.NoError(b, additions.Wait())

	load, start := f.StartLoad(5000), time.Now()
	apply := exec.CommandContext(f.Context, devtest.GetBinaryPath(b), "dr", "reconcile", "apply", path, "--config", f.Cluster.GetClientConfigPath())
	output, err := apply.CombinedOutput()
	duration := time.Since(start)
	require.NoError(b, err, "%s", output)
	b.Logf("%s", output)
	report, _ := load.VerifyHistory()
	b.ReportMetric(float64(len(tags)**applyTransactionCount)/duration.Seconds(), "transactions/s")
	b.ReportMetric((apply.ProcessState.UserTime() + apply.ProcessState.SystemTime()).Seconds(), "command-cpu-s")
	b.ReportMetric(float64(apply.ProcessState.SysUsage().(*syscall.Rusage).Maxrss)/1024, "command-MiB")
	b.ReportMetric(float64(report.WriteP99), "write-p99-ms")
	b.ReportMetric(float64(report.MaxStall), "max-stall-ms")
	payee, err := store.Get(f.Context, []byte(tags[0]+"payee"))
	require.NoError(b, err)
	require.Equal(b, strconv.Itoa(expectedPayee), string(payee.Value))
}
