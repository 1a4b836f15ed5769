package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/test/sim"
)

const ownReplayCountName = "replay of a call's own attempt"

func TestRevertedWritesExecuteOnceAfterPromotion(t *testing.T) {
	ownReplayCount := 0
	for seed := range uint64(12) {
		ownReplayCount += runChild(t, seed+1, "-script=retry-after-promotion").Counts[ownReplayCountName]
	}
	assert.Positive(t, ownReplayCount)
}

// retryAfterRevertAndPromotion retries reverted writes while the leaderships move within the promoted site. An attempt that
// loses its leader is sent again, so its call gets a replayed result, but never one from before the revert.
func (s *scenario) retryAfterRevertAndPromotion() {
	const transactionCount = 40
	s.RunFor(2 * time.Second)
	earlierCounts := map[*account]int{}
	for _, a := range s.accounts {
		earlierCounts[a] = len(a.transactions)
	}
	for range transactionCount {
		for _, a := range s.accounts {
			s.startTransaction(a, a.addTransaction(), false)
		}
		s.waitForCalls()
	}
	startedAt, asOf := s.GetTime(), s.pastTimes[0]
	s.checkRevert(s.runCommand("revert", "--confirm", sim.ClusterName, "--all-keys", "--as-of="+formatTime(asOf)), s.accounts, startedAt, asOf)
	s.DestroySite(s.getPrimarySite())
	s.requireSuccess(s.runCommand("dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence"), nil)
	s.RunFor(s.DrawDuration(0, 300*time.Millisecond))
	for _, p := range s.GetNodes() { // The nodes then start the generation at different times.
		p.DiskLatency = sim.DrawItem(s.Cluster, []time.Duration{0, 5 * time.Millisecond, 60 * time.Millisecond})
	}
	for _, a := range s.accounts {
		s.retryRevertedTransactions(a, a.transactions[earlierCounts[a]:])
	}
	s.requireSuccess(s.runCommand("dr", "promote", "--operator=simulation"), nil)
	s.RunFor(time.Second)
	s.waitForCalls()
}

func (s *scenario) retryRevertedTransactions(a *account, reverted []*transaction) {
	if len(reverted) == 0 {
		return
	}
	if s.FindLeader(s.computeShard(a)) == nil { // The retry interval of a call would let the leadership move first.
		s.Schedule(time.Millisecond, func() { s.retryRevertedTransactions(a, reverted) })
		return
	}
	c := &call{transaction: reverted[0], request: command.Request{Command: command.AppendCommand(nil, &reverted[0].Command)}}
	c.handleResponse = func(response *command.Response) {
		result := response.Result
		if result.Version < base.ComputeVersion(lineage.ComputeFirstTerm(response.Generation), 0) || result.Replayed && !c.isOutcomeUnknown {
			s.Failf("the retry of a reverted write has result=%s, expected an execution by one of its attempts", describeResult(result))
		}
		if result.Replayed {
			s.counts[ownReplayCountName]++
		}
		s.checkResult(a, c, response)
		s.retryRevertedTransactions(a, reverted[1:])
	}
	s.startCall(a, c)
}
