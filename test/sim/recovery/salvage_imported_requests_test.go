package recovery

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/test/sim"
)

const retryRefusal = "a retry with a lost request ID would apply again"

func TestVersion3KeepsRecentlyImportedRequestIDs(t *testing.T) {
	for _, script := range []string{"version-3-salvage-after-apply", "version-3-import-after-restore"} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			assert.Equal(t, 1, runChild(t, 1, "-script="+script).Counts["refusal for imported request IDs"])
		})
	}
}

// salvageAfterApply loses a request ID that `apply` has stored long after the promotion and the shard's last write.
func (s *scenario) salvageAfterApply() {
	o := &outage{scenario: s, primarySite: s.getPrimarySite()}
	o.blockNodes(s.GetSite(0), s.GetSite(1))
	s.RunFor(30 * time.Second)
	s.requireSuccess(s.runCommand("put", "dropped", "100"), nil)
	s.DestroySite(o.primarySite)
	s.RunFor(6 * time.Second)
	s.requireSuccess(s.runCommand("dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence"), nil)
	s.requireSuccess(s.runCommand("dr", "promote", "--operator=simulation"), nil)
	s.RunFor(2 * time.Minute)
	startTime := s.GetWallTime()
	s.exportAndApply(o.primarySite)
	s.damageRequestIDs()
	s.PollUntil("the detection of the damage", time.Minute, s.hasDamagedReplica)
	s.RunFor(5 * time.Second)
	s.requireRetryRefusal(s.runCommand("salvage").stdout, startTime)
}

// importAfterRestore loses the request IDs that a restore has stored without writing a key.
func (s *scenario) importAfterRestore() {
	s.requireSuccess(s.runCommand("put", "pending/{a}", "1"), nil)
	s.requireSuccess(s.runCommand("delete", "pending/{a}"), nil)
	s.requireSuccess(s.runCommand("backup", "first"), nil)
	s.RunFor(2 * time.Minute)
	startTime := s.GetWallTime()
	s.requireSuccess(s.runCommand("restore", "first", "--prefix=pending/", overwriteFlag), nil)
	s.damageRequestIDs()
	arguments := []string{"dr", "import", "--operator=simulation", "--confirm-nodes-dead", sim.ClusterName}
	for _, p := range s.GetLayout(0) {
		p.ConfirmLoss()
		arguments = append(arguments, p.String(), "--dead-nodes", p.Spec.Name)
	}
	s.RunFor(10 * time.Second)
	s.requireRetryRefusal(s.runCommand(arguments...).stderr, startTime)
}

func (s *scenario) damageRequestIDs() {
	s.RunFor(time.Second) // The followers apply the last entries.
	for _, p := range s.SelectProcesses(func(p *sim.Process) bool { return p.GetGroup(0) != nil }) {
		p.Storage.State.DamageRange(engine.KeyRange{Start: []byte("r"), End: []byte("s")})
		p.Storage.State.StartScrub()
		if err := p.Storage.State.GetEngine().Flush(); err != nil {
			s.Failf("flush %s: %v", p, err)
		}
	}
}

// requireRetryRefusal requires that output refuses the loss of request IDs for 20 minutes from startTime.
func (s *scenario) requireRetryRefusal(output string, startTime time.Time) {
	match := regexp.MustCompile(retryRefusal + `.*? (\d{4}-\S+?Z)`).FindStringSubmatch(output)
	if match == nil {
		s.Failf("expected a refusal: %s", output)
	}
	end, err := time.Parse(time.RFC3339, match[1])
	if expectedEnd := startTime.Add(20 * time.Minute); err != nil || end.Sub(expectedEnd).Abs() > 30*time.Second {
		s.Failf("the refusal ends at %s, expected %s", match[1], expectedEnd)
	}
	s.counts["refusal for imported request IDs"]++
}
