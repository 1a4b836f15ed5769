package epoch

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// phase names the answer that a coordinator waits for.
type phase uint8

const (
	phaseIdle phase = iota
	phasePoll
	phaseBegin
	phaseReport
	phaseReplicate
)

// coordinator is the state of the rounds that this node runs.
type coordinator struct {
	phase phase
	// deadline ends the phase. In phaseIdle it starts the next round.
	deadline env.Instant
	// roundNumber counts the rounds that have started, the latest one at startedAt.
	roundNumber uint64
	startedAt   env.Instant
	// requestedNumber is the highest result of RequestSnapshot.
	requestedNumber uint64
	// isRequested is set if a result of RequestSnapshot is above finishedNumber, that of the last successful round,
	// when the current round starts.
	isRequested    bool
	finishedNumber uint64
	// holdLimit bounds the hold of the current or the next round.
	holdLimit time.Duration

	// snapshot is the result if the round succeeds. During the poll, its epoch is the highest one of any node so far.
	snapshot base.Snapshot
	// stateID was active when the round started, so each leader that has answered the poll has activated it.
	stateID base.StateID
	// leaders are the nodes that lead a shard, and awaited those whose answer in this phase is outstanding.
	leaders, awaited []base.NodeID
	// releases answer the kindBegun so far.
	releases []addressedMessage
	// answeredCount is the number of shards that the answers of this phase cover, out of shardCount.
	answeredCount, shardCount int
	// replication counts, in phaseReplicate, the members that have stored the record of snapshot.
	replication *round
}

// RequestSnapshot starts a round soon. Each round from the returned number on starts after this call.
func (m *Machine) RequestSnapshot() (roundNumber uint64) {
	c := &m.coordinator
	if c.phase == phaseIdle && c.requestedNumber <= c.roundNumber {
		c.deadline = min(c.deadline, c.startedAt.Add(timing.MinSnapshotInterval))
	}
	c.requestedNumber = c.roundNumber + 1
	return c.requestedNumber
}

func (m *Machine) advanceCoordinator(shardCount int) env.Instant {
	c := &m.coordinator
	if c.phase != phaseIdle && m.now >= c.deadline {
		m.abandonRound()
	}
	if c.phase == phaseIdle && shardCount == 0 {
		return env.Never
	}
	if c.phase == phaseIdle && m.now >= c.deadline {
		c.roundNumber++
		c.isRequested = c.requestedNumber > c.finishedNumber
		c.startedAt, c.shardCount, c.leaders, c.releases = m.now, shardCount, nil, nil
		c.snapshot = m.catalog.makeSnapshot(record{epoch: m.catalog.GetNewest().Epoch})
		c.stateID = m.host.GetStateID()
		// The instant distinguishes the answers of this poll from those of earlier ones.
		poll := message{kind: kindPoll, id: uint64(c.startedAt)}
		m.startPhase(phasePoll, addressMessage(poll, append(m.host.ListReachableNodes(), m.self)), timing.SnapshotRetryInterval)
		m.pollThroughRelays(poll)
	}
	return c.deadline
}

func (m *Machine) startPhase(next phase, requests []addressedMessage, timeout time.Duration) {
	c := &m.coordinator
	c.phase, c.deadline, c.awaited, c.answeredCount = next, m.now.Add(timeout), nil, 0
	for _, request := range requests {
		c.awaited = append(c.awaited, request.to)
		m.sendMessage(request.to, request.message)
	}
}

func addressMessage(sent message, nodes []base.NodeID) (copies []addressedMessage) {
	for _, node := range nodes {
		copies = append(copies, addressedMessage{node, sent})
	}
	return copies
}

// acceptAnswer counts the first answer of a node in the current phase, and reports whether this is it.
func (c *coordinator) acceptAnswer(from base.NodeID, answer *message) bool {
	index := slices.Index(c.awaited, from)
	if index < 0 {
		return false
	}
	c.awaited = slices.Delete(c.awaited, index, index+1)
	c.answeredCount += int(answer.count)
	return true
}

