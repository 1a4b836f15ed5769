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
