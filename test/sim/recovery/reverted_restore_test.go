package recovery

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/test/sim"
)

func TestRetryOfTransferReplaysAfterRevertedRestore(t *testing.T) {
	counts := runChild(t, 1, "-script=retry-after-reverted-restore").Counts
	assert.Zero(t, counts["partly reverted transfer"])
}

// retryAfterRevertedRestore executes a transfer before and after a restore, reverts to the first execution, and retries.
func (s *scenario) retryAfterRevertedRestore() {
	transfer := command.Command{RequestID: []byte("transfer")}
	for _, key := range []string{"{first}", "{second}", "{third}"} {
		transfer.Writes = append(transfer.Writes, command.Write{Key: []byte(key), Add: &command.Addition{Amount: 1, Max: math.MaxInt64}})
	}
	home, err := command.ValidateTransaction(&transfer, s.Options.ShardCount)
	if err != nil {
		s.Failf("validate the transfer: %v", err)
	}
	sendTransfer := func() command.Status {
		s.RunFor(2 * time.Second)
		response := s.sendUntilAnswered(command.Request{Shard: home, Command: command.AppendCommand(nil, &transfer), IsMultiTag: true})
		s.RunFor(3 * time.Second)
		return response.Result.Status
	}
	s.requireSuccess(s.runCommand("backup", "full"), nil)
	first, asOf := sendTransfer(), s.GetTime()
	s.requireSuccess(s.runCommand("restore", "full", overwriteFlag, deleteExtraKeysFlag), nil)
	if second := sendTransfer(); first != command.StatusApplied || second != command.StatusApplied {
		s.Failf("the executions have status=%d and status=%d", first, second)
	}
	s.requireSuccess(s.runCommand("revert", "--confirm", sim.ClusterName, "--all-keys", "--as-of="+formatTime(asOf)), nil)
	if sendTransfer() == command.StatusPartlyReverted {
		s.counts["partly reverted transfer"]++
	}
}
