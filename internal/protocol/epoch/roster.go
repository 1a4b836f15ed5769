package epoch

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// prefetchCount is the number of Raft groups whose cache misses overlap.
const prefetchCount = 32

// roster lists the leaderships of a node, in shard order. Rounds share one until a replica changes, so that they need
// not visit the replicas.
type roster struct {
	leaderships []leadership
	// version is the result of Host.GetReplicaVersion for which the roster is exact. It is zero if a leadership was
	// omitted or had ended.
	version uint64

	// buildClaims sets the other fields. members is nil before it.
	members []*memberNode
	// representatives index one leadership for each sequence of member nodes and votes. The support of whole nodes confirms
	// all leaderships if it confirms these.
	representatives []int
	// isSettled is parallel to leaderships. It is set while every member is known to hold the whole log, all of which is
	// committed. It is valid only while version is current.
	isSettled []bool
}

// leadership is a shard that the node has led in one term since before the round began.
type leadership struct {
	replica *Replica
	// group is replica.Group, which saves a cache miss.
	group *raft.Group
	term  base.Term
	// config is the latest configuration when the claims are sent, or nil if the leadership has ended by then.
	config *raft.Config
}

// memberNode holds the claims that one node gets in a round, which may be this node.
type memberNode struct {
	id   base.NodeID
	list claimList
	// positions is parallel to the claims.
	positions []memberPosition
}

// memberPosition has an index into roster.leaderships, and one into the members of that leadership's config.
type memberPosition struct{ leadership, member int32 }

// collectRoster lists the leaderships that can take part in a round.
func collectRoster(host Host) *roster {
	r := &roster{version: host.GetReplicaVersion()}
	for replica := range host.IterateLeaders {
		// Until a leader has committed in its term, a successor can still commit older entries that its log lacks.
		if replica.Group.HasCommittedInTerm() && replica.Group.HasReachableQuorum() {
			r.leaderships = append(r.leaderships, leadership{replica: replica, group: replica.Group, term: replica.Group.GetTerm()})
		} else {
			r.version = 0
		}
	}
	return r
}

func (l *leadership) isCurrent() bool {
	return l.group.GetRole() == raft.RoleLeader && l.group.GetTerm() == l.term
}

// updateClaims returns a roster of the same leaderships whose claims are current at version. Earlier rounds may still
// use r, so its claims are never changed.
func (r *roster) updateClaims(version uint64) *roster {
	if r.version != version {
		r = &roster{leaderships: slices.Clone(r.leaderships)}
	}
	if r.members == nil {
		r.buildClaims()
	} else if invariants.Enabled {
		for _, led := range r.leaderships {
			invariants.Assert(led.isCurrent() && led.config == led.group.GetConfig(), "a leadership changed within a replica version")
		}
	}
	return r
}

// visitLeaderships loads the Raft groups of several indexes before it visits them, so that their cache misses overlap.
// Writes wait while the node's thread visits them. The result has no meaning; it keeps those loads.
func (r *roster) visitLeaderships(indexes []int, visit func(int, *leadership)) (prefetchSum uint64) {
	for group := range slices.Chunk(indexes, prefetchCount) {
		for _, index := range group {
			prefetchSum += r.leaderships[index].group.PrefetchState()
		}
		for _, index := range group {
			prefetchSum += r.leaderships[index].group.PrefetchReferences()
		}
		for _, index := range group {
			visit(index, &r.leaderships[index])
		}
	}
	return prefetchSum
}

func (r *roster) listUnsettledIndexes() (indexes []int) {
	for index, isSettled := range r.isSettled {
		if !isSettled {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (r *roster) buildClaims() {
	r.isSettled = make([]bool, len(r.leaderships))
	var pattern []byte
	isRepresented := map[string]bool{}
	r.visitLeaderships(r.listUnsettledIndexes(), func(index int, led *leadership) {
		led.config, pattern = nil, pattern[:0]
		if led.isCurrent() {
			led.config = led.group.GetConfig()
			for memberIndex, member := range led.config.Members {
				r.addClaim(member.ID, memberPosition{int32(index), int32(memberIndex)})
				pattern = codec.AppendBool(codec.AppendBool(codec.AppendUvarint(pattern, member.ID.GetNode()), member.Voter), member.OutgoingVoter)
			}
		}
		if !isRepresented[string(pattern)] {
			isRepresented[string(pattern)] = true
			r.representatives = append(r.representatives, index)
		}
	})
	for _, member := range r.members {
		member.list.hash = xxhash.Sum64(member.list.data)
	}
}

func (r *roster) addClaim(id base.ReplicaID, position memberPosition) {
	member, led := r.findMember(id.GetNode()), &r.leaderships[position.leadership]
	if member == nil {
		member = &memberNode{id: id.GetNode()}
		r.members = append(r.members, member)
	}
	member.list.data = appendClaim(member.list.data, claim{shard: led.replica.Shard, serial: id.GetSerial(), term: led.term})
	member.positions = append(member.positions, position)
}

func (r *roster) findMember(id base.NodeID) *memberNode {
	if index := slices.IndexFunc(r.members, func(member *memberNode) bool { return member.id == id }); index >= 0 {
		return r.members[index]
	}
	return nil
}

// hasLeadership reports whether r lists replica with its current term.
func (r *roster) hasLeadership(replica *Replica) bool {
	index, found := slices.BinarySearchFunc(r.leaderships, replica.Shard, func(led leadership, shard base.ShardID) int {
		return cmp.Compare(led.replica.Shard, shard)
	})
	return found && r.leaderships[index].replica == replica && r.leaderships[index].term == replica.Group.GetTerm()
}
