package txparticipant

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/transaction"
)

// Each addition holds the key for longer than initialStallTimeout, so a fixed timeout would let them pass for ever.
func TestStallTimeoutOfKeyDoubles(t *testing.T) {
	const passing, queued transaction.Priority = 1 << 60, 1<<60 + 1
	s, expiration := newTestShard(t, 1), &testExpiration{}
	runFor := func(duration time.Duration) {
		s.participant.Advance()
		s.Now = s.Now.Add(duration)
		s.takeVotes()
	}
	s.QueueExpiration(expiration)
	require.True(t, s.HasExpiration(testKey))
	runFor(3 * initialStallTimeout / 2)
	require.Len(t, s.applyStep(transaction.StepPrepare, passing), 1)
	s.applyStep(transaction.StepResolve, 1)

	runFor(3 * initialStallTimeout / 2)
	require.Nil(t, s.proposeStep(makeStep(transaction.StepPrepare, queued)))
	s.proposeStep(makeStep(transaction.StepResolve, passing))
	require.Equal(t, 1, expiration.proposalCount)
	require.False(t, s.HasExpiration(testKey))
}
