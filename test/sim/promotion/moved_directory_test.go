package promotion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The secondary site moves to copies of its directories. The copies and the primary site are lost, and the originals start.
func TestKnownIssuePromotionTrustsOriginalOfMovedDirectory(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(time.Second)
		for _, p := range c.Processes {
			p.Kill()
		}
		var restorations []func()
		for _, p := range c.GetSite(simtest.West) {
			original, watermarkRecord := p.CopyDisk(), p.Watermark
			p.CutPower() // The copy runs on another host.
			restorations = append(restorations, func() {
				p.RestoreDisk(original)
				p.Watermark = watermarkRecord
			})
		}
		sim.MakeGroupStart(c.Processes)()
		c.WaitUntilSettled()
		simtest.RequireSyncWrite(c, t)
		evidence := c.DestroySite(simtest.East)
		for _, restoreOriginal := range restorations {
			restoreOriginal()
		}
		c.RunFor(2 * sim.MaxRetransmissionTime)
		sim.MakeGroupStart(c.GetSite(simtest.West))()
		c.RunFor(time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{DryRun: true})
		require.NoError(t, err)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, verdict.PossibleDataLoss, report.Verdict) })
	})
}
