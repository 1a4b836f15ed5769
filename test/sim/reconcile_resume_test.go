package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

func TestLargeTransactionDoesNotStartAfterWritesResume(t *testing.T) {
	runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
		isResumed := false
		s.beforeStep = func(request *failoverpb.Request) bool {
			if !isResumed && request.GetReapply() != nil {
				isResumed = true
				s.ResumeWrites()
				s.RunFor(time.Second)
			}
			return false
		}
		summary, err := s.tryApply(file, false)
		require.NoError(t, err)
		require.Len(t, summary.Conflicts, 1)
		require.Equal(t, reconcile.ReasonWritesNotHeld, summary.Conflicts[0].Reason)
		require.Empty(t, s.readContents())
	})
}

func TestLeaderRefusesClientsBetweenParts(t *testing.T) {
	runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
		partCount, isWritten := 0, false
		s.beforeStep = func(request *failoverpb.Request) bool {
			if proto.Size(request) <= command.MaxValueSize {
				return false
			}
			if partCount++; partCount == 2 {
				s.ResumeWrites()
				put := s.NewWrite(0, command.Command{Writes: []command.Write{s.makePut("large5/0", 0)}})
				s.newClient().retryOperation(put, func() bool { return true }, func() { isWritten = true })
				s.RunFor(3 * time.Second)
			}
			return false
		}
		summary, err := s.tryApply(file, false)
		require.NoError(t, err)
		require.Empty(t, summary.Conflicts)
		s.WaitUntil("the client's put", 5*time.Second, func() bool { return isWritten })
		require.Len(t, s.readContents(), largeKeyCount)
	})
}
