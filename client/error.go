package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/feedreader"
	"github.com/puvela/twinkv/internal/net/router"
)

// Code is the cause of an [Error]. The gRPC and HTTP APIs use the same strings.
type Code string

const (
	// CodeNotFound means that the key of a get is absent.
	CodeNotFound Code = "not_found"
	// CodeConditionFailed means that a condition did not hold, and this attempt wrote nothing. As for every code,
	// only the [Outcome] says whether an earlier attempt can still take effect.
	CodeConditionFailed Code = "condition_failed"
	// CodeOutOfBounds means that the sum of an [Addition] is outside its bounds, and nothing was written.
	CodeOutOfBounds Code = "out_of_bounds"
	// CodeOverflow means that the sum of an [Addition] does not fit in an int64, and nothing was written.
	CodeOverflow Code = "overflow"
	// CodeNotInteger means that the key of an [Addition] does not hold a decimal int64, and nothing was written.
	CodeNotInteger Code = "not_integer"
	// CodeRequestIDReused means that the request ID belongs to a different write of the same shard.
	CodeRequestIDReused Code = "request_id_reused"
	// CodePartlyReverted means that the write was applied before, and that a restore or a revert may have removed
	// only a part of it. Nothing was written now. A retry is decided once an unfinished restore or revert has finished.
	// It also means that a salvage has lost the records of a range of request IDs that includes this one, or that the request ID
	// of a transaction from before a recovery has expired in some of its shards.
	CodePartlyReverted Code = "partly_reverted"
	// CodePartlyApplied means that the transaction was applied before, and that a promotion with --consistent=false, a forced
	// recovery or an import has kept it in only some of its shards. Nothing was written now. `twinkv dr audit` lists its parts.
	CodePartlyApplied Code = "partly_applied"
	// CodeRecoveryTokenChanged means that [Transaction.IfRecoveryToken] is outdated, that the shard does not know the request
	// ID, and that nothing was written. [Error.RecoveryToken] has the new token.
	CodeRecoveryTokenChanged Code = "recovery_token_changed"
	// CodeInvalid means that the request is malformed.
	CodeInvalid Code = "invalid"
	// CodeLimitExceeded means that a size or a count is beyond its limit.
	CodeLimitExceeded Code = "limit_exceeded"
	// CodeOverloaded means that a queue of the client or of a server is full. Retry after a backoff.
	CodeOverloaded Code = "overloaded"
	// CodeDiskFull means that a node of the shard has no space for puts. Gets and deletes still work.
	CodeDiskFull Code = "disk_full"
	// CodeWritesHeld means that an operator holds all writes after a promotion. Reads still work.
	CodeWritesHeld Code = "writes_held"
	// CodeSecondaryUnavailable means that the secondary site is unreachable or behind, and that either the request
	// requires both sites or the cluster stayed in sync mode until the deadline.
	CodeSecondaryUnavailable Code = "secondary_unavailable"
	// CodeSnapshotExpired means that the history of a snapshot, or the changes after a cursor, are no longer stored.
	CodeSnapshotExpired Code = "snapshot_expired"
	// CodeFeedDisabled means that the cluster's feed_retention is zero.
	CodeFeedDisabled Code = "feed_disabled"
	// CodeChangesLost means that a recovery may have lost changes around a cursor of the feed. Start again from a new snapshot.
	CodeChangesLost Code = "changes_lost"
	// CodeNoMajority means that a majority of the shard's voters was unreachable until the deadline.
	CodeNoMajority Code = "no_majority"
	// CodeUnavailable means that no leader accepted the request before the deadline.
	CodeUnavailable Code = "unavailable"
	// CodeTimeout means that the deadline passed while the request was unanswered.
	CodeTimeout Code = "timeout"
	// CodeCanceled means that the request's context was canceled.
	CodeCanceled Code = "canceled"
	// CodeForbidden means that the role or the prefixes of the client's certificate do not permit the request.
	CodeForbidden Code = "forbidden"
	// CodeClusterChanged means that another cluster has replaced the [Client]'s at its endpoints, as after a restore into a new
	// cluster. Connect again. That cluster may not know a write of unknown outcome, so read its keys before you repeat it.
	CodeClusterChanged Code = "cluster_changed"
	// CodeClosed means that the [Client] was closed.
	CodeClosed Code = "closed"
)

// Outcome says whether a failed write may have taken effect.
type Outcome string

const (
	// OutcomeNotApplied means that no attempt of this call was applied, or ever will be. Only with
	// [Error.IsRejection] and another code than [CodeRequestIDReused] does that include the earlier calls with the
	// same request ID.
	OutcomeNotApplied Outcome = "not-applied"
	// OutcomeUnknown means that the write may have been applied, or may still be. Repeat it with
	// [Error.RequestID] to find out.
	OutcomeUnknown Outcome = "outcome-unknown"
)

