package epoch

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// prefetchCount is the number of Raft groups whose cache misses overlap.
const prefetchCount = 32

// leaderState is the node's part in a round for the shards that it leads.
type leaderState struct {
	// polled are the leaderships at the last poll, until a round takes them.
	polled []leadership
	// round is the last round that the node began, or nil. Its responses are held while holdDeadline is not zero.
	round        *round
	holdDeadline env.Instant
	// closing is the round whose kindClosure is due at closureAt, or nil.
	closing   *round
	closureAt env.Instant
	// knownLists has the hash of the claims that each node last answered.
	knownLists map[base.NodeID]uint64
}

// leadership is a shard that the node has led in one term since before the round began.
type leadership struct {
	replica *Replica
	// group is replica.Group, which saves a cache miss.
	group *raft.Group
	term  base.Term
	// config is the latest configuration when the claims were sent. Bit i of each set stands for its member i.
	config                      *raft.Config
	supporters, completeMembers uint16
	isConfirmed                 bool
}

type round struct {
	coordinator base.NodeID
	epoch       base.Epoch
	leaderships []leadership
	// members is empty until the release. confirmedCount counts the leaderships with isConfirmed.
	members        []*memberNode
	confirmedCount int
	closureCount   int
	// prefetchSum has no meaning. It keeps the loads of iterateLeaderships.
	prefetchSum uint64
}

// memberNode holds the claims that one node gets in a round, which may be this node.
type memberNode struct {
	id   base.NodeID
	list claimList
	// positions is parallel to the claims.
	positions []memberPosition
}

// memberPosition has an index into round.leaderships, and one into the members of that leadership's config.
type memberPosition struct{ leadership, member int32 }

// MustHold reports whether a response that exposes an entry of epoch must wait for Host.ReleaseResponses.
func (m *Machine) MustHold(epoch base.Epoch) bool {
	return m.leader.holdDeadline != 0 && epoch >= m.leader.round.epoch
}

func (m *Machine) endHold() {
	if m.leader.holdDeadline != 0 {
		m.leader.holdDeadline = 0
		m.host.ReleaseResponses()
	}
}

func (m *Machine) handlePoll(from base.NodeID, poll *message) {
	l := &m.leader
	l.polled = l.polled[:0]
	for replica := range m.host.IterateLeaders {
		// Until a leader has committed in its term, a successor can still commit older entries that its log lacks.
		if replica.Group.HasCommittedInTerm() && replica.Group.HasReachableQuorum() {
			l.polled = append(l.polled, leadership{replica: replica, group: replica.Group, term: replica.Group.GetTerm()})
		}
	}
	m.sendMessage(from, message{kind: kindLeaders, id: poll.id, epoch: m.epoch, count: uint32(len(l.polled))})
}

func (m *Machine) handleBegin(from base.NodeID, epoch base.Epoch, holdLimit time.Duration) {
	l := &m.leader
	if epoch <= m.epoch || len(l.polled) == 0 { // Entries of that epoch may have been exposed already.
		m.sendMessage(from, message{kind: kindReport, epoch: epoch})
		return
	}
	m.endHold()
	m.epoch = epoch
	l.round = &round{coordinator: from, epoch: epoch, leaderships: l.polled}
	l.polled, l.holdDeadline = make([]leadership, 0, len(l.polled)), m.now.Add(min(holdLimit, timing.MaxResponseHold))
	m.sendMessage(from, message{kind: kindBegun, epoch: epoch, id: uint64(m.incarnation)})
}

func (m *Machine) handleRelease(from base.NodeID, release *message) {
	l := &m.leader
	if l.round == nil || l.round.coordinator != from || l.round.epoch != release.epoch || l.holdDeadline == 0 {
		return
	}
	m.endHold()
	if release.kind == kindAbort || release.id != uint64(m.incarnation) {
		return
	}
	l.round.buildClaims()
	for _, member := range l.round.members {
		m.sendClaims(member)
	}
	if l.closing == nil {
		l.closing, l.closureAt = l.round, m.now.Add(timing.ClosureDelay)
	}
}

func (l *leadership) isCurrent() bool {
	return l.group.GetRole() == raft.RoleLeader && l.group.GetTerm() == l.term
}

func (r *round) findMember(id base.NodeID) *memberNode {
	if index := slices.IndexFunc(r.members, func(member *memberNode) bool { return member.id == id }); index >= 0 {
		return r.members[index]
	}
	return nil
}

// iterateLeaderships loads the Raft groups of several leaderships before it yields them, so that their cache misses
// overlap. Writes wait while the node's thread visits them.
func (r *round) iterateLeaderships(yield func(int, *leadership) bool) {
	for index := range r.leaderships {
		if index%prefetchCount == 0 {
			next := r.leaderships[index:min(index+prefetchCount, len(r.leaderships))]
			for i := range next {
				r.prefetchSum += next[i].group.PrefetchState()
			}
			for i := range next {
				r.prefetchSum += next[i].group.PrefetchReferences()
			}
		}
		if !yield(index, &r.leaderships[index]) {
			return
		}
	}
}

