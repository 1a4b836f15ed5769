package recovery

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/test/sim"
)

// findMissingExecution returns an acknowledged transaction that p took back and no apply has restored, or nil.
func (p *promotion) findMissingExecution() *lostExecution {
	for _, e := range p.lost {
		if hasConflict, isProcessed := p.hasConflict[e.unit]; e.isAcknowledged && (hasConflict || !isProcessed) {
			return e
		}
	}
	return nil
}

// mayBeOpen reports whether the cluster may lack the proof that every write which p took back is restored.
func (p *promotion) mayBeOpen() bool {
	return !p.isApplied || p.lostDisk != nil || p.hasExportWarning || p.mayBeDamaged || p.hasAttemptConflict ||
		slices.Contains(slices.Collect(maps.Values(p.hasConflict)), true)
}

// checkMissingWrites verifies that the status gives no all-clear while an acknowledged write is absent.
func (s *scenario) checkMissingWrites() {
	status := s.GetSummary()
	if status == nil || status.Stale || len(losses.ListOpen(status)) > 0 && !strings.HasPrefix(status.Headline, controlpb.HeadlineSafe) {
		return
	}
	if len(s.onlyCopies) > 0 {
		s.failAllClear(status, s.onlyCopies[0].execution)
	}
	for _, p := range s.unacceptedPromotions {
		if e := p.findMissingExecution(); e != nil {
			s.failAllClear(status, e.execution)
		}
		if len(p.lostTransfers) > 0 {
			s.failAllClear(status, p.lostTransfers[0])
		}
	}
}

func (s *scenario) failAllClear(status *twinkvv1.Status, missing fmt.Stringer) {
	s.Failf("I13: %s is missing, but the status has headline=%q and missing_writes=%v", missing, status.Headline, status.MissingWrites)
}

func (s *scenario) acceptLoss() {
	arguments := []string{"dr", "accept-loss", "--confirm-data-loss", sim.ClusterName, "--reason", "simulation"}
	if slices.ContainsFunc(losses.ListOpen(s.GetSummary()), func(missing *twinkvv1.MissingWrites) bool { return missing.UnappliedRemovalPath != "" }) {
		s.checkRefusal("acceptance of unapplied removed writes", s.runCommand(arguments...), losses.ErrRemovalUnapplied.Error())
		arguments = append(arguments, "--discard-removed-writes")
	}
	s.requireSuccess(s.runWithSignals(arguments...), nil)
	if s.promotion != nil && !s.promotion.isExported { // Its export withdraws the acceptance.
		s.Failf("the model supports an acceptance only after the export")
	}
	s.unacceptedPromotions, s.onlyCopies = nil, nil
	s.waitForRelease(func(base.Generation) bool { return true })
	s.counts["accepted loss"]++
}
