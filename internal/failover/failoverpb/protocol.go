package failoverpb

import (
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/command"
)

// MaxForgottenStateCount bounds the states that an operator can add to those on old disks. The report lists each
// of them for every shard, so a mistyped ID must not be accepted.
const MaxForgottenStateCount = 99

func CheckServing(state *NodeState) error {
	if state.Fenced || !state.Admitted {
		return fmt.Errorf("the node does not serve: fenced=%t, admitted=%t", state.Fenced, state.Admitted)
	}
	return nil
}

// ErrRevisionReserved refuses a fence revision that another run has reserved. A Caller must preserve it.
var ErrRevisionReserved = errors.New("another fence is running")

// FormatOperator returns the Coordinator.Operator of a caller that has certificate.
func FormatOperator(name, certificate string) string {
	return name + " (certificate " + certificate + ")"
}

// Reply is a node's answer to a request. Exactly one field is set.
type Reply struct {
	Response *Response
	Err      error
}

// ErrBallotTaken refuses a ballot that is not above the promised one. A Caller must preserve it.
var ErrBallotTaken = errors.New("another promotion is running")

// ErrNoPromotion reports that no reachable node took part in the promotion of the newest generation.
var ErrNoPromotion = errors.New("no reachable node holds a promotion report for the current generation")

// MakeQuery returns the query that r stands for. r may be nil.
func (r *ShardRead) MakeQuery() command.Query {
	return command.Query{Kind: command.QueryKind(r.GetKind()), Key: r.GetKey(), After: r.GetAfter(), Limit: int(r.GetLimit())}
}

// MaxRemovalPageSize bounds a page of removed writes, and so the time and the memory of one request.
const MaxRemovalPageSize = 8 << 20

// IsRemovedPartRead reports whether r is one of the many requests of an export of removed writes.
func (r *Request) IsRemovedPartRead() bool { return len(r.GetReadRemovedWrites().GetCursors()) > 0 }

// ComputeSize returns the total size of the pieces.
func (p *RemovedPart) ComputeSize() (size int) {
	for _, piece := range p.Pieces {
		size += len(piece)
	}
	return size
}

// SurveyPageCount bounds the total size of the removed writes that a promotion reads before its plan, in pages. Of the
// remaining shards it reads only the first version, so the time until the plan does not grow with the removed writes.
const SurveyPageCount = 4
