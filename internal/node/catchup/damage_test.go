package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/enginetest"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// The source's state has been repaired, but its session has a view from before that.
func TestUnreadableImageIsNotResumed(t *testing.T) {
	c, _ := newLaggingCluster(t, []int{2000}, voterNode, learnerNode)
	c.nodes[followerNode].isDown = true
	c.startCatchUp(voterNode)
	c.runFor(200 * time.Millisecond)
	current := c.nodes[leaderNode].manager.server.peers[0].sessions[0]

	damaged := enginetest.NewOpenDisk(kv.ListEngineKinds())
	store, err := kv.Open(damaged.GetEngine(), kv.Options{})
	require.NoError(t, err)
	batch := store.NewBatch()
	require.NoError(t, batch.CreateShard(0, current.reader.GetMeta()))
	require.NoError(t, batch.Commit())
	damaged.DamageRange(engine.KeyRange{Start: []byte{0}, End: []byte{0xff}})
	require.NoError(t, current.reader.Close())
	current.reader, err = store.OpenImage(0)
	require.NoError(t, err)

	c.requireCaughtUp(voterNode)
	require.NotEmpty(t, store.TakeDamage().Shards)
}