func (r *round) buildClaims() {
	for index, led := range r.iterateLeaderships {
		if !led.isCurrent() {
			continue
		}
		// A later configuration then has the epoch too, so a leader that is elected under it finds the epoch in its log.
		led.group.RaiseEpoch(r.epoch)
		led.config = led.group.GetConfig()
		for memberIndex := range led.config.Members {
			id := led.config.Members[memberIndex].ID
			member := r.findMember(id.GetNode())
			if member == nil {
				member = &memberNode{id: id.GetNode()}
				r.members = append(r.members, member)
			}
			member.list.data = appendClaim(member.list.data, claim{shard: led.replica.Shard, serial: id.GetSerial(), term: led.term})
			member.positions = append(member.positions, memberPosition{int32(index), int32(memberIndex)})
		}
	}
	for _, member := range r.members {
		member.list.hash = xxhash.Sum64(member.list.data)
	}
}

func (m *Machine) sendClaims(member *memberNode) {
	claims := message{kind: kindClaims, epoch: m.leader.round.epoch, id: member.list.hash}
	if m.leader.knownLists[member.id] != member.list.hash {
		claims.data = member.list.data
	}
	m.sendMessage(member.id, claims)
}

func (m *Machine) handleSupport(from base.NodeID, support *message) {
	r := m.leader.round
	if r == nil || r.epoch != support.epoch {
		return
	}
	member := r.findMember(from)
	if member == nil || member.list.hash != support.id {
		return
	}
	if support.kind == kindClaimsUnknown {
		delete(m.leader.knownLists, from)
		m.sendClaims(member)
		return
	}
	m.leader.knownLists[from] = support.id
	if r.confirmedCount == len(r.leaderships) {
		return
	}
	for index, position := range member.positions {
		led := &r.leaderships[position.leadership]
		if led.isConfirmed || Bitmap(support.data).Contains(index) {
			continue
		}
		led.supporters |= 1 << position.member
		if led.config.IsQuorum(led.supporters) {
			led.isConfirmed, led.replica.confirmedEpoch, led.replica.confirmedTerm = true, r.epoch, led.term
			r.confirmedCount++
		}
	}
	if r.confirmedCount == len(r.leaderships) {
		m.sendMessage(r.coordinator, message{kind: kindReport, epoch: r.epoch, count: uint32(r.confirmedCount)})
	} else if slices.ContainsFunc(r.leaderships, func(led leadership) bool { return !led.isConfirmed && !led.isCurrent() }) {
		m.sendMessage(r.coordinator, message{kind: kindReport, epoch: r.epoch})
	}
}

func (m *Machine) advanceLeader() env.Instant {
	l, deadline := &m.leader, env.Never
	if l.holdDeadline != 0 && m.now >= l.holdDeadline {
		m.endHold()
		m.sendMessage(l.round.coordinator, message{kind: kindReport, epoch: l.round.epoch})
	}
	if l.closing != nil && m.now >= l.closureAt {
		isFinished := m.sendClosures(l.closing)
		l.closureAt = m.now.Add(timing.ClosureDelay)
		if l.closing != l.round {
			l.closing = l.round
		} else if isFinished {
			l.closing = nil
		}
	}
	if l.holdDeadline != 0 {
		deadline = l.holdDeadline
	}
	if l.closing != nil {
		deadline = min(deadline, l.closureAt)
	}
	return deadline
}

// sendClosures reports whether the round needs no further kindClosure: all members are complete, or the next round is near.
func (m *Machine) sendClosures(r *round) (isFinished bool) {
	for _, led := range r.iterateLeaderships {
		led.completeMembers = led.findCompleteMembers(r.epoch)
	}
	isFinished = true
	for _, member := range r.members {
		var incomplete Bitmap
		for index, position := range member.positions {
			if r.leaderships[position.leadership].completeMembers&(1<<position.member) == 0 {
				incomplete.Add(index)
			}
		}
		m.sendMessage(member.id, message{kind: kindClosure, epoch: r.epoch, id: member.list.hash, data: incomplete})
		isFinished = isFinished && incomplete == nil
	}
	r.closureCount++
	return isFinished || r.closureCount+1 >= int(timing.SnapshotInterval/timing.ClosureDelay)
}

// findCompleteMembers returns the members that durably hold every entry below epoch that can commit. Those entries must be
// committed, or one successor could overwrite them on a member and the next one commit them.
func (l *leadership) findCompleteMembers(epoch base.Epoch) (members uint16) {
	if !l.isConfirmed || !l.isCurrent() {
		return 0
	}
	boundary := l.group.FindEpochBoundary(epoch)
	for index := range l.config.Members {
		progress, _ := l.group.GetProgress(l.config.Members[index].ID)
		if boundary <= min(progress.Match, l.group.GetCommitIndex()) {
			members |= 1 << index
		}
	}
	return members
}
