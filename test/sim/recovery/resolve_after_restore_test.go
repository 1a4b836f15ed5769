package recovery

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
)

// The suffix selects a cluster with several shards.
const resolveAfterRestoreScript = "resolve-restored-after-transfer"

func init() { scripts[resolveAfterRestoreScript] = (*scenario).resolveAfterRestore }

func TestResolutionRepeatsNoRestoredAddition(t *testing.T) {
	t.Parallel()
	runChild(t, 1, "-script="+resolveAfterRestoreScript)
}

func (s *scenario) getBalanceKey(shard base.ShardID) string {
	return string(s.GetKeyPrefix(shard)) + "balance"
}

// addToBalances adds amount in each of shards, with one transaction.
func (s *scenario) addToBalances(requestID string, amount int64, shards ...base.ShardID) {
	update := command.Command{RequestID: []byte(requestID)}
	for _, shard := range shards {
		update.Writes = append(update.Writes, command.Write{Key: []byte(s.getBalanceKey(shard)), Add: &command.Addition{Amount: amount, Max: math.MaxInt64}})
	}
	var response *command.Response
	request := command.Request{Shard: shards[0], Command: command.AppendCommand(nil, &update), IsMultiTag: len(shards) > 1, Timeout: attemptTimeout}
	submitRequest(s.FindLeader(shards[0]), request, func(r *command.Response) { response = new(*r) })
	s.WaitUntil("the acknowledgment", time.Minute, func() bool { return response != nil })
	if response.Result.Status != command.StatusApplied {
		s.Failf("request ID=%s has the response %+v", requestID, response)
	}
}

// resolveAfterRestore lists four dropped additions as conflicts, and then restores a backup of the old site that has two of them.
func (s *scenario) resolveAfterRestore() {
	requireCommand := func(arguments ...string) { s.requireSuccess(s.runCommand(arguments...), nil) }
	s.RunFor(5 * time.Second)
	o := &outage{scenario: s, primarySite: s.getPrimarySite()}
	o.blockNodes(s.GetSite(0), s.GetSite(1))
	s.RunFor(30 * time.Second)
	s.addToBalances("restored-single", 1, 0)
	s.addToBalances("restored-multi", 1, 1, 2)
	requireCommand("backup", "outage")
	s.addToBalances("absent-single", 10, 0)
	s.addToBalances("absent-multi", 10, 1, 2)
	s.RunFor(time.Second)
	s.DestroySite(o.primarySite)
	s.RunFor(6 * time.Second)
	requireCommand("dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence")
	requireCommand("dr", "promote", "--operator=simulation")
	for shard := range base.ShardID(3) {
		requireCommand("put", s.getBalanceKey(shard), "500")
	}
	s.exportAndApply(o.primarySite)
	requireCommand("restore", "outage", overwriteFlag, deleteExtraKeysFlag, "--discard-request-ids")

	var list struct {
		Conflicts []struct {
			ID        string
			RequestID string `json:"request_id"`
		}
	}
	if s.requireSuccess(s.runCommand("dr", "conflicts", "list"), &list); len(list.Conflicts) != 4 {
		s.Failf("conflicts=%v, expected 4", list.Conflicts)
	}
	for _, listed := range list.Conflicts {
		var output struct {
			Conflicts []struct{ Outcome reconcile.Outcome }
		}
		expected, expectedExitCode := reconcile.OutcomeApplied, 0
		if strings.HasPrefix(listed.RequestID, "restored") {
			expected, expectedExitCode = reconcile.OutcomeRestored, exitConflicts
		}
		result := s.runCommand("dr", "conflicts", "resolve", listed.ID, "--apply", "--reason", "simulation")
		if s.decodeJSON(result.stdout, &output); output.Conflicts[0].Outcome != expected || result.exitCode != expectedExitCode {
			s.Failf("request ID=%s: expected outcome=%s: %s", listed.RequestID, expected, result)
		}
		if expected == reconcile.OutcomeRestored {
			requireCommand("dr", "conflicts", "resolve", listed.ID, "--discard", "--reason", "simulation")
		}
	}
	for shard := range base.ShardID(3) {
		var item struct{ Value string }
		if s.requireSuccess(s.runCommand("get", s.getBalanceKey(shard)), &item); item.Value != "11" {
			s.Failf("shard=%d has balance=%s, expected 11", shard, item.Value)
		}
		requireCommand("delete", s.getBalanceKey(shard))
	}
}
