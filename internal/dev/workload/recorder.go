package workload

import (
	"cmp"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/history"
)

const (
	maxLatency        = time.Hour
	longestStallCount = 5
)

// latencies is a histogram of durations with three significant digits.
type latencies struct{ *hdrhistogram.Histogram }

func newLatencies() latencies { return latencies{hdrhistogram.New(1, maxLatency.Microseconds(), 3)} }

func (l latencies) recordDuration(duration time.Duration) {
	_ = l.RecordValue(min(duration, maxLatency).Microseconds()) // It fails only outside the range.
}

func (l latencies) getPercentile(percentile float64) Milliseconds {
	return Milliseconds(l.ValueAtPercentile(percentile)) / 1000
}

// shardState tracks the stalls of one shard.
type shardState struct {
	stallStart, stall time.Duration
	failingSince      time.Duration // The scheduled start of the first write that failed since the last answer.
	isFailing         bool
	hasFailed         bool
	hasWritten        bool
}

func (s *shardState) recordWrite(scheduled, end time.Duration, hasFailed bool) {
	if s.isFailing {
		scheduled = min(scheduled, s.failingSince)
	}
	if end-scheduled > s.stall {
		s.stallStart, s.stall = scheduled, end-scheduled
	}
	s.failingSince, s.isFailing, s.hasFailed = scheduled, hasFailed, s.hasFailed || hasFailed
}

// recorder accumulates the results of a run, on one goroutine.
type recorder struct {
	options *Options
	history *history.History
	report  Report
	shards  []shardState

	byOperation    []latencies
	writesByMinute []latencies
	sendDelays     latencies
	totalCount     int
	bothSitesCount int
	// warmupDeleteCount counts the acknowledged deletes of KeysRecords in the warmup.
	warmupDeleteCount int

	interval                      Interval
	intervalWrites, intervalReads latencies
}

func newRecorder(options *Options, space *keySpace) *recorder {
	r := &recorder{
		options: options, shards: make([]shardState, space.shardCount),
		sendDelays: newLatencies(), intervalWrites: newLatencies(), intervalReads: newLatencies(),
		interval: Interval{StateIDs: []base.StateID{}},
		report:   Report{TargetRate: options.Rate, WritesByStateID: map[base.StateID]int{}, Errors: map[client.Code]ErrorSummary{}},
	}
	for range options.Spec.Operations {
		r.byOperation = append(r.byOperation, newLatencies())
	}
	if !options.SkipHistory {
		r.history = &history.History{Dataset: space.dataset}
	}
	return r
}

func (r *recorder) recordRequest(request *request) {
	record, failure := &request.records[len(request.records)-1], request.failure
	latency := record.Return - request.scheduled
	if r.history != nil && !request.isTransfer() {
		for _, record := range request.records {
			r.history.Append(record)
		}
	}
	r.totalCount++
	r.report.MaxRequestTime = max(r.report.MaxRequestTime, MakeMilliseconds(record.Return-record.Call))
	if record.Write == history.CorruptValue {
		r.report.CorruptValueCount++
	}
	if failure != nil {
		r.recordFailure(record, latency, failure)
	}
	r.recordInInterval(record, latency)
	if request.scheduled < r.options.Warmup {
		if record.Kind == history.KindDelete && record.Outcome == history.OutcomeOK && record.Key.GetClass() == history.ClassRecord {
			r.warmupDeleteCount++
		}
		return
	}
	r.byOperation[request.operationIndex].recordDuration(latency)
	r.sendDelays.recordDuration(record.Call - request.scheduled)
	if record.Kind.IsWrite() {
		r.shards[request.shard].recordWrite(request.scheduled, record.Return, failure != nil)
		minute := int((request.scheduled - r.options.Warmup) / time.Minute)
		for len(r.writesByMinute) <= minute { // Two significant digits take 27 KB a minute.
			r.writesByMinute = append(r.writesByMinute, latencies{hdrhistogram.New(1, maxLatency.Microseconds(), 2)})
		}
		r.writesByMinute[minute].recordDuration(latency)
	}
	switch {
	case record.IsAcknowledgedWrite():
		r.report.WriteCount++
		r.report.WritesByStateID[record.StateID]++
		r.shards[request.shard].hasWritten = true
		if record.BothSites {
			r.bothSitesCount++
		}
	case record.Outcome == history.OutcomeOK:
		r.report.ReadCount++
	case record.Outcome == history.OutcomeConditionFailed:
		r.report.ConditionFailedCount++
	}
}

