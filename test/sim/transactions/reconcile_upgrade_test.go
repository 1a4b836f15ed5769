package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// exportObserver records whether the promotion has read its export from the stored writes.
type exportObserver struct {
	sim.RemovalRecorder
	isStored *bool
}

func (o exportObserver) RecreateExport(plan *failoverpb.Plan) (promotion.RemovalExport, error) {
	*o.isStored = true
	return o.RemovalRecorder.RecreateExport(plan)
}

// The replica that plans the removal may divide the writes unlike the one that the promotion reads.
func TestPromotionDuringUpgradeExportsStoredWrites(t *testing.T) {
	runVersion5Disaster(t, func(d *disaster) {
		d.enterAsync()
		d.commitWrites(d.makeNote(0, "payment", "1"), d.makeNote(0, "status", "new"))
		d.commitWrites(d.makeNote(0, "status", "booked"))
		d.RunFor(100 * time.Millisecond)
		removals, isStored := sim.RemovalRecorder{}, false
		options := d.MakePartOptions(removals, 0)
		options.Exports = exportObserver{removals, &isStored}
		d.exports.PromoteAfterLoss(simtest.East, options)
		require.True(t, isStored)
		repeated, _, err := d.ExportRemovedWrites(0)
		require.NoError(t, err)
		require.NotEmpty(t, repeated)
		require.ElementsMatch(t, repeated, removals[d.ReadPlan().Report.Removal.ExportPath])
	})
}
