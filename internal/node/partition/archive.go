package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/catchup"
	"github.com/puvela/twinkv/internal/node/retention"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/space"
)

// maxArchiveWriteSize bounds the cost of one write to the archive. The storage engine holds several copies of each batch.
const maxArchiveWriteSize = 256 << 10

// compactLog frees the entries that are applied here and that every member holds.
func (r *replica) compactLog() { r.group.Compact(r.group.GetDiscardIndex()) }

// retainEntries moves the applied entries that some member lacks from memory to the archive, and trims
// the archive to the same bound. It stops once that has cost maxCost, and returns the cost.
func (r *replica) retainEntries(maxCost int) (cost int) {
	r.compactLog()
	applied := r.group.GetAppliedMeta().Index
	if retain := min(applied, r.group.GetDiscardIndex()); retain > r.trimmedIndex {
		r.trimmedIndex = retain
		r.getApplyQueue().addUpdate(func(batch *kv.Batch) error { return batch.TrimArchive(r.shard, retain) })
	}
	for cost < maxCost && r.group.GetFirstIndex() <= applied {
		cost += r.archiveOldestEntries(applied, min(maxCost-cost, maxArchiveWriteSize))
	}
	return cost
}

// archiveOldestEntries moves one entry, or more up to through and maxCost, to the archive. It returns their cost.
func (r *replica) archiveOldestEntries(through base.LogIndex, maxCost int) (cost int) {
	previous := raft.EntryID{Index: r.group.GetFirstIndex() - 1}
	previous.Term, _ = r.group.GetEntryTerm(previous.Index)
	entries := r.group.GetEntries(previous.Index+1, through, maxCost*r.partition.store.GetArchiveCostDivisor())
	cost = r.queueArchiveWrite(previous, entries)
	r.group.Compact(entries[len(entries)-1].Index)
	return cost
}

// queueArchiveWrite queues entries, which follow previous, for the archive, and returns their cost.
func (r *replica) queueArchiveWrite(previous raft.EntryID, entries []raft.Entry) (cost int) {
	for i := range entries {
		cost += len(entries[i].Data)
	}
	cost /= r.partition.store.GetArchiveCostDivisor()
	layout := r.selectArchiveLayout()
	update := func(batch *kv.Batch) error { return batch.Archive(r.shard, previous, entries, layout) }
	r.getApplyQueue().add(applyOperation{update: update, size: cost}, true)
	return cost
}

// selectArchiveLayout spends disk space only on an archive that a lagging member will probably read.
func (r *replica) selectArchiveLayout() kv.ArchiveLayout {
	if r.isPreferredSource() && r.partition.space.GetUsage().Level < space.LevelLow {
		return kv.ArchiveSequential
	}
	return kv.ArchiveInLog
}

// isPreferredSource holds for the leader, and for a current voter of the other site, from which its learner pulls. The
// entries that a replica has pulled are adjacent in the log already.
func (r *replica) isPreferredSource() bool {
	config := r.group.GetConfig()
	self, leader := config.FindMember(r.group.GetID()), config.FindMember(r.group.GetLeader())
	isRemoteVoter := self != nil && leader != nil && self.Voter && !self.LogOnly && self.Site != leader.Site
	return r.leadership != nil || isRemoteVoter && !r.partition.catchUp.IsPulling(r.shard)
}

// archiveLimiter bounds the disk space of the archives of a partition's replicas.
type archiveLimiter struct {
	partition *Partition
	// size is that of all archives at limitedAt, the last call of limitSize.
	size       int64
	limitedAt  env.Instant
	spaceLimit retention.ArchiveLimit
	// mayHaveInstalledParts is set until each replica has trimmed its kv.InstalledParts. Those are large, unlike their entries.
	mayHaveInstalledParts bool
}

