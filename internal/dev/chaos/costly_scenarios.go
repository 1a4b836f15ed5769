package chaos

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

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
	store, backupDirectory := pool.Clients[0].(*client.Client), filepath.Join(t.options.Cluster.Directory, "backup")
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
			_, err := t.cluster.RunCommand(ctx, "backup", backupDirectory)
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

// runReads runs a load of gets that has no history, and returns its report.
func (t *trial) runReads(options workload.Options) *workload.Report {
	spec, report := *t.options.Spec, &workload.Report{}
	spec.Operations = []workload.Operation{{Kind: workload.KindGet, Keys: workload.KeysAccounts, Weight: 1}}
	options.Spec, options.SkipHistory, options.Concurrency = &spec, true, workload.DefaultConcurrency
	t.runLongStep(fmt.Sprintf("read with rate=%d", options.Rate), stepTimeout+options.Duration, func(ctx context.Context) error {
		pool, err := workload.Connect(ctx, t.endpoints, t.options.ConnectionCount)
		if err != nil {
			return err
		}
		defer pool.Close()
		run, err := workload.Start(ctx, pool.Clients, options)
		if err == nil {
			run.Wait()
			report, _ = run.Stop()
		}
		return err
	})
	return report
}

func runReadFlood(t *trial) {
	t.waitForRecovery()
	t.reserveClientCores()
	peak := t.runReads(workload.Options{Duration: peakDuration / 2})
	steadyFrom, steadyUntil := t.startSteadyLoad()
	suspicionCount := t.countSuspicions()
	flood := t.runReads(workload.Options{Rate: 1 + int(3*peak.ReadsPerSecond), Duration: t.options.Duration})
	until := t.getLoadTime()
	finished := t.finishLoad()
	t.recordFigure("peak_reads_per_second", peak.ReadsPerSecond)
	t.recordFigure("flood_reads_per_second", flood.ReadsPerSecond)
	t.recordFigure("refused_read_count", float64(flood.Errors[client.CodeOverloaded].Count))
	t.recordFigure("steady_p99_ms", finished.computeWriteP99(steadyFrom, steadyUntil))
	t.recordFigure("flood_p99_ms", finished.computeWriteP99(steadyUntil, until))
	t.checkTarget("false_suspicion_count", float64(t.countSuspicions()-suspicionCount), 0)
	t.checkMasked(finished)
}
