package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestModeSwitchAnswersOldestWritesFirst(t *testing.T) {
	c := startUnacknowledgedWrite(t)
	for range 3 {
		c.runFor(time.Second)
		c.submitWrite(c.leader, 0)
	}
	c.runFor(time.Second)
	identity := c.leader.identity
	identity.StateID = identity.StateID.GetNextAsync()
	c.leader.gate.ReleaseBarrier(identity.StateID)
	c.leader.SetIdentity(identity)
	for len(c.responses) == 0 {
		require.True(t, c.advanceMember(c.leader))
	}
	require.Len(t, c.responses, 1)
	c.runUntilIdle()
	require.Len(t, c.responses, 4)
}
