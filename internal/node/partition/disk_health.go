package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/node/catchup"
	"github.com/puvela/twinkv/internal/node/diskhealth"
	"github.com/puvela/twinkv/internal/node/jobdriver"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/space"
)

// SetDiskUsage must be called at every tick. It also takes the peers' latest levels into account. It describes the
// replicas that cannot catch up until the disk has more space.
func (p *Partition) SetDiskUsage(usage space.Usage, jobShortage diskhealth.JobShortage) catchup.SpaceShortage {
	var maxPeerLevel space.Level
	for _, remote := range p.peers {
		maxPeerLevel = max(maxPeerLevel, remote.Storage.SpaceLevel)
	}
	p.space.SetUsage(usage, maxPeerLevel)
	p.jobShortage = jobShortage
	p.installer.RunTick(p.now, usage, installHost{p})
	storedSize := p.catchUp.TakeStoredSize()
	p.catchUp.SetSpaceLimit(p.space.ComputeCatchUpLimit(p.now, storedSize))
	p.catchUp.SetNewReplicaLimit(p.space.ComputeNewReplicaLimit(p.now, storedSize))
	p.archive.spaceLimit.ObserveDisk(p.now, usage, p.archive.size)
	return p.catchUp.GetSpaceShortage()
}

// GetJobReservation returns the disk space that the staged jobs will take in addition to their parts.
func (p *Partition) GetJobReservation() *jobdriver.Reservation { return p.installer.GetReservation() }

// GetStorageHealth returns the state of this node's disk. It is valid until the partition's next input.
func (p *Partition) GetStorageHealth() diskhealth.Report {
	return diskhealth.Report{SpaceLevel: p.space.GetUsage().Level, JobShortage: p.jobShortage, DamagedShards: p.repair.GetDamagedShards()}
}

// GetSpaceGuard returns the limits that follow from the last SetDiskUsage. The caller must not change them.
func (p *Partition) GetSpaceGuard() *diskhealth.SpaceGuard { return &p.space }

// MeasureStorage returns a copy that any goroutine may read.
func (p *Partition) MeasureStorage() diskhealth.Measurements {
	return diskhealth.Measurements{
		Disk: p.space.GetUsage(), Engine: p.store.GetUsage(), DamagedReplicaCount: len(p.repair.GetDamagedShards()),
		Counts: p.repair.GetCounts(), ReusedSize: p.catchUp.GetReport().ReusedBytes,
	}
}

// lacksSpaceFor reports whether an encoded command stores data, and would reach a member whose disk is full.
func (r *replica) lacksSpaceFor(encoded []byte) bool {
	guard, isJobCommand := &r.partition.space, command.GetJobOperation(encoded) != 0
	isFull := func(member raft.Member) bool { return r.isMemberFull(member, encoded) }
	return (isJobCommand || guard.IsAnyDiskFull()) && slices.ContainsFunc(r.getMembers(), isFull) && guard.NeedsSpace(encoded)
}

func (r *replica) isMemberFull(member raft.Member, encoded []byte) bool {
	p := r.partition
	if member.ID.GetStore() == p.identity.Store {
		return p.GetStorageHealth().GetLevel(encoded) >= space.LevelFull
	}
	progress, _ := r.group.GetProgress(member.ID)
	return r.IsReachable(member.ID) && diskhealth.IsMemberFull(p.findPeer(member.ID.GetNode()).Storage.GetLevel(encoded), progress)
}

// mayTrimLogOnlyMembers reports whether a log-only member is short of disk space, while two intact voters have the data.
// Its archive is then not one of only two copies (I11), and only saves an absent learner an image.
func (r *replica) mayTrimLogOnlyMembers() bool {
	isShortOfSpace := func(member raft.Member) bool {
		if !member.LogOnly {
			return false
		}
		remote := r.partition.findPeer(member.ID.GetNode())
		return remote != nil && remote.Storage.SpaceLevel >= space.LevelLow
	}
	if !slices.ContainsFunc(r.getMembers(), isShortOfSpace) {
		return false
	}
	intactCount := 0
	for _, member := range r.getMembers() {
		isReachable := member.ID == r.group.GetID() || r.IsReachable(member.ID)
		if member.Voter && !member.LogOnly && isReachable && !r.isDamaged(member.ID) {
			intactCount++
		}
	}
	return intactCount >= 2
}
