package recovery

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
)

func init() { scripts["export-without-plan"] = (*scenario).exportWithoutPlan }

func TestExportCommandAllowsMissingPlan(t *testing.T) {
	assert.Positive(t, runChild(t, 1, "-script=export-without-plan").Counts["unproven line"])
}

// exportWithoutPlan keeps the compressed plan from the controllers, as in cluster version 3, and exports while every promoted node is down.
func (s *scenario) exportWithoutPlan() {
	fencedSite, zstdMagic := s.getPrimarySite(), []byte{0x28, 0xb5, 0x2f, 0xfd}
	s.RunFor(2 * time.Second)
	s.Network.Filter = func(frame *sim.Frame) bool {
		return frame.To.Spec.Role != topology.RoleController || !bytes.Contains(frame.Payload, zstdMagic)
	}
	heal := s.Network.CutLink()
	s.RunFor(6 * time.Second) // The old site starts async, so the record of missing writes stays open.
	s.DestroySite(fencedSite)
	heal()
	s.RunFor(4 * time.Second)
	s.requireSuccess(s.runCommand("dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence"), nil)
	s.requireSuccess(s.runCommand("dr", "promote", "--operator=simulation"), nil)
	s.AllowsRebuilds = true
	s.RestoreSite(fencedSite)
	s.requireSuccess(s.runCommand("dr", "rejoin", "--confirm-data-loss", sim.ClusterName), nil)
	s.waitForReplicas()
	s.RunFor(time.Minute)
	if result := s.runCommand("status"); !strings.Contains(result.stdout, "--allow-missing-plan") {
		s.Failf("expected advice that names --allow-missing-plan: %s", result)
	}
	for _, p := range s.GetSiteNodes(fencedSite.GetOther()) {
		p.HoldDown()
	}
	arguments := []string{"dr", "reconcile"}
	for _, p := range s.GetSiteNodes(fencedSite) {
		arguments = append(arguments, p.String())
	}
	if result := s.runCommand(arguments...); result.stdout != "" || !strings.Contains(result.stderr, "--allow-missing-plan") {
		s.Failf("expected a refusal that names --allow-missing-plan: %s", result)
	}
	result := s.runCommand(append(arguments, "--allow-missing-plan")...)
	if result.exitCode != 1 || !strings.Contains(result.stderr, "every write is unproven") {
		s.Failf("expected exit code=1 and unproven writes: %s", result)
	}
	s.counts["unproven line"] += strings.Count(result.stdout, `"unproven":true`)
	s.Network.Filter = nil
	s.RestoreSite(fencedSite.GetOther())
}
