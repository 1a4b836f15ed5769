package requests

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestOutdatedTokenReplaysOnlyKnownRequestIDs(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, _, _, _, _ *sim.Process) {
		before, known, unknown := makeTokenCondition(fetchToken(c, 0)), makeEmptyDelete(c, 0, "known"), makeEmptyDelete(c, 0, "unknown")
		expected := sendWithClaim(c, known, 0, before).Result
		require.Equal(t, command.StatusApplied, expected.Status)
		c.Promote(c.DestroySite(simtest.East))
		after := fetchToken(c, 0)
		expected.Replayed = true
		require.Equal(t, expected, sendWithClaim(c, known, 0, before).Result)
		rejection := sendWithClaim(c, unknown, 0, before)
		require.Equal(t, command.Result{Status: command.StatusRecoveryTokenChanged}, rejection.Result)
		require.Equal(t, after, rejection.RecoveryToken)
		require.Equal(t, command.CodeNotServing, sendWithClaim(c, unknown, 0, makeTokenCondition(after+1)).Code)
		renewed := sendWithClaim(c, unknown, 0, makeTokenCondition(after)).Result
		require.Equal(t, command.StatusApplied, renewed.Status)
		require.False(t, renewed.Replayed)
	})
}

// runWithBystanderShard gives script a shard that has no replica on the primary voters of shard 0.
func runWithBystanderShard(t *testing.T, script func(c *sim.Cluster, bystander base.ShardID)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 12}, func(c *sim.Cluster) {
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
	runWithBystanderShard(t, func(c *sim.Cluster, bystander base.ShardID) {
		debitToken, credit := fetchToken(c, 0), makeEmptyDelete(c, bystander, "credit")
		recoverFromSecondarySite(c, t)
		require.Equal(t, fetchToken(c, 0), fetchToken(c, bystander))
		require.Equal(t, command.StatusRecoveryTokenChanged, sendWithClaim(c, credit, bystander, makeTokenCondition(debitToken)).Result.Status)
		ordinary := sendWithClaim(c, credit, bystander, recoverytoken.Claim{Token: debitToken})
		require.Equal(t, command.StatusApplied, ordinary.Result.Status, "a write without a condition depends only on its own shard")
	})
}

func TestLeaderWithOutdatedTopologyKeepsTokenRejection(t *testing.T) {
	for name, applyDelay := range map[string]time.Duration{"in the log": 0, "in the state": time.Second} {
		t.Run(name, func(t *testing.T) {
			runWithBystanderShard(t, func(c *sim.Cluster, bystander base.ShardID) {
				layout, write, before := c.GetLayout(bystander), makeEmptyDelete(c, bystander, "id"), makeTokenCondition(fetchToken(c, 0))
				c.Network.Filter = func(frame *sim.Frame) bool {
					if !slices.Contains(layout[1:3], frame.To) || frame.Header.Kind != wire.KindControl {
						return true
					}
					var envelope controlpb.Envelope
					require.NoError(t, proto.Unmarshal(frame.Payload, &envelope))
					return envelope.Query != nil || envelope.Answer != nil // Its peers renew its serving lease.
				}
				recoverFromSecondarySite(c, t)
				c.RunFor(time.Second)
				require.Equal(t, command.StatusRecoveryTokenChanged, sendWithClaim(c, write, bystander, before).Result.Status)
				c.RunFor(applyDelay)
				layout[0].HoldDown()
				delayed := &command.Response{Code: command.CodeNotLeader}
				for deadline := c.GetTime() + time.Minute; delayed.Code == command.CodeNotLeader && c.GetTime() < deadline; c.RunFor(100 * time.Microsecond) {
					c.WaitUntil("the next leader", time.Minute, func() bool { return slices.Contains(layout[1:3], c.FindLeader(bystander)) })
					delayed = sendWithClaim(c, write, bystander, before)
				}
				require.Equal(t, before.Token, delayed.RecoveryToken, "the node must lack the recovery")
				require.Equal(t, command.CodeNotServing, delayed.Code)
				unconditional := sendWithClaim(c, makeEmptyDelete(c, bystander, "unconditional"), bystander, recoverytoken.Claim{Token: before.Token})
				require.Equal(t, command.CodeOK, unconditional.Code, "the node must hold a serving lease, so that only the token causes the refusal")
				require.Equal(t, before.Token, unconditional.RecoveryToken)
				c.Network.Filter = nil
				c.RestoreSite(simtest.East)
			})
		})
	}
}

