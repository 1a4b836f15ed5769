package chaos

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/workload"
)

// largeValueCount is the number of values of client.MaxValueSize, all in one shard, that the largest requests read.
const largeValueCount = 100

// storeLargeValues returns a transaction and a batch that read those values as often as the limits allow.
func (t *trial) storeLargeValues(store *client.Client) (transaction *client.Transaction, batch []client.Operation) {
	var conditions []client.Condition
	transaction = client.NewPut([]byte("{large}result"), []byte("1"))
	t.runStep("store large values", func(ctx context.Context) error {
		value := make([]byte, client.MaxValueSize)
		_, _ = rand.Read(value) // It never fails.
		for index := range largeValueCount {
			key := fmt.Appendf(nil, "{large}%d", index)
			result, err := store.Put(ctx, key, value)
			if err != nil {
				return err
			}
			conditions = append(conditions, client.Condition{Key: key, Version: result.Version})
		}
		for index := range client.MaxOperationCount - 1 {
			condition := conditions[index%largeValueCount]
			transaction.Conditions = append(transaction.Conditions, condition)
			batch = append(batch, client.Operation{GetKey: condition.Key})
		}
		return nil
	})
	return transaction, batch
}

func runCostlyRequests(t *trial) {
	t.waitForRecovery()
	pool, err := workload.Connect(t.ctx, t.endpoints, 0)
	if err != nil {
		t.abort(err)
		return
	}
	defer pool.Close()
	store := pool.Clients[0].(*client.Client)
	transaction, batch := t.storeLargeValues(store)
	for _, request := range []struct {
		name string
		send func(context.Context) error
	}{
		{"transaction", func(ctx context.Context) error { _, err := store.Commit(ctx, transaction); return err }},
		{"batch", func(ctx context.Context) error { _, err := store.RunBatch(ctx, batch); return err }},
		{"scan", func(ctx context.Context) error {
			for _, err := range store.ScanAll(ctx, nil) {
				if err != nil {
					return err
				}
			}
			return nil
		}},
		{"backup", func(ctx context.Context) error {
			backupDirectory, err := os.MkdirTemp("", "twinkv-backup")
			if err != nil {
				return err
			}
			_, err = t.cluster.RunCommand(ctx, "backup", backupDirectory)
			return errors.Join(err, os.RemoveAll(backupDirectory))
		}},
	} {
		steadyFrom, steadyUntil := t.startSteadyLoad()
		start := func(t *trial) func() { return t.repeatStep("repeat the "+request.name, request.send) }
		from, until := t.holdFault(start, t.options.Duration)
		finished := t.stopLoad()
		t.checkNoFailure(finished)
		t.checkNoModeChange(finished)
		t.checkP99Ratio(request.name, finished.computeWriteP99(from, until), finished.computeWriteP99(steadyFrom, steadyUntil))
	}
}

// readerProcessCount processes share a read load.
const readerProcessCount = 4

// floodCoreDivisor leaves most cores to those processes, because sending a read costs almost as much as serving it.
const floodCoreDivisor = 8

// runReads sends gets from other processes, whose garbage collection does not pause the measured load.
func (t *trial) runReads(rate int, duration time.Duration) loadSummary {
	options := t.makeLoadOptions("reference", rate)
	options.Spec.Operations = []workload.Operation{{Kind: workload.KindGet, Keys: workload.KeysAccounts, Weight: 1}}
	options.Duration = duration
	return summarizeLoads(t.runLoadProcesses(readerProcessCount, divideLoad(options, readerProcessCount)))
}

func runReadFlood(t *trial) {
	t.waitForRecovery()
	t.limitServerCores(floodCoreDivisor)
	suspicionCount := t.countSuspicions()
	peak := t.runReads(0, peakDuration/2)
	steadyFrom, steadyUntil := t.startSteadyLoad()
	from := t.getLoadTime()
	flood := t.runReads(1+int(3*peak.readsPerSecond), t.options.Duration)
	until := t.getLoadTime()
	finished := t.finishLoad()
	t.recordFigure("peak_reads_per_second", peak.readsPerSecond)
	t.recordFigure("flood_reads_per_second", flood.readsPerSecond)
	t.recordFigure("offered_reads_per_second", flood.offersPerSecond)
	t.recordFigure("flood_max_request_ms", float64(flood.maxRequestTime))
	t.recordFigure("refused_read_count", float64(flood.refusalCount))
	t.recordFigure("steady_p99_ms", finished.computeWriteP99(steadyFrom, steadyUntil))
	t.recordFigure("flood_p99_ms", finished.computeWriteP99(from, until))
	t.checkTarget("false_suspicion_count", float64(t.countSuspicions()-suspicionCount), 0)
	t.checkStall(finished, nodeFaultStall)
	t.checkNoModeChange(finished)
	// The nodes cannot distinguish the gets of the measured load from those of the flood, and refuse both.
	t.checkRequirement("no write fails", finished.FailedShardCount == 0,
		"failed_shard_count=%d %v", finished.FailedShardCount, finished.Errors)
	t.checkRequirement("reads fail only as overloaded", finished.ErrorCount == finished.Errors[client.CodeOverloaded].Count,
		"error_count=%d %v", finished.ErrorCount, finished.Errors)
	t.checkRequirement("the flood is served at 90% of the read peak", flood.readsPerSecond > 0 && flood.readsPerSecond >= 0.9*peak.readsPerSecond,
		"%.0f of %.0f reads/s", flood.readsPerSecond, peak.readsPerSecond)
	t.checkRequirement("the excess is refused", flood.refusalCount > 0, "refusal_count=%d", flood.refusalCount)
	t.checkRequirement("the flood fails only as overloaded", flood.errorCount == flood.refusalCount,
		"error_count=%d refusal_count=%d", flood.errorCount, flood.refusalCount)
}