// limitSize keeps the archive within Options.MaxArchiveSize. It runs once per checkpoint, after the
// checkpoint's entries are archived, so the archive exceeds the limit by at most that many, and the
// entries that running transfers have pinned.
//
// It spares the archive of a log-only or damaged replica. Those entries are not in any intact applied state here, so
// they may be one of only two copies (I11). A repair ends their growth, and a full disk refuses puts.
func (a *archiveLimiter) limitSize() {
	p := a.partition
	a.limitedAt = p.now
	if a.releaseOutageEntries(a.limitSize) {
		return
	}
	var archives []catchup.ArchiveExtent
	var sparedSize int64
	for r := range p.iterateReplicas {
		state, _ := p.store.GetShardState(r.shard)
		switch {
		case state.ArchiveFirst == 0:
		case r.group.IsLogOnly() || r.damage != nil:
			sparedSize += state.ArchiveSize
		default:
			archives = append(archives, catchup.ArchiveExtent{
				Shard: r.shard, First: state.ArchiveFirst, Last: state.ArchiveLast, Size: state.ArchiveSize,
				IsIncomplete: state.ArchiveFirst > r.group.GetDiscardIndex()+1,
			})
		}
	}
	trimmedCount := 0
	trimArchive := func(shard base.ShardID, through base.LogIndex) {
		trimmedCount++
		p.getApplyQueue(shard).addUpdate(func(batch *kv.Batch) error { return batch.TrimArchive(shard, through) })
	}
	maxTotalSize := a.spaceLimit.GetMaxSize(p.options.MaxArchiveSize)
	maxSize := max(maxTotalSize-sparedSize, 0)
	a.size = sparedSize + p.catchUp.LimitArchives(archives, maxSize, int64(p.options.CheckpointSize), trimArchive)
	if trimmedCount > 0 {
		p.logger.Warn("the archive is full, so lagging replicas of the trimmed shards need an image",
			"max_archive_size", maxTotalSize, "trimmed_shard_count", trimmedCount)
	}
}

// releaseOutageEntries trims the entries of raft.Group.KeepsOutageEntries if the archives exceed their limit or the disk is
// low, and reports whether a replica kept any. It then calls done after the trims. They are a third copy, whereas each
// other trim costs an image.
func (a *archiveLimiter) releaseOutageEntries(done func()) (isReleased bool) {
	p := a.partition
	var totalSize int64
	for r := range p.iterateReplicas {
		state, _ := p.store.GetShardState(r.shard)
		totalSize += state.ArchiveSize
	}
	if totalSize <= p.options.MaxArchiveSize && p.space.GetUsage().Level < space.LevelLow {
		return false
	}
	var released []*replica
	for r := range p.iterateReplicas {
		if r.group.KeepsOutageEntries() {
			r.saveLogGap(true)
			released = append(released, r)
		}
	}
	if len(released) == 0 {
		return false
	}
	p.log.CallAfterSync(func() {
		for _, r := range released {
			if r.group.ReleaseOutageEntries(); !r.isRemoved && !r.isInstalling {
				r.retainEntries(0)
			}
		}
		p.callAfterApply(done)
	})
	return true
}

// archiveTrimInterval is how often a node without checkpoints trims its archives.
const archiveTrimInterval = 10 * time.Second

// trimIdleArchives frees the archives of a node whose log grows too slowly to start a checkpoint.
func (a *archiveLimiter) trimIdleArchives() {
	p := a.partition
	isKnownEmpty := a.limitedAt != 0 && a.size == 0 && !a.mayHaveInstalledParts
	if isKnownEmpty || p.checkpoint != nil || !p.isServing || p.now.Sub(a.limitedAt) < archiveTrimInterval {
		return
	}
	a.limitedAt, a.mayHaveInstalledParts = p.now, false
	for r := range p.iterateReplicas {
		if state, _ := p.store.GetShardState(r.shard); state.ArchiveFirst != 0 || r.lastJobIndex > r.trimmedIndex {
			r.retainEntries(0)
		}
		a.mayHaveInstalledParts = a.mayHaveInstalledParts || r.lastJobIndex > r.trimmedIndex
	}
	p.callAfterApply(a.limitSize)
}
