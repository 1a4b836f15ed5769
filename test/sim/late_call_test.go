package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/storage/kv"
)

func TestRecoveredShardRefusesEarlierCall(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		deadNodes := holdDownNodes(layout[:2]...)
		c.RunFor(3 * time.Second)
		startedAt := c.now
		c.recoverShards(t, deadNodes)
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		write := c.NewPut(0, 1)
		write.request.Generation = 1
		refusal := c.runSingleAttempt(write).Response
		require.Equal(t, command.CodeNotServing, refusal.Code)
		require.Positive(t, refusal.GenerationAge)
		require.Less(t, refusal.GenerationAge, c.now-startedAt)
		write.request.RecoveryID = refusal.RecoveryID
		c.RunOperations(time.Minute, write)
	})
}

func TestSecondRecoveryRefusesCallThatFollowedFirst(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, _ shardLayout) {
		var recoveryID command.RecoveryID
		sendPut := func() *command.Response {
			write := c.NewPut(0, 1)
			write.request.Generation, write.request.RecoveryID = 1, recoveryID
			return c.runSingleAttempt(write).Response
		}
		for range 2 {
			layout := c.GetLayout(0)
			deadNodes := holdDownNodes(layout[:2]...)
			c.RunFor(3 * time.Second)
			c.recoverShards(t, deadNodes)
			c.RunOperations(time.Minute, c.NewPut(0, 0))
			refusal := sendPut()
			require.Equal(t, command.CodeNotServing, refusal.Code, "recoveryID=%d", recoveryID)
			require.Positive(t, refusal.GenerationAge)
			recoveryID = refusal.RecoveryID
			require.Equal(t, command.CodeOK, sendPut().Code)
			c.RestoreSite(east)
			c.WaitUntilSettled()
		}
	})
}

func TestLaterLeaderOfRecoveredShardRefusesEarlierCall(t *testing.T) {
	for _, kind := range []string{"restarted", "new"} {
		t.Run(kind, func(t *testing.T) {
			runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
				deadNodes := holdDownNodes(layout[:2]...)
				c.RunFor(3 * time.Second)
				startedAt := c.now
				c.recoverShards(t, deadNodes)
				c.RunOperations(time.Minute, c.NewPut(0, 0))
				restartNodes := func() {
					for _, p := range c.GetNodes() {
						p.Kill()
						p.Start()
					}
				}
				sendPut := func() *command.Response {
					c.RunOperations(time.Minute, c.NewPut(0, 0))
					write := c.NewPut(0, 1)
					write.request.Generation = 1
					return c.runSingleAttempt(write).Response
				}
				if kind == "restarted" {
					restartNodes()
				} else {
					c.RestoreSite(east)
					c.WaitUntilSettled()
					require.Contains(t, c.GetSite(east), c.FindLeader(0))
				}
				refusal := sendPut()
				require.Equal(t, command.CodeNotServing, refusal.Code)
				require.Positive(t, refusal.GenerationAge)
				require.Less(t, refusal.GenerationAge, c.now-startedAt)

				c.RunFor(kv.DefaultDeduplicationWindow + time.Minute)
				restartNodes()
				require.Equal(t, command.CodeOK, sendPut().Code, "no call is as old as the recovery")
			})
		})
	}
}

// Only the remaining timeout shows when the call of an earlier release began.
func TestPromotedSiteRefusesEarlierCallOfEarlierRelease(t *testing.T) {
	runPromotionSchedule(t, func(c *Cluster, _, _, _, _ *Process) {
		evidence := c.DestroySite(east)
		startedAt := c.now
		c.Promote(evidence)
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		sendPut := func(timeout time.Duration) (code command.Code) {
			request, leader := command.Request{}, c.FindLeader(0)
			request.Command = command.AppendCommand(nil, &command.Command{RequestID: []byte("id"), Writes: []command.Write{{Key: []byte("absent"), Delete: true}}})
			request.IsFromEarlierRelease, request.Timeout, code = true, timeout, command.CodeTimeout
			request.Responder = responderFunc(func(response *command.Response) { code = response.Code })
			leader.Call(func() { leader.GetNode().SubmitRequests(request) })
			c.RunFor(time.Second)
			return code
		}
		const maxTimeout = 9 * time.Second
		require.Less(t, c.now-startedAt, maxTimeout)
		require.Equal(t, command.CodeNotServing, sendPut(maxTimeout-(c.now-startedAt)))
		require.Equal(t, command.CodeOK, sendPut(maxTimeout))
	})
}

// A load balancer holds the first call of an insert until after the promotion, which drops the async rejection of its retry. It
// then opens a connection, so the call gets the new generation.
func TestKnownIssueLateCallOutlivesRejection(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.cutLinkUntilAsync()
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		key := c.GetKey(0, 1)
		insert := c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key}}, Writes: []command.Write{{Key: key}}})
		retry := c.runSingleAttempt(insert).Response
		require.Equal(t, command.StatusConditionFailed, retry.Result.Status)
		c.promoteAfterRefusal(west, c.DestroySite(east))
		c.RunFor(10 * time.Second)
		insert.request.Generation = 2
		late := c.runSingleAttempt(insert).Response
		require.Equal(t, command.CodeOK, late.Code)
		knownissue.ExpectFailure(t, func(t assert.TestingT) {
			assert.True(t, retry.MayBeRevived || late.Result.Status != command.StatusApplied)
		})
	})
}
