package reapply

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// Event is something that a client's command did, and that leaves no trace in the keys.
type Event uint8

const (
	// KeyDeleted includes the expiry of a value that a client wrote.
	KeyDeleted Event = iota
	// KeyInCondition means that an applied command had a condition on the key, and did not write it.
	KeyInCondition
	// RequestRejected means that a command with the request ID wrote nothing.
	RequestRejected
	// WriteRejected means that such a command had a write of the key.
	WriteRejected
)

// Evidence says whether an Event has occurred.
type Evidence uint8

const (
	// EventAbsent means that it has not occurred.
	EventAbsent Evidence = iota
	// EventUnknown means that the shard has not recorded all events of that kind.
	EventUnknown
	// EventFound means that it has occurred.
	EventFound
)

// Retries says what has become of a request with an addition or several tags in the deduplication window after a promotion.
type Retries struct {
	HasSuccess, HasRejection bool
	// IsComplete is set if the shard has recorded every attempt in the deduplication window after the promotion.
	IsComplete bool
}

// Context describes a shard at the entry that decides a transaction.
type Context struct {
	// LastGeneration is the one that the last promotion ended.
	LastGeneration base.Generation
	// ClientGeneration is that of the last command of a client, a restore or a revert. It is zero before the first.
	ClientGeneration base.Generation
	Epoch            base.Epoch
	// Version is that of the entry.
	Version base.Version
	// UnixMs is the entry's time, rounded down to a second, or zero.
	UnixMs int64
	// HasExpiredRequests is set if the shard may have forgotten a request ID, and HasExpiringKeys if it has had a ttl.
	HasExpiredRequests, HasExpiringKeys bool
}

// Installation has the inputs of Shard.InstallContents besides the part.
type Installation struct {
	// Header is nil under the rules of version.V5, which set only FirstEpoch.
	Header *command.Reapplication
	// FirstEpoch is Progress.FirstEpoch, and Version is Context.Version.
	FirstEpoch base.Epoch
	Version    base.Version
	// Overwrites, unless it is nil, is a further Rewind to store.
	Overwrites *command.Rewind
}

// Shard is the storage of one shard, while it applies one entry.
type Shard interface {
	RecordStore
	WorkListStore
	ExecutionReader
	// ReadVersion returns zero for an absent key.
	ReadVersion(key []byte) (base.Version, error)
	// ReadValue returns the zero value for an absent key. The body is valid until the next call of any method.
	ReadValue(key []byte) (schema.Value, error)
	// FindRequest returns the first record of a remembered request ID.
	FindRequest(requestID []byte) (first command.RequestRecord, isFound bool, err error)
	// FindRetries searches the generations after generation.
	FindRetries(generation base.Generation, request *command.RequestRecord) (Retries, error)
	// StoreRetry records that generation has executed request, which has an addition.
	StoreRetry(generation base.Generation, request *command.RequestRecord)
	// FindEvent searches the generations after generation. subject is a key or a request ID.
	FindEvent(generation base.Generation, event Event, subject []byte) (Evidence, error)
	// FindSupersededWrite returns the index of a write whose outcome a restore or a revert since the promotion has decided, or -1.
	FindSupersededWrite(rules *command.ReapplicationRules, writes []command.ExportedWrite) (int, error)
	// FindRestoredWrite is FindSupersededWrite without the reverts, which bring back no dropped write.
	FindRestoredWrite(rules *command.ReapplicationRules, writes []command.ExportedWrite) (int, error)
	// FindIssuingGeneration returns the generation that issued version.
	FindIssuingGeneration(version base.Version) base.Generation
	// InstallContents performs the writes of part, and stores its request IDs and the rewinds of its reverts. With
	// command.ReapplyForce, a delete causes KeyDeleted. After an error it has changed nothing.
	InstallContents(part *command.Reapplication, installation Installation) error
	// ExpireKey removes key as its expiry would, but causes no KeyDeleted.
	ExpireKey(key []byte) error
	// IsLocked reports whether an intent prevents InstallContents, or can still change the outcome of an addition of part.
	IsLocked(part *command.Reapplication) (bool, error)
	// HasIntent reports whether attempt is prepared in the shard.
	HasIntent(attempt command.Attempt) bool
	// HasPendingExportedWrite reports whether a prepared attempt that executes an exported transaction again writes key.
	HasPendingExportedWrite(key []byte) bool
	// IsReexecuting reports whether an attempt that executes the multi-tag transaction with id is prepared at its home.
	IsReexecuting(id command.TransactionID) bool
	// RecordRewindEnds notes that the shard has the writes of each restore or revert whose end is among requests.
	RecordRewindEnds(requests []command.RequestRecord)
}
