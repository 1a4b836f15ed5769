// Package command defines the operations on one shard, as clients send them and as logs store them.
package command

import (
	"github.com/puvela/twinkv/internal/core/base"
)

// The limits of one request, in bytes.
const (
	MaxKeySize       = 4 << 10
	MaxValueSize     = 1 << 20
	MaxRequestSize   = 4 << 20
	MaxRequestIDSize = 256
)

// Command is an atomic update of one shard: if all Conditions hold, all Writes are applied in order.
// A put or a delete is a Command with one Write.
type Command struct {
	// RequestID makes retries idempotent within the shard. Empty disables deduplication.
	RequestID  []byte
	Conditions []Condition
	Writes     []Write
	// Imports are request IDs that a restore adds to the shard. If it is not nil, the other fields are empty.
	// AppendImport encodes such a Command.
	Imports []RequestRecord
	// IsRestoration is set if Imports may have a Scope or a Rewind. AppendRestoration encodes such a Command.
	IsRestoration bool
	// RestoreEpoch, unless it is zero, is that of the snapshot that the restore of this Command replaces. The shard then
	// postpones the expiry of its request IDs, and refuses to import one that a client has sent since that snapshot.
	// AppendRestoreStep encodes such a Command.
	RestoreEpoch base.Epoch
	// UndoTo, unless zero, removes the effects of all entries from that epoch on, and the other fields are empty.
	// Only a log from below version.V5 has such a Command.
	UndoTo base.Epoch
	// RemovalStep, unless it is nil, continues the removal of a consistent promotion, and the other fields are empty.
	RemovalStep *RemovalStep
	// ReleasedGeneration, unless zero, deletes the stored writes that the promotion to it has removed. The other fields are empty.
	ReleasedGeneration base.Generation
	// ReleasesPin makes ReleasedGeneration delete the pinned request IDs of that promotion instead. It needs version.V6.
	ReleasesPin bool
	// Reapplication, unless it is nil, puts exported writes back, and the other fields are empty.
	Reapplication *Reapplication
	// Job, unless it is nil, is a part of a change that spans several entries. All other fields but Stamp are empty.
	Job *JobCommand
	// IsPromotionMarker precedes the commands of clients in a new generation, and the other fields are empty. The shard
	// then remembers the request IDs that it rejects, so that no Reapplication executes one of them.
	IsPromotionMarker bool
	// TracksConditions is set in such a marker from version.V4 on. The shard then remembers the keys of conditions too.
	TracksConditions bool
	// StartsProgress is set in such a marker from version.V5 on. The shard's record then has the progress of the exports.
	StartsProgress bool
	// PinnedRequestLimit is positive in such a marker from version.V6 on. The shard then keeps that many expired request IDs,
	// and at least those of the time around the promotion, until ReleasesPin.
	PinnedRequestLimit uint64
	// ReplayOnly, unless it is nil, wraps the command of a client, and the other fields are empty.
	ReplayOnly *ReplayOnly
	// Steps, unless it is empty, has the encoded steps of transactions across shards (package transaction). All other fields but
	// Stamp are empty.
	Steps []byte
	// Stamp is set in a log entry with an Expiry or with IsExpiration.
	Stamp Stamp
	// IsExpiration advances the shard's expiry clock and removes DueKeys. All other fields but Stamp are empty.
	IsExpiration bool
	DueKeys      []DueKey
}

// Condition requires that Key has Version. Version zero requires that Key is absent.
type Condition struct {
	Key     []byte
	Version base.Version
}

// Write sets one key, deletes it or adds to it.
type Write struct {
	Key    []byte
	Value  []byte
	Delete bool
	// Add, unless it is nil, computes the value. Value and Delete are then unset.
	Add *Addition
	// Expiry replaces that of Key. If it is unset, a put makes Key permanent, and an addition keeps its expiry.
	Expiry Expiry
}

// Status is the deterministic outcome of a committed Command.
type Status uint8

