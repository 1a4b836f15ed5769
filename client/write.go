package client

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/net/router"
)

// Mode is the cluster's replication mode.
type Mode string

const (
	// ModeSync acknowledges a write once a voter in each site holds it.
	ModeSync Mode = "sync"
	// ModeAsync acknowledges a write once a majority of the voters holds it, possibly in one site.
	ModeAsync Mode = "async"
	// ModeSyncRecover is the transition from ModeAsync back to ModeSync.
	ModeSyncRecover Mode = "sync-recover"
)

// Transaction applies all Writes atomically, in order, if all Conditions hold.
//
// From cluster version 5 on, its keys may have different {tag}s. Such a multi-tag transaction costs more, its result has
// [WriteResult.Parts] instead of a version and counters, and its additions take no TTL. The shard of the first write
// coordinates it, and stores the request ID.
type Transaction struct {
	Conditions []Condition
	Writes     []Write
	// RequestID makes a repetition of the same Transaction return the first result without applying it
	// again, within the deduplication window of 10 minutes. If it is empty, the Client generates one.
	RequestID []byte
	// IfRecoveryToken, unless zero, requires that no promotion or forced recovery has followed the response with that token,
	// from any shard. Otherwise a known RequestID returns its first result, and an unknown one [CodeRecoveryTokenChanged].
	//
	// If it is zero, the Client sends the token that it has at the start of the call. A call with a RequestID then fails with
	// [CodeUnavailable] if its shard is recovered during it.
	IfRecoveryToken uint64
	// RequireBothSites withholds the acknowledgment until every promotion would keep the Writes. Outside [ModeSync] that
	// takes up to 2 s, and needs a secondary site that is current in all shards.
	// A failed condition or a replayed result is withheld likewise, until both sites hold the state behind it.
	RequireBothSites bool
}

// Condition requires that Key has Version. Version zero requires that Key is absent.
type Condition struct {
	Key     []byte
	Version uint64
}

// Write sets Key to Value, deletes Key, or adds to it.
type Write struct {
	Key    []byte
	Value  []byte
	Delete bool
	Add    *Addition
	// TTL, unless zero, removes Key once that time has passed, and never earlier. Without it, a put makes Key permanent,
	// and an addition keeps its expiry.
	TTL time.Duration
	// ExpiresAt, unless zero, becomes [Item.ExpiresAt], to copy an item. It is invalid without TTL, such as [Item.TTL].
	// Key lasts for TTL, and also until ExpiresAt according to the wall clock of the shard's leader at the write.
	ExpiresAt time.Time
}

// WriteResult acknowledges a write.
type WriteResult struct {
	// StateID is the leader's replication state at or after the commit of the write, and Mode is its mode.
	StateID uint64
	Mode    Mode
	// BothSites is set if a replica in each site holds the write.
	BothSites bool
	// Shard is that of the first write.
	Shard uint32
	// Version is the new version of every written key. It is zero for a multi-tag transaction.
	Version uint64
	// Replayed is set if an earlier attempt with the same request ID produced this result. That may be an attempt of this
	// call, which the client has repeated after a leader change, so it does not prove that an earlier call took effect.
	Replayed bool
	// Counters has the new value for each write with an [Addition], in their order. It is empty for a multi-tag transaction.
	Counters []int64
	// Parts has each shard of a multi-tag transaction, unless there are more than [MaxPartCount].
	Parts []Part
	// RecoveryToken lets a later write depend on this one: see [IfRecoveryToken]. It is zero below cluster version 5.
	RecoveryToken uint64
}

// MaxPartCount bounds [WriteResult.Parts].
const MaxPartCount = command.MaxReportedPartCount

// Part is the position of a multi-tag transaction in the log of one shard. The keys that it writes there get a later version.
type Part struct {
	Shard   uint32 `json:"shard"`
	Version uint64 `json:"version"`
}

func convertParts(parts command.Parts) (converted []Part) {
	if parts == "" {
		return nil
	}
	converted = make([]Part, 0, 3)
	for part := range parts.IterateParts() {
		converted = append(converted, Part{uint32(part.Shard), uint64(part.Version)})
	}
	return converted
}

// WriteOption modifies a put or a delete.
type WriteOption func(*Transaction)

// IfVersion requires that the key has version. Zero requires that it is absent.
func IfVersion(version uint64) WriteOption {
	return func(transaction *Transaction) {
		transaction.Conditions = append(transaction.Conditions, Condition{Key: transaction.Writes[0].Key, Version: version})
	}
}