func (r *recorder) recordFailure(record *history.Record, latency time.Duration, failure error) {
	r.interval.ErrorCount++
	r.report.ErrorCount++
	if record.Outcome == history.OutcomeUnknown {
		r.report.OutcomeUnknownCount++
	} else {
		r.report.NotAppliedCount++
		if record.Call >= r.options.Warmup {
			r.report.MaxRefusalTime = max(r.report.MaxRefusalTime, MakeMilliseconds(record.Return-record.Call))
		}
	}
	code := client.GetCode(failure)
	summary := r.report.Errors[code]
	if summary.Count++; summary.Count == 1 {
		summary.FirstMessage = failure.Error()
	}
	summary.MaxLatency = max(summary.MaxLatency, MakeMilliseconds(latency))
	r.report.Errors[code] = summary
}

func (r *recorder) recordInInterval(record *history.Record, latency time.Duration) {
	if record.Kind.IsWrite() {
		r.intervalWrites.recordDuration(latency)
	} else {
		r.intervalReads.recordDuration(latency)
	}
	if record.IsAcknowledgedWrite() {
		r.interval.WriteCount++
		if index, found := slices.BinarySearch(r.interval.StateIDs, record.StateID); !found {
			r.interval.StateIDs = slices.Insert(r.interval.StateIDs, index, record.StateID)
		}
	} else if record.Outcome == history.OutcomeOK {
		r.interval.ReadCount++
	}
}

// closeInterval ends the current interval of the timeline.
func (r *recorder) closeInterval(elapsed time.Duration) Interval {
	interval, writes, reads := r.interval, r.intervalWrites, r.intervalReads
	r.interval, r.intervalWrites, r.intervalReads = Interval{StateIDs: []base.StateID{}}, newLatencies(), newLatencies()
	interval.EndSeconds = elapsed.Round(time.Millisecond).Seconds()
	interval.WriteP50, interval.WriteP99, interval.WriteMax = writes.getPercentile(50), writes.getPercentile(99), writes.getPercentile(100)
	interval.ReadP99 = reads.getPercentile(99)
	r.report.Timeline = append(r.report.Timeline, interval)
	return interval
}

// buildReport is called once, after the last operation has ended.
func (r *recorder) buildReport(start time.Time, elapsed, cpuTime time.Duration) *Report {
	r.closeInterval(elapsed)
	report := &r.report
	report.StartedAt, report.DurationSeconds = start, max(time.Microsecond, elapsed-r.options.Warmup).Seconds()
	report.WritesPerSecond = float64(report.WriteCount) / report.DurationSeconds
	report.ReadsPerSecond = float64(report.ReadCount) / report.DurationSeconds
	if retainedCount := r.options.Spec.RetainedRecordCount; retainedCount > 0 {
		report.WarmupTurnoverCount = float64(r.warmupDeleteCount) / float64(retainedCount)
	}
	report.SendDelayP99 = r.sendDelays.getPercentile(99)
	report.ClientCPU = float64(cpuTime.Microseconds()) / float64(max(1, r.totalCount))

	writes, reads := newLatencies(), newLatencies()
	for index, operation := range r.options.Spec.Operations {
		measured := r.byOperation[index]
		report.Operations = append(report.Operations,
			OperationSummary{operation.Kind, operation.Keys, measured.TotalCount(), measured.getPercentile(50), measured.getPercentile(99)})
		if operation.Kind == KindGet {
			reads.Merge(measured.Histogram)
		} else {
			writes.Merge(measured.Histogram)
		}
	}
	report.WriteP50, report.WriteP99, report.WriteP999 = writes.getPercentile(50), writes.getPercentile(99), writes.getPercentile(99.9)
	report.ReadP50, report.ReadP99 = reads.getPercentile(50), reads.getPercentile(99)
	for _, minute := range r.writesByMinute {
		report.WriteP99ByMinute = append(report.WriteP99ByMinute, minute.getPercentile(99))
	}

	syncCount := 0
	for stateID, count := range report.WritesByStateID {
		if stateID.GetMode() == base.ModeSync {
			syncCount += count
		}
	}
	report.SyncFraction = float64(syncCount) / float64(max(1, report.WriteCount))
	report.BothSitesFraction = float64(r.bothSitesCount) / float64(max(1, report.WriteCount))
	r.summarizeShards()
	return report
}

func (r *recorder) summarizeShards() {
	report := &r.report
	for index, shard := range r.shards {
		report.ShardStalls = append(report.ShardStalls,
			Stall{base.ShardID(index), shard.stallStart.Round(time.Millisecond).Seconds(), MakeMilliseconds(shard.stall)})
		if shard.hasWritten {
			report.WrittenShardCount++
		}
		if shard.hasFailed {
			report.FailedShards = append(report.FailedShards, base.ShardID(index))
		}
	}
	sorted := slices.SortedFunc(slices.Values(report.ShardStalls), func(a, b Stall) int { return cmp.Compare(b.Duration, a.Duration) })
	report.LongestStalls, report.MaxStall = sorted[:min(len(sorted), longestStallCount)], sorted[0].Duration
	report.FailedShardCount = len(report.FailedShards)
}