const (
	// StatusApplied means that every Write was applied.
	StatusApplied Status = iota + 1
	// StatusConditionFailed means that a Condition did not hold and nothing was written.
	StatusConditionFailed
	// StatusRequestIDReused means that RequestID belongs to a different Command and nothing was written.
	StatusRequestIDReused
	// StatusApplicable means that a Reapplication with IsDryRun would be applied.
	StatusApplicable
	// StatusOutOfOrder means that the shard has not processed Reapplication.After, or lacks the Rewind of
	// Command.RestoreEpoch, and nothing was written.
	StatusOutOfOrder
	// StatusDeletesUnknown means that a client may have deleted a key of a Reapplication, and nothing was written.
	StatusDeletesUnknown
	// StatusOutOfBounds means that the sum of an Addition is outside its bounds, and nothing was written.
	StatusOutOfBounds
	// StatusOverflow means that the sum of an Addition is not a 64-bit integer, and nothing was written.
	StatusOverflow
	// StatusNotInteger means that ParseCounter refuses the value that an Addition reads, and nothing was written.
	StatusNotInteger
	// StatusPartlyReverted means that the Command was applied before, that a restore or a revert may have removed some
	// of its writes and not others, and that nothing was written now.
	StatusPartlyReverted
	// StatusRejectionsUnknown means that the shard may have rejected a retry of a Reapplication's request, and nothing
	// was written.
	StatusRejectionsUnknown
	// StatusShardChanged means that a Reapplication with NeedsUnchangedShard or ComparedAt follows another change of its shard, and
	// nothing was written.
	StatusShardChanged
	// StatusDiverged means that a Reapplication was computed without a retained write of its key, and nothing was written.
	StatusDiverged
	// StatusRefused means that a Reapplication with IsRefused has no other conflict, and nothing was written.
	StatusRefused
	// StatusKeyInCondition means that a client's transaction has relied on the present state of a key that a Reapplication
	// writes, and nothing was written.
	StatusKeyInCondition
	// StatusWritesHeld means that the shard has StatusInterrupted, and so executes no client's Command. No Response has this status.
	StatusWritesHeld
	// StatusSuperseded means that a result of MakeSupersededRange covers a write of a Reapplication, and nothing was written.
	StatusSuperseded
	// StatusMergedConflict means that a merged Reapplication which includes this one has had a conflict, or that a file
	// without this one has passed its position. Nothing was written.
	StatusMergedConflict
	// StatusProgressLost means that a salvage may have dropped the result of this or an earlier Reapplication, and nothing was written now.
	StatusProgressLost
	// StatusShardLocked means that the shard is running a job, and nothing was written. No Response to a client has this status.
	StatusShardLocked
	// StatusJobUnknown means that the job of a JobCommand was never begun, or has been aborted or forgotten.
	StatusJobUnknown
	// StatusJobStaging means that the job of a JobCommand is not committed. FailedCondition is the number of its parts.
	StatusJobStaging
	// StatusJobRunning means that the job of a JobCommand is committed, and its result is not known yet.
	StatusJobRunning
	// StatusJobMalformed means that a part of a job is invalid for its JobKind, and nothing was written.
	StatusJobMalformed
	// StatusInterrupted means that a cluster version below 5 has left only the first parts of a reapplied transaction.
	StatusInterrupted
	// StatusDependent means that a Reapplication builds on a write of one that had a conflict, and nothing was written.
	StatusDependent
	// StatusUnproven is the Reapplication.WithheldStatus of a transaction that may have failed, or may lack writes.
	StatusUnproven
	// StatusDiscarded means that an operator has discarded the transaction of a Reapplication, and nothing was written.
	StatusDiscarded
	// StatusConflictUnknown means that the work list lacks the transaction of a resolution, and nothing was written.
	StatusConflictUnknown
	// StatusJobPrepared means that the job of a JobCommand is valid, and waits for its Decision.
	StatusJobPrepared
	// StatusCounterChanged means that a resolution would replace a counter with a sum that lacks its later additions, and nothing was written.
	StatusCounterChanged
	// StatusPartRecovered means that the promotion has retained the intent of an exported part, and nothing was written now.
	StatusPartRecovered
	// StatusPartsMissing is the conflict of a multi-tag transaction of which the exports have only some parts.
	StatusPartsMissing
	// StatusCounterExpired means that only one of the sites has expired the value to which an exported part adds, and nothing was written.
	StatusCounterExpired
	// StatusValueUnknown means that an export from below version.V6 does not determine what a Reapplication has left in a key, and nothing was written.
	StatusValueUnknown
	// StatusPresenceUnknown means that the shard may have executed the request of a Reapplication, and nothing was written now.
	StatusPresenceUnknown Status = 48
	// StatusRetried means that a client's retry has executed an exported multi-tag transaction, and nothing was written now. A
	// resolution of an earlier transaction may erase some of its writes, or have done so.
	StatusRetried Status = 49
	// StatusWriteObsolete means that a resolution must omit the key of the write at FailedCondition, and nothing was written. A
	// client's retry has performed that write, or a later one that replaces it.
	StatusWriteObsolete Status = 50
	// StatusRetriedDependent is StatusRetried for a home whose write at FailedCondition has StatusDependent.
	StatusRetriedDependent Status = 51
	// StatusRecoveredDependent is StatusPartRecovered for a part whose write at FailedCondition has StatusDependent.
	StatusRecoveredDependent Status = 52
	// StatusRecoveryTokenChanged means that the request ID of a ReplayOnly has no result, and nothing was written. Clients receive
	// this value, so it is fixed.
	StatusRecoveryTokenChanged Status = 64
	// StatusKeyLocked means that a transaction across shards has locked a key or the request ID. The entry had no effect, and
	// the leader appends it again. No Response to a client has this status.
	StatusKeyLocked Status = 65
	// StatusPartlyApplied means that a recovery has kept an earlier execution of a multi-tag transaction in only some of its
	// shards, and nothing was written now. Clients receive this value, so it is fixed.
	StatusPartlyApplied Status = 66
)