func (m *Machine) handleAnswer(from base.NodeID, answer *message) {
	c := &m.coordinator
	switch {
	case c.phase == phaseIdle:
	case c.phase == phasePoll:
		if answer.kind == kindLeaders && answer.id == uint64(c.startedAt) && c.acceptAnswer(from, answer) {
			m.handleLeaders(from, answer)
		}
	case answer.epoch != c.snapshot.Epoch:
	case answer.kind == kindReport && answer.count == 0:
		m.abandonRound()
	case answer.kind == kindBegun && c.phase == phaseBegin:
		if c.acceptAnswer(from, answer) {
			m.handleBegun(from, answer)
		}
	case answer.kind == kindReport && c.phase == phaseReport:
		// Two nodes cannot both confirm one shard in a round, so this sum means that every shard is confirmed.
		if c.acceptAnswer(from, answer) && c.answeredCount == c.shardCount {
			m.publishSnapshot()
		}
	}
}

func (m *Machine) handleLeaders(from base.NodeID, answer *message) {
	c := &m.coordinator
	if c.stateID != m.host.GetStateID() {
		m.abandonRound() // The Host decides when the first round of a state may start.
		return
	}
	c.snapshot.Epoch = max(c.snapshot.Epoch, answer.epoch, answer.catalogEpoch)
	if answer.count > 0 {
		c.leaders = append(c.leaders, from)
	}
	if c.answeredCount == c.shardCount {
		c.snapshot.Epoch++
		c.snapshot.UnixMilli = m.catalog.computeNextUnixMilli(m.host.GetWallTime())
		c.holdLimit = max(c.holdLimit, timing.MinResponseHold)
		if c.requestedNumber >= c.roundNumber {
			c.holdLimit = timing.MaxResponseHold
		}
		begin := message{kind: kindBegin, epoch: c.snapshot.Epoch, id: uint64(c.snapshot.UnixMilli), count: uint64(c.holdLimit.Microseconds())}
		m.startPhase(phaseBegin, addressMessage(begin, c.leaders), c.holdLimit)
	}
}

func (m *Machine) handleBegun(from base.NodeID, answer *message) {
	c := &m.coordinator
	c.releases = append(c.releases, addressedMessage{from, message{kind: kindRelease, epoch: answer.epoch, id: answer.id}})
	if len(c.awaited) == 0 {
		m.startPhase(phaseReport, c.releases, timing.SnapshotReportTimeout)
	}
}

func (m *Machine) abandonRound() {
	c := &m.coordinator
	if c.phase == phaseBegin {
		for _, node := range c.leaders {
			m.sendMessage(node, message{kind: kindAbort, epoch: c.snapshot.Epoch})
		}
	}
	c.deadline = c.startedAt.Add(timing.SnapshotRetryInterval)
	if c.phase != phasePoll && c.holdLimit < timing.MaxResponseHold {
		c.holdLimit, c.deadline = 2*c.holdLimit, c.startedAt.Add(timing.SnapshotRetryInterval/2)
	}
	c.phase = phaseIdle
}

func (m *Machine) publishSnapshot() {
	c := &m.coordinator
	previous := m.catalog.GetNewest().Epoch
	m.catalog.addRecords(m.records, []record{{c.snapshot.Epoch, c.snapshot.UnixMilli, c.stateID}})
	for _, node := range c.leaders {
		m.sendRecords(node, previous)
	}
	if c.isRequested {
		m.replicateRecord(previous)
	} else {
		m.finishRound()
	}
}

func (m *Machine) finishRound() {
	c := &m.coordinator
	c.phase, c.deadline, c.holdLimit = phaseIdle, c.startedAt.Add(timing.SnapshotInterval), timing.MinResponseHold
	if c.requestedNumber > c.roundNumber {
		c.deadline = c.startedAt.Add(timing.MinSnapshotInterval)
	}
	c.finishedNumber = c.roundNumber
	m.host.PublishSnapshot(c.snapshot, c.roundNumber, c.leaders)
}