// sendWithClaim makes one attempt of write at its shard's leader, outside the history that the simulation checks.
func sendWithClaim(c *sim.Cluster, write command.Command, shard base.ShardID, claim recoverytoken.Claim) (response *command.Response) {
	request := command.Request{Shard: shard, Command: command.AppendCommand(nil, &write), Claim: claim}
	c.FindLeader(shard).SubmitRequest(request, func(received *command.Response) { response = new(*received) })
	c.WaitUntil("the response", time.Minute, func() bool { return response != nil })
	return response
}

// retryWithClaim repeats sendWithClaim after CodeLeadershipLost, as a router does. A leader sends that code instead of a
// rejection until the secondary members have confirmed its term.
func retryWithClaim(c *sim.Cluster, write command.Command, shard base.ShardID, claim recoverytoken.Claim) *command.Response {
	for startedAt := c.GetTime(); ; c.RunFor(time.Millisecond) {
		if response := sendWithClaim(c, write, shard, claim); response.Code != command.CodeLeadershipLost || c.GetTime()-startedAt > time.Second {
			return response
		}
	}
}

// makeEmptyDelete returns a write that is applied, and changes no key.
func makeEmptyDelete(c *sim.Cluster, shard base.ShardID, requestID string) command.Command {
	return command.Command{RequestID: []byte(requestID), Writes: []command.Write{{Key: append(c.GetKeyPrefix(shard), "absent"...), Delete: true}}}
}

// fetchToken waits until shard accepts a write, and returns the recovery token of its acknowledgment.
func fetchToken(c *sim.Cluster, shard base.ShardID) recoverytoken.Token {
	put := c.NewPut(shard, 0)
	c.RunOperations(time.Minute, put)
	return put.Response.RecoveryToken
}

func makeTokenCondition(token recoverytoken.Token) recoverytoken.Claim {
	return recoverytoken.Claim{Token: token, IsCondition: true}
}

// recoverFromSecondarySite returns the time at which `dr recover` began.
func recoverFromSecondarySite(c *sim.Cluster, t *testing.T) time.Duration {
	layout := c.GetLayout(0)
	deadNodes := simtest.HoldDownNodes(layout[:2]...)
	c.RunFor(3 * time.Second)
	startedAt := c.GetTime()
	_, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), c.MakeRecoverOptions(deadNodes...))
	require.NoError(t, err)
	return startedAt
}

func TestEachRecoveryRefusesEarlierCalls(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, _ simtest.ShardLayout) {
		write := makeEmptyDelete(c, 0, "id")
		claims := []recoverytoken.Claim{{Token: fetchToken(c, 0)}}
		for range 2 {
			startedAt := recoverFromSecondarySite(c, t)
			token := fetchToken(c, 0)
			require.Greater(t, token, claims[0].Token)
			var refusal *command.Response
			for _, claim := range claims {
				refusal = sendWithClaim(c, write, 0, claim)
				require.Equal(t, command.CodeNotServing, refusal.Code, "claim=%+v", claim)
				require.Positive(t, refusal.ClaimRefusal.Age)
				require.Less(t, refusal.ClaimRefusal.Age, c.GetTime()-startedAt)
			}
			claims = []recoverytoken.Claim{{Token: token}, refusal.ClaimRefusal.RenewClaim(refusal.Generation)}
			for _, claim := range claims {
				require.Equal(t, command.CodeOK, sendWithClaim(c, write, 0, claim).Code, "claim=%+v", claim)
			}
			c.RestoreSite(simtest.East)
			c.WaitUntilSettled()
		}
	})
}

