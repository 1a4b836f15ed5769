package chaos

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/workload"
)

const (
	// referenceNodeSize is the data of one node of the reference deployment.
	referenceNodeSize = 267_000 * megabyte
	repairMinutes     = 15
	repairP99Ratio    = 1.5

	fillRecordSize  = keySize + 700
	fillBatchCount  = 256
	fillWriterCount = 12
)

// makeRepair returns a scenario whose duration is that of the steady phases before the loss and after the repair.
func makeRepair(name, summary, site string) Scenario {
	return Scenario{
		Name: name, Summary: summary, Duration: 10 * time.Second, MinNodeCount: 6,
		configure: func(options *devcluster.Options) { options.Settings.RepairAfter = 2 * shortFault },
		run:       func(t *trial) { runRepair(t, site) },
	}
}

func (t *trial) findHostedShards(name string) map[uint32]bool {
	hosted := map[uint32]bool{}
	for _, shard := range t.listShards() {
		if slices.Contains([]string{shard.Leader, shard.PrimaryVoter, shard.SecondaryVoter, shard.Learner}, name) {
			hosted[shard.Shard] = true
		}
	}
	return hosted
}

// makeFillBatch returns puts to shards. Their keys are random, which spreads adjacent values over all blob files.
func makeFillBatch(target *client.Client, shards map[uint32]bool) (batch []client.Operation) {
	for len(batch) < fillBatchCount {
		if key := []byte("payment/" + rand.Text()); shards[target.ComputeShard(key)] {
			value := make([]byte, fillRecordSize-len(key))
			_, _ = rand.Read(value) // It never fails.
			batch = append(batch, client.Operation{Transaction: client.NewPut(key, value)})
		}
	}
	return batch
}

// fillShards writes at least size bytes of records. No history has them; the comparison of the replicas covers them.
func (t *trial) fillShards(shards map[uint32]bool, size int64) {
	t.runLongStep(fmt.Sprintf("write %d MB to %d shards", size/megabyte, len(shards)), catchUpTimeout, func(ctx context.Context) error {
		target, err := client.Connect(ctx, client.Options{
			Endpoints: t.endpoints.Addresses, GetTLSConfig: t.endpoints.TLS, AllowPlaintext: t.endpoints.AllowPlaintext,
		})
		if err != nil {
			return err
		}
		defer target.Close()
		var writtenSize atomic.Int64
		writers, ctx := errgroup.WithContext(ctx)
		for range fillWriterCount {
			writers.Go(func() (err error) {
				for err == nil && writtenSize.Load() < size {
					var results []client.OperationResult
					results, err = target.RunBatch(ctx, makeFillBatch(target, shards))
					for _, result := range results {
						if result.Err == nil {
							writtenSize.Add(fillRecordSize)
						} else if client.GetCode(result.Err) != client.CodeOverloaded {
							err = result.Err
						}
					}
				}
				return err
			})
		}
		return writers.Wait()
	})
}

// startNextLoad replaces the latest load without a gap, and returns it.
func (t *trial) startNextLoad() *load {
	previous := t.loads[len(t.loads)-1]
	t.startCustomLoad(t.options.ConnectionCount, workload.Options{Spec: t.options.Spec, Rate: t.options.Rate})
	return t.closeLoad(previous)
}

func isRepairing(status *twinkvv1.Status) bool {
	return strings.HasPrefix(status.Operation, "rebuilding")
}

// waitForRepair prints the progress of the running repair until it ends.
func (t *trial) waitForRepair() {
	var printedAt time.Time
	t.runLongStep("wait for the end of the repair", catchUpTimeout, func(ctx context.Context) error {
		return t.monitor.waitForStatus(ctx, func(status *twinkvv1.Status) bool {
			if time.Since(printedAt) >= time.Second {
				printedAt = time.Now()
				t.printProgress("%s; %.0f MB/s cross the link", status.Operation, status.CatchUp.GetBytesPerSecond()/megabyte)
			}
			return !isRepairing(status)
		})
	})
}

func runRepair(t *trial, site string) {
	t.waitForRecovery()
	lost := t.chooseNode(site)
	// The writes of the load are copied too, so the rate is a lower bound.
	lostSize := float64(t.options.CatchUp.ExistingMegabytes) * megabyte
	t.fillShards(t.findHostedShards(lost), int64(lostSize))
	t.startLoad()
	t.sleepFor(t.options.Duration) // The compactions of the existing data end.
	t.startNextLoad()
	t.sleepFor(t.options.Duration)
	before := t.startNextLoad()

	wipeProcesses(t, lost)
	t.waitForStatus("the start of the repair", func(status *twinkvv1.Status) bool {
		// A small repair can start and end between two polls.
		isEmptied := func(node *twinkvv1.NodeStatus) bool {
			return node.Name == lost && node.Health == "down" && node.ReplicaCount == 0
		}
		return isRepairing(status) || slices.ContainsFunc(status.Nodes, isEmptied)
	})
	startedAt := time.Now()
	degraded := t.startNextLoad()
	t.waitForRepair()
	seconds := time.Since(startedAt).Seconds()
	during := t.startNextLoad()
	t.sleepFor(t.options.Duration)
	after := t.finishLoad()

	t.checkMasked(degraded)
	t.checkNoFailure(during)
	t.checkRequirement("the lost node has no replica", len(t.findHostedShards(lost)) == 0, "node=%s", lost)
	t.recordFigure("repair_seconds", seconds)
	t.recordFigure("p99_before_ms", float64(before.WriteP99))
	t.recordFigure("p99_during_repair_ms", float64(during.WriteP99))
	t.recordFigure("p99_after_ms", float64(after.WriteP99))
	if lostSize > 0 {
		t.recordFigure("lost_mb", lostSize/megabyte)
		t.recordFigure("repair_mb_per_second", lostSize/megabyte/seconds)
		t.checkTarget("projected_267_gb_minutes", referenceNodeSize/lostSize*seconds/60, repairMinutes)
		t.checkTarget("p99_ratio", float64(during.WriteP99/max(before.WriteP99, 0.001)), repairP99Ratio)
	}
}
