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
	// IsResultImported reports whether a restore has stored the last success of requestID.
	IsResultImported(requestID []byte) (bool, error)
	// FindReceipt returns the newest receipt for fingerprint with a HomeRecoveryNumber below recoveryLimit. It omits each one whose
	// write of firstKey a restore or a revert has removed.
	FindReceipt(fingerprint uint64, firstKey []byte, recoveryLimit uint32) (_ transaction.Receipt, isFound bool, _ error)
	// GetRecoveryVersion returns the first version after the shard's last recovery, or zero without one.
	GetRecoveryVersion() base.Version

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
	Writes []command.Write
	// Reapplication, unless it is empty, is that field of the transaction.Prepare, and has the ID and the fingerprint to store.
	Reapplication []byte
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
