package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestRecoverFailsWhileShardHasNoReplica(t *testing.T) {
	assert.Equal(t, 2, runChild(t, 1, "-script=recover-without-replica").Counts["dr recover without a replica"])
}

// recoverWithoutReplica loses every node of shard 0, and follows the error of `dr recover`.
func (s *scenario) recoverWithoutReplica() {
	s.runTraffic()
	s.waitForReplicas()
	layout := s.GetLayout(0)
	loss := &majorityLoss{deadNodes: layout[:], hasReadableDisks: true}
	for _, p := range loss.deadNodes {
		p.ConfirmLoss()
	}
	s.RunFor(3 * time.Second)
	s.AllowsRebuilds = true
	commands := loss.listCommands()
	importArguments, recoverArguments := commands[0], commands[1]
	for _, arguments := range [][]string{recoverArguments, append(recoverArguments, "--no-wait")} {
		if result := s.runCommand(arguments...); result.exitCode != 1 || !strings.Contains(result.stderr, "Run 'twinkv dr import'") {
			s.Failf("shard=0 has no replica, expected exit code=1 and the advice to import it: %s", result)
		}
		s.counts["dr recover without a replica"]++
	}
	s.requireSuccess(s.runCommand(importArguments...), nil)
	s.requireSuccess(s.runCommand(recoverArguments...), nil)
	for _, p := range loss.deadNodes {
		s.RestoreSite(p.Spec.Site)
	}
	s.waitForReplicas()
	s.checkAccounts("the import of the unavailable shards", s.GetTime(), nil)
}
