package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// A network holds the first call of an insert until after the promotion, which drops the async rejection of its retry.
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
		late := c.runSingleAttempt(insert).Response
		require.Equal(t, command.CodeOK, late.Code)
		knownissue.ExpectFailure(t, func(t assert.TestingT) {
			assert.True(t, retry.MayBeRevived || late.Result.Status != command.StatusApplied)
		})
	})
}
