package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/storage/engine"
)

// damageRecords makes every value of one key kind of package kv unreadable.
func damageRecords(t *testing.T, p *Process, kind byte) {
	keys := p.listStateKeys([]byte{kind})
	require.NotEmpty(t, keys)
	for _, key := range keys {
		p.Storage.State.DamageValue(key)
	}
}

// Only A and S are current, and neither can send the snapshot that B and L need. One of them has every key.
func TestUnreadableHistoryNeedsNoSalvage(t *testing.T) {
	for name, injectDamage := range map[string]func(t *testing.T, a, s *Process){
		"values on the leader": func(t *testing.T, a, s *Process) {
			damageRecords(t, a, 'u')
			s.DamageValue(0, 0)
		},
		"values on the follower": func(t *testing.T, a, s *Process) {
			a.DamageValue(0, 0)
			damageRecords(t, s, 'u')
		},
		"a range on both": func(_ *testing.T, a, s *Process) {
			a.Storage.State.DamageRange(engine.KeyRange{Start: []byte("a"), End: []byte("d")})
			s.Storage.State.DamageRange(engine.KeyRange{Start: []byte("u"), End: []byte("v")})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10, MaxArchiveSize: 2 << 10}
			runScenario(t, options, func(c *Cluster) {
				c.WaitUntilSettled()
				layout := c.GetLayout(0)
				layout[1].Kill()
				layout[3].Kill()
				for index := range 200 {
					c.RunOperations(time.Minute, c.NewPut(0, index%2))
					c.RunFor(20 * time.Millisecond)
				}
				c.WaitUntil("S to apply the puts that would overwrite its damage", time.Minute, func() bool {
					return layout[2].getShardState(0).Applied.Index == layout[0].GetGroup(0).GetLastID().Index
				})
				injectDamage(t, layout[0], layout[2])
				makeGroupStart(layout[:])()
				c.RunFor(10 * time.Second)
				require.False(t, c.IsSettled())
				c.Converge()
				c.waitForRepairs(0, layout[:]...)
			})
		})
	}
}

func TestLocalRepairKeepsReadableHistory(t *testing.T) {
	runStorageTest(t, "unreadable archive on both partners in async", func(t *testing.T, c *Cluster, layout shardLayout) {
		defer c.cutLinkUntilAsync()()
		for range 200 {
			c.RunOperations(time.Minute, c.NewPut(0, 0))
		}
		expected := layout[0].getShardState(0).HistoryStart
		for _, p := range layout[:2] {
			damageRecords(t, p, 'a')
			p.Storage.State.StartScrub()
		}
		c.waitForRepairs(1, layout[:2]...)
		require.False(t, layout[0].hasUnreadableRecords(0, "a"))
		require.Equal(t, expected, layout[0].getShardState(0).HistoryStart)
	})
}
