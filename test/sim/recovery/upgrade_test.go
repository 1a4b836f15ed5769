package recovery

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/test/sim"
)

// upgradeProcesses restarts a cluster of version 4 with this binary, one process at a time and the secondary site first. Until the
// finalization, each recovery command must refuse without a change.
func (s *scenario) upgradeProcesses() {
	s.takeFullBackup()
	s.Options.Versions = version.Range{}
	stopTraffic := s.startTraffic()
	for _, p := range slices.Concat(s.GetSite(s.getPrimarySite().GetOther()), s.GetSite(s.getPrimarySite())) {
		p.Kill()
		p.Versions = version.Range{}
		p.Start()
		s.RunFor(500 * time.Millisecond)
	}
	stopTraffic()
	s.waitForCalls()
	s.waitForReplicas()
	s.runTraffic()
	node := sim.DrawItem(s.Cluster, s.GetNodes()).String()
	deadNodes := []string{"--operator=simulation", "--dead-nodes=" + node, "--confirm-nodes-dead=" + sim.ClusterName}
	for _, arguments := range [][]string{
		{"revert", "--confirm", sim.ClusterName, "--all-keys", "--as-of=" + formatTime(s.pastTimes[len(s.pastTimes)-1])},
		{"restore", s.chains[0].backups[0].path, overwriteFlag, deleteExtraKeysFlag},
		append([]string{"dr", "recover"}, deadNodes...), append([]string{"dr", "import", node}, deadNodes...),
		{"salvage"}, {"dr", "rejoin"}, {"dr", "resume-writes"}, {"dr", "reconcile", node}, {"dr", "readmit", node},
		{"dr", "accept-loss", "--confirm-data-loss", sim.ClusterName, "--reason", "simulation"},
	} {
		s.checkRefusal("recovery before the finalization", s.runCommand(arguments...), "twinkv upgrade finalize")
	}
}

func (s *scenario) finalizeUpgrade() {
	stopTraffic := s.startTraffic()
	s.requireSuccess(s.runWithSignals("upgrade", "finalize"), nil)
	stopTraffic()
	s.waitForCalls()
	s.checkAccounts("the finalization", s.GetTime(), nil)
	s.counts["upgrade finalize"]++
}

// finalizeByPromotion loses the primary site before the finalization.
func (s *scenario) finalizeByPromotion() {
	s.runDisaster()
	s.counts["promotion before the finalization"]++
}
