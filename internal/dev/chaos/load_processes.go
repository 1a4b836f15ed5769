package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sync/errgroup"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/workload"
)

// divideLoad returns the options for each of processCount processes that together generate total. One process cannot
// offer three times a cluster's peak, because its goroutines contend for one client and one recorder.
func divideLoad(total workload.Options, processCount int) workload.Options {
	total.Rate, total.Concurrency = (total.Rate+processCount-1)/processCount, workload.DefaultConcurrency/processCount
	return total
}

// runLoadProcesses runs "twinkv bench" with options in each of processCount processes. They check values, and keep no history.
func (t *trial) runLoadProcesses(processCount int, options workload.Options) []*workload.Report {
	reports := make([]*workload.Report, processCount)
	for index := range reports {
		reports[index] = &workload.Report{}
	}
	description := fmt.Sprintf("run %d load processes with rate=%d", processCount, options.Rate)
	t.runLongStep(description, stepTimeout+options.Duration, func(ctx context.Context) error {
		path := filepath.Join(t.options.Cluster.Directory, "workload.toml")
		text, err := toml.Marshal(options.Spec)
		if err := errors.Join(err, os.WriteFile(path, text, 0o600)); err != nil {
			return err
		}
		var processes errgroup.Group
		for index, report := range reports {
			processes.Go(func() error {
				output, err := t.cluster.RunCommand(ctx, "bench", "--workload", path, "--verify", "values",
					"--duration", options.Duration.String(), "--warmup", options.Warmup.String(), "--rate", fmt.Sprint(options.Rate),
					"--concurrency", fmt.Sprint(options.Concurrency), "--seed", fmt.Sprint(t.options.Seed+1+uint64(index)))
				// Refusals fail the command, but it still prints its report.
				if parseError := json.Unmarshal(output, report); parseError != nil {
					return errors.Join(err, parseError)
				}
				if report.CorruptValueCount > 0 {
					return fmt.Errorf("corrupt_value_count=%d, expected 0", report.CorruptValueCount)
				}
				return nil
			})
		}
		return processes.Wait()
	})
	return reports
}

// loadSummary covers concurrent loads together.
type loadSummary struct {
	writesPerSecond, readsPerSecond, answersPerSecond float64
	// offersPerSecond adds the errors to answersPerSecond. It is exact only without a warmup.
	offersPerSecond float64
	// writeGoodput is set by runSharedLoad.
	writeGoodput                                  float64
	errorCount, refusalCount, outcomeUnknownCount int
	// The durations are the highest of any load. maxRefusalLatency counts from the scheduled time.
	maxRequestTime, maxRefusalTime, maxRefusalLatency, sendDelayP99 workload.Milliseconds
}

func summarizeLoads(reports []*workload.Report) (total loadSummary) {
	for _, report := range reports {
		refusals := report.Errors[client.CodeOverloaded]
		total.writesPerSecond += report.WritesPerSecond
		total.readsPerSecond += report.ReadsPerSecond
		answerCount, seconds := report.WriteCount+report.ReadCount+report.ConditionFailedCount, max(1, report.DurationSeconds)
		total.answersPerSecond += float64(answerCount) / seconds
		total.offersPerSecond += float64(answerCount+report.ErrorCount) / seconds
		total.errorCount += report.ErrorCount
		total.refusalCount += refusals.Count
		total.outcomeUnknownCount += report.OutcomeUnknownCount
		total.maxRequestTime = max(total.maxRequestTime, report.MaxRequestTime)
		total.maxRefusalTime = max(total.maxRefusalTime, report.MaxRefusalTime)
		total.maxRefusalLatency = max(total.maxRefusalLatency, refusals.MaxLatency)
		total.sendDelayP99 = max(total.sendDelayP99, report.SendDelayP99)
	}
	return total
}

// computeWriteGoodput returns the writes a second that were acknowledged between the warmup and the end of options. The
// rate of a Report would omit those that were scheduled earlier, on which an overloaded node spends its next seconds.
func computeWriteGoodput(reports []*workload.Report, options workload.Options) (writesPerSecond float64) {
	for _, report := range reports {
		var startSeconds, endSeconds, writeCount float64
		for _, interval := range report.Timeline {
			if interval.EndSeconds < options.Warmup.Seconds()+0.5 {
				startSeconds = interval.EndSeconds
			} else if endSeconds < options.Duration.Seconds()-0.5 {
				endSeconds, writeCount = interval.EndSeconds, writeCount+float64(interval.WriteCount)
			}
		}
		writesPerSecond += writeCount / max(endSeconds-startSeconds, 1)
	}
	return writesPerSecond
}
