package epoch

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// A coordinator and a leader that cannot reach each other can both keep their majorities, so no leadership moves. Their
// messages then pass through one other node. The poll goes through every reachable node, and the first answer selects
// the relay for the round. Each hop activates the state ID of the previous one.

// isRelayable excludes the messages between a leader and its members, whose quorums need no relay.
func (kind messageKind) isRelayable() bool {
	return kind <= kindReport || kind == kindFetch || kind == kindRecords
}

// pollThroughRelays adds the nodes that only a relay can reach to the poll that has just started.
func (m *Machine) pollThroughRelays(poll message) {
	c := &m.coordinator
	for _, target := range m.host.ListRelayTargets() {
		if !slices.Contains(c.awaited, target) { // A node that was awaited twice would count twice.
			c.awaited = append(c.awaited, target)
		}
		for _, relay := range m.host.ListReachableNodes() {
			m.sendThroughRelay(relay, target, poll)
		}
	}
}

func (m *Machine) sendThroughRelay(relay, target base.NodeID, sent message) {
	sent.catalogEpoch = m.catalog.GetNewest().Epoch
	m.sendMessage(relay, message{kind: kindRelay, id: uint64(target), data: appendMessage(nil, &sent)})
}

func (m *Machine) receiveRelayed(relay base.NodeID, envelope *message) error {
	received, err := decodeMessage(envelope.data)
	if err != nil {
		return err
	}
	origin, c := base.NodeID(envelope.id), &m.coordinator
	if received.kind == kindLeaders && (c.phase != phasePoll || !slices.Contains(c.awaited, origin)) {
		return nil // A faster relay has delivered the answer.
	}
	m.relays[origin] = relay
	m.handleMessage(origin, &received)
	m.fetchRecords(origin, received.catalogEpoch)
	return nil
}
