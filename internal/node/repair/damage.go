package repair

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// Damage is the state of one damaged replica. A nil *Damage stands for an intact one in BlocksApply and IsPullingImage.
type Damage struct {
	manager *Manager
	// shard and group are those of replica.
	replica Replica
	shard   base.ShardID
	group   *raft.Group

	isPullingImage bool
	// hasApplyFailed is set once the store has refused the entry after the applied index.
	hasApplyFailed bool
	// patch is set from StageSalvage until the salvage has ended, and isSalvaging while the store applies it.
	patch       *kv.SalvagePatch
	isSalvaging bool
	local       localRepair
}

// BlocksApply reports whether the replica must not hand committed entries to the store.
func (d *Damage) BlocksApply() bool {
	return d != nil && (d.isPullingImage || d.hasApplyFailed || d.isChangingState())
}

// IsPullingImage reports whether the replica is a follower that pulls an image, however current its log is.
func (d *Damage) IsPullingImage() bool { return d != nil && d.isPullingImage }

// MarkApplyFailed says that the store refuses the entry after the applied index.
func (d *Damage) MarkApplyFailed() { d.hasApplyFailed = true }

// isChangingState reports whether a salvage or a local repair needs exclusive access to the applied state.
func (d *Damage) isChangingState() bool {
	return d.patch != nil || d.local.stage == localRepairDiscarding
}

// hasEnded reports whether the replica has been removed or repaired.
func (d *Damage) hasEnded() bool {
	return d.replica.GetStatus().IsRemoved || d.replica.GetDamage() != d
}
