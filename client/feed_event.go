package client

import (
	"time"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/net/feedreader"
)

// FeedEventKind says which fields of a [FeedEvent] are set.
type FeedEventKind uint8

const (
	// FeedChange has a Change.
	FeedChange = FeedEventKind(feedreader.EventChange)
	// FeedCursor has a Cursor and a Snapshot. The changes so far lead to exactly the state of that snapshot.
	FeedCursor = FeedEventKind(feedreader.EventCursor)
	// FeedReset has the Cursor and the Snapshot of the FeedCursor that follows it. A restore or a revert has changed keys with Prefix
	// without a Change, so the consumer must read those from that snapshot or, if it has expired, from that of a later cursor.
	FeedReset = FeedEventKind(feedreader.EventReset)
	// FeedRollback has the Snapshot of an earlier FeedCursor, or of the start. A promotion may have dropped later changes, so the
	// consumer must discard all of them. The feed continues from its Cursor.
	FeedRollback = FeedEventKind(feedreader.EventRollback)
)

// FeedEvent is one element of the change feed.
type FeedEvent struct {
	Kind   FeedEventKind
	Change Change
	// Cursor is a value for [FeedOptions.Cursor].
	Cursor   string
	Snapshot Snapshot
	Prefix   []byte
}

// Cause says what has made a [Change].
type Cause string

const (
	// CauseRequest is a put, a delete or a transaction, also of an import.
	CauseRequest = Cause(feedreader.CauseRequest)
	// CauseExpiry deletes keys whose TTL has ended.
	CauseExpiry = Cause(feedreader.CauseExpiry)
	// CauseReapplied is a transaction that "twinkv dr reconcile apply" has put back.
	CauseReapplied = Cause(feedreader.CauseReapplied)
	// CauseSums is no transaction. It has the values of counters at the next cursor, after their deltas.
	CauseSums = Cause(feedreader.CauseSums)
)

// Change is the effect of one transaction in all its shards, without the keys outside [FeedOptions.Prefix].
type Change struct {
	// ID is the same whenever the transaction is read, and belongs to no other one.
	ID    string
	Cause Cause
	// IsPartial is set if a promotion without --consistent has dropped a part of the transaction.
	IsPartial bool
	// RequestID is empty for a change that no request has made. A certificate with prefixes receives none.
	RequestID []byte
	// StateID is set with [FeedOptions.IncludeSingleSite]. It is that of a replica after the commit.
	StateID uint64
	Writes  []FeedWrite
}

// FeedWrite sets Key to Value, deletes it, or is a delta.
type FeedWrite struct {
	Key, Value []byte
	Delete     bool
	// Add is the amount of an [Addition], or nil.
	Add *int64
	// Version and ExpiresAt are as in [Item]. A delete, a delta and a sum have no Version.
	Version   uint64
	ExpiresAt time.Time
}

// IsDelta reports whether w is an [Addition] of a transaction with several tags, or one that was reapplied beside such a transaction.
// Those have no order, and so no Value. A later Change before the next cursor has the value of the counter.
func (w *FeedWrite) IsDelta() bool { return w.Add != nil && len(w.Value) == 0 }

func convertFeedEvent(event *feedreader.Event, hasStateID bool) FeedEvent {
	change := event.Change
	if change == nil {
		return FeedEvent{Kind: FeedEventKind(event.Kind), Cursor: event.Cursor.String(), Snapshot: Snapshot{event.Cursor.Snapshot}, Prefix: event.Prefix}
	}
	converted := Change{
		ID: change.ID, Cause: Cause(change.Cause), IsPartial: change.IsPartial, RequestID: change.RequestID, Writes: make([]FeedWrite, len(change.Writes)),
	}
	if hasStateID {
		converted.StateID = uint64(change.StateID)
	}
	for index := range change.Writes {
		converted.Writes[index] = convertFeedWrite(&change.Writes[index])
	}
	return FeedEvent{Kind: FeedChange, Change: converted}
}

func convertFeedWrite(write *feed.Write) FeedWrite {
	switch write.Operation {
	case feed.OperationDelete:
		return FeedWrite{Key: write.Key, Delete: true}
	case feed.OperationDelta:
		return FeedWrite{Key: write.Key, Add: &write.Amount}
	default:
		converted := FeedWrite{Key: write.Key, Value: write.Value, Version: uint64(write.Version), ExpiresAt: command.Expiry{ExpiresAt: write.ExpiresAt}.GetTime()}
		if write.Operation == feed.OperationAdd {
			converted.Add = &write.Amount
		}
		return converted
	}
}
