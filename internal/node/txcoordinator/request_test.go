package txcoordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/node/txmessage"
	"github.com/puvela/twinkv/internal/node/txmessage/txtest"
)

// Each retry extends an attempt that lacks a vote, and each call is load of the node until it ends.
func TestBlockedAttemptKeepsOnlyFirstExpiredCall(t *testing.T) {
	c, home := newTestCoordinator()
	update := command.Command{RequestID: []byte("id"), Writes: []command.Write{{Key: findKey(0)}, {Key: findKey(otherShard)}}}
	var calls []*testCall
	for range 100 {
		call := &testCall{}
		c.StartCall(home, &command.Request{Command: command.AppendCommand(nil, &update)}, call)
		call.isExpired, calls = true, append(calls, call)
		home.Now = c.Advance()
		c.Advance()
	}
	require.Equal(t, 1, c.CountAttempts())
	require.Equal(t, calls[:1], slices.DeleteFunc(slices.Clone(calls), func(call *testCall) bool { return len(call.codes) == 1 }))
}

// deadlineCall records when the coordinator notices its deadline.
type deadlineCall struct {
	testCall
	home                *testHome
	deadline, expiredAt env.Instant
}

func (c *deadlineCall) CheckExpiry() bool {
	if c.expiredAt == 0 && c.home.Now >= c.deadline {
		c.expiredAt = c.home.Now
	}
	return c.expiredAt != 0
}

// The home's decide commits just before the deadline, and starts a repetition or an inspection that gets no reply.
func TestLateAttemptNoticesDeadlineWithinOneTick(t *testing.T) {
	replay := command.Result{Status: command.StatusApplied, Replayed: true}
	for name, decided := range map[string]txmessage.Message{
		"repetition": {Status: transaction.StatusDone}, "inspection": {Status: transaction.StatusAnswered, Result: replay},
	} {
		for remaining := time.Millisecond; remaining < 2*maxRecentAge; remaining += 7 * time.Millisecond {
			c, home := newTestCoordinator()
			runUntil := func(end env.Instant) {
				for ; home.Now < end; home.Now = home.Now.Add(time.Millisecond) {
					c.Advance()
				}
			}
			call := &deadlineCall{home: home, deadline: home.Now.Add(home.GetMaxWriteStall() - timing.DeadlineMargin)}
			update := command.Command{RequestID: []byte("id"), Writes: []command.Write{{Key: findKey(0)}, {Key: findKey(otherShard)}}}
			c.StartCall(home, &command.Request{Command: command.AppendCommand(nil, &update)}, call)
			step := transaction.Step{Attempt: home.TakeMessages()[0].Step.Attempt}
			c.ReceiveQuery(home, txtest.Peer, &txmessage.Message{Kind: txmessage.KindAbortRequest, Shard: otherShard, Step: step, IsOlder: true})
			runUntil(call.deadline.Add(-remaining))
			step.Kind = transaction.StepDecide
			decided.Kind, decided.Step = txmessage.KindResult, step
			c.ReceiveReply(txtest.Self, &decided)
			require.Equal(t, 1, c.CountAttempts())
			runUntil(call.deadline.Add(timing.TickInterval + time.Millisecond))
			require.NotZero(t, call.expiredAt, "%s with remaining=%s", name, remaining)
		}
	}
}
