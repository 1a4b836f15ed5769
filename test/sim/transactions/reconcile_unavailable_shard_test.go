package transactions

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/node/txmessage"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The promotion retains the prepares of a transfer between shard 0, which does not resume, and shard other. Shard third has no part.
func TestApplyPostponesShardWhoseIntentWaitsForUnavailableShard(t *testing.T) {
	for name, isHomeUnavailable := range map[string]bool{"home": true, "participant": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 5, ShardCount: 10}, func(c *sim.Cluster) {
				d := newDisaster(t, c)
				lateNodes := d.GetLayout(0)
				var serving []base.ShardID
				for shard := range base.ShardID(d.Options.ShardCount) {
					if layout := d.GetLayout(shard); layout[0] != lateNodes[0] && !slices.Contains(lateNodes[2:], layout[2]) && !slices.Contains(lateNodes[2:], layout[3]) {
						serving = append(serving, shard)
					}
				}
				d.other, d.third = serving[0], serving[1]
				d.commitWrites(d.makePut(d.other, initialBalance))
				writes := []command.Write{d.makeAddition(d.other, 10), d.makeAddition(0, -10)}
				if isHomeUnavailable {
					slices.Reverse(writes)
				}
				d.enterAsync()
				votes := d.dropItems(func(i *item) bool { return i.message != nil && i.message.Kind == txmessage.KindResult })
				transfer := d.startWrite(writes...)
				d.RunFor(50 * time.Millisecond)
				healLink := d.Network.CutLink()
				votes.release()
				d.retryRequest(transfer.request)
				d.commitWrites(d.makeAddition(d.other, 1))
				d.commitWrites(d.makeNote(d.third, "note", "first"))
				d.commitWrites(d.makeNote(d.third, "note", "second"))
				expected := d.readAllValues()
				lateNodes[2].Kill()
				lateNodes[3].Kill()
				evidence := d.DestroySite(simtest.East)
				healLink()
				d.PromoteAfterRefusal(simtest.West, evidence)
				d.dropped, _ = d.exports.ExportDisks(d.GetSiteNodes(simtest.East)...)
				require.Equal(t, []reconcile.Reason{reconcile.ReasonShardUnavailable}, slices.Compact(d.applyExports()))
				require.Equal(t, "second", d.readNote(d.third, "note"))

				lateNodes[2].Start()
				lateNodes[3].Start()
				d.RunResumers(8*time.Second, nil)
				d.dropped, _ = d.exports.ExportDisks(d.GetSiteNodes(simtest.East)...)
				require.Empty(t, d.applyExports())
				require.Equal(t, expected, d.readAllValues())
			})
		})
	}
}
