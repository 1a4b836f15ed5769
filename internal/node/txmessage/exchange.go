package txmessage

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// maxHeldCount bounds the memory of a node whose barrier does not end. Further messages are lost.
const maxHeldCount = 1 << 18

// Network connects an Exchange to its node.
type Network interface {
	Cluster
	// MustHold reports whether a response that exposes an entry of epoch must wait.
	MustHold(epoch base.Epoch) bool
	// SendMessage adds message to the next frame for another node.
	SendMessage(to base.NodeID, message *Message)
	// RelayMessage is SendMessage to via, which passes message on to target as one of origin.
	RelayMessage(via, origin, target base.NodeID, message *Message)
	// DeliverMessage passes a message of the node itself to its coordinator or participant.
	DeliverMessage(message *Message)
}

// Exchange sends the messages of one node.
type Exchange struct {
	Clock
	Router
	self    base.NodeID
	network Network
	held    []heldMessage
	// local are the messages for the node itself. spare is the array of the previous ones.
	local, spare []Message
	// outbound is the argument of each send through network, so that the messages of callers need no heap allocation.
	outbound Message
}

type heldMessage struct {
	to      base.NodeID
	epoch   base.Epoch
	message Message
}

// NewExchange returns the Exchange of the node self.
func NewExchange(self base.NodeID, network Network) *Exchange {
	return &Exchange{Router: Router{cluster: network, hints: map[base.ShardID]base.NodeID{}, relays: relayTable{}}, self: self, network: network}
}

// SendMessage copies message, which exposes entries up to epoch, for the node to. It drops the message if to is zero.
func (e *Exchange) SendMessage(to base.NodeID, epoch base.Epoch, message *Message) {
	switch isWithinHome := message.Shard == message.Step.Attempt.Home; {
	case to == 0:
	case isWithinHome || !e.network.MustHold(epoch):
		e.transmitMessage(to, message)
	case len(e.held) < maxHeldCount:
		e.held = append(e.held, heldMessage{to, epoch, *message})
	}
}

func (e *Exchange) transmitMessage(to base.NodeID, message *Message) {
	switch nextHop := e.FindNextHop(to); {
	case to == e.self:
		e.local = append(e.local, *message)
	case nextHop == to:
		e.outbound = *message
		e.network.SendMessage(to, &e.outbound)
	case nextHop != 0:
		e.outbound = *message
		e.network.RelayMessage(nextHop, e.self, to, &e.outbound)
	}
}

// ReleaseMessages must follow each change of Network.MustHold.
func (e *Exchange) ReleaseMessages() {
	keptCount := 0
	for index := range e.held {
		if held := &e.held[index]; e.network.MustHold(held.epoch) {
			e.held[keptCount] = *held
			keptCount++
		} else {
			e.transmitMessage(held.to, &held.message)
		}
	}
	if e.held = slices.Delete(e.held, keptCount, len(e.held)); keptCount == 0 {
		e.held = nil
	}
}

// DropMessages must follow the end of all leaderships when the node stops serving, because it may next serve another generation.
func (e *Exchange) DropMessages() { e.held, e.local = nil, nil }

// HasLocalMessages reports whether DeliverLocalMessages has any work.
func (e *Exchange) HasLocalMessages() bool { return len(e.local) > 0 }

// DeliverLocalMessages delivers the messages that the node has sent to itself, including those that they cause.
func (e *Exchange) DeliverLocalMessages() {
	for len(e.local) > 0 {
		messages := e.local
		e.local = e.spare
		for index := range messages {
			e.network.DeliverMessage(&messages[index])
		}
		e.spare = slices.Delete(messages, 0, len(messages))
	}
}
