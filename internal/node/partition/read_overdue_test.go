package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
)

func (c *testCluster) submitGet(timeout time.Duration) {
	query := command.Query{Kind: command.QueryGet, Key: []byte("key")}
	c.leader.SubmitRequests(command.Request{Query: query, Timeout: timeout, Responder: c})
}

func TestPromptReadNeedsNoTickAndNoSecondaryVoter(t *testing.T) {
	c := newTestCluster(t)
	c.submitGet(time.Second)
	c.runUntilIdle()
	require.Equal(t, command.CodeOK, c.takeResponse().Code)
	require.False(t, c.leader.findReplica(0).isWatched)
	require.Empty(t, c.leader.getPeer(c.secondary.options.Self.ID).outbox)
	c.runFor(timing.TickInterval)
	require.Empty(t, c.leader.recentReads)
}

func TestSecondaryVoterConfirmsOverdueRead(t *testing.T) {
	c := newTestCluster(t)
	c.members[1].isDisconnected = true
	c.submitGet(time.Second)
	c.runUntilIdle()
	require.Empty(t, c.responses)
	c.runFor(timing.TickInterval)
	require.Equal(t, command.CodeOK, c.takeResponse().Code)
}

func TestOverdueReadExpiresOrIsRepeated(t *testing.T) {
	c := newTestCluster(t)
	c.members[1].isDisconnected, c.secondary.isDisconnected = true, true
	c.submitGet(4 * timing.TickInterval)
	c.submitGet(5 * time.Second)
	c.runUntilIdle()
	c.runFor(4 * timing.TickInterval)
	require.Equal(t, command.CodeTimeout, c.takeResponse().Code)
	c.secondary.isDisconnected = false
	c.runFor(2 * time.Second)
	require.Equal(t, command.CodeOK, c.takeResponse().Code)
}
