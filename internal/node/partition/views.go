package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/epoch"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

// nodeView has the methods that the Host interfaces of several packages share.
type nodeView struct{ *Partition }

func (v nodeView) GetInstant() env.Instant         { return v.now }
func (v nodeView) GetIdentity() *raftlog.Identity  { return &v.identity }
func (v nodeView) GetTopology() *topology.Topology { return v.topology }
func (v nodeView) GetSettings() *topology.Settings { return &v.settings }
func (v nodeView) IsServing() bool                 { return v.isServing }
func (v nodeView) IsInSecondarySite() bool         { return v.isInSecondarySite() }

func (v nodeView) MakeResponse(code command.Code) *command.Response { return v.makeResponse(code) }

// replicaView has the methods that the Replica interfaces of several packages share.
type replicaView struct{ *replica }

func (v replicaView) GetShard() base.ShardID    { return v.shard }
func (v replicaView) GetGroup() *raft.Group     { return &v.group }
func (v replicaView) IsLeader() bool            { return v.leadership != nil }
func (v replicaView) HasReachableLeader() bool  { return v.hasReachableLeader() }
func (v replicaView) MarkDirty()                { v.markDirty() }
func (v replicaView) GetEpochs() *epoch.Replica { return &v.epochs }

func (v replicaView) ApplyCommittedEntries() {
	v.markDirty()
	v.flush()
}

func (v replicaView) AddApplyBarrier(work func() error, finish func()) {
	v.getApplyQueue().addBarrier(work, finish)
}
