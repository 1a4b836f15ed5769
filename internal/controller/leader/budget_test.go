package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
)

func TestPrimarySiteBudgetIgnoresMomentaryBacklog(t *testing.T) {
	l := startTestTerm(t).leader
	var sessions [base.SiteCount][]*session
	for node, s := range l.iterateStorageNodes {
		s.isAdmitted, s.report.Load = true, &controlpb.Load{CatchUpCount: 32}
		s.contact.RecordMessage(l.now)
		s.pullingSince = l.now
		if len(sessions[node.Site]) == 0 {
			s.report.Load.CatchUpRemainingBytes = 8 << 20
		}
		sessions[node.Site] = append(sessions[node.Site], s)
	}
	l.divideBudget()
	primary, secondary := sessions[l.state.Topology.PrimarySite], sessions[l.state.Topology.PrimarySite.GetOther()]
	expectedRate := l.computeSiteBudget(l.state.Topology.PrimarySite) / float64(len(primary))
	for _, s := range primary {
		require.InEpsilon(t, expectedRate, s.catchUpBudget, 0.001)
	}
	require.Greater(t, secondary[0].catchUpBudget, 100*secondary[1].catchUpBudget)
}

// The pullers receive nothing here, so their rates are capped far below the budget.
func TestProtectedRateIsTwiceTheWriteRateBetweenBursts(t *testing.T) {
	const nodeWriteRate = 1 << 20
	l := startTestTerm(t).leader
	var primaryCount int
	computeProtectedRate := func(writeRate float64) (protectedRate int64) {
		primaryCount = 0
		for node, s := range l.iterateStorageNodes {
			s.isAdmitted, s.pullingSince = true, l.now.Add(-laggingRateDelay)
			s.contact.RecordMessage(l.now)
			if s.report.Load = (&controlpb.Load{CatchUpRemainingBytes: 1 << 30}); node.Site == l.state.Topology.PrimarySite {
				s.report.Load = &controlpb.Load{LaggingByteRate: writeRate}
				primaryCount++
			}
		}
		l.divideBudget()
		for _, s := range l.iterateStorageNodes {
			protectedRate += s.protectedCatchUpRate
		}
		return protectedRate
	}
	for range 100 {
		computeProtectedRate(nodeWriteRate)
	}
	expectedRate := 2 * nodeWriteRate * primaryCount
	require.InEpsilon(t, expectedRate, computeProtectedRate(nodeWriteRate), 0.01)
	require.InEpsilon(t, expectedRate, computeProtectedRate(0), 0.15)

	l.state.Settings.LinkBitsPerSecond, l.state.Settings.LinkBudgetPercent = int64(8*4*expectedRate), 1
	require.InEpsilon(t, expectedRate, l.computeSiteBudget(l.state.Topology.PrimarySite.GetOther()), 0.15)
}
