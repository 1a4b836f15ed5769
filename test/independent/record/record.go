// Package record defines what the recorder and a fault driver write down, and what the checker reads.
//
// A record is a directory of JSON-lines files. All times are Unix nanoseconds of one machine's clock.
package record

import (
	"slices"
	"time"
)

// The outcomes of a failed call.
const (
	OutcomeNotApplied = "not-applied"
	OutcomeUnknown    = "outcome-unknown"
)

// The error codes that the checker interprets.
const (
	CodeConditionFailed = "condition_failed"
	CodeRequestIDReused = "request_id_reused"
	CodeLimitExceeded   = "limit_exceeded"
	// CodeConnectionFailed is the recorder's code for a gRPC or HTTP call that ended without a response.
	CodeConnectionFailed = "connection_failed"
	// CodeNoResponse is the recorder's code for a gRPC or HTTP call that it abandoned after max_write_stall.
	CodeNoResponse = "no_response"
)

// Record is the content of one directory.
type Record struct {
	Writes   []*Write
	Reads    []*Read
	Statuses []*Status
	Events   []*Event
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
	// Transport is go, grpc or http.
	Transport string `json:"transport"`
	Code      string `json:"code,omitempty"`
	Outcome   string `json:"outcome,omitempty"`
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

// Mutation puts a value of ValueSize bytes, or deletes Key.
type Mutation struct {
	Key       string `json:"key"`
	ValueSize int    `json:"value_size,omitempty"`
	Delete    bool   `json:"delete,omitempty"`
}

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
}

// Read is a get of Key, or a scan of the prefix Key. The Call of a scan spans all of its pages.
type Read struct {
	Call
	Key string `json:"key"`
	// PageCount is zero for a get.
	PageCount int `json:"page_count,omitempty"`
	// IsTagged is set for a scan whose prefix contains a complete {tag}.
	IsTagged bool `json:"is_tagged,omitempty"`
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
}

// The kinds of Event that the checker interprets. It only counts the others.
const (
	// EventSitesSeparated: throughout the Interval, no message passed from the primary site to the secondary, or none back.
	EventSitesSeparated = "sites-separated"
	// EventNoMajority: throughout the Interval, Shards (all, if empty) had no majority of running, connected voters.
	EventNoMajority = "no-majority"
	// EventUnresponsive: during the Interval, a storage node may have held connections without serving them.
	EventUnresponsive = "unresponsive"
	// EventSwitchover: an operator exchanged the roles of the sites within the Interval.
	EventSwitchover = "switchover"
	// EventPromotion: "dr promote" ran within the Interval.
	EventPromotion = "promotion"
	// EventExport: "dr reconcile" read all disks that the Generation's primary site had.
	EventExport = "export"
	// EventFailure: the driver itself saw a broken promise, which Detail describes.
	EventFailure = "failure"
)

// Event is a fact that only the injector of faults knows.
type Event struct {
	Interval
	Kind      string     `json:"kind"`
	Detail    string     `json:"detail,omitempty"`
	Shards    []uint32   `json:"shards,omitempty"`
	Promotion *Promotion `json:"promotion,omitempty"`
	// Generation and ExportedWrites belong to EventExport.
	Generation     uint32          `json:"generation,omitempty"`
	ExportedWrites []ExportedWrite `json:"exported_writes,omitempty"`
}

// Promotion is the output of "dr promote -o json", and what the driver knows about its circumstances.
type Promotion struct {
	// FencedAt is a time after which the old primary site answered no request.
	FencedAt int64 `json:"fenced_at"`
	// ExpectedVerdict is empty if the documentation allows both verdicts.
	ExpectedVerdict string `json:"expected_verdict,omitempty"`

	Verdict                 string          `json:"verdict"`
	LastStateID             uint64          `json:"last_state_id"`
	LastMode                string          `json:"last_mode"`
	PossiblyMissingStateIDs []uint64        `json:"possibly_missing_state_ids"`
	Evidence                string          `json:"evidence"`
	Generation              uint32          `json:"generation"`
	StateID                 uint64          `json:"state_id"`
	MissingNodes            []string        `json:"missing_nodes"`
	Shards                  []AffectedShard `json:"shards"`

	HighestAckedStateID uint64 `json:"highest_acked_state_id"`
	// LaterStatesPossiblyMissing adds every state ID above HighestAckedStateID to those of each shard.
	LaterStatesPossiblyMissing bool `json:"later_states_possibly_missing"`
	// HighestFencedSiteStateID is set if only the promoted site took part in the later states.
	HighestFencedSiteStateID uint64 `json:"highest_fenced_site_state_id"`
}

// The verdicts of a Promotion.
const (
	VerdictNoDataLoss       = "no-data-loss"
	VerdictPossibleDataLoss = "possible-data-loss"
)

// AffectedShard is a shard that may have lost writes in a Promotion.
type AffectedShard struct {
	Shard                   uint32         `json:"shard"`
	RetainedVersions        []VersionRange `json:"retained_versions"`
	PossiblyMissingStateIDs []uint64       `json:"possibly_missing_state_ids"`
	MissingMembers          []string       `json:"missing_members,omitempty"`
}

// VersionRange includes both of its ends.
type VersionRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// RetainsVersion reports whether the report claims that the write with version was retained.
func (s *AffectedShard) RetainsVersion(version uint64) bool {
	return slices.ContainsFunc(s.RetainedVersions, func(r VersionRange) bool { return r.First <= version && version <= r.Last })
}

// ExportedWrite is one line of "dr reconcile".
type ExportedWrite struct {
	Key       string `json:"key"`
	Version   uint64 `json:"version"`
	RequestID string `json:"request_id"`
}
