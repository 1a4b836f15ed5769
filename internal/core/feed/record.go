package feed

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// Kind is the cause of a Record.
type Kind uint8

const (
	// KindWrite is the transaction of a client.
	KindWrite Kind = iota
	// KindExpiry deletes keys whose ttl has ended.
	KindExpiry
	// KindReapplied is a transaction that `dr reconcile` has put back.
	KindReapplied
	// KindReset is a restore or a revert. It has no writes: any key with Header.ResetPrefix may have changed.
	KindReset
	kindCount
)

// Header describes what one transaction has done in one shard.
type Header struct {
	Kind Kind
	// Index is that of the log entry that has written the transaction, or has committed its job. With the shard and
	// CommitEpoch it identifies a transaction that is no part: a recovery reuses indexes, but in later epochs.
	Index base.LogIndex
	// RequestID is empty in each part of a multi-tag transaction but that of its home.
	RequestID []byte
	// CommitEpoch decides the Window. It is the epoch of the entry with Index, unless Attempt is set.
	CommitEpoch base.Epoch
	// Attempt is set in each part of a multi-tag transaction, and PartCount at its home.
	Attempt   transaction.AttemptID
	PartCount int
	// ResetID and ResetPrefix are set with KindReset. All shards of one restore or revert have the same.
	ResetID     command.JobID
	ResetPrefix []byte
	// SettledEpoch is at most the CommitEpoch of every record from this one on in the log. In a ShardPage it only serves the
	// ID of the change, and equals CommitEpoch from topology.Settings.FeedVersion6Epoch on, and after a forced recovery at version.V6.
	SettledEpoch base.Epoch
}

// IsPart reports whether h belongs to a multi-tag transaction.
func (h *Header) IsPart() bool { return h.Attempt != transaction.AttemptID{} }

// Operation is the effect of a Write.
type Operation uint8

const (
	// OperationPut sets Value.
	OperationPut Operation = iota
	// OperationDelete removes the key.
	OperationDelete
	// OperationAdd sets Value, which is the sum of the previous one and Amount.
	OperationAdd
	// OperationDelta adds Amount and has no Value, because concurrent additions have no order. Those are the additions of
	// multi-tag transactions, and a KindReapplied one to a key on which those have an intent.
	OperationDelta
	operationCount
)

// Write is the change of one key.
type Write struct {
	Operation  Operation
	Key, Value []byte
	Amount     int64
	// Version is that of Value. It identifies no change, because `dr reconcile apply` writes old versions.
	Version base.Version
	// ExpiresAt is in Unix milliseconds, or zero for a permanent key.
	ExpiresAt int64
	// Omitted is nil unless a consumer has dropped Value to save memory. It is never encoded.
	Omitted *ValueLocation
}

// ValueLocation says where a value of Size bytes can be read again.
type ValueLocation struct {
	ShardPosition
	// SkipCount writes precede it from that position on.
	SkipCount, Size int
}

// Record is the commit record of one transaction in one shard. A part has no Writes if it has only conditions, or if none
// has the prefix. Any other transaction without such a write has no Record.
type Record struct {
	Header
	// StateID was that of the replica's node when it read the record, which is after the commit.
	StateID base.StateID
	Writes  []Write
}
