package chaos

import (
	"slices"

	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/dev/workload"
)

// Phase summarizes the foreground load of one phase.
type Phase struct {
	P50      workload.Milliseconds `json:"p50_ms"`
	P99      workload.Milliseconds `json:"p99_ms"`
	MaxStall workload.Milliseconds `json:"max_stall_ms"`
	// P99BySecond shows whether P99 comes from a few seconds or from all of them.
	P99BySecond []workload.Milliseconds `json:"p99_ms_by_second"`
	// MinRateFraction is the throughput of the worst second, as a fraction of the offered rate.
	MinRateFraction float64 `json:"min_rate_fraction"`
	WrittenBytes    int64   `json:"written_bytes"`
	ErrorCount      int     `json:"error_count"`
}

// CatchUpResult holds the measurements of a catch-up scenario. Link figures cover the direction to the secondary site.
type CatchUpResult struct {
	Scale int `json:"scale"`

	// BacklogBytes is the size of a key and its value, times the operations acknowledged before the heal.
	BacklogBytes int64 `json:"backlog_bytes"`
	// BulkBytes also carried the writes to each shard from the heal until that shard had caught up.
	BulkBytes int64   `json:"bulk_bytes"`
	BulkRatio float64 `json:"bulk_ratio"`
	// OtherBytes is all other traffic from the heal to the return to sync.
	OtherBytes int64 `json:"other_bytes"`

	BudgetBytesPerSecond int64 `json:"budget_bytes_per_second"`
	// MaxSecondFraction is the busiest second of all lanes together, as a fraction of the budget.
	MaxSecondFraction float64 `json:"max_second_fraction"`
	// Utilization is the bulk traffic as a fraction of what the other lanes left of the budget, over the
	// whole seconds between the first and the last one with bulk traffic.
	Utilization float64 `json:"utilization"`
	// IdealSeconds is the time that BulkBytes need at a Utilization of 1.
	IdealSeconds       float64 `json:"ideal_seconds"`
	SecondsToSync      float64 `json:"seconds_to_sync"`
	SyncRecoverSeconds float64 `json:"sync_recover_seconds"`
	// OutpacedAfterSeconds is when the status first said outpaced, counted from the heal. It is zero if it never did.
	OutpacedAfterSeconds float64 `json:"outpaced_after_seconds"`
	// Seconds holds the bulk and the other bytes of each second, in percent of the budget.
	Seconds [][2]int64 `json:"percent_by_second"`

	Steady *Phase `json:"steady"`
	Outage *Phase `json:"outage"`
	// Recovery lasts from the start of sync-recover until a second after the return to sync.
	Recovery *Phase `json:"recovery"`
	// After is steady sync again. Its difference from Steady shows the machine's own variation.
	After *Phase `json:"after"`
	// ArchiveBytes is the status field at the heal, ExistingBytes the size of the records before the outage.
	ArchiveBytes  int64 `json:"archive_bytes"`
	ExistingBytes int64 `json:"existing_bytes"`
	// PrimaryRSSMegabytes is the mean over the primary site's nodes, after each multiple of the backlog.
	PrimaryRSSMegabytes []int64 `json:"primary_rss_mb,omitempty"`
}

func (r *CatchUpResult) summarizeLink(before, after *link.DirectionCounters, budget int64) {
	r.BudgetBytesPerSecond, r.BulkBytes = budget, after.Total.Bulk-before.Total.Bulk
	r.OtherBytes = after.Total.GetSum() - before.Total.GetSum() - r.BulkBytes
	if r.BacklogBytes > 0 {
		r.BulkRatio = float64(r.BulkBytes) / float64(r.BacklogBytes)
	}
	for _, second := range after.Seconds {
		r.MaxSecondFraction = max(r.MaxSecondFraction, float64(second.GetSum())/float64(budget))
		r.Seconds = append(r.Seconds, [2]int64{100 * second.Bulk / budget, 100 * (second.GetSum() - second.Bulk) / budget})
	}
	hasBulk := func(second link.LaneBytes) bool { return second.Bulk > 0 }
	active := slices.Clone(after.Seconds)
	for range 2 { // Drops each end through its first second with bulk traffic.
		active = active[slices.IndexFunc(active, hasBulk)+1:]
		slices.Reverse(active)
	}
	var bulkSize, availableSize int64
	for _, second := range active {
		bulkSize += second.Bulk
		availableSize += max(budget-(second.GetSum()-second.Bulk), 0)
	}
	if availableSize > 0 {
		r.Utilization = float64(bulkSize) / float64(availableSize)
		r.IdealSeconds = float64(r.BulkBytes) / float64(availableSize) * float64(len(active))
	}
}
