package client

import (
	"context"
	"fmt"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// MaxSnapshotGap bounds how much older than the requested time the result of [Client.FindSnapshot] is.
const MaxSnapshotGap = 10 * time.Second

// Snapshot identifies one state of all shards. If a write was acknowledged or read before another was sent, a
// snapshot that has the second has the first. It can be read for the cluster's history_retention.
type Snapshot struct{ id base.Snapshot }

// ParseSnapshot decodes the token that [Snapshot.String] returned.
func ParseSnapshot(token string) (Snapshot, error) {
	id, err := base.ParseSnapshot(token)
	if err != nil {
		return Snapshot{}, newError(CodeInvalid, err.Error())
	}
	return Snapshot{id}, nil
}

// String returns the token of s, which every interface accepts. It is empty for the zero value.
func (s Snapshot) String() string { return s.id.String() }

// GetTime returns when s was taken, by the clock of one storage node.
func (s Snapshot) GetTime() time.Time { return s.id.GetTime() }

// CreateSnapshot returns a snapshot that has every write that was acknowledged before the call. It needs a leader
// for every shard. In a view of [Client.WithBothSites], it waits until both sites hold the snapshot, also in sync mode.
func (c *Client) CreateSnapshot(ctx context.Context) (Snapshot, error) {
	return c.requestSnapshot(ctx, command.Query{Kind: command.QueryCreateSnapshot})
}

// FindSnapshot returns the last snapshot that was taken at or before asOf. The cluster takes one every second while
// every shard has a leader. It fails if that snapshot is older than asOf by more than [MaxSnapshotGap].
func (c *Client) FindSnapshot(ctx context.Context, asOf time.Time) (Snapshot, error) {
	bound := &base.Snapshot{UnixMilli: max(asOf.UnixMilli(), 0)}
	snapshot, err := c.requestSnapshot(ctx, command.Query{Kind: command.QueryFindSnapshot, Snapshot: bound})
	asOfText := asOf.Format(time.RFC3339Nano)
	switch {
	case GetCode(err) == CodeInvalid:
		return Snapshot{}, newError(CodeInvalid, fmt.Sprintf("as-of time=%s is in the future", asOfText))
	case GetCode(err) == CodeSnapshotExpired:
		return Snapshot{}, newError(CodeSnapshotExpired, fmt.Sprintf("as-of time=%s is before the oldest snapshot", asOfText))
	case err == nil && asOf.Sub(snapshot.GetTime()) > MaxSnapshotGap:
		return Snapshot{}, newError(CodeInvalid, fmt.Sprintf("no snapshot was taken within %s before as-of time=%s; the last one before it is %s, of %s",
			MaxSnapshotGap, asOfText, snapshot, snapshot.GetTime().Format(time.RFC3339Nano)))
	default:
		return snapshot, err
	}
}

func (c *Client) requestSnapshot(ctx context.Context, query command.Query) (Snapshot, error) {
	call := &queryCall{unfinished: newCountdown(1)}
	call.Handler, call.Request = call, command.Request{Shard: command.CoordinatorShard, Query: query}
	call.Request.RequireBothSites = c.requireBothSites && query.Kind == command.QueryCreateSnapshot
	c.runCalls(ctx, call.unfinished.done, &call.Call)
	if call.err != nil {
		return Snapshot{}, call.err
	}
	if call.Request.RequireBothSites && !call.isInBothSites {
		return Snapshot{}, newError(CodeSecondaryUnavailable,
			"outside sync mode, a snapshot that requires both sites needs an upgraded binary on the leader of shard 0")
	}
	id, err := command.DecodeSnapshotPage(call.page)
	if err != nil {
		return Snapshot{}, newError(CodeUnavailable, err.Error())
	}
	return Snapshot{id}, nil
}

// WithSnapshot returns a view of c whose gets and scans read snapshot, and that refuses writes. The secondary site
// answers them if it holds the snapshot, and any other replica otherwise. They fail with [CodeSnapshotExpired] once no
// replica has the history. The zero Snapshot selects the current state again.
//
// The view shares the connections of c. Closing either closes both.
func (c *Client) WithSnapshot(snapshot Snapshot) *Client {
	view := *c
	view.snapshot = nil
	if !snapshot.id.IsZero() {
		view.snapshot = &snapshot.id
	}
	return &view
}

// GetSnapshot returns the snapshot that c reads, or the zero value if it reads the current state.
func (c *Client) GetSnapshot() Snapshot {
	if c.snapshot == nil {
		return Snapshot{}
	}
	return Snapshot{*c.snapshot}
}

// SelectSnapshot is [Client.WithSnapshot] for text from a user: either a token, or an RFC 3339 time for
// [Client.FindSnapshot]. If both are empty, it returns c.
func (c *Client) SelectSnapshot(ctx context.Context, token, asOf string) (*Client, error) {
	var snapshot Snapshot
	var err error
	switch {
	case token == "" && asOf == "":
		return c, nil
	case token != "" && asOf != "":
		return nil, newError(CodeInvalid, "both a snapshot and an as-of time are set, expected at most one")
	case token != "":
		snapshot, err = ParseSnapshot(token)
	default:
		asOfTime, parseErr := time.Parse(time.RFC3339, asOf)
		if parseErr != nil {
			return nil, newError(CodeInvalid, fmt.Sprintf("as-of time=%.64q, expected RFC 3339 such as 2027-01-31T18:00:00Z", asOf))
		}
		snapshot, err = c.FindSnapshot(ctx, asOfTime)
	}
	if err != nil {
		return nil, err
	}
	return c.WithSnapshot(snapshot), nil
}
