package transactions

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// stallSwitchover returns in async. Shard 0 then commits only in the east, and moved only in the west.
func (d *disaster) stallSwitchover() (moved base.ShardID) {
	d.WaitUntilSettled()
	blocked := d.GetLayout(0)
	d.Network.Block(blocked[topology.SlotLearner:], d.GetSiteNodes(simtest.East))
	d.RunFor(500 * time.Millisecond)
	simtest.StartSwitchoverToWest(d.Cluster)
	d.WaitUntil("the new primary site", time.Minute, func() bool { return d.GetTopology().PrimarySite == simtest.West })
	d.Network.Block(blocked[topology.SlotSecondaryVoter:], d.Processes)
	d.startWrite(d.makeNote(0, "note", "blocked"))
	d.WaitUntil("async", time.Minute, func() bool { return d.GetStateID().GetMode() == base.ModeAsync })
	d.RunFor(time.Second)
	moved = d.findShard(func(leader, successor *sim.Process) bool {
		return !slices.Contains(blocked[:], leader) && !slices.Contains(blocked[:], successor)
	})
	require.Equal(d.t, []base.SiteID{simtest.East, simtest.West}, []base.SiteID{d.FindLeader(0).Spec.Site, d.FindLeader(moved).Spec.Site})
	d.dropItems(func(i *item) bool {
		return i.shard == moved && i.kind == itemRaftWithEntries && i.frame.From.Spec.Site != i.frame.To.Spec.Site
	})
	return moved
}

// The west is lost after a payment whose second part is still unwritten. Each site has the records of only one of its shards.
func TestPaymentReturnsAfterPromotionDuringSwitchover(t *testing.T) {
	t.Parallel()
	for name, isHomePromoted := range map[string]bool{"home in the promoted site": true, "part in the promoted site": false} {
		t.Run(name, func(t *testing.T) {
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 12}, func(c *sim.Cluster) {
				d := newDisaster(t, c)
				home, other := d.stallSwitchover(), base.ShardID(0)
				if isHomePromoted {
					home, other = other, home
				}
				resolves := d.dropSteps(other, transaction.StepResolve)
				d.commitWrites(d.makeNote(home, "payment", "debit"), d.makeNote(other, "payment", "credit"))
				d.RunFor(20 * time.Millisecond)
				d.promoteAndExport(simtest.HeldPromotion)
				resolves.release()
				require.Empty(t, d.readNote(home, "payment")+d.readNote(other, "payment"))
				require.Empty(t, d.applyExports())
				require.Equal(t, []string{"debit", "credit"}, []string{d.readNote(home, "payment"), d.readNote(other, "payment")})
			})
		})
	}
}
