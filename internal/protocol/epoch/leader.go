package epoch

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// leaderState is the node's part in a round for the shards that it leads.
type leaderState struct {
	// polled has the leaderships at the last poll, or is nil. isPollUnused is set until a round takes them.
	polled       *roster
	isPollUnused bool
	// round is the last round that the node began, or nil. Its responses are held while holdDeadline is not zero.
	round        *round
	holdDeadline env.Instant
	// confirmed is the last round that has confirmed all its leaderships, or nil.
	confirmed *round
	// closing is the round whose kindClosure is due at closureAt, or nil.
	closing   *round
	closureAt env.Instant
	// closurePass is nil unless that kindClosure is being prepared.
	closurePass *closurePass
	// knownLists has the hash of the claims that each node last answered.
	knownLists map[base.NodeID]uint64
}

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
	if l.polled == nil || l.polled.version != m.host.GetReplicaVersion() {
		l.polled = collectRoster(m.host)
	}
	count := len(l.polled.leaderships)
	if m.host.HasUnfinishedChange() {
		count = 0
	}
	l.isPollUnused = count > 0
	m.sendMessage(from, message{kind: kindLeaders, id: poll.id, epoch: m.epoch, count: uint64(count)})
}

func (m *Machine) handleBegin(from base.NodeID, epoch base.Epoch, unixMilli int64, holdLimit time.Duration) {
	l := &m.leader
	mayBeExposed := epoch <= m.epoch || !l.isPollUnused // This concerns entries of that epoch.
	if mayBeExposed || m.host.HasUnfinishedChange() {
		m.sendMessage(from, message{kind: kindReport, epoch: epoch})
		return
	}
	m.endHold()
	m.epoch = epoch
	l.round = &round{roster: l.polled, coordinator: from, epoch: epoch, unixMilli: unixMilli, rejecters: map[int]uint16{}}
	l.isPollUnused, l.holdDeadline = false, m.now.Add(min(holdLimit, timing.MaxResponseHold))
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
	// A later configuration has the round's epoch too, so a leader that is elected under it finds the epoch in its log.
	l.round.roster, l.round.hasClaims = l.round.updateClaims(m.host.GetReplicaVersion()), true
	for _, member := range l.round.members {
		m.sendClaims(l.round, member)
	}
	if l.closing == nil {
		l.closing, l.closureAt = l.round, m.now.Add(timing.ClosureDelay)
	}
}

func (m *Machine) sendClaims(r *round, member *memberNode) {
	claims := message{kind: kindClaims, epoch: r.epoch, id: member.list.hash, count: uint64(r.unixMilli)}
	if m.leader.knownLists[member.id] != member.list.hash {
		claims.data = member.list.data
	}
	m.sendMessage(member.id, claims)
}

func (m *Machine) handleSupport(from base.NodeID, support *message) {
	r := m.leader.round
	if r == nil || !r.hasClaims || r.epoch != support.epoch {
		return
	}
	member := r.findMember(from)
	if member == nil || member.list.hash != support.id {
		return
	}
	if support.kind == kindClaimsUnknown {
		delete(m.leader.knownLists, from)
		m.sendClaims(r, member)
		return
	}
	m.leader.knownLists[from] = support.id
	if r.isConfirmed {
		return
	}
	r.addSupport(member, support.data)
	if r.isConfirmed {
		m.leader.confirmed = r
		m.sendMessage(r.coordinator, message{kind: kindReport, epoch: r.epoch, count: uint64(len(r.leaderships))})
	} else if r.version != m.host.GetReplicaVersion() && r.hasLostLeadership() {
		m.sendMessage(r.coordinator, message{kind: kindReport, epoch: r.epoch})
	}
}

func (m *Machine) advanceLeader() env.Instant {
	l, deadline := &m.leader, env.Never
	if l.holdDeadline != 0 && m.now >= l.holdDeadline {
		m.endHold()
		m.sendMessage(l.round.coordinator, message{kind: kindReport, epoch: l.round.epoch})
	}
	if l.closing != nil && m.now >= l.closureAt && m.advanceClosurePass() {
		isFinished := m.sendClosures(l.closing)
		l.closurePass, l.closureAt = nil, m.now.Add(timing.ClosureDelay)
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
		deadline = min(deadline, max(l.closureAt, m.now.Add(time.Microsecond)))
	}
	return deadline
}

// advanceClosurePass reports whether sendClosures can follow.
func (m *Machine) advanceClosurePass() bool {
	l := &m.leader
	if !l.closing.hasClaims {
		return true
	}
	version := m.host.GetReplicaVersion()
	if l.closurePass == nil {
		l.closurePass = l.closing.beginClosurePass(version)
	}
	return l.closurePass.runStep(l.closing, version)
}

// sendClosures reports whether the round needs no further kindClosure: all members are complete, or the next round is near.
func (m *Machine) sendClosures(r *round) (isFinished bool) {
	if !r.hasClaims {
		return true
	}
	incompleteMembers := m.leader.closurePass.incomplete
	for _, member := range r.members {
		var incomplete Bitmap
		for index := 0; len(incompleteMembers) > 0 && index < len(member.positions); index++ {
			if position := member.positions[index]; incompleteMembers[position.leadership]&(1<<position.member) != 0 {
				incomplete.Add(index)
			}
		}
		m.sendMessage(member.id, message{kind: kindClosure, epoch: r.epoch, id: member.list.hash, data: incomplete})
	}
	r.closureCount++
	return len(incompleteMembers) == 0 || r.closureCount+1 >= int(timing.SnapshotInterval/timing.ClosureDelay)
}
