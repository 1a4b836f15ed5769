package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// CaptureShard is a linearizable read of a whole shard that this node leads. It calls deliver once on the
// node's thread, unless the node stops, with CodeOK and a snapshot that deliver must close, or with the
// code that a read would have failed with.
func (p *Partition) CaptureShard(shard base.ShardID, deliver func(*kv.Snapshot, command.Code)) {
	p.SubmitRequests(command.Request{
		Shard:     shard,
		Query:     command.Query{Kind: command.QueryGet},
		Responder: &shardCapture{partition: p, shard: shard, deliver: deliver},
	})
}

// shardCapture waits for a read of the empty key. The applied state then covers all acknowledged writes.
type shardCapture struct {
	partition *Partition
	shard     base.ShardID
	deliver   func(*kv.Snapshot, command.Code)
}

// Respond implements command.Responder.
func (c *shardCapture) Respond(_ uint64, response *command.Response) {
	if response.Code != command.CodeOK {
		c.deliver(nil, response.Code)
		return
	}
	// A removal is queued after this barrier, unless it has been queued already.
	if r := c.partition.findReplica(c.shard); r == nil || r.leadership == nil {
		c.deliver(nil, command.CodeNotLeader)
		return
	}
	var snapshot *kv.Snapshot
	c.partition.getApplyQueue(c.shard).addBarrier(func() (err error) {
		snapshot, err = c.partition.store.OpenSnapshot(c.shard)
		return err
	}, func() { c.deliver(snapshot, command.CodeOK) })
}
