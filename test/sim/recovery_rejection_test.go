package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// Only the stopped former leader has the first attempt of an insert, so a `dr recover` from its log would commit it.
func (c *Cluster) rejectRetryWithoutFormerLeader(t *testing.T) (mayBeRevived bool) {
	formerLeader, key := c.FindLeader(0), c.GetKey(0, 1)
	c.Network.Filter = func(frame *Frame) bool {
		return frame.Header.Kind != wire.KindShardMessages || frame.From != formerLeader
	}
	insert := c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key}}, Writes: []command.Write{{Key: key, Value: key}}})
	first := c.SubmitAttempt(formerLeader, insert)
	c.RunFor(100 * time.Millisecond)
	require.NotZero(t, first.Entry.Index)
	formerLeader.holdDown()
	c.RunOperations(time.Minute, c.NewPut(0, 1))
	rejection := c.runSingleAttempt(insert).Response
	require.Equal(t, command.StatusConditionFailed, rejection.Result.Status)
	return rejection.MayBeRevived
}

func TestRejectionInOneSiteIsNotFinalWithoutFormerLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.Promote(c.DestroySite(east))
		c.RunFor(10 * time.Second)
		c.waitForThirdVoter()
		require.True(t, c.rejectRetryWithoutFormerLeader(t))
	})
}

func TestKnownIssueRecoveryCanReviveFinalRejection(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		mayBeRevived := c.rejectRetryWithoutFormerLeader(t)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, mayBeRevived) })
	})
}

// The site has no fourth node for a replacement, so the removed node stays a member of the shard.
func TestKnownIssueRemovedNodeKeepsRejectionsUnknown(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.Promote(c.DestroySite(east))
		c.RunFor(10 * time.Second)
		c.waitForThirdVoter()
		removed := c.FindLeader(0)
		removed.holdDown()
		c.RunFor(5 * time.Second)
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: removed.Spec.Name})
		c.RunFor(5 * time.Minute)
		mayBeRevived := runRejectedWrite(t, c).MayBeRevived
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, mayBeRevived) })
	})
}
