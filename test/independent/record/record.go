// Package record defines what the recorder and a fault driver write down, and what the checker reads.
//
// A record is a directory of JSON-lines files. All times are Unix nanoseconds of one machine's clock.
package record

import "time"

// The outcomes of a failed call.
const (
	OutcomeNotApplied = "not-applied"
	OutcomeUnknown    = "outcome-unknown"
)

// The error codes that the checker interprets.
const (
	CodeConditionFailed = "condition_failed"
	CodeOutOfBounds     = "out_of_bounds"
	CodeOverloaded      = "overloaded"
	CodeTokenChanged    = "recovery_token_changed"
	CodeUnavailable     = "unavailable"
	CodeRequestIDReused = "request_id_reused"
	CodeLimitExceeded   = "limit_exceeded"
	CodeChangesLost     = "changes_lost"
	CodeClosed          = "closed"
	// CodeConnectionFailed is the recorder's code for a gRPC or HTTP call that ended without a response.
	CodeConnectionFailed = "connection_failed"
	// CodeNoResponse is the recorder's code for a gRPC or HTTP call that it abandoned after max_write_stall.
	CodeNoResponse = "no_response"
	// CodeKilled is the recorder's code for a read of the feed that it ended.
	CodeKilled = "killed"
)

// The values of Call.Transport. TransportGRPC and TransportHTTP call one storage node.
const (
	TransportGo        = "go"
	TransportGRPC      = "grpc"
	TransportHTTP      = "http"
	TransportProxyGRPC = "proxy-grpc"
	TransportProxyHTTP = "proxy-http"
)

// Record is the content of one directory.
type Record struct {
	Writes    []*Write
	Reads     []*Read
	Snapshots []*Snapshot
	Statuses  []*Status
	Events    []*Event
	Ledgers   Ledgers

	Expiries        []*Expiry
	TokenWrites     []*TokenWrite
	FeedBatches     []*FeedBatch
	FeedCheckpoints []*FeedCheckpoint
}

// Interval is the time from the start of something to its end.
type Interval struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// GetDuration returns End - Start.
func (i Interval) GetDuration() time.Duration { return time.Duration(i.End - i.Start) }

// Contains reports whether other lies within i.
func (i Interval) Contains(other Interval) bool { return i.Start <= other.Start && other.End <= i.End }

// Overlaps reports whether i and other share an instant.
func (i Interval) Overlaps(other Interval) bool { return i.Start <= other.End && other.Start <= i.End }

var clockOrigin = time.Now()

// GetTime returns the current time. It never decreases within a process.
func GetTime() int64 { return clockOrigin.UnixNano() + int64(time.Since(clockOrigin)) }

// Call is one request and its response. Code is empty on success.
type Call struct {
	Interval
	Transport string `json:"transport"`
	Code      string `json:"code,omitempty"`
	Outcome   string `json:"outcome,omitempty"`
	// Node is the storage node that TransportGRPC or TransportHTTP called.
	Node string `json:"node,omitempty"`
	// HasShortDeadline is set if the caller's own deadline may have ended the call.
	HasShortDeadline bool `json:"has_short_deadline,omitempty"`
}

// Write is one transaction, with every call that sent it. A put or a delete is a transaction of one key.
type Write struct {
	// ID is unique and not zero. Every value that the Write puts contains it.
	ID               uint64      `json:"id"`
	RequestID        string      `json:"request_id"`
	Conditions       []Condition `json:"conditions,omitempty"`
	Mutations        []Mutation  `json:"mutations"`
	RequireBothSites bool        `json:"require_both_sites,omitempty"`
	// Shard is the shard of the keys, as the Go client computes it.
	Shard uint32 `json:"shard"`
	// Attempts are sequential.
	Attempts []Attempt `json:"attempts"`
}

// Condition requires that Key has Version, or is absent if Version is zero.
type Condition struct {
	Key     string `json:"key"`
	Version uint64 `json:"version"`
}

// Mutation puts a value of ValueSize bytes, deletes Key, or adds to it.
type Mutation struct {
	Key       string    `json:"key"`
	ValueSize int       `json:"value_size,omitempty"`
	Delete    bool      `json:"delete,omitempty"`
	Add       *Addition `json:"add,omitempty"`
}

