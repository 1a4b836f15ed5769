package clusterstatus

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
)

func (in *Input) addTraffic(result *twinkvv1.Status) {
	var latencies []*controlpb.LatencyBucket
	var syncWriteRate float64
	for _, load := range in.iterateLoads {
		result.WritesPerSecond += load.WriteRate
		result.ReadsPerSecond += load.ReadRate
		syncWriteRate += load.SyncWriteRate
		latencies = append(latencies, load.WriteLatencies...)
		result.CatchUp.ReplicaCount += load.CatchUpCount
		result.CatchUp.RemainingBytes += uint64(load.CatchUpRemainingBytes)
		result.CatchUp.BytesPerSecond += load.CatchUpByteRate
		result.CatchUp.ArchiveBytes += uint64(load.ArchiveBytes)
	}
	if result.WritesPerSecond > 0 {
		result.SyncFraction = syncWriteRate / result.WritesPerSecond
	}
	result.WriteP50Ms = convertToMilliseconds(ComputePercentile(latencies, 50))
	result.WriteP99Ms = convertToMilliseconds(ComputePercentile(latencies, 99))
}

// ComputePercentile returns the nearest-rank percentile of the union of buckets, or zero if it is empty.
func ComputePercentile(buckets []*controlpb.LatencyBucket, percent int64) time.Duration {
	var totalCount, cumulativeCount int64
	for _, bucket := range buckets {
		totalCount += bucket.Count
	}
	compareLatencies := func(a, b *controlpb.LatencyBucket) int { return cmp.Compare(a.Microseconds, b.Microseconds) }
	for _, bucket := range slices.SortedFunc(slices.Values(buckets), compareLatencies) {
		cumulativeCount += bucket.Count
		if 100*cumulativeCount >= percent*totalCount {
			return time.Duration(bucket.Microseconds) * time.Microsecond
		}
	}
	return 0
}

// addCatchUpEstimate extrapolates the net decrease of the remaining bytes. The copy rate is no substitute while they increase.
func (in *Input) addCatchUpEstimate(result *twinkvv1.CatchUpStatus) {
	if result.RemainingBytes == 0 {
		return
	}
	rate, isKnown := in.Backlog.ComputeNetRate()
	result.Outpaced = in.Backlog.IsOutpaced()
	if isKnown && rate >= 1 && !result.Outpaced {
		result.EstimatedSeconds = min(max(float64(result.RemainingBytes)/rate, in.LongestCatchUpSeconds), controlpb.MaxSettingsDuration.Seconds())
		remaining := time.Duration(result.EstimatedSeconds * float64(time.Second))
		result.EstimatedFinish = timestamppb.New(in.WallTime.Add(remaining))
	}
}
