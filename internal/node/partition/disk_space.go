package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/node/catchup"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/space"
)

// spaceState is the node's view of its own and its peers' free disk space.
type spaceState struct {
	usage space.Usage
	// isAnyDiskFull is set if this node or a peer is at space.LevelFull. Otherwise no write is examined.
	isAnyDiskFull bool
	catchUpBudget space.CatchUpBudget
	// command is scratch space.
	command command.Command
}

// SetDiskUsage must be called at every tick. It also takes the peers' latest levels into account.
func (p *Partition) SetDiskUsage(usage space.Usage) {
	s := &p.space
	s.usage = usage
	p.limitCatchUp()
	s.isAnyDiskFull = s.usage.Level >= space.LevelFull ||
		slices.ContainsFunc(p.peers, func(remote *peer) bool { return remote.Storage.SpaceLevel >= space.LevelFull })
	p.archive.spaceLimit.ObserveDisk(p.now, usage, p.archive.size)
}

func (p *Partition) limitCatchUp() {
	s, storedSize := &p.space, p.catchUp.TakeStoredSize()
	if s.usage.Level == space.LevelExhausted {
		p.catchUp.SetSpaceLimit(s.catchUpBudget.ComputeLimit(p.now, s.usage, storedSize))
		return
	}
	s.catchUpBudget = space.CatchUpBudget{}
	p.catchUp.SetSpaceLimit(catchup.NoSpaceLimit)
}

// GetSpaceShortage describes the replicas that cannot catch up until the disk has more space.
func (p *Partition) GetSpaceShortage() catchup.SpaceShortage { return p.catchUp.GetSpaceShortage() }

// lacksSpaceFor reports whether an encoded command stores data, and would reach a member whose disk is full.
func (r *replica) lacksSpaceFor(encoded []byte) bool {
	s := &r.partition.space
	if !s.isAnyDiskFull || !slices.ContainsFunc(r.getMembers(), r.isMemberFull) {
		return false
	}
	if command.DecodeCommand(encoded, &s.command) != nil || len(s.command.Writes) == 0 {
		return true
	}
	return slices.ContainsFunc(s.command.Writes, func(write command.Write) bool { return !write.Delete })
}

// isMemberFull ignores a member that would not receive a put: one that is unreachable, or whose catch-up may
// pause. The shard continues without it, as it does without a stopped node.
func (r *replica) isMemberFull(member raft.Member) bool {
	if member.ID.GetStore() == r.partition.identity.Store {
		return r.partition.space.usage.Level >= space.LevelFull
	}
	if !r.IsReachable(member.ID) {
		return false
	}
	level := r.partition.findPeer(member.ID.GetNode()).Storage.SpaceLevel
	progress, _ := r.group.GetProgress(member.ID)
	return level == space.LevelFull || level == space.LevelExhausted && progress.State != raft.ProgressCatchUp
}
