package sim

import (
	"slices"
	"testing"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// Up to three nodes fail one after another, around a link cut. Each run of `dr recover` may be killed at any step. The
// report of the last run must tell exactly which acknowledged writes are lost.
func TestRandomForcedRecoveries(t *testing.T) {
	runSeedsWithOptions(t, func(c *Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		c.StartClients(3, 200*time.Millisecond)
		var deadNodes []string
		var heal func()
		cutIndex := c.Random.IntN(3)
		for index := range 3 {
			if index == cutIndex {
				heal = c.Network.CutLink()
			}
			c.RunFor(c.DrawDuration(0, 12*time.Second))
			deadNodes = append(deadNodes, holdDownNodes(DrawItem(c, slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *Process) bool { return !p.IsRunning() })))...)
		}
		heal()
		c.RunFor(c.DrawDuration(0, 5*time.Second))
		c.StopClients()
		c.RunFor(attemptTimeout)
		earlier := map[*command.Response]bool{}
		for _, operation := range c.Operations {
			earlier[operation.Response] = true
		}
		options := c.MakeRecoverOptions(deadNodes...)
		options.ConfirmDataLoss = ClusterName
		var report *twinkvv1.ShardRecoveryReport
		for err := errCommandKilled; err != nil; c.RunFor(time.Second) {
			isKilled := false
			report, err = c.NewCoordinator(func(*failoverpb.Request) bool {
				isKilled = c.DrawChance(0.15)
				return isKilled
			}).RecoverShards(options)
			if err != nil && !isKilled {
				c.Failf("recover: %v", err)
			}
		}
		c.RestoreSite(east)
		c.RestoreSite(west)
		for _, write := range c.findLostWrites(report.Shards, func(response *command.Response) bool { return earlier[response] }) {
			if findAffectedShard(report.Shards, write.Operation.Shard) == nil {
				c.Failf("the report does not list the shard of the lost write %s", write.Operation)
			}
		}
		c.Converge()
	}, func(seed uint64) Options { return Options{Seed: seed, NodeCount: 3 + int(seed%2), ShardCount: 8} })
}