func TestLaterLeaderOfRecoveredShardRefusesEarlierCall(t *testing.T) {
	for _, kind := range []string{"restarted", "new"} {
		t.Run(kind, func(t *testing.T) {
			simtest.RunRecoveryTest(t, func(c *sim.Cluster, _ simtest.ShardLayout) {
				write, earlierToken := makeEmptyDelete(c, 0, "id"), fetchToken(c, 0)
				startedAt := recoverFromSecondarySite(c, t)
				token := fetchToken(c, 0)
				if kind == "restarted" {
					for _, p := range c.GetNodes() {
						p.Kill()
						p.Start()
					}
				} else {
					c.RestoreSite(simtest.East)
					c.WaitUntilSettled()
					require.Contains(t, c.GetSite(simtest.East), c.FindLeader(0))
				}
				require.Equal(t, token, fetchToken(c, 0))
				refusal := retryWithClaim(c, write, 0, recoverytoken.Claim{Token: earlierToken})
				require.Equal(t, command.CodeNotServing, refusal.Code)
				require.Positive(t, refusal.ClaimRefusal.Age)
				require.Less(t, refusal.ClaimRefusal.Age, c.GetTime()-startedAt)
				require.Equal(t, command.StatusRecoveryTokenChanged, retryWithClaim(c, write, 0, makeTokenCondition(earlierToken)).Result.Status)
				result := retryWithClaim(c, write, 0, recoverytoken.Claim{Token: token}).Result
				require.Equal(t, command.StatusApplied, result.Status)
				require.False(t, result.Replayed, "a call with the earlier token was executed")
			})
		})
	}
}

// makeRejectedInsert returns an insert of key 1, and its rejection.
func makeRejectedInsert(c *sim.Cluster, t *testing.T) (insert command.Command, rejection *command.Response) {
	c.RunOperations(time.Minute, c.NewPut(0, 1))
	insert = makeEmptyDelete(c, 0, "id")
	insert.Conditions = []command.Condition{{Key: c.GetKey(0, 1)}}
	rejection = sendWithClaim(c, insert, 0, recoverytoken.Claim{})
	require.Equal(t, command.StatusConditionFailed, rejection.Result.Status)
	require.False(t, rejection.MayBeRevived)
	return insert, rejection
}

// A promotion drops the rejection of a retry in async. A load balancer then delivers the first call.
func TestLateCallWithTokenDoesNotOutliveRejection(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.CutLinkUntilAsync(c)
		insert, rejection := makeRejectedInsert(c, t)
		c.PromoteAfterRefusal(simtest.West, c.DestroySite(simtest.East))
		fetchToken(c, 0)
		late := sendWithClaim(c, insert, 0, makeTokenCondition(rejection.RecoveryToken))
		require.Equal(t, command.StatusRecoveryTokenChanged, late.Result.Status)
	})
}

// The forwarding node receives the bytes of a new call, and adds its own token.
func TestKnownIssueLateCallWithoutTokenOutlivesLostSyncRejection(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.Header.Kind != wire.KindShardMessages || frame.To != layout[1] && frame.To != layout[3]
		}
		insert, rejection := makeRejectedInsert(c, t)
		require.True(t, rejection.BothSites)
		deadNodes := simtest.HoldDownNodes(layout[0], layout[2])
		c.RunFor(2 * sim.MaxRetransmissionTime)
		c.Network.Filter = nil
		_, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), c.MakeRecoverOptions(deadNodes...))
		require.NoError(t, err)
		late := sendWithClaim(c, insert, 0, recoverytoken.Claim{Token: fetchToken(c, 0)})
		require.Equal(t, command.CodeOK, late.Code)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, command.StatusApplied, late.Result.Status) })
	})
}
