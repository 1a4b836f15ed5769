package workload

import (
	"fmt"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
)

// Milliseconds is a duration with microsecond resolution.
type Milliseconds float64

// MakeMilliseconds converts a duration.
func MakeMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Microseconds()) / 1000
}

func (m Milliseconds) String() string { return fmt.Sprintf("%.2f ms", float64(m)) }

// Report holds the measurements of a run. A write is one request, whatever its number of keys. Latency
// counts from the scheduled start and covers failed operations too.
type Report struct {
	StartedAt time.Time `json:"started_at"`
	// DurationSeconds is the time from the end of the warmup to the end of the last operation.
	DurationSeconds float64 `json:"duration_seconds"`
	TargetRate      int     `json:"target_rate"`

	// WriteCount counts acknowledged writes, and ReadCount answered gets.
	WriteCount           int     `json:"write_count"`
	ReadCount            int     `json:"read_count"`
	ConditionFailedCount int     `json:"condition_failed_count"`
	WritesPerSecond      float64 `json:"writes_per_second"`
	ReadsPerSecond       float64 `json:"reads_per_second"`
	// WarmupTurnoverCount is the number of records that the warmup deleted, as a multiple of Spec.RetainedRecordCount.
	WarmupTurnoverCount float64 `json:"warmup_turnover_count,omitzero"`
	// MaxExpiryDelay is the longest time from a key's expires_at to the start of a get that still found it.
	MaxExpiryDelay Milliseconds `json:"max_expiry_delay_ms,omitzero"`

	WriteP50  Milliseconds `json:"write_p50_ms"`
	WriteP99  Milliseconds `json:"write_p99_ms"`
	WriteP999 Milliseconds `json:"write_p999_ms"`
	ReadP50   Milliseconds `json:"read_p50_ms"`
	ReadP99   Milliseconds `json:"read_p99_ms"`
	// WriteP99ByMinute has the 99th percentile of the writes that were scheduled in each minute after the warmup.
	WriteP99ByMinute []Milliseconds `json:"write_p99_ms_by_minute"`

	// MaxStall is the longest time from a write's scheduled start to its answer or, if it failed, to the
	// next answer to a write of its shard.
	MaxStall Milliseconds `json:"max_stall_ms"`
	// LongestStalls has the longest stall of each of the worst shards, in descending order.
	LongestStalls []Stall `json:"longest_stalls"`
	// WrittenShardCount counts the shards that acknowledged a write, FailedShardCount those where one failed.
	WrittenShardCount int `json:"written_shard_count"`
	FailedShardCount  int `json:"failed_shard_count"`
	// ShardStalls has every shard's longest stall, and FailedShards those where a write failed.
	ShardStalls  []Stall        `json:"-"`
	FailedShards []base.ShardID `json:"-"`

	SyncFraction      float64              `json:"sync_fraction"`
	BothSitesFraction float64              `json:"both_sites_fraction"`
	WritesByStateID   map[base.StateID]int `json:"writes_by_state_id"`

	// ErrorCount is NotAppliedCount plus OutcomeUnknownCount, for reads and writes, warmup included.
	ErrorCount          int                          `json:"error_count"`
	NotAppliedCount     int                          `json:"not_applied_count"`
	OutcomeUnknownCount int                          `json:"outcome_unknown_count"`
	Errors              map[client.Code]ErrorSummary `json:"errors"`
	// CorruptValueCount counts the gets that returned a value which the run never wrote to that key.
	CorruptValueCount int `json:"corrupt_value_count"`
	// MaxRequestTime is the longest time from sending an operation to its end.
	MaxRequestTime Milliseconds `json:"max_request_ms"`
	// MaxRefusalTime is the same for the operations that were sent after the warmup and failed as not applied.
	MaxRefusalTime Milliseconds `json:"max_refusal_ms"`

	// SendDelayP99 is how late the generator sent operations, and ClientCPU the process's CPU time.
	SendDelayP99 Milliseconds `json:"send_delay_p99_ms"`
	ClientCPU    float64      `json:"client_cpu_us_per_operation"`

	Settlements *SettlementSummary `json:"settlements,omitempty"`

	Operations []OperationSummary `json:"operations"`
	Timeline   []Interval         `json:"timeline"`
}

// Stall is a period in which a write of a shard waited.
type Stall struct {
	Shard        base.ShardID `json:"shard"`
	StartSeconds float64      `json:"start_seconds"`
	Duration     Milliseconds `json:"duration_ms"`
}

// ErrorSummary describes the failures with one code.
type ErrorSummary struct {
	Count        int          `json:"count"`
	MaxLatency   Milliseconds `json:"max_latency_ms"`
	FirstMessage string       `json:"first_message"`
}

// OperationSummary describes one Operation of the Spec.
type OperationSummary struct {
	Kind  Kind         `json:"kind"`
	Keys  KeySet       `json:"keys"`
	Count int64        `json:"count"`
	P50   Milliseconds `json:"p50_ms"`
	P99   Milliseconds `json:"p99_ms"`
}

// Interval describes the operations that ended in one second of a run. The last one may be shorter.
type Interval struct {
	EndSeconds float64      `json:"end_seconds"`
	WriteCount int          `json:"write_count"`
	ReadCount  int          `json:"read_count"`
	ErrorCount int          `json:"error_count"`
	WriteP50   Milliseconds `json:"write_p50_ms"`
	WriteP99   Milliseconds `json:"write_p99_ms"`
	WriteMax   Milliseconds `json:"write_max_ms"`
	ReadP99    Milliseconds `json:"read_p99_ms"`
	// StateIDs are those of the acknowledgments, in ascending order.
	StateIDs []base.StateID `json:"state_ids"`
}

// String returns a line of live progress.
func (i Interval) String() string {
	return fmt.Sprintf("%4.0f s  writes %6d  reads %6d  errors %5d  write p50 %10s  p99 %10s  max %10s  state IDs %v",
		i.EndSeconds, i.WriteCount, i.ReadCount, i.ErrorCount, i.WriteP50, i.WriteP99, i.WriteMax, i.StateIDs)
}
