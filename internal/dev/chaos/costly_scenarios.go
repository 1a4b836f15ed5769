package chaos

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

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

// readerProcessCount processes share a read load. One could not offer three times the peak, because its goroutines
// contend for one client.
const readerProcessCount = 4

// floodCoreDivisor leaves most cores to those processes, because sending a read costs almost as much as serving it.
const floodCoreDivisor = 8

// runReads sends gets from other processes, whose garbage collection does not pause the measured load. The result has
// the fields that runReadFlood uses, for all processes together.
func (t *trial) runReads(rate int, duration time.Duration) (total workload.Report) {
	reports := make([]workload.Report, readerProcessCount)
	t.runLongStep(fmt.Sprintf("read with rate=%d", rate), stepTimeout+duration, func(ctx context.Context) error {
		path := filepath.Join(t.options.Cluster.Directory, "reads.toml")
		if err := os.WriteFile(path, []byte("[[operation]]\nkind = 'get'\nkeys = 'accounts'\nweight = 1\n"), 0o600); err != nil {
			return err
		}
		var processes errgroup.Group
		for index := range reports {
			processes.Go(func() error {
				output, err := t.cluster.RunCommand(ctx, "bench", "--workload", path, "--duration", duration.String(), "--warmup", "0s",
					"--rate", fmt.Sprint((rate+readerProcessCount-1)/readerProcessCount),
					"--concurrency", fmt.Sprint(workload.DefaultConcurrency/readerProcessCount))
				// Refusals fail the command, but it still prints its report.
				if parseError := json.Unmarshal(output, &reports[index]); parseError != nil {
					return errors.Join(err, parseError)
				}
				return nil
			})
		}
		return processes.Wait()
	})
	var refusals workload.ErrorSummary
	for _, report := range reports {
		total.ReadCount, total.ErrorCount = total.ReadCount+report.ReadCount, total.ErrorCount+report.ErrorCount
		total.DurationSeconds = max(total.DurationSeconds, report.DurationSeconds)
		total.MaxRequestTime = max(total.MaxRequestTime, report.MaxRequestTime)
		refusals.Count += report.Errors[client.CodeOverloaded].Count
	}
	total.ReadsPerSecond = float64(total.ReadCount) / max(total.DurationSeconds, duration.Seconds())
	total.Errors = map[client.Code]workload.ErrorSummary{client.CodeOverloaded: refusals}
	return total
}

func runReadFlood(t *trial) {
	t.waitForRecovery()
	t.limitServerCores(floodCoreDivisor)
	steadyFrom, steadyUntil := t.startSteadyLoad()
	suspicionCount := t.countSuspicions()
	// The writes take their share of the servers' cores during the peak too.
	peak := t.runReads(0, peakDuration/2)
	from := t.getLoadTime()
	flood := t.runReads(1+int(3*peak.ReadsPerSecond), t.options.Duration)
	until := t.getLoadTime()
	finished := t.finishLoad()
	t.recordFigure("peak_reads_per_second", peak.ReadsPerSecond)
	t.recordFigure("flood_reads_per_second", flood.ReadsPerSecond)
	t.recordFigure("offered_reads_per_second", float64(flood.ReadCount+flood.ErrorCount)/max(flood.DurationSeconds, 1))
	t.recordFigure("flood_max_request_ms", float64(flood.MaxRequestTime))
	t.recordFigure("refused_read_count", float64(flood.Errors[client.CodeOverloaded].Count))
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
	t.checkRequirement("the flood is served at 90% of the read peak", flood.ReadCount > 0 && flood.ReadsPerSecond >= 0.9*peak.ReadsPerSecond,
		"%.0f of %.0f reads/s", flood.ReadsPerSecond, peak.ReadsPerSecond)
	t.checkRequirement("the excess is refused", flood.Errors[client.CodeOverloaded].Count > 0, "%v", flood.Errors)
	t.checkRequirement("the flood fails only as overloaded", flood.ErrorCount == flood.Errors[client.CodeOverloaded].Count,
		"error_count=%d %v", flood.ErrorCount, flood.Errors)
}
