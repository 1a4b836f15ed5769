package command

import (
	"strconv"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
)

// Request is one attempt of one operation, addressed to the leader of Shard.
type Request struct {
	Shard base.ShardID
	// Command is a validated, encoded Command. It is nil for a read. The node retains it as the data
	// of a log entry, so the caller must not modify it afterwards.
	Command []byte
	Query   Query
	// IsMultiTag is the result of Command.IsMultiTag. Shard is then the home. No frame has this field: ValidateRequest sets it.
	IsMultiTag bool
	// ReappliedParts, unless it is nil, is an exported multi-tag transaction to execute again, starting with the part of Shard.
	// Command is then the Header of that part. No frame has this field.
	ReappliedParts []ReappliedPart
	// HasManyAdditions is set likewise if Command exceeds Version4MaxAdditionCount.
	HasManyAdditions bool
	// RequireBothSites withholds the Response until each promotion would keep every entry that it reflects.
	RequireBothSites bool
	// AllowsDeferral lets a Query with RequireBothSites return a Response.Deferral instead of waiting for the floor.
	AllowsDeferral bool
	// Claim names the recoveries that preceded Command. A later call with the same request ID may get a rejection, which a
	// further recovery can drop.
	Claim recoverytoken.Claim
	// Timeout is capped by the cluster's MaxWriteStall, which is also the meaning of zero.
	Timeout time.Duration
	// Tag is returned to Responder, which is called exactly once unless the process stops.
	Tag       uint64
	Responder Responder
}

// Responder receives the Response to a Request.
// The Responder of a get must be comparable, because the node accounts for large values by Responder.
type Responder interface {
	// Respond runs on the node's thread and must not block. The Response is valid only during the
	// call; the Items of its Page may be retained.
	Respond(tag uint64, response *Response)
}

// Code classifies a Response.
type Code uint8

const (
	// CodeOK means that Result or Page is valid.
	CodeOK Code = iota
	// CodeInvalid refuses a malformed request, or one that is beyond a limit.
	CodeInvalid
	// CodeNotLeader refuses a request for a shard that the node does not lead. Leader may be set.
	CodeNotLeader
	// CodeNoMajority refuses a request because a majority of the shard's voters is unreachable.
	CodeNoMajority
	// CodeNotServing refuses a request because the node is not admitted or is fenced, the shard waits for an undo or a job,
	// it cannot accept Request.Claim, or the leader cannot tell yet whether it can satisfy RequireBothSites.
	// Leader is the node itself if a removal locks the shard, so that no other replica would serve it either.
	CodeNotServing
	// CodeOverloaded refuses a request because a queue is full. Leader is the node itself if that queue has only the requests
	// that wait for a lock, so that it would serve others.
	CodeOverloaded
	// CodeSecondaryUnavailable refuses RequireBothSites because the secondary site is unreachable or behind, or any
	// write because its shard has been blocked for MaxWriteStall.
	CodeSecondaryUnavailable
	// CodeTimeout means that the request reached its timeout. A Command was appended to the log.
	CodeTimeout
	// CodeLeadershipLost means that a Command was appended to the log and the node then stopped leading, or
	// waiting for the floor.
	CodeLeadershipLost
	// CodeForbidden refuses a request that the role or the prefixes of the client's certificate do not permit.
	CodeForbidden
	// CodeDiskFull refuses a Command that stores data, because the disk of one of the shard's replicas is full.
	CodeDiskFull
	// CodeSnapshotExpired refuses a Query because the replica no longer has the history of its Snapshot.
	CodeSnapshotExpired
	// CodeSnapshotUnavailable refuses a Query because the replica does not hold all of its Snapshot yet, or because no
	// snapshot can be taken now.
	CodeSnapshotUnavailable
	// CodeWritesHeld refuses the Command of a client while topology.Settings.WritesHeld is set.
	CodeWritesHeld
	// CodeCount is the number of codes.
	CodeCount
)

// CodeKeyOverloaded refuses a request because too many wait for one of its keys. A client gets CodeOverloaded instead.
const CodeKeyOverloaded Code = 0xff

var codeNames = [CodeCount]string{
	"ok", "invalid", "not_leader", "no_majority", "not_serving", "overloaded", "secondary_unavailable", "timeout", "leadership_lost", "forbidden",
	"disk_full", "snapshot_expired", "snapshot_unavailable", "writes_held",
}

func (c Code) String() string {
	if c >= CodeCount {
		return "code_" + strconv.Itoa(int(c))
	}
	return codeNames[c]
}

// IsOutcomeUnknown reports whether a Command that failed with this code may still be applied. Every
// other failure guarantees that this attempt was never appended to a log.
func (c Code) IsOutcomeUnknown() bool { return c == CodeTimeout || c == CodeLeadershipLost }

// Response answers a Request.
type Response struct {
	Code   Code
	Leader base.NodeID
	// Generation, TopologyVersion and StateID are the node's own when it responds.
	Generation      base.Generation
	TopologyVersion uint64
	StateID         base.StateID
	// StateSignature proves that a node has activated StateID in Generation, or is zero. Only the client's end of a stream sets it.
	StateSignature uint64
	// MaxWriteStall is the node's setting, or zero if it is unknown. Only the client's end of a stream sets it.
	MaxWriteStall time.Duration
	// BothSites is set when a voter in each site holds the Command, or all that a Query with
	// RequireBothSites observed.
	BothSites bool
	// MayBeRevived is set on a rejection if the other site may hold an earlier attempt with its request ID, which the
	// leader's log lacks. A promotion would keep that attempt, and drop the rejection. With BothSites, that takes a promotion
	// without the secondary voter, and the stream omits BothSites.
	MayBeRevived bool
	// RecoveryToken is the node's when it read Result or Page, or zero if it has none.
	RecoveryToken recoverytoken.Token
	// ClaimRefusal is set with CodeNotServing if Request.Claim lacks a recovery of the shard.
	ClaimRefusal recoverytoken.Refusal
	// IsEarlyExpiry is set with CodeSnapshotExpired if the cause is confined to this replica, such as a full disk.
	IsEarlyExpiry bool
	Result        Result
	Page          Page
	// Deferral, unless it is nil, replaces BothSites. It is never modified.
	Deferral *Deferral
}

// Deferral names the latest state that a Page reflects. The Page is in both sites once a later query of Shard with
// RequireBothSites has succeeded in the same generation, and not in an earlier sync state. The floor is one epoch for all
// shards, so that query also covers every Deferral with a lower Epoch.
type Deferral struct {
	Shard base.ShardID
	Epoch base.Epoch
}

// MergeDeferrals returns the one of a and b that covers both. Either may be nil.
func MergeDeferrals(a, b *Deferral) *Deferral {
	if a == nil || b != nil && b.Epoch > a.Epoch {
		return b
	}
	return a
}
