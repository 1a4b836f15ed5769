package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// sendWithClaim makes one attempt of write at its shard's leader, outside the history that the simulation checks.
func (c *Cluster) sendWithClaim(write command.Command, shard base.ShardID, claim recoverytoken.Claim) (response *command.Response) {
	request := command.Request{Shard: shard, Command: command.AppendCommand(nil, &write), Claim: claim}
	c.FindLeader(shard).submitRequest(request, func(received *command.Response) { response = new(*received) })
	c.WaitUntil("the response", time.Minute, func() bool { return response != nil })
	return response
}

// makeEmptyDelete returns a write that is applied, and changes no key.
func (c *Cluster) makeEmptyDelete(shard base.ShardID, requestID string) command.Command {
	return command.Command{RequestID: []byte(requestID), Writes: []command.Write{{Key: append(c.GetKeyPrefix(shard), "absent"...), Delete: true}}}
}

// fetchToken waits until shard accepts a write, and returns the recovery token of its acknowledgment.
func (c *Cluster) fetchToken(shard base.ShardID) recoverytoken.Token {
	put := c.NewPut(shard, 0)
	c.RunOperations(time.Minute, put)
	return put.Response.RecoveryToken
}

func makeTokenCondition(token recoverytoken.Token) recoverytoken.Claim {
	return recoverytoken.Claim{Token: token, IsCondition: true}
}

// recoverFromSecondarySite returns the time at which `dr recover` began.
func (c *Cluster) recoverFromSecondarySite(t *testing.T) time.Duration {
	layout := c.GetLayout(0)
	deadNodes := holdDownNodes(layout[:2]...)
	c.RunFor(3 * time.Second)
	startedAt := c.now
	_, err := c.NewCoordinator(nil).RecoverShards(c.MakeRecoverOptions(deadNodes...))
	require.NoError(t, err)
	return startedAt
}

func TestEachRecoveryRefusesEarlierCalls(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, _ shardLayout) {
		write := c.makeEmptyDelete(0, "id")
		claims := []recoverytoken.Claim{{Token: c.fetchToken(0)}}
		for range 2 {
			startedAt := c.recoverFromSecondarySite(t)
			token := c.fetchToken(0)
			require.Greater(t, token, claims[0].Token)
			var refusal *command.Response
			for _, claim := range claims {
				refusal = c.sendWithClaim(write, 0, claim)
				require.Equal(t, command.CodeNotServing, refusal.Code, "claim=%+v", claim)
				require.Positive(t, refusal.ClaimRefusal.Age)
				require.Less(t, refusal.ClaimRefusal.Age, c.now-startedAt)
			}
			claims = []recoverytoken.Claim{{Token: token}, refusal.ClaimRefusal.RenewClaim(refusal.Generation)}
			for _, claim := range claims {
				require.Equal(t, command.CodeOK, c.sendWithClaim(write, 0, claim).Code, "claim=%+v", claim)
			}
			c.RestoreSite(east)
			c.WaitUntilSettled()
		}
	})
}

func TestLaterLeaderOfRecoveredShardRefusesEarlierCall(t *testing.T) {
	for _, kind := range []string{"restarted", "new"} {
		t.Run(kind, func(t *testing.T) {
			runRecoveryTest(t, func(c *Cluster, _ shardLayout) {
				write, earlierToken := c.makeEmptyDelete(0, "id"), c.fetchToken(0)
				startedAt := c.recoverFromSecondarySite(t)
				token := c.fetchToken(0)
				if kind == "restarted" {
					for _, p := range c.GetNodes() {
						p.Kill()
						p.Start()
					}
				} else {
					c.RestoreSite(east)
					c.WaitUntilSettled()
					require.Contains(t, c.GetSite(east), c.FindLeader(0))
				}
				require.Equal(t, token, c.fetchToken(0))
				refusal := c.sendWithClaim(write, 0, recoverytoken.Claim{Token: earlierToken})
				require.Equal(t, command.CodeNotServing, refusal.Code)
				require.Positive(t, refusal.ClaimRefusal.Age)
				require.Less(t, refusal.ClaimRefusal.Age, c.now-startedAt)
				require.Equal(t, command.StatusRecoveryTokenChanged, c.sendWithClaim(write, 0, makeTokenCondition(earlierToken)).Result.Status)
				require.Equal(t, command.StatusApplied, c.sendWithClaim(write, 0, recoverytoken.Claim{Token: token}).Result.Status)
			})
		})
	}
}

// runLateInsert rejects the retry of an insert in async, and lets a promotion drop that rejection. A load balancer then
// delivers the first call, with the result of makeClaim for the tokens before and after the promotion.
func runLateInsert(t *testing.T, makeClaim func(before, after recoverytoken.Token) recoverytoken.Claim) (late *command.Response) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.cutLinkUntilAsync()
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		insert := c.makeEmptyDelete(0, "id")
		insert.Conditions = []command.Condition{{Key: c.GetKey(0, 1)}}
		retry := c.sendWithClaim(insert, 0, recoverytoken.Claim{})
		require.Equal(t, command.StatusConditionFailed, retry.Result.Status)
		require.False(t, retry.MayBeRevived)
		c.promoteAfterRefusal(west, c.DestroySite(east))
		late = c.sendWithClaim(insert, 0, makeClaim(retry.RecoveryToken, c.fetchToken(0)))
		require.Equal(t, command.CodeOK, late.Code)
	})
	return late
}

func TestLateCallWithTokenDoesNotOutliveRejection(t *testing.T) {
	late := runLateInsert(t, func(before, _ recoverytoken.Token) recoverytoken.Claim { return makeTokenCondition(before) })
	require.Equal(t, command.StatusRecoveryTokenChanged, late.Result.Status)
}

// The forwarding node receives the bytes of a new call, and adds its own token.
func TestKnownIssueLateCallWithoutTokenOutlivesRejection(t *testing.T) {
	late := runLateInsert(t, func(_, after recoverytoken.Token) recoverytoken.Claim { return recoverytoken.Claim{Token: after} })
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, command.StatusApplied, late.Result.Status) })
}
