package recovery

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/test/sim"
)

// outageRewinds is the script of one outage, and of the restores and reverts between its promotion and its apply.
type outageRewinds struct {
	*scenario
	// beforeOutage follows the retained writes, and afterPromotion precedes the first restore or revert.
	beforeOutage, afterPromotion time.Duration
}

var outageRewindTests = map[string]struct {
	runRewinds func(outageRewinds)
	// conflictCount counts key_restored. expectedKeys are those that exist after the apply.
	conflictCount int
	expectedKeys  map[string]bool
}{
	"overwrite": { // The tag "outbox" returns whole. The restore has already decided "{pending}/a".
		func(o outageRewinds) { o.requireCommand("restore", "outage", overwriteFlag) },
		1, map[string]bool{"payment": true},
	},
	"overwrite-and-retry": {
		func(o outageRewinds) {
			o.requireCommand("restore", "outage", overwriteFlag)
			if result := o.runCommand("txn", "deletes.json"); !strings.Contains(result.stderr, "partly_reverted") {
				o.Failf("expected partly_reverted: %s", result)
			}
		},
		1, map[string]bool{"payment": true},
	},
	"undo": {
		func(o outageRewinds) { o.revertKeys("", o.beforeOutage); o.revertKeys("", o.afterPromotion) },
		0, map[string]bool{"payment": true},
	},
	"late-undo": {
		func(o outageRewinds) {
			o.revertKeys("", o.beforeOutage)
			o.revertKeys("", o.afterPromotion)
			for range 40 { // Each write lets the request IDs and rewinds of its shard expire.
				o.RunFor(time.Minute)
				o.requireCommand("delete", "{payment}/absent")
			}
		},
		0, map[string]bool{"payment": true},
	},
	"undo-of-prefix": {
		func(o outageRewinds) { o.revertKeys("", o.beforeOutage); o.revertKeys("payment", o.afterPromotion) },
		2, map[string]bool{"payment": true, "{outbox}/a": true},
	},
	"undo-of-undo": {
		func(o outageRewinds) {
			reverted := o.revertKeys("", o.beforeOutage)
			o.revertKeys("", o.afterPromotion)
			o.revertKeys("", reverted)
		},
		3, map[string]bool{"{outbox}/a": true},
	},
	"undo-and-revert": {
		func(o outageRewinds) {
			o.revertKeys("", o.beforeOutage)
			o.revertKeys("", o.afterPromotion)
			o.revertKeys("", o.beforeOutage)
		},
		3, map[string]bool{"{outbox}/a": true},
	},
	"undo-of-second-revert": {
		func(o outageRewinds) {
			reverted := o.revertKeys("", o.beforeOutage)
			o.revertKeys("", o.beforeOutage)
			o.revertKeys("", reverted)
		},
		3, map[string]bool{"{outbox}/a": true},
	},
	"undo-and-restore": {
		func(o outageRewinds) {
			o.revertKeys("", o.beforeOutage)
			o.requireCommand("backup", "reverted")
			o.revertKeys("", o.afterPromotion)
			o.requireCommand("restore", "reverted", overwriteFlag, deleteExtraKeysFlag)
		},
		3, map[string]bool{"{outbox}/a": true},
	},
}

func init() {
	for name, test := range outageRewindTests {
		scripts["apply-after-"+name] = func(s *scenario) { outageRewinds{scenario: s}.runScript(test.runRewinds, test.expectedKeys) }
	}
}

func TestApplyListsOnlyWritesThatRewindDecided(t *testing.T) {
	for name, test := range outageRewindTests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			assert.Equal(t, test.conflictCount, runChild(t, 1, "-script=apply-after-"+name).Counts["conflict key_restored"])
		})
	}
}

func (o outageRewinds) requireCommand(arguments ...string) {
	o.requireSuccess(o.runCommand(arguments...), nil)
}

// revertKeys returns a time whose snapshot follows the revert. An empty prefix selects all keys.
func (o outageRewinds) revertKeys(prefix string, asOf time.Duration) time.Duration {
	selection := "--all-keys"
	if prefix != "" {
		selection = "--prefix=" + prefix
	}
	o.requireCommand("revert", "--confirm", sim.ClusterName, selection, "--as-of="+formatTime(asOf))
	return o.waitForRevertibleTime()
}

func (o outageRewinds) waitForRevertibleTime() time.Duration {
	o.RunFor(10 * time.Second)
	return o.GetTime() - 5*time.Second
}

func (o outageRewinds) runScript(runRewinds func(outageRewinds), expectedKeys map[string]bool) {
	o.requireCommand("put", "{outbox}/a", "1")
	o.beforeOutage = o.waitForRevertibleTime()
	cut := &outage{scenario: o.scenario, primarySite: o.getPrimarySite()}
	cut.blockNodes(o.GetSite(0), o.GetSite(1))
	o.RunFor(30 * time.Second)
	deletes := `{"request_id": "deletes", "writes": [{"key": "{outbox}/a", "delete": true}, {"key": "{outbox}/b", "delete": true}]}`
	if err := os.WriteFile("deletes.json", []byte(deletes), 0o600); err != nil {
		o.Failf("write the transaction: %v", err)
	}
	o.requireCommand("put", "{outbox}/b", "1")
	o.requireCommand("txn", "deletes.json")
	o.requireCommand("put", "{pending}/a", "1")
	o.requireCommand("delete", "{pending}/a")
	o.requireCommand("put", "payment", "1")
	o.requireCommand("backup", "outage")
	o.DestroySite(cut.primarySite)
	o.RunFor(6 * time.Second)
	o.requireCommand("dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence")
	o.requireCommand("dr", "promote", "--operator=simulation")
	o.afterPromotion = o.waitForRevertibleTime()
	runRewinds(o)
	o.exportAndApply(cut.primarySite)
	for _, key := range []string{"{outbox}/a", "{outbox}/b", "{pending}/a", "payment"} {
		if result := o.runCommand("get", key); (result.exitCode == 0) != expectedKeys[key] {
			o.Failf("key=%s, expected exists=%t: %s", key, expectedKeys[key], result)
		}
		o.requireCommand("delete", key)
	}
}
