package recovery

import (
	"fmt"
	"maps"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/test/sim"
)

func TestApplyRespectsRewindSincePromotion(t *testing.T) {
	for _, name := range []string{"restore", "revert"} {
		t.Run(name, func(t *testing.T) {
			assert.Equal(t, 1, runChild(t, 1, "-script=apply-after-"+name).Counts["conflict key_restored"])
		})
	}
}

func init() {
	for name, isRestore := range map[string]bool{"restore": true, "revert": false} {
		scripts[name+"-without-controller"] = func(s *scenario) { s.applyAfterRewind(isRestore, s.stopControllersTemporarily) }
	}
}

func TestApplyRespectsRewindThatStartedWithoutController(t *testing.T) {
	for _, name := range []string{"restore", "revert"} {
		t.Run(name, func(t *testing.T) {
			assert.Equal(t, 1, runChild(t, 1, "-script="+name+"-without-controller").Counts["conflict key_restored"])
		})
	}
}

// stopControllersTemporarily kills the running controllers, and schedules their start 5 s later.
func (s *scenario) stopControllersTemporarily() {
	for _, controller := range s.GetControllers() {
		if controller.IsRunning() {
			controller.Kill()
			s.Schedule(5*time.Second, controller.Start)
		}
	}
}

// applyAfterRewind drops the put and the delete of one key. It restores a later backup, or reverts to an earlier time, and applies.
func (s *scenario) applyAfterRewind(isRestore bool, stepsBeforeRewind ...func()) {
	requireCommand := func(arguments ...string) { s.requireSuccess(s.runCommand(arguments...), nil) }
	s.RunFor(5 * time.Second)
	rewind := []string{"revert", "--confirm", sim.ClusterName, "--prefix=pending", "--as-of=" + formatTime(s.GetTime())}
	if isRestore {
		rewind = []string{"restore", "outage", overwriteFlag, deleteExtraKeysFlag}
	}
	s.RunFor(10 * time.Second)
	requireCommand("put", "pending/retained", "100")
	o := &outage{scenario: s, primarySite: s.getPrimarySite()}
	o.blockNodes(s.GetSite(0), s.GetSite(1))
	s.RunFor(30 * time.Second)
	requireCommand("put", "pending/dropped", "100")
	requireCommand("delete", "pending/dropped")
	requireCommand("backup", "outage")
	requireCommand("put", "later", "100")
	s.DestroySite(o.primarySite)
	s.RunFor(6 * time.Second)
	requireCommand("dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence")
	requireCommand("dr", "promote", "--operator=simulation", "--hold-writes")
	if result := s.runCommand(rewind...); result.exitCode == 0 || !containsAny(result.stderr, "held") {
		s.Failf("expected a refusal because writes are held: %s", result)
	}
	requireCommand("dr", "resume-writes")
	requireCommand("backup", "promoted")
	requireCommand("backup", "verify", "promoted") // It fails for an unfinished rewind.
	for _, runStep := range stepsBeforeRewind {
		runStep()
	}
	requireCommand(rewind...)
	s.exportAndApply(o.primarySite)
	requireCommand("get", "later")
	requireCommand("delete", "later")
	requireCommand("delete", "pending/retained")
}

// exportAndApply counts the conflicts of the export of site.
func (s *scenario) exportAndApply(site base.SiteID) {
	export := []string{"dr", "reconcile"}
	for _, node := range s.GetSiteNodes(site) {
		export = append(export, node.String())
	}
	result := s.runCommand(export...)
	s.requireSuccess(result, nil)
	if err := os.WriteFile("dropped.jsonl", []byte(result.stdout), 0o600); err != nil {
		s.Failf("write the export: %v", err)
	}
	for _, reason := range s.runApply([]string{"dropped.jsonl"}) {
		s.counts["conflict "+reason]++
	}
}

func TestDryRunListsAdditionWhoseResultRestoreHasImported(t *testing.T) {
	assert.Equal(t, 1, runChild(t, 1, "-script=dry-run-after-prefix-restore").Counts["conflict earlier_conflict"])
}

// previewAfterPrefixRestore drops two additions to one counter, of which the first gets a conflict. A restore of other keys imports the
// result of the second, which then depends on the first.
func (s *scenario) previewAfterPrefixRestore() {
	a, o := s.accounts[len(s.accounts)-1], &outage{scenario: s, primarySite: s.getPrimarySite()}
	o.blockNodes(s.GetSite(0), s.GetSite(1))
	s.RunFor(30 * time.Second)
	addition := command.Write{Key: []byte(a.prefix + "counter"), Add: &command.Addition{Amount: 1, Max: 10}}
	for _, writes := range [][]command.Write{{addition, {Key: []byte(a.prefix + "contested"), Value: []byte("dropped")}}, {addition}} {
		update := command.Command{RequestID: fmt.Append(nil, "addition-", len(writes)), Writes: writes}
		s.startCall(a, &call{request: command.Request{Command: command.AppendCommand(nil, &update)}, handleResponse: func(*command.Response) {}})
		s.waitForCalls()
	}
	s.requireSuccess(s.runCommand("backup", "outage"), nil)
	s.DestroySite(o.primarySite)
	s.RunFor(6 * time.Second)
	for _, arguments := range [][]string{
		{"dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence"},
		{"dr", "promote", "--operator=simulation"},
		{"put", a.prefix + "contested", "new"},
		{"restore", "outage", overwriteFlag, "--prefix={a"},
	} {
		s.requireSuccess(s.runCommand(arguments...), nil)
	}
	arguments := []string{"dr", "reconcile"}
	for _, node := range s.GetSiteNodes(o.primarySite) {
		arguments = append(arguments, node.String())
	}
	if err := os.WriteFile("dropped.jsonl", []byte(s.runCommand(arguments...).stdout), 0o600); err != nil {
		s.Failf("write the export: %v", err)
	}
	preview, reasons := s.runApply([]string{"dropped.jsonl", "--dry-run"}), s.runApply([]string{"dropped.jsonl"})
	if !maps.Equal(preview, reasons) {
		s.Failf("the dry run listed the conflicts %v, and the run %v", preview, reasons)
	}
	for _, reason := range reasons {
		s.counts["conflict "+reason]++
	}
}
