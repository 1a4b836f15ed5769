package hotspot

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
)

// minSampleCount is the number of samples from which a shard or a key is reported. Among thousands of equally loaded
// shards, some get a few samples by chance, and their estimates would be many times too high.
const minSampleCount = 8

// Report has the request rates of one node. Its lists are in descending order, and their Node fields are empty.
type Report struct {
	Total  *twinkvv1.RequestRate
	Shards []*twinkvv1.HotShard
	Keys   []*twinkvv1.HotKey
}

// ComputeReport estimates the rates from the start of the previous window until now.
func (s *Sampler) ComputeReport(now time.Time) Report {
	windows := s.copyWindows()
	seconds := max(now.Sub(windows[0].startedAt), time.Second).Seconds()
	report := Report{Total: &twinkvv1.RequestRate{}}
	ratesByShard, ratesByKey := map[base.ShardID]*twinkvv1.RequestRate{}, map[string]*twinkvv1.RequestRate{}
	for _, w := range windows {
		weight := priorityCount / float64(w.threshold) / seconds
		for _, sampled := range w.samples {
			shard, key := sampled.shard, sampled.key
			if ratesByShard[shard] == nil {
				ratesByShard[shard] = &twinkvv1.RequestRate{}
			}
			addToRate(report.Total, weight, sampled.commandSize)
			addToRate(ratesByShard[shard], weight*sampled.shardWeight, sampled.partSize)
			if ratesByShard[shard].SampleCount == minSampleCount {
				report.Shards = append(report.Shards, &twinkvv1.HotShard{Shard: uint32(shard), Rate: ratesByShard[shard]})
			}
			if sampled.keyCount == 0 {
				continue
			}
			if ratesByKey[key] == nil {
				ratesByKey[key] = &twinkvv1.RequestRate{}
			}
			addToRate(ratesByKey[key], weight*float64(sampled.keyCount), sampled.writeSize)
			if ratesByKey[key].SampleCount == minSampleCount {
				report.Keys = append(report.Keys, &twinkvv1.HotKey{
					KeyBytes: []byte(key), QuotedKey: strconv.Quote(key), Shard: uint32(shard), Rate: ratesByKey[key],
				})
			}
		}
	}
	sortByRate(report.Shards)
	sortByRate(report.Keys)
	return report
}

// addToRate adds one sample that represents weight requests a second. writtenSize is zero for a read.
func addToRate(rate *twinkvv1.RequestRate, weight float64, writtenSize int) {
	rate.SampleCount++
	rate.WrittenBytesPerSecond += weight * float64(writtenSize)
	if writtenSize > 0 {
		rate.WritesPerSecond += weight
	} else {
		rate.ReadsPerSecond += weight
	}
}

// Entry is a shard or a key with its rate.
type Entry interface {
	GetRate() *twinkvv1.RequestRate
}

func getRequestsPerSecond(entry Entry) float64 {
	return entry.GetRate().GetWritesPerSecond() + entry.GetRate().GetReadsPerSecond()
}

func sortByRate[E Entry](entries []E) {
	slices.SortStableFunc(entries, func(a, b E) int { return cmp.Compare(getRequestsPerSecond(b), getRequestsPerSecond(a)) })
}

// GetHighestRate returns the requests a second of the first entry of a Report's list, or zero if that is empty.
func GetHighestRate[E Entry](entries []E) float64 {
	if len(entries) == 0 {
		return 0
	}
	return getRequestsPerSecond(entries[0])
}

// MergeEntries adds the rates of all entries with one ID to the highest of them, and returns those in descending order.
func MergeEntries[E Entry, ID comparable](entries []E, getID func(E) ID) (merged []E) {
	sortByRate(entries)
	sums := map[ID]*twinkvv1.RequestRate{}
	for _, entry := range entries {
		sum, rate := sums[getID(entry)], entry.GetRate()
		if sum == nil {
			sums[getID(entry)], merged = rate, append(merged, entry)
			continue
		}
		sum.WritesPerSecond += rate.GetWritesPerSecond()
		sum.ReadsPerSecond += rate.GetReadsPerSecond()
		sum.WrittenBytesPerSecond += rate.GetWrittenBytesPerSecond()
		sum.SampleCount += rate.GetSampleCount()
	}
	sortByRate(merged)
	return merged
}
