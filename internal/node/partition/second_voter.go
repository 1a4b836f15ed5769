package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/space"
)

// ProvideSecondVoters implements that method of participant.Host.
func (p *Partition) ProvideSecondVoters(voters []lineage.SecondVoter, done func([]lineage.ReplicaLog)) {
	if !p.canLead() || p.isStopping || p.space.GetUsage().Level >= space.LevelLow {
		done(nil)
		return
	}
	creation := &secondVoterCreation{partition: p, done: done}
	for _, voter := range voters {
		creation.admitVoter(voter)
	}
	p.log.CallAfterSync(creation.createStates) // It follows the deletions that admitVoter has logged.
}

// secondVoterCreation provides the replicas of one request. They share one flush.
type secondVoterCreation struct {
	partition *Partition
	// pending need a new replica.
	pending  []lineage.SecondVoter
	provided []lineage.ReplicaLog
	done     func([]lineage.ReplicaLog)
}

// admitVoter reuses a log-only member of the chosen log, and replaces a replica that holds nothing or that log supersedes. Any other
// replica of the shard is kept, and the coordinator then asks another node.
func (c *secondVoterCreation) admitVoter(voter lineage.SecondVoter) {
	r := c.partition.findReplica(voter.Shard)
	if r == nil {
		c.pending = append(c.pending, voter)
		return
	}
	log, hasState := lineage.DescribeLog(r.shard, &r.group)
	log.FirstIndex = r.getFirstKeptIndex()
	switch {
	case r.hasData() || r.hasConflict || r.isInstalling || r.damage != nil:
	case !hasState || log.IsUnusedSecondVoter() || voter.SupersedesLog(&log):
		c.partition.deleteReplica(r)
		c.pending = append(c.pending, voter)
	case voter.Start.Config.FindMember(log.ID) != nil && !voter.Start.IsBehind(log.GetLastID()):
		c.provided = append(c.provided, log)
	}
}

// dropOccupiedShards forgets the shards for which a leader has created a replica meanwhile.
func (c *secondVoterCreation) dropOccupiedShards() {
	c.pending = slices.DeleteFunc(c.pending, func(voter lineage.SecondVoter) bool { return c.partition.findReplica(voter.Shard) != nil })
}

func (c *secondVoterCreation) createStates() {
	p := c.partition
	c.dropOccupiedShards()
	for _, voter := range c.pending {
		p.getApplyQueue(voter.Shard).addUpdate(func(batch *kv.Batch) error {
			if err := batch.DeleteShard(voter.Shard); err != nil {
				return err
			}
			return batch.CreateShard(voter.Shard, voter.Start)
		})
	}
	p.callAfterApply(func() { p.flushStore(c.createReplicas) })
}

func (c *secondVoterCreation) createReplicas() {
	p := c.partition
	c.dropOccupiedShards()
	for _, voter := range c.pending {
		id := base.MakeReplicaID(p.identity.Store, max(voter.MinSerial, p.removedSerials[voter.Shard]+1))
		state := raft.InitialState{HardState: raft.HardState{Term: voter.Term}, Applied: voter.Start}
		log, _ := lineage.DescribeLog(voter.Shard, &p.installReplica(voter.Shard, id, state, func(*raft.Group) {}).group)
		c.provided = append(c.provided, log)
	}
	p.log.CallAfterSync(func() { c.done(c.provided) })
}

// secondVoterTimeout bounds awaitsSecondVoter, because no host may have room.
const secondVoterTimeout = 5 * timing.FailoverInterval

// isImportedAlone reports whether r is the only voter of an imported shard. A late node resumes its shards like that,
// because no command has created their second voters.
func (r *replica) isImportedAlone() bool {
	config := r.group.GetConfig()
	count := len(config.Recoveries)
	return count > 0 && config.Recoveries[count-1].Kind == raft.RecoveryImport &&
		!slices.ContainsFunc(config.Members, func(member raft.Member) bool { return member.Voter && member.ID != r.group.GetID() })
}

// awaitsSecondVoter reports whether a write would be on one disk only, although the leader is about to get a second.
func (r *replica) awaitsSecondVoter() bool {
	return r.isImportedAlone() && r.partition.now.Sub(r.leadership.startedAt) < secondVoterTimeout && len(r.listHosts()) > 0
}
