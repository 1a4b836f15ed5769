package linkbudget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata/metadatatest"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
)

func newTestAllocator(t *testing.T) *Allocator {
	state := metadatatest.NewState(t)
	return NewAllocator(state, session.NewTable(state, env.Instant(time.Minute)))
}

func TestPrimarySiteBudgetIgnoresMomentaryBacklog(t *testing.T) {
	a := newTestAllocator(t)
	var shares [base.SiteCount][]*share
	for node, s := range a.sessions.IterateStorageNodes {
		s.IsAdmitted, s.Report.Load = true, &controlpb.Load{CatchUpCount: 32}
		s.Contact.RecordMessage(a.sessions.GetNow())
		a.getShare(node.ID).pullingSince = a.sessions.GetNow()
		if len(shares[node.Site]) == 0 {
			s.Report.Load.CatchUpRemainingBytes = 8 << 20
		}
		shares[node.Site] = append(shares[node.Site], a.getShare(node.ID))
	}
	a.DivideBudget()
	primary, secondary := shares[a.state.Topology.PrimarySite], shares[a.state.Topology.PrimarySite.GetOther()]
	expectedRate := a.computeSiteBudget(a.state.Topology.PrimarySite) / float64(len(primary))
	for _, share := range primary {
		require.InEpsilon(t, expectedRate, share.catchUpBudget, 0.001)
	}
	require.Greater(t, secondary[0].catchUpBudget, 100*secondary[1].catchUpBudget)
}

// The pullers receive nothing here, so their rates are capped far below the budget.
func TestProtectedRateIsTwiceTheWriteRateBetweenBursts(t *testing.T) {
	const nodeWriteRate = 1 << 20
	a := newTestAllocator(t)
	var primaryCount int
	computeProtectedRate := func(writeRate float64) (protectedRate int64) {
		primaryCount = 0
		for node, s := range a.sessions.IterateStorageNodes {
			s.IsAdmitted, a.getShare(node.ID).pullingSince = true, a.sessions.GetNow().Add(-laggingRateDelay)
			s.Contact.RecordMessage(a.sessions.GetNow())
			if s.Report.Load = (&controlpb.Load{CatchUpRemainingBytes: 1 << 30}); node.Site == a.state.Topology.PrimarySite {
				s.Report.Load = &controlpb.Load{LaggingByteRate: writeRate}
				primaryCount++
			}
		}
		a.DivideBudget()
		for node := range a.sessions.IterateStorageNodes {
			protectedRate += a.getShare(node.ID).protectedCatchUpRate
		}
		return protectedRate
	}
	for range 100 {
		computeProtectedRate(nodeWriteRate)
	}
	expectedRate := 2 * nodeWriteRate * primaryCount
	require.InEpsilon(t, expectedRate, computeProtectedRate(nodeWriteRate), 0.01)
	require.InEpsilon(t, expectedRate, computeProtectedRate(0), 0.15)

	a.state.Settings.LinkBitsPerSecond, a.state.Settings.LinkBudgetPercent = int64(8*4*expectedRate), 1
	require.InEpsilon(t, expectedRate, a.computeSiteBudget(a.state.Topology.PrimarySite.GetOther()), 0.15)
}

func TestEstimateFollowsSlowestNode(t *testing.T) {
	a := newTestAllocator(t)
	a.state.Mode.ActiveID++
	for second := range int64(4) {
		a.sessions.SetNow(a.sessions.GetNow().Add(time.Second))
		rate := int64(1000)
		for node, s := range a.sessions.IterateStorageNodes {
			if node.Site != a.state.Topology.PrimarySite {
				s.IsAdmitted, s.Report.Load = true, &controlpb.Load{CatchUpRemainingBytes: 60_000 + (3-second)*rate}
				s.Contact.RecordMessage(a.sessions.GetNow())
				rate = 30_000
			}
		}
		a.SampleBacklog()
	}
	require.InDelta(t, 60, a.GetLongestSeconds(), 1e-9)
}