// IfAbsent requires that the key is absent.
func IfAbsent() WriteOption { return IfVersion(0) }

// WithTTL sets [Write.TTL].
func WithTTL(ttl time.Duration) WriteOption {
	return func(transaction *Transaction) { transaction.Writes[0].TTL = ttl }
}

// WithRequestID sets [Transaction.RequestID].
func WithRequestID(requestID []byte) WriteOption {
	return func(transaction *Transaction) { transaction.RequestID = requestID }
}

// IfRecoveryToken sets [Transaction.IfRecoveryToken].
func IfRecoveryToken(token uint64) WriteOption {
	return func(transaction *Transaction) { transaction.IfRecoveryToken = token }
}

// RequireBothSites sets [Transaction.RequireBothSites].
func RequireBothSites() WriteOption {
	return func(transaction *Transaction) { transaction.RequireBothSites = true }
}

// NewPut returns the [Transaction] that [Client.Put] commits.
func NewPut(key, value []byte, options ...WriteOption) *Transaction {
	return newSingleWrite(Write{Key: key, Value: value}, options)
}

// NewDelete returns the [Transaction] that [Client.Delete] commits.
func NewDelete(key []byte, options ...WriteOption) *Transaction {
	return newSingleWrite(Write{Key: key, Delete: true}, options)
}

func newSingleWrite(write Write, options []WriteOption) *Transaction {
	transaction := &Transaction{Writes: []Write{write}}
	for _, applyOption := range options {
		applyOption(transaction)
	}
	return transaction
}

// Put sets key to value.
func (c *Client) Put(ctx context.Context, key, value []byte, options ...WriteOption) (WriteResult, error) {
	return c.Commit(ctx, NewPut(key, value, options...))
}

// Delete removes key. Deleting an absent key succeeds.
func (c *Client) Delete(ctx context.Context, key []byte, options ...WriteOption) (WriteResult, error) {
	return c.Commit(ctx, NewDelete(key, options...))
}

// Commit applies transaction.
func (c *Client) Commit(ctx context.Context, transaction *Transaction) (WriteResult, error) {
	result := newWaiter[WriteResult]()
	if call := c.newWriteCall(transaction, result.setResult); call != nil {
		c.runCalls(ctx, result.done, call)
	}
	return result.value, result.err
}

// SubmitTransaction is the asynchronous form of [Client.Commit]. It copies transaction and never blocks.
// callback runs exactly once, possibly before SubmitTransaction returns, and must not block. A timeout
// of zero means [Options.Timeout]. Concurrent requests may be applied in any order.
func (c *Client) SubmitTransaction(transaction *Transaction, timeout time.Duration, callback func(WriteResult, error)) {
	if call := c.newWriteCall(transaction, callback); call != nil {
		c.submitCall(call, timeout)
	}
}

type writeCall struct {
	router.Call
	client   *Client
	callback func(WriteResult, error)
}

var commandPool = sync.Pool{New: func() any { return new(command.Command) }}

// newWriteCall encodes transaction. If that is invalid, it runs callback and returns nil.
func (c *Client) newWriteCall(transaction *Transaction, callback func(WriteResult, error)) *router.Call {
	if c.snapshot != nil {
		callback(WriteResult{}, newError(CodeInvalid, "a snapshot is read-only"))
		return nil
	}
	token := recoverytoken.Token(transaction.IfRecoveryToken)
	if token > recoverytoken.Max {
		callback(WriteResult{}, newError(CodeInvalid, fmt.Sprintf("if_recovery_token=%d, expected at most %d", token, recoverytoken.Max)))
		return nil
	}
	scratch := commandPool.Get().(*command.Command)
	defer commandPool.Put(scratch)
	scratch.RequestID = append(scratch.RequestID[:0], transaction.RequestID...)
	if len(scratch.RequestID) == 0 {
		scratch.RequestID = strconv.AppendUint(append(scratch.RequestID, c.requestIDPrefix...), c.requestCount.Add(1), 36)
	}
	scratch.Conditions, scratch.Writes = scratch.Conditions[:0], scratch.Writes[:0]
	for _, condition := range transaction.Conditions {
		scratch.Conditions = append(scratch.Conditions, command.Condition{Key: condition.Key, Version: base.Version(condition.Version)})
	}
	for _, write := range transaction.Writes {
		scratch.Writes = append(scratch.Writes, command.Write{
			Key: write.Key, Value: write.Value, Delete: write.Delete, Add: convertAddition(write.Add),
			Expiry: command.MakeExpiry(write.TTL, write.ExpiresAt),
		})
	}
	shard, err := command.ValidateTransaction(scratch, c.GetShardCount())
	if err != nil {
		callback(WriteResult{}, wrapError(err))
		return nil
	}
	call := &writeCall{client: c, callback: callback}
	call.Handler = call
	call.Request.Shard, call.Request.RequireBothSites = shard, transaction.RequireBothSites || c.requireBothSites
	call.Request.Claim, call.HasGeneratedID = recoverytoken.Claim{Token: token, IsCondition: token != 0}, len(transaction.RequestID) == 0
	call.Request.Command = command.AppendCommand(make([]byte, 0, command.ComputeEncodedSize(scratch)), scratch)
	return &call.Call
}

