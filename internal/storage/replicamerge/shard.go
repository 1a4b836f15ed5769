package replicamerge

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/removal"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// ShardRecord is the state of a replica apart from its records. Package kv implements it.
type ShardRecord interface {
	GetApplied() raft.EntryID
	MakeLaggingState() LaggingState
	AppendTo(buffer []byte) []byte
}

// Shard is the state machine that a Merger runs on a PartialState, as shard 0 in keyspace 0. Package kv implements it.
// Its writes reach that state with Commit.
type Shard interface {
	// AdoptRecord replaces all but the records. The shard then keeps no history.
	AdoptRecord(record ShardRecord)
	GetApplied() raft.ImageMeta
	// ApplyEntry fails with engine.ErrCorrupt if entry reads an unknown record.
	ApplyEntry(entry *raft.Entry) error
	// SkipEntry passes an entry that was not applied.
	SkipEntry(entry *raft.Entry)
	Commit() error

	Keys
	Requests
	Jobs
	Removals
	Transactions
}

// Keys are the user's keys of a Shard.
type Keys interface {
	ReadHeader(key []byte) (schema.Value, error)
	WriteKey(write *command.Write, header schema.Value) error
	ComputeDeadline(expiry command.Expiry, stamp command.Stamp) schema.Expiry
}

// Requests are the remembered request IDs of a Shard. Their keys are like the bounds of a Loss.
type Requests interface {
	// MakeRememberedRange returns the range of the remembered periods, and ListRequestSlots the records of requestID in it.
	MakeRememberedRange() engine.KeyRange
	ListRequestSlots(requestID []byte) recordloss.Loss
	// MakeFirstSlotKey returns the key that a new requestID gets in the current period.
	MakeFirstSlotKey(requestID []byte) []byte
	// IsPeriodRemembered reports whether the replica with the record later still has the current period.
	IsPeriodRemembered(later ShardRecord) bool
	DecodeResult(value []byte) (command.Result, error)
}

// Jobs are the jobs and the reapplication of a Shard.
type Jobs interface {
	GetJobs() *staging.Table
	// ListJobRecords returns the ranges of the parts and the scratch records of a job. MakePartKey returns an engine key.
	ListJobRecords(id command.JobID) recordloss.Loss
	MakePartKey(id command.JobID, index int) []byte
	// RejectJob deletes the records of job, and ends it with command.StatusProgressLost.
	RejectJob(job staging.Job)
	// HasClientCommand reports whether the shard has had the command of a client since the last promotion before term.
	HasClientCommand(term base.Term) bool
	// UpdateReapplyState does nothing in a shard without a reapply.State.
	UpdateReapplyState(update func(*reapply.State))
}

// Removals are the removal of writes from a Shard after a consistent promotion.
type Removals interface {
	// GetRemovals returns a state that the caller may change.
	GetRemovals() *removal.State
	// GetUndoneTo returns the target of the last undo command from below version.V5.
	GetUndoneTo() base.Epoch
	// NeedsHistory reports whether entry starts or continues a removal.
	NeedsHistory(entry raft.Entry) bool
	// MakeRemovedSetPrefix returns the prefix of the engine keys of the removed writes of generation.
	MakeRemovedSetPrefix(generation base.Generation) []byte
	// AdvanceRemoval passes step without its writes.
	AdvanceRemoval(step *command.RemovalStep)
	// AbandonRemoval ends the running removal, and changes no key.
	AbandonRemoval()
}

// Transactions are the parts that a Shard has of transactions across shards.
type Transactions interface {
	UsesTransactions() bool
	// MakeIntentKey returns an engine key.
	MakeIntentKey(attempt transaction.AttemptID) []byte
	// AssumeIntent makes the shard count an intent, whatever its records have.
	AssumeIntent()
}
