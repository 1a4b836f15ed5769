package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// damageRequestIDs returns a write of shard 0 whose request ID no replica can read.
func (c *Cluster) damageRequestIDs() *Operation {
	c.WaitUntilSettled()
	write := c.NewPut(0, 0)
	c.RunOperations(time.Second, write)
	c.RunFor(time.Second)
	for _, p := range c.GetLayout(0) {
		p.Storage.State.DamageRange(engine.KeyRange{Start: []byte("r"), End: []byte("s")})
	}
	return write
}

func (c *Cluster) repeatWrite(write *Operation) (status command.Status) {
	request, leader := command.Request{Command: write.request.Command}, c.FindLeader(0)
	request.Responder = responderFunc(func(response *command.Response) { status = response.Result.Status })
	leader.Call(func() { leader.GetNode().SubmitRequests(request) })
	c.RunFor(time.Second)
	return status
}

func TestLostRequestIDsEndByElapsedTime(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		write := c.damageRequestIDs()
		salvageAndSettle(t, c, findAllLosses(t, c))
		for _, p := range c.GetNodes() {
			p.WallOffset += time.Hour
		}
		require.Equal(t, command.StatusPartlyReverted, c.repeatWrite(write))
		c.RunFor(19 * time.Minute)
		require.Equal(t, command.StatusPartlyReverted, c.repeatWrite(write))
		c.RunFor(time.Minute)
		later := c.NewPut(0, 1)
		c.RunOperations(time.Second, later)
		require.Equal(t, command.StatusApplied, later.Response.Result.Status)
	})
}
