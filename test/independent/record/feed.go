package record

// The values of FeedChange.Cause.
const (
	CauseRequest   = "request"
	CauseReapplied = "reapplied"
	CauseSums      = "sums"
)

// FeedBatch is what a consumer of the change feed has stored in one step. Its next read continues from the last stored cursor.
type FeedBatch struct {
	// IncludesSingleSite selects one of the two consumers.
	IncludesSingleSite bool  `json:"includes_single_site,omitempty"`
	Time               int64 `json:"time"`
	// Transport is that of the read.
	Transport string `json:"transport,omitempty"`
	// Changes lead to Snapshot. The first batch has none.
	Changes  []FeedChange `json:"changes,omitempty"`
	Snapshot string       `json:"snapshot,omitempty"`
	// ResetPrefixes has the prefix of each reset line before the cursor.
	ResetPrefixes []string `json:"reset_prefixes,omitempty"`
	// IsRollback discards the batches after the last one with Snapshot.
	IsRollback bool `json:"is_rollback,omitempty"`
	// Restart is set if the consumer has replaced its copy with all keys of Snapshot, after CodeChangesLost.
	Restart *FeedRestart `json:"restart,omitempty"`
	// IsFinal is set if Snapshot follows the last write.
	IsFinal bool `json:"is_final,omitempty"`
	// EndCode is set if a read has ended instead. It is the code of an error, or CodeKilled.
	EndCode string `json:"end_code,omitempty"`
	Message string `json:"message,omitempty"`
}

// FeedRestart is an export. The Interval lies between the snapshot of the last cursor and that of the export.
type FeedRestart struct {
	Interval
	Keys []FeedWrite `json:"keys,omitempty"`
}

// FeedChange is one line with writes, without the keys of other runs.
type FeedChange struct {
	ID        string      `json:"id"`
	Cause     string      `json:"cause"`
	RequestID string      `json:"request_id,omitempty"`
	IsPartial bool        `json:"is_partial,omitempty"`
	Writes    []FeedWrite `json:"writes"`
}

// FeedWrite is a write of a FeedChange, or a key of a FeedCheckpoint. A delete and a delta have no value.
type FeedWrite struct {
	Key string `json:"key"`
	FeedValue
	Delete bool   `json:"delete,omitempty"`
	Add    *int64 `json:"add,omitempty"`
}

// FeedValue has the WriteID of a value as in Item, with its Version. Any other value is in Text.
type FeedValue struct {
	WriteID uint64 `json:"write_id,omitempty"`
	Version uint64 `json:"version,omitempty"`
	Text    string `json:"text,omitempty"`
}

// FeedCheckpoint has the keys with Prefix in the Snapshot of a FeedBatch.
type FeedCheckpoint struct {
	Snapshot string      `json:"snapshot"`
	Prefix   string      `json:"prefix"`
	Keys     []FeedWrite `json:"keys,omitempty"`
}