// Result is what applying a Command returns.
type Result struct {
	Status Status
	// Replayed is set when an earlier Command with the same RequestID produced this Result.
	Replayed bool
	// HasAbortedAttempt is set in the rejection of a multi-tag transaction if an earlier attempt may have had all votes. A
	// promotion could drop the abort, and commit that attempt.
	HasAbortedAttempt bool
	// IsImported is set in the replay of a multi-tag transaction if a restore has stored its result. No client receives it.
	IsImported bool
	// CommitEpoch is that of the execution of a multi-tag transaction which a replay or StatusPartlyApplied refers to. No client receives it.
	CommitEpoch base.Epoch
	// FailedCondition is the index of the first Condition that did not hold, or of the Write whose Addition failed.
	FailedCondition int
	// Version is that of the written keys, or the current version of the failed Condition's key.
	Version base.Version
	// Counters has the sum of each Addition, or with StatusOutOfBounds and StatusOverflow the value that it read.
	Counters Counters
	// Parts replaces Version and Counters if a multi-tag transaction was applied; see MakeCommitResult.
	Parts Parts
	// Steps is set only for an entry with Command.Steps.
	Steps StepResults
}

// QueryKind selects a read operation.
type QueryKind uint8

const (
	// QueryGet reads Key.
	QueryGet QueryKind = iota + 1
	// QueryScan reads the keys with the prefix Key that sort after After, in order.
	QueryScan
	// QueryCreateSnapshot takes a snapshot of all shards.
	QueryCreateSnapshot
	// QueryFindSnapshot finds the last snapshot that was taken at or before Snapshot.UnixMilli.
	QueryFindSnapshot
	// QueryWorkList is a QueryScan of the records of reapply.WorkItem. ValidateQuery refuses it from a client.
	QueryWorkList
	// QueryFeedBounds and QueryFeedRead concern no single shard. After has the request, which package feed encodes.
	QueryFeedBounds
	QueryFeedRead
)

// The limits of one page of a scan. A page ends with the item that reaches MaxPageSize bytes.
const (
	MaxPageItemCount = 1000
	MaxPageSize      = 1 << 20
)

// Query is a read of one shard. Without a Snapshot it is linearizable.
type Query struct {
	Kind  QueryKind
	Key   []byte
	After []byte
	Limit int
	// Snapshot, unless it is nil, replaces the current state. Any replica that holds it may then answer.
	Snapshot *base.Snapshot
	// Scope is nil unless Kind is QueryScan. Nothing modifies it after the Query is submitted.
	Scope *ScanScope
}

// Item is a key with its value. The Item of a QueryGet has no Key.
type Item struct {
	Key     []byte
	Value   []byte
	Version base.Version
	Expiry  Expiry
}

// Page is the result of a Query. A QueryGet of an absent key has no Items.
type Page struct {
	Items []Item
	// HasMore is set when a scan stopped at a limit.
	HasMore bool
	// RefusedShards are those of ScanScope.Shards whose keys Items may lack.
	RefusedShards []base.ShardID
}
