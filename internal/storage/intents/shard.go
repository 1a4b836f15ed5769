package intents

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// Shard is the storage of one shard, while it applies one entry. Reads see the earlier changes of that entry.
type Shard interface {
	// ReadVersion returns zero for an absent key.
	ReadVersion(key []byte) (base.Version, error)
	// ReadCounter returns zero for an absent key.
	ReadCounter(key []byte) (counter int64, isInteger bool, err error)
	// HasTTL reports whether key has a value with a ttl.
	HasTTL(key []byte) (bool, error)
	// IsReserved reports whether a prepared job may replace key.
	IsReserved(key []byte) bool
	// FindResult returns the answer to a repetition of request, unless that must be executed.
	FindResult(request *Request) (result command.Result, found bool, err error)
	// CheckReapplication takes a candidate with transaction.Prepare.Reapplication, and replaces FindResult and its conditions. Unless
	// the result has command.StatusApplicable, it is a rejection or, with Replayed, the earlier outcome of the transaction.
	CheckReapplication(candidate *transaction.Intent) (command.Result, error)
	// StoreResult makes result that of request, as of epoch.
	StoreResult(request *Request, result command.Result, epoch base.Epoch) error
	// MarkAborted remembers, for as long as a result, that requestID has had an attempt which a promotion could commit.
	MarkAborted(requestID []byte)
	HasAbortedAttempt(requestID []byte) (bool, error)
	// FindLastSuccess returns the newest record of requestID with command.StatusApplied, or the zero value.
	FindLastSuccess(requestID []byte) (command.RequestRecord, error)
	FindPart(query *PartQuery) (StoredPart, error)
	// KeepReceipt preserves the receipt with fingerprint that the next WritePart may replace, because a revert can bring its part back.
	// It reads only what FindPart has read.
	KeepReceipt(fingerprint uint64) error
	GetSummary() *transaction.Summary
	// GetRecoveryVersion returns the first version after the shard's last recovery, or zero without one.
	GetRecoveryVersion() base.Version

	// BeginChanges tells that an error would leave the entry partly applied. Later calls must read only what they need.
	BeginChanges()
	// LoadPart performs the reads of WritePart and StoreResult.
	LoadPart(intent *transaction.Intent) error
	// WritePart performs the writes of commit.Intent, and stores its receipt. It writes nothing if a salvage has dropped a counter, and an addition
	// therefore fails.
	WritePart(commit *transaction.Commit) (isWritten bool, err error)

	// FinishEntry follows the last step. Until then, only ReadVersion and ReadCounter may see the additions of WritePart.
	FinishEntry() error

	// StoreRecord gives key the value header, followed by body, which is a part of the entry.
	StoreRecord(key, header, body []byte)
	DeleteRecord(key []byte, record transaction.Record)
}

// Request identifies the command of a client at its home.
type Request struct {
	// ID is not empty.
	ID          []byte
	Fingerprint uint64
	// Writes are those of the home, if they are known.
	Writes    []command.Write
	RetryRule transaction.RetryRule
	// Reapplication, unless it is empty, is that field of the transaction.Prepare, and has the ID and the fingerprint to store.
	Reapplication []byte
}

// PartQuery selects the records which show that a shard has written Keys for the command with Fingerprint. Those are its restored
// receipts, the successes of RequestID, and the shard's own receipts within the two limits.
type PartQuery struct {
	// RequestID may be empty.
	RequestID   []byte
	Fingerprint uint64
	Keys        [][]byte
	// A receipt must follow VoteVersion, and have a HomeRecoveryNumber below RecoveryLimit.
	VoteVersion   base.Version
	RecoveryLimit uint32
	// PrecedesKeepReceipt adds the reads of Shard.KeepReceipt.
	PrecedesKeepReceipt bool
}

// StoredPart is the result of a PartQuery, after the effects of the remembered restores, reverts and salvages.
type StoredPart struct {
	// HasRecord is set if the query selects any, or a salvage may have lost one. Receipt is the newest of the shard's own that was not removed whole, or nil.
	HasRecord bool
	Receipt   *transaction.Receipt
	// HasAllKeys is set if each key certainly has the write. MayHaveKey is unset if none has it.
	HasAllKeys, MayHaveKey bool
}

// Entry describes the log entry that has the steps.
type Entry struct {
	Shard   base.ShardID
	Data    []byte
	Index   base.LogIndex
	Version base.Version
	Epoch   base.Epoch
	// ExpiryTime is the reading of the shard's expiry clock after Stamp.
	Stamp      command.Stamp
	ExpiryTime int64
	// AreWritesHeld refuses new intents.
	AreWritesHeld bool
}
