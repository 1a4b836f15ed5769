package recovery

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
)

// The keys of applyAfterSettlement, and the count that says whether the first has returned.
const (
	droppedKey, retainedKey = "{pending}/dropped", "{pending}/retained"
	recreatedKeyCount       = "settled key recreated by an apply"
)

func init() {
	for name, options := range map[string]settlementOptions{
		"apply-after-interrupted-restore": {isRestore: true, isInterrupted: true},
		"apply-after-interrupted-revert":  {isInterrupted: true},
		"apply-after-restore-without-ids": {isRestore: true, expiresRequestIDs: true},
	} {
		scripts[name] = func(s *scenario) { s.applyAfterSettlement(options) }
	}
}

func TestApplyRespectsInterruptedRewind(t *testing.T) {
	for _, name := range []string{"restore", "revert"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			counts := runChild(t, 1, "-script=apply-after-interrupted-"+name).Counts
			assert.Zero(t, counts[recreatedKeyCount])
			assert.Equal(t, 1, counts["conflict key_restored"])
		})
	}
}

func TestApplyRespectsRestoreOfFinalDeletes(t *testing.T) {
	t.Parallel()
	counts := runChild(t, 1, "-script=apply-after-restore-without-ids").Counts
	assert.Zero(t, counts[recreatedKeyCount])
	assert.Equal(t, 1, counts["conflict key_restored"])
}

type settlementOptions struct{ isRestore, isInterrupted, expiresRequestIDs bool }

// applyAfterSettlement drops the put of droppedKey, and one transaction that deletes it and retainedKey. It restores a later
// backup, or reverts to an earlier time, and applies.
func (s *scenario) applyAfterSettlement(options settlementOptions) {
	requireCommand := func(arguments ...string) { s.requireSuccess(s.runCommand(arguments...), nil) }
	s.RunFor(5 * time.Second)
	rewind := []string{"revert", "--confirm", sim.ClusterName, "--prefix={pending}", "--as-of=" + formatTime(s.GetTime())}
	if options.isRestore {
		rewind = []string{"restore", "outage", "--prefix={pending}", overwriteFlag, deleteExtraKeysFlag}
	}
	s.RunFor(10 * time.Second)
	requireCommand("put", retainedKey, "100")
	o := &outage{scenario: s, primarySite: s.getPrimarySite()}
	o.blockNodes(s.GetSite(0), s.GetSite(1))
	s.RunFor(30 * time.Second)
	requireCommand("put", droppedKey, "100")
	settlement := `{"writes": [{"key": "` + droppedKey + `", "delete": true}, {"key": "` + retainedKey + `", "delete": true}]}`
	if err := os.WriteFile("settlement.json", []byte(settlement), 0o600); err != nil {
		s.Failf("write the transaction: %v", err)
	}
	requireCommand("txn", "settlement.json")
	for count := 0; count < 40 && options.expiresRequestIDs; count++ {
		s.RunFor(time.Minute)
		if result := s.runCommand("delete", droppedKey, "--if-version=1"); result.exitCode != exitConflicts {
			s.Failf("expected a failed condition: %s", result)
		}
	}
	requireCommand("backup", "outage")
	s.DestroySite(o.primarySite)
	s.RunFor(6 * time.Second)
	requireCommand("dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence")
	requireCommand("dr", "promote", "--operator=simulation")
	if s.RunFor(5 * time.Second); options.isInterrupted {
		s.interruptAfterDelete([]byte(retainedKey))
	}
	if result := s.runCommand(rewind...); (result.exitCode != 0) != options.isInterrupted {
		s.Failf("expected a failure only if isInterrupted=%t: %s", options.isInterrupted, result)
	}
	s.exportAndApply(o.primarySite)
	if s.runCommand("get", droppedKey).exitCode == 0 {
		s.counts[recreatedKeyCount]++
		requireCommand("delete", droppedKey)
	}
}

// interruptAfterDelete interrupts the running command once the leader of key has deleted it.
func (s *scenario) interruptAfterDelete(key []byte) {
	shard := topology.ComputeShard(key, s.Options.ShardCount)
	page, err := s.FindLeader(shard).GetNode().GetStore().Query(shard, &command.Query{Kind: command.QueryGet, Key: key})
	switch {
	case err != nil:
		s.Failf("read key=%s: %v", key, err)
	case len(page.Items) == 0:
		s.bridge.ready = append(s.bridge.ready, s.bridge.interruptCommand)
	default:
		s.Schedule(20*time.Microsecond, func() { s.interruptAfterDelete(key) })
	}
}