// Error is the type of every error that this package returns.
type Error struct {
	Code    Code
	Outcome Outcome
	Message string
	// RequestID is that of the write, whether given or generated.
	RequestID []byte
	// FailedCondition is the index of the condition that did not hold, with [CodeConditionFailed].
	FailedCondition int
	// CurrentVersion is the version of that condition's key, or zero if it is absent.
	CurrentVersion uint64
	// FailedWrite is the index of the write whose [Addition] failed.
	FailedWrite int
	// CurrentValue is the value to which it would have added, with [CodeOutOfBounds] and [CodeOverflow].
	CurrentValue int64
	// IsCurrentValueUnknown replaces CurrentValue if other multi-tag transactions were adding to the key. The [Addition] would
	// have failed whichever of them commit.
	IsCurrentValueUnknown bool
	// StateID is that of the node's final answer, or zero if there was none.
	StateID uint64
	// Replayed is set if an earlier attempt with the same request ID produced this rejection.
	Replayed bool
	// IsRejection is set if the shard has evaluated the write and committed this result, as for a failed condition.
	IsRejection bool
	// IsCallNotApplied is set on a rejection with [OutcomeUnknown] if only an earlier call with the same request ID can
	// still be applied. The rejection of the first call with an ID is then final. Outside sync mode, each rejection of a
	// write with a RequestID and without IfRecoveryToken has an unknown outcome.
	IsCallNotApplied bool
	// ReliesOnToken is set on a rejection with [OutcomeNotApplied] that would have IsCallNotApplied without
	// IfRecoveryToken. It does not cover an earlier gRPC or HTTP call that had no token.
	ReliesOnToken bool
	// BothSites is set if a replica in each site holds the rejection.
	BothSites bool
	// RecoveryToken is as in [WriteResult], for a rejection and for [CodeNotFound].
	RecoveryToken uint64

	cause error
}

func (e *Error) Error() string {
	if e.Outcome == OutcomeUnknown {
		return fmt.Sprintf("%s (%s, request ID %q): %s", e.Code, e.Outcome, e.RequestID, e.Message)
	}
	return fmt.Sprintf("%s (%s): %s", e.Code, e.Outcome, e.Message)
}

// Unwrap returns the underlying error, such as that of a context, or nil.
func (e *Error) Unwrap() error { return e.cause }

// GetCode returns the code of the [Error] in err's chain, or the empty string.
func GetCode(err error) Code {
	if failure, found := errors.AsType[*Error](err); found {
		return failure.Code
	}
	return ""
}

// IsOutcomeUnknown reports whether err is that of a write which may have been applied.
func IsOutcomeUnknown(err error) bool {
	failure, found := errors.AsType[*Error](err)
	return found && failure.Outcome == OutcomeUnknown
}

func newError(code Code, message string) *Error {
	return &Error{Code: code, Outcome: OutcomeNotApplied, Message: message}
}

var codesByCause = []struct {
	cause error
	code  Code
}{
	{router.ErrClusterChanged, CodeClusterChanged},
	{feedreader.ErrUnavailable, CodeUnavailable}, // It wraps the failure of one request.
	{feedreader.ErrOverloaded, CodeOverloaded},
	{feedreader.ErrCertificateRefused, CodeForbidden},
	{feedreader.ErrDisabled, CodeFeedDisabled},
	{feedreader.ErrExpired, CodeSnapshotExpired},
	{feedreader.ErrLost, CodeChangesLost},
	{feedreader.ErrForbidden, CodeForbidden},
	{command.ErrLimitExceeded, CodeLimitExceeded},
	{command.ErrInvalid, CodeInvalid},
	{router.ErrThrottled, CodeOverloaded},
	{router.ErrQueueFull, CodeOverloaded},
	{router.ErrNoMajority, CodeNoMajority},
	{router.ErrBlocked, CodeSecondaryUnavailable},
	{router.ErrSnapshotInOneSite, CodeSecondaryUnavailable},
	{router.ErrUnavailable, CodeUnavailable},
	{router.ErrTimeout, CodeTimeout},
	{router.ErrClosed, CodeClosed},
	{context.DeadlineExceeded, CodeTimeout},
}

// wrapError classifies a failure of validation, of the router or of a context.
func wrapError(err error) *Error {
	failure := &Error{Code: CodeCanceled, Outcome: OutcomeNotApplied, Message: err.Error(), cause: err}
	for _, entry := range codesByCause {
		if errors.Is(err, entry.cause) {
			failure.Code = entry.code
			break
		}
	}
	return failure
}

// convertFailure returns nil if outcome has a Response with CodeOK.
func convertFailure(outcome router.Outcome) *Error {
	var failure *Error
	switch {
	case outcome.Err != nil:
		return wrapError(outcome.Err)
	case outcome.Response.Code == command.CodeOK:
		return nil
	case outcome.Response.Code == command.CodeOverloaded:
		failure = newError(CodeOverloaded, "a queue of the shard's leader is full")
	case outcome.Response.Code == command.CodeDiskFull:
		failure = newError(CodeDiskFull, "the disk of one of the shard's replicas is full; delete keys or add space")
	case outcome.Response.Code == command.CodeWritesHeld:
		failure = newError(CodeWritesHeld, "writes are held until an operator runs 'twinkv dr resume-writes'")
	case outcome.Response.Code == command.CodeSnapshotExpired:
		failure = newError(CodeSnapshotExpired, "the snapshot is older than history_retention or than a forced recovery, "+
			"its history was dropped because a disk was nearly full, or it belongs to another cluster")
	case outcome.Response.Code == command.CodeForbidden:
		failure = newError(CodeForbidden, "the certificate does not permit this: a write requires role=write, each key must have one of its prefixes, "+
			"and so must a request ID that is no random UUID")
	case outcome.Response.Code == command.CodeSecondaryUnavailable:
		failure = newError(CodeSecondaryUnavailable, "the request requires both sites, and the secondary site is unreachable or behind in some shard")
	default:
		failure = newError(CodeInvalid, "the shard's leader refused the request as malformed")
	}
	failure.StateID = uint64(outcome.Response.StateID)
	return failure
}
