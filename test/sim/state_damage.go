package sim

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/space"
)

// stateDamagePeriod makes every fourth seed use stateDamageFaults.
const stateDamagePeriod = 4

// stateDamageFaults has no fault that destroys a disk or a site, which might hold a record's only intact copy.
var stateDamageFaults = []fault{
	damageState, damageState, damageState, damageState, damageState, fillDisk,
	crashProcess, crashDuringWrite, crashGroup, pauseProcess, stopGracefully, cutLink, cutLink, flapLink,
	isolateProcess, splitRandomly, dropFrames, hangDisk, slowDownDisk, failDisk,
}

func (c *Cluster) ListFaults() []fault {
	if c.Options.Seed%stateDamagePeriod == 0 {
		return stateDamageFaults
	}
	return faults
}

// damageState makes records unreadable. In one simulation it affects one node of each site, repeatedly.
func damageState(c *Cluster) func() {
	p := c.GetSiteNodes(base.SiteID(c.Random.IntN(base.SiteCount)))[0]
	const kinds = "acdddenrru" // The kinds of package kv, except those that a node reads to open its store.
	if c.DrawChance(0.3) && p.Storage.State.FlipStoredBit(c.Random, kinds) {
		c.RecordFault("bit flip in the applied state", p)
	}
	keys := p.ListStateKeys([]byte{DrawItem(c, []byte(kinds))})
	if len(keys) == 0 {
		return func() {}
	}
	first := c.Random.IntN(len(keys))
	keys = keys[first : first+1+c.Random.IntN(min(len(keys)-first, 20))]
	p.RecordDamagedKeys(keys[0], keys[len(keys)-1])
	if c.DrawChance(0.3) {
		c.RecordFault("unreadable key range", p)
		p.Storage.State.DamageRange(engine.KeyRange{Start: keys[0], End: engine.MakeSuccessor(keys[len(keys)-1])})
		return func() {}
	}
	c.RecordFault("unreadable values", p)
	for _, key := range keys {
		p.Storage.State.DamageValue(key)
	}
	return p.Storage.State.StartScrub
}

// RecordDamagedKeys adds the shards from the engine's key first through last to damagedShards.
func (p *Process) RecordDamagedKeys(first, last []byte) {
	for shard := binary.BigEndian.Uint32(first[1:]); shard <= binary.BigEndian.Uint32(last[1:]); shard++ {
		p.damagedShards = append(p.damagedShards, base.ShardID(shard))
	}
}

// wasShardDamaged reports whether shard is in the damagedShards of a node.
func (c *Cluster) wasShardDamaged(shard base.ShardID) bool {
	return slices.ContainsFunc(c.GetNodes(), func(p *Process) bool { return slices.Contains(p.damagedShards, shard) })
}

// ListStateKeys returns the engine's keys with prefix, up to the first that is unreadable.
func (p *Process) ListStateKeys(prefix []byte) (keys [][]byte) {
	_ = engine.ScanValues(p.Storage.State.GetEngine(), prefix, slices.Concat(prefix, []byte{0xff}), func(key, _ []byte) (bool, error) {
		keys = append(keys, bytes.Clone(key))
		return true, nil
	})
	return keys
}

// DamageValue makes the stored value of a user's key unreadable. Only a read finds that, until StartScrub.
func (p *Process) DamageValue(shard base.ShardID, keyIndex int) {
	p.Cluster.RecordFault("unreadable values", p)
	keys := p.ListStateKeys(binary.BigEndian.AppendUint32([]byte{'d'}, uint32(shard)))
	index := slices.IndexFunc(keys, func(key []byte) bool { return bytes.HasSuffix(key, p.Cluster.GetKey(shard, keyIndex)) })
	p.RecordDamagedKeys(keys[index], keys[index])
	p.Storage.State.DamageValue(keys[index])
}

func fillDisk(c *Cluster) func() {
	p := DrawItem(c, c.GetNodes())
	p.DiskUsage.Level = DrawItem(c, []space.Level{space.LevelLow, space.LevelFull, space.LevelExhausted})
	p.HasLackedSpace = true
	c.RecordFault("low disk space", []any{p, p.DiskUsage.Level})
	return func() { p.DiskUsage.Level = space.LevelNormal }
}

func (p *Process) servesFromDamagedFile() bool {
	return p.GetNode() != nil && p.GetNode().IsServing() && p.Storage.State.HasFlippedBit()
}
