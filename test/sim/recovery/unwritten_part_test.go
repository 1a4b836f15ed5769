package recovery

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/test/sim"
)

func TestRewindWaitsForPartOfAcknowledgedTransfer(t *testing.T) {
	for _, script := range []string{"restore-after-transfer", "revert-after-transfer"} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			runChild(t, 1, "-script="+script)
		})
	}
}

// rewindAfterTransfer starts a restore or a revert at the acknowledgment of a transfer, whose resolve is delayed by 400 ms.
func (s *scenario) rewindAfterTransfer(isRestore bool) {
	s.requireSuccess(s.runCommand("backup", "full"), nil)
	arguments := []string{"revert", "--confirm", sim.ClusterName, "--all-keys", "--as-of=" + formatTime(s.pastTimes[0])}
	if isRestore {
		arguments = []string{"restore", "full", overwriteFlag, deleteExtraKeysFlag}
	}
	leaders := []*sim.Process{s.FindLeader(command.CoordinatorShard)} // Snapshot rounds do not need the blocked path.
	var shards []base.ShardID
	var transfer command.Command
	for shard := range base.ShardID(s.Options.ShardCount) {
		if leader := s.FindLeader(shard); len(shards) < 2 && !slices.Contains(leaders, leader) {
			addition := &command.Addition{Amount: 1, Max: math.MaxInt64}
			transfer.Writes = append(transfer.Writes, command.Write{Key: append(s.GetKeyPrefix(shard), "balance"...), Add: addition})
			leaders, shards = append(leaders, leader), append(shards, shard)
		}
	}
	var response *command.Response
	request := command.Request{Shard: shards[0], Command: command.AppendCommand(nil, &transfer), IsMultiTag: true, Timeout: attemptTimeout}
	submitRequest(leaders[1], request, func(r *command.Response) { response = new(*r) })
	s.WaitUntil("the acknowledgment", time.Minute, func() bool { return response != nil })
	if response.Result.Status != command.StatusApplied {
		s.Failf("the transfer has the response %+v", response)
	}
	s.Schedule(400*time.Millisecond, s.Network.Block(leaders[1:2], leaders[2:]))
	s.requireSuccess(s.runCommand(arguments...), nil)
	for _, write := range transfer.Writes {
		if result := s.runCommand("get", string(write.Key)); result.exitCode == 0 {
			s.Failf("a key of the transfer remains: %s", result)
		}
	}
}
