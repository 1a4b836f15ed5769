package feedreader

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// ErrFinished follows the cursor of Options.Until.
var ErrFinished = errors.New("the feed has reached its last snapshot")

// The failures of a Reader, besides command.ErrInvalid, command.ErrLimitExceeded and router.ErrClosed.
var (
	ErrDisabled           = errors.New("the change feed is disabled; enable it with 'twinkv settings set --feed-retention 24h'")
	ErrExpired            = errors.New("the cursor is older than feed_retention or than the start of the feed, or a nearly full disk has dropped its changes")
	ErrLost               = errors.New("the changes after the cursor cannot be delivered")
	ErrForbidden          = errors.New("the certificate does not permit the change feed of this prefix")
	ErrCertificateRefused = errors.New("the nodes refuse the certificate, which may be expired or revoked")
	ErrOverloaded         = errors.New("no buffer memory of the server is free for the feed; continue from the last cursor, or read it with the Go client or the CLI")
	ErrUnavailable        = errors.New("the change feed is unavailable; continue from the last cursor")
)

// Cursor is a position in the feed.
type Cursor struct {
	Snapshot base.Snapshot
	// Safe is the snapshot of the last earlier cursor that no promotion takes back, or that of the start if there is none.
	// It is zero if no promotion takes Snapshot back, or if that is the start.
	Safe base.Snapshot
}

const cursorSeparator = "."

func (c Cursor) String() string {
	if c.Safe.IsZero() {
		return c.Snapshot.String()
	}
	return c.Snapshot.String() + cursorSeparator + c.Safe.String()
}

// ParseCursor is the inverse of Cursor.String.
func ParseCursor(text string) (Cursor, error) {
	token, safeToken, _ := strings.Cut(text, cursorSeparator)
	snapshot, _ := base.ParseSnapshot(token) // Encoding the result again checks both tokens.
	safe, _ := base.ParseSnapshot(safeToken)
	cursor := Cursor{snapshot, safe}
	if snapshot.IsZero() || cursor.String() != text || !safe.IsZero() && (safe.Cluster != snapshot.Cluster || compareSnapshots(safe, snapshot) >= 0) {
		return Cursor{}, fmt.Errorf("%w: cursor=%.100q, expected one that the change feed has delivered", command.ErrInvalid, text)
	}
	return cursor, nil
}

// EventKind says which field of an Event is set.
type EventKind uint8

const (
	// EventChange has a Change.
	EventChange EventKind = iota + 1
	// EventCursor has the Cursor to which the changes so far lead.
	EventCursor
	// EventReset has the Cursor of the EventCursor that follows it. A restore or a revert may have changed any key with Prefix.
	EventReset
	// EventRollback has a Cursor with the Snapshot of an earlier one, or of the start. It discards all events after that.
	EventRollback
)

// Event is one element of the feed.
type Event struct {
	Kind   EventKind
	Change *Change
	Cursor Cursor
	Prefix []byte
}

// Cause says what has made a Change.
type Cause string

// The causes other than CauseSums correspond to feed.Kind.
const (
	CauseRequest   Cause = "request"
	CauseExpiry    Cause = "expiry"
	CauseReapplied Cause = "reapplied"
	// CauseSums is no transaction. It has the values of counters after the feed.OperationDelta writes before it.
	CauseSums Cause = "sums"
)

var causesByKind = [...]Cause{feed.KindWrite: CauseRequest, feed.KindExpiry: CauseExpiry, feed.KindReapplied: CauseReapplied}

// Change is the effect of one transaction. It has at least one write.
type Change struct {
	ID    string
	Cause Cause
	// IsPartial is set if a plain promotion has dropped a part of the transaction.
	IsPartial bool
	RequestID []byte
	// StateID is the highest of its records.
	StateID base.StateID
	Writes  []feed.Write
	// isInPage is set, until the end of its response, for a change that aliases that.
	isInPage bool
}

// The first character of an ID separates the three forms.

// makeEntryID uses only the record, because the windows differ between two reads, also in their generation.
func makeEntryID(shard base.ShardID, header *feed.Header) string {
	return formatID('e', uint64(shard), uint64(header.SettledEpoch), uint64(header.Index))
}

func makeAttemptID(attempt transaction.AttemptID) string {
	return formatID('t', uint64(attempt.Home), uint64(attempt.Term), attempt.Sequence)
}

func makeSumsID(shard base.ShardID, snapshot base.Snapshot, chunkIndex int) string {
	return formatID('c', uint64(shard), uint64(snapshot.Generation), uint64(snapshot.Epoch), uint64(chunkIndex))
}

func formatID(form byte, numbers ...uint64) string {
	text := append(make([]byte, 0, 64), form)
	for _, number := range numbers {
		text = strconv.AppendUint(append(text, '-'), number, 10)
	}
	return string(text)
}
