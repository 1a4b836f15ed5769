package txparticipant

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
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

type testWrite struct {
	testExpiration
	data []byte
}

func (w *testWrite) GetCommand() []byte { return w.data }

func TestLimitsOfKeyAreHigherOnlyAfterStallOfLog(t *testing.T) {
	const stall = 3 * time.Second
	for _, valueSize := range []int{0, 64 << 10} {
		s := newTestShard(t, 1)
		write := &testWrite{data: command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: testKey, Value: make([]byte, valueSize)}}})}
		proposedAt := s.Now
		s.Now = s.Now.Add(stall)
		for range min(maxKeyBacklogCount, maxKeyBacklogSize/len(write.data)+1) - 1 {
			s.QueueWrite(write, proposedAt)
		}
		s.participant.Advance()
		require.False(t, s.RefusesCommand(write.data, false))
		s.Now = s.Now.Add(stall)
		require.True(t, s.RefusesCommand(write.data, false), "the limits of a backlog have outlasted their deadline")
		s.QueueWrite(write, proposedAt) // It ends a second stall.
		require.True(t, s.RefusesCommand(write.data, false), "the backlog has no limit")
	}
}

// The entries of a saturated node take long, but their results arrive continuously.
func TestSlowLogRaisesNoLimit(t *testing.T) {
	s := newTestShard(t, 1)
	write, proposedAt := &testWrite{data: (&testExpiration{}).GetCommand()}, s.Now
	for range maxKeyWaiterCount {
		s.Now = s.Now.Add(time.Millisecond)
		s.QueueWrite(write, proposedAt)
	}
	require.True(t, s.RefusesCommand(write.data, false))
}
