package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/space"
)

const (
	alarmDiskLow  alarm.Kind = "disk-low"
	alarmDiskFull alarm.Kind = "disk-full"
	// archiveShrinkInterval exceeds the time until trimmed entries have left the disk.
	archiveShrinkInterval = time.Minute
)

// spaceState is the node's view of its own and its peers' free disk space.
type spaceState struct {
	usage space.Usage
	// isAnyDiskFull is set if this node or a peer is at space.LevelFull. Otherwise no write is examined.
	isAnyDiskFull bool
	// maxArchiveSize applies from space.LevelLow on. It is lowered again at shrinkAt.
	maxArchiveSize int64
	shrinkAt       env.Instant
	// command is scratch space.
	command command.Command
}

// checkDiskSpace runs at every tick.
func (n *Node) checkDiskSpace() {
	s := &n.space
	previous := s.usage.Level
	if n.options.GetDiskUsage != nil {
		s.usage = n.options.GetDiskUsage()
	}
	if s.usage.Level != previous {
		n.announceSpaceLevel()
	}
	s.isAnyDiskFull = s.usage.Level >= space.LevelFull ||
		slices.ContainsFunc(n.peers, func(p *peer) bool { return p.storage.spaceLevel >= space.LevelFull })
	if s.usage.Level >= space.LevelLow && n.now >= s.shrinkAt {
		// Puts are worth more than the archive, whose loss only makes a lagging replica need a snapshot.
		s.maxArchiveSize = max(n.archiveSize-s.usage.GetMissingSize()-s.usage.ReserveSize/2, 0)
		s.shrinkAt = n.now.Add(archiveShrinkInterval)
	}
}

func (n *Node) announceSpaceLevel() {
	usage := n.space.usage
	n.logger.Warn("changed the disk space level", "level", usage.Level, "free_bytes", usage.FreeSize, "reserve_bytes", usage.ReserveSize)
	n.alarms.Clear(alarmDiskLow)
	n.alarms.Clear(alarmDiskFull)
	if usage.Level >= space.LevelFull {
		n.alarms.Raise(alarmDiskFull, "the disk is full, so the node's shards refuse puts; delete keys or add space")
	} else if usage.Level == space.LevelLow {
		n.alarms.Raise(alarmDiskLow, fmt.Sprintf("the disk has room for at most about %d MiB of puts", usage.ReserveSize>>20))
	}
	n.sendHeartbeats()
}

func (n *Node) getMaxArchiveSize() int64 {
	if n.space.usage.Level >= space.LevelLow {
		return min(n.options.MaxArchiveSize, n.space.maxArchiveSize)
	}
	return n.options.MaxArchiveSize
}

// lacksSpaceFor reports whether an encoded command stores data, and would reach a member whose disk is full.
func (r *replica) lacksSpaceFor(encoded []byte) bool {
	s := &r.node.space
	if !s.isAnyDiskFull || !slices.ContainsFunc(r.getMembers(), r.isMemberFull) {
		return false
	}
	if command.DecodeCommand(encoded, &s.command) != nil || len(s.command.Writes) == 0 {
		return true
	}
	return slices.ContainsFunc(s.command.Writes, func(write command.Write) bool { return !write.Delete })
}

// isMemberFull ignores a member that would not receive a put: one that is unreachable, or whose catch-up has
// paused. The shard continues without it, as it does without a stopped node.
func (r *replica) isMemberFull(member raft.Member) bool {
	if member.ID.GetStore() == r.node.identity.Store {
		return r.node.space.usage.Level >= space.LevelFull
	}
	if !r.IsReachable(member.ID) {
		return false
	}
	level := r.node.findPeer(member.ID.GetNode()).storage.spaceLevel
	progress, _ := r.group.GetProgress(member.ID)
	return level == space.LevelFull || level == space.LevelExhausted && progress.State != raft.ProgressCatchUp
}