// Addition adds Amount to a counter if the sum is within the inclusive bounds. A Write has at most one.
type Addition struct {
	Amount int64 `json:"amount"`
	Min    int64 `json:"min"`
	Max    int64 `json:"max"`
}

// AllowsSum reports whether sum is within the bounds.
func (a *Addition) AllowsSum(sum int64) bool { return a.Min <= sum && sum <= a.Max }

// Attempt is one Call of a Write.
type Attempt struct {
	Call
	// Version is that of the acknowledgment or, with CodeConditionFailed, the current version of the key.
	Version         uint64 `json:"version,omitempty"`
	FailedCondition int    `json:"failed_condition,omitempty"`
	StateID         uint64 `json:"state_id,omitempty"`
	Mode            string `json:"mode,omitempty"`
	Shard           uint32 `json:"shard,omitempty"`
	BothSites       bool   `json:"both_sites,omitempty"`
	Replayed        bool   `json:"replayed,omitempty"`
	// Counters are the sums of the acknowledgment or, with CodeOutOfBounds, the current value.
	Counters []int64 `json:"counters,omitempty"`
}

// Read is a get of Key, or a scan of the prefix Key. The Call of a scan spans all of its pages.
type Read struct {
	Call
	Key string `json:"key"`
	// PageCount is zero for a get.
	PageCount int `json:"page_count,omitempty"`
	// IsTagged is set for a scan whose prefix contains a complete {tag}.
	IsTagged bool `json:"is_tagged,omitempty"`
	// StartKey, IsUnordered and RequireBothSites are the options of the request.
	StartKey         string `json:"start_key,omitempty"`
	IsUnordered      bool   `json:"is_unordered,omitempty"`
	RequireBothSites bool   `json:"require_both_sites,omitempty"`
	// LongestPage is the longest duration of one request of a scan.
	LongestPage time.Duration `json:"longest_page,omitempty"`
	// IsReadBack is set for the scan of all keys after the last write.
	IsReadBack bool   `json:"is_read_back,omitempty"`
	Items      []Item `json:"items,omitempty"`
}

// Item is a key that a Read returned.
type Item struct {
	Key     string `json:"key"`
	Version uint64 `json:"version"`
	// WriteID is that of the Write whose value equals the returned bytes, or zero if there is none.
	WriteID uint64 `json:"write_id"`
	// Counter is set if the value is a decimal integer.
	Counter *int64 `json:"counter,omitempty"`
}

// The values of Snapshot.Source.
const (
	// SourceCreated is a snapshot that the Call took.
	SourceCreated = "created"
	// SourceAsOf is the snapshot that a past time selected.
	SourceAsOf = "as-of"
	// SourceSecondary is the secondary_snapshot of a status. It is read through the nodes of that site.
	SourceSecondary = "secondary"
)

// Snapshot is the Call that returned a token, and the sequential Reads with that token.
type Snapshot struct {
	Call
	Source string  `json:"source"`
	Token  string  `json:"token,omitempty"`
	Reads  []*Read `json:"reads,omitempty"`
}

// Status is the answer to one status poll.
type Status struct {
	Interval
	Mode            string `json:"mode"`
	StateID         uint64 `json:"state_id"`
	Generation      uint32 `json:"generation"`
	PrimarySite     string `json:"primary_site"`
	Stale           bool   `json:"stale,omitempty"`
	MaxWriteStallMs int64  `json:"max_write_stall_ms"`

	Severity  string `json:"severity,omitempty"`
	LinkState string `json:"link_state,omitempty"`
	// Verdict is that of the promotion that began Generation.
	Verdict string `json:"verdict,omitempty"`
	// SingleSiteWriteCount is single_site_write_count, or else unreplicated_write_count, or nil if both are unknown.
	SingleSiteWriteCount  *uint64 `json:"single_site_write_count,omitempty"`
	ShardCount            int     `json:"shard_count,omitempty"`
	UnavailableShardCount int     `json:"unavailable_shard_count,omitempty"`
	UnprotectedShardCount int     `json:"unprotected_shard_count,omitempty"`
	ThirdVoterShardCount  int     `json:"third_voter_shard_count,omitempty"`
}