// Finish implements router.Handler.
func (c *writeCall) Finish(outcome router.Outcome) {
	failure, response := convertFailure(outcome), outcome.Response
	if failure == nil {
		if response.Result.Status == command.StatusApplied {
			c.callback(WriteResult{
				StateID: uint64(response.StateID), Mode: Mode(response.StateID.GetMode().String()), BothSites: response.BothSites,
				Shard: uint32(c.Request.Shard), Version: uint64(response.Result.Version), Replayed: response.Result.Replayed,
				Counters: response.Result.Counters.ListValues(), Parts: convertParts(response.Result.Parts),
				RecoveryToken: uint64(response.RecoveryToken),
			}, nil)
			return
		}
		failure = convertRejection(response)
		c.classifyRejection(failure, outcome)
	} else if outcome.MayBeAppended {
		failure.Outcome = OutcomeUnknown
	}
	var sent command.Command
	_ = command.DecodeCommand(c.Request.Command, &sent) // newWriteCall encoded it.
	failure.RequestID = bytes.Clone(sent.RequestID)
	if requirement := describeVersionRequirement(&sent, c.Request.Claim); failure.Code == CodeInvalid && requirement != "" {
		failure.Message = requirement + ": " + version.UpgradeAdvice // newWriteCall has made every other check of the leader.
	}
	c.callback(WriteResult{}, failure)
}

// describeVersionRequirement names the feature of a write that needs the highest cluster version, if it has one.
func describeVersionRequirement(sent *command.Command, claim recoverytoken.Claim) string {
	switch {
	case sent.IsMultiTag():
		return "below cluster version 5, the keys of a transaction must share a {tag}"
	case sent.CountAdditions() > command.Version4MaxAdditionCount:
		return fmt.Sprintf("below cluster version 5, a transaction has at most %d additions", command.Version4MaxAdditionCount)
	case claim.IsCondition:
		return "if_recovery_token needs cluster version 5"
	case sent.HasExpiry():
		return "a ttl needs cluster version 3"
	default:
		return ""
	}
}

// convertRejection describes a Command that committed and wrote nothing.
func convertRejection(response *command.Response) *Error {
	failure := newError(CodeRequestIDReused, "the request ID belongs to a different write")
	if result := response.Result; result.Status == command.StatusConditionFailed {
		failure = newError(CodeConditionFailed, fmt.Sprintf("condition index=%d does not hold: current version=%d", result.FailedCondition, result.Version))
		failure.FailedCondition, failure.CurrentVersion = result.FailedCondition, uint64(result.Version)
	} else if result.Status.IsAdditionFailure() {
		failure = convertAdditionFailure(result)
	} else if result.Status == command.StatusRecoveryTokenChanged {
		failure = newError(CodeRecoveryTokenChanged, fmt.Sprintf("a promotion, a forced recovery or a replacement of the cluster has changed the recovery token to %d, "+
			"and may have dropped earlier writes and rejections; check those before you send the new token", response.RecoveryToken))
	} else if result.Status == command.StatusPartlyReverted {
		failure = newError(CodePartlyReverted, "the write may have been sent before, and a restore, a revert or a salvage may have removed its result or a part of it, "+
			"or its request ID has expired since a recovery")
		failure.Outcome = OutcomeUnknown
	} else if result.Status == command.StatusPartlyApplied {
		failure = newError(CodePartlyApplied, "a recovery has kept an earlier execution of the transaction in only some of its shards; "+
			"read its keys or run `twinkv dr audit`, and complete or reverse it with a new request ID")
		failure.Outcome = OutcomeUnknown
	}
	failure.StateID, failure.Replayed = uint64(response.StateID), response.Result.Replayed
	failure.IsRejection, failure.BothSites, failure.RecoveryToken = true, response.BothSites, uint64(response.RecoveryToken)
	return failure
}
