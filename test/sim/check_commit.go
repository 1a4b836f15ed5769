package sim

import (
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// commitScope is a shard between two forced recoveries, which may discard committed entries.
type commitScope struct {
	shard          base.ShardID
	recoveryNumber uint32
}

// commitRecord is what any replica has been seen to commit.
type commitRecord struct {
	// config is the configuration at the highest commit index, or nil.
	config *raft.Config
	index  base.LogIndex
	terms  map[base.LogIndex]base.Term
	marker base.StateID
	// leaders maps each term to its leader.
	leaders map[base.Term]base.ReplicaID
}

// shardObservation is one replica's state after the previous input of its node.
type shardObservation struct {
	group  *raft.Group
	commit base.LogIndex
	config *raft.Config
	role   raft.Role
	// attempts are the appended writes that the replica has not committed.
	attempts []*Attempt
}

func (c *Cluster) getCommitRecord(shard base.ShardID, term base.Term) *commitRecord {
	scope := commitScope{shard, term.GetRecoveryNumber()}
	if c.Commits[scope] == nil {
		c.Commits[scope] = &commitRecord{terms: map[base.LogIndex]base.Term{}, leaders: map[base.Term]base.ReplicaID{}}
	}
	return c.Commits[scope]
}

// checkCommits runs after every input of a machine.
func (c *Cluster) checkCommits(r *run) {
	machine := r.process.GetNode()
	if machine == nil || r.isStopped {
		return
	}
	c.checkSnapshotOrder(machine.GetSnapshotCatalog().GetNewest())
	c.observeArrivals(r)
	c.observeDroppedReplicas(r)
	for shard := range base.ShardID(len(r.shards)) {
		group, observed := machine.GetGroup(shard), &r.shards[shard]
		c.observeCopy(r.process, shard, observed.group, group)
		if group != observed.group {
			*observed = shardObservation{group: group}
		}
		if group == nil {
			continue
		}
		if group.GetCommitIndex() != observed.commit {
			c.checkCommit(r.process, shard, observed)
		}
		if group.GetRole() != observed.role && group.GetRole() != raft.RolePreCandidate {
			c.observeTransition(transitionRole, r.process)
			c.Logf("  %s shard=%d is %s in term=%d", r.process, shard, group.GetRole(), group.GetTerm())
		}
		if group.GetRole() != observed.role && group.GetRole() == raft.RoleLeader {
			c.checkLeaderCompleteness(r.process, shard, group)
			if group.IsLogOnly() {
				c.Counts["log-only leader"]++
			}
		}
		if group.GetConfig() != observed.config && group.GetRole() == raft.RoleLeader {
			c.observeTransition(transitionConfig, r.process)
			c.checkMemberSites(shard, group.GetConfig())
			c.Counts["configuration change"]++
			c.Logf("  %s shard=%d %s", r.process, shard, describeGroup(group))
		}
		observed.commit, observed.config, observed.role = group.GetCommitIndex(), group.GetConfig(), group.GetRole()
	}
}

func (c *Cluster) checkCommit(p *Process, shard base.ShardID, observed *shardObservation) {
	group := observed.group
	record, commit := c.getCommitRecord(shard, group.GetTerm()), group.GetCommitIndex()
	if commit < observed.commit {
		c.Failf("I1: %s lowered the commit index of shard=%d from %d to %d", p, shard, observed.commit, commit)
	}
	for index := max(observed.commit+1, group.GetFirstIndex()-1); index <= commit; index++ {
		term, _ := group.GetEntryTerm(index)
		if known, found := record.terms[index]; found && known != term {
			c.Failf("I1: %s committed term=%d at index=%d of shard=%d, where term=%d was committed", p, term, index, shard, known)
		}
		record.terms[index] = term
	}
	c.checkEntrySizes(p, shard, group.GetEntries(max(observed.commit+1, group.GetFirstIndex()), commit, math.MaxInt))
	if marker, index := group.GetMarker(); index <= commit {
		record.marker = max(record.marker, marker)
	}
	if group.HasCommittedInTerm() {
		if leader := record.leaders[group.GetTerm()]; leader != 0 && leader != group.GetID() {
			c.Failf("I1: %s and %s both lead term=%d of shard=%d", leader, group.GetID(), group.GetTerm(), shard)
		}
		record.leaders[group.GetTerm()] = group.GetID()
		c.checkDurability(p, shard, observed)
	}
	if commit > record.index {
		record.index, record.config = commit, group.GetCommittedConfig()
	}
	observed.attempts = slices.DeleteFunc(observed.attempts, func(attempt *Attempt) bool {
		if attempt.Entry.Index <= commit {
			attempt.commitStateID = p.GetNode().GetIdentity().StateID
		}
		return attempt.Entry.Index <= commit
	})
}

// checkEntrySizes verifies that no committed entry exceeds the largest single command.
func (c *Cluster) checkEntrySizes(p *Process, shard base.ShardID, entries []raft.Entry) {
	const maxEntrySize = command.MaxJobPartSize + 1<<10
	for index := range entries {
		if size := len(entries[index].Data); size > maxEntrySize {
			c.Failf("%s committed index=%d of shard=%d with size=%d, expected at most %d", p, entries[index].Index, shard, size, maxEntrySize)
		}
	}
}

// checkDurability verifies a leader's new commit index against the disks, under its configuration before
// or after the input. A deposed leader may count an old acknowledgment of a member that has since been
// removed and deleted, so its successor's configuration applies too.
func (c *Cluster) checkDurability(leader *Process, shard base.ShardID, observed *shardObservation) {
	group, identity := observed.group, leader.GetNode().GetIdentity()
	id := raft.EntryID{Index: group.GetCommitIndex(), Term: group.GetTerm()}
	holds := func(member raft.Member) bool {
		p := c.GetProcess(member.ID.GetNode())
		return c.isDamaged(member.ID.GetStore()) || p.HoldsEntry(shard, id)
	}
	configs := []*raft.Config{group.GetConfig(), observed.config}
	if successor := c.FindLeader(shard); successor != nil && successor.GetGroup(shard).GetTerm() > group.GetTerm() {
		configs = append(configs, successor.GetGroup(shard).GetCommittedConfig())
	}
	configs = slices.DeleteFunc(configs, func(config *raft.Config) bool {
		return config == nil || !hasMajority(config, holds)
	})
	if len(configs) == 0 {
		c.Failf("I1: %s committed entry=%v of shard=%d, which is not on the disks of a majority", leader, id, shard)
	}
	marker, markerIndex := group.GetMarker()
	isTwoSite := identity.StateID.GetMode() == base.ModeSync || marker == identity.StateID && markerIndex <= id.Index
	if isTwoSite && !slices.ContainsFunc(configs, func(config *raft.Config) bool { return hasBothSites(config, holds) }) {
		c.Failf("I2: %s committed entry=%v of shard=%d in stateID=%d with marker=%d, but not on a voter's disk in each site",
			leader, id, shard, identity.StateID, marker)
	}
	if isTwoSite {
		c.lastCopies.observeSyncCommit(shard, id)
	}
	c.Counts["commit"]++
}

// HoldsEntry avoids reading the disk again if an earlier image had the entry.
func (p *Process) HoldsEntry(shard base.ShardID, id raft.EntryID) bool {
	if p.image != nil && p.image.HoldsEntry(shard, id) {
		return true
	}
	if group := p.GetGroup(shard); group != nil && group.GetLastID().Index < id.Index {
		return false
	}
	return p.InspectDisk().HoldsEntry(shard, id)
}

func hasMajority(config *raft.Config, holds func(raft.Member) bool) bool {
	isMajorityOf := func(isVoter func(raft.Member) bool) bool {
		voters := slices.DeleteFunc(slices.Clone(config.Members), func(member raft.Member) bool { return !isVoter(member) })
		return len(voters) == 0 || len(voters) < 2*len(slices.DeleteFunc(voters, func(member raft.Member) bool { return !holds(member) }))
	}
	return isMajorityOf(func(m raft.Member) bool { return m.Voter }) && isMajorityOf(func(m raft.Member) bool { return m.OutgoingVoter })
}

func hasBothSites(config *raft.Config, holds func(raft.Member) bool) bool {
	isHeldIn := func(site base.SiteID) bool {
		return slices.ContainsFunc(config.Members, func(m raft.Member) bool { return m.Site == site && !m.IsLearner() && holds(m) })
	}
	return isHeldIn(0) && isHeldIn(1)
}

// isHeldInBothSites reports whether each site has a storage node that satisfies holds or has lost data.
func (c *Cluster) isHeldInBothSites(holds func(*Process) bool) bool {
	isHeld := func(p *Process) bool { return p.IsDamaged || holds(p) }
	return slices.ContainsFunc(c.GetSiteNodes(0), isHeld) && slices.ContainsFunc(c.GetSiteNodes(1), isHeld)
}

// checkMemberSites verifies the input of the two-site rule.
func (c *Cluster) checkMemberSites(shard base.ShardID, config *raft.Config) {
	for _, member := range config.Members {
		if expected := c.GetProcess(member.ID.GetNode()).Spec.Site; member.Site != expected {
			c.Failf("I2: shard=%d lists replica=%s in site=%d, expected %d", shard, member.ID, member.Site, expected)
		}
	}
}
