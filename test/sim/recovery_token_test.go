package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/wire"
)

func TestOutdatedTokenReplaysOnlyKnownRequestIDs(t *testing.T) {
	runPromotionSchedule(t, func(c *Cluster, _, _, _, _ *Process) {
		before, known, unknown := makeTokenCondition(c.fetchToken(0)), c.makeEmptyDelete(0, "known"), c.makeEmptyDelete(0, "unknown")
		expected := c.sendWithClaim(known, 0, before).Result
		require.Equal(t, command.StatusApplied, expected.Status)
		c.Promote(c.DestroySite(east))
		after := c.fetchToken(0)
		expected.Replayed = true
		require.Equal(t, expected, c.sendWithClaim(known, 0, before).Result)
		rejection := c.sendWithClaim(unknown, 0, before)
		require.Equal(t, command.Result{Status: command.StatusRecoveryTokenChanged}, rejection.Result)
		require.Equal(t, after, rejection.RecoveryToken)
		require.Equal(t, command.CodeNotServing, c.sendWithClaim(unknown, 0, makeTokenCondition(after+1)).Code)
		renewed := c.sendWithClaim(unknown, 0, makeTokenCondition(after)).Result
		require.Equal(t, command.StatusApplied, renewed.Status)
		require.False(t, renewed.Replayed)
	})
}

// runWithBystanderShard gives script a shard that has no replica on the primary voters of shard 0.
func runWithBystanderShard(t *testing.T, script func(c *Cluster, bystander base.ShardID)) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 4, ShardCount: 12}, func(c *Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		lost := c.GetLayout(0)
		for shard := range base.ShardID(c.Options.ShardCount) {
			if layout := c.GetLayout(shard); !slices.Contains(layout[:], lost[0]) && !slices.Contains(layout[:], lost[1]) {
				script(c, shard)
				return
			}
		}
		t.Fatal("every shard shares a primary voter with shard 0")
	})
}

func TestForcedRecoveryOutdatesConditionsInOtherShards(t *testing.T) {
	runWithBystanderShard(t, func(c *Cluster, bystander base.ShardID) {
		debitToken, credit := c.fetchToken(0), c.makeEmptyDelete(bystander, "credit")
		c.recoverFromSecondarySite(t)
		require.Equal(t, c.fetchToken(0), c.fetchToken(bystander))
		require.Equal(t, command.StatusRecoveryTokenChanged, c.sendWithClaim(credit, bystander, makeTokenCondition(debitToken)).Result.Status)
		ordinary := c.sendWithClaim(credit, bystander, recoverytoken.Claim{Token: debitToken})
		require.Equal(t, command.StatusApplied, ordinary.Result.Status, "a write without a condition depends only on its own shard")
	})
}

func TestLeaderWithOutdatedTopologyKeepsTokenRejection(t *testing.T) {
	for name, applyDelay := range map[string]time.Duration{"in the log": 0, "in the state": time.Second} {
		t.Run(name, func(t *testing.T) {
			runWithBystanderShard(t, func(c *Cluster, bystander base.ShardID) {
				layout, write, before := c.GetLayout(bystander), c.makeEmptyDelete(bystander, "id"), makeTokenCondition(c.fetchToken(0))
				c.Network.Filter = func(frame *Frame) bool {
					return !slices.Contains(layout[1:3], frame.To) || frame.Header.Kind != wire.KindControl
				}
				c.recoverFromSecondarySite(t)
				c.RunFor(time.Second)
				require.Equal(t, command.StatusRecoveryTokenChanged, c.sendWithClaim(write, bystander, before).Result.Status)
				c.RunFor(applyDelay)
				layout[0].holdDown()
				delayed := &command.Response{Code: command.CodeNotLeader}
				for deadline := c.now + time.Minute; delayed.Code == command.CodeNotLeader && c.now < deadline; c.RunFor(100 * time.Microsecond) {
					c.WaitUntil("the next leader", time.Minute, func() bool { return slices.Contains(layout[1:3], c.FindLeader(bystander)) })
					delayed = c.sendWithClaim(write, bystander, before)
				}
				require.Equal(t, before.Token, delayed.RecoveryToken, "the node must lack the recovery")
				require.Equal(t, command.CodeNotServing, delayed.Code)
				c.Network.Filter = nil
				c.RestoreSite(east)
			})
		})
	}
}
