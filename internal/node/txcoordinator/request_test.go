package txcoordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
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
