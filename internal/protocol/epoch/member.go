package epoch

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// claimList is a sequence of encoded claims. It changes only with a leadership or a membership, so most messages carry
// just its hash.
type claimList struct {
	hash uint64
	data []byte
}

// memberState is the node's part in a round for the shards of which it is a member.
type memberState struct {
	// lists has the last claims of each node.
	lists map[base.NodeID]claimList
	// unsynced are the answers that wait until their epoch is durable.
	unsynced []addressedMessage
}

type addressedMessage struct {
	to base.NodeID
	message
}

func (m *Machine) findClaimedReplica(c claim) *Replica {
	if replica := m.host.FindReplica(c.shard); replica != nil && replica.Group.GetID().GetSerial() == c.serial {
		return replica
	}
	return nil
}

// handleClaims promises that each replica that it does not reject has elected no later leader, and that it passes at
// least the claims' epoch to any that it elects from now on.
func (m *Machine) handleClaims(from base.NodeID, claims *message) {
	if len(claims.data) > 0 {
		m.member.lists[from] = claimList{hash: claims.id, data: bytes.Clone(claims.data)}
	}
	list := m.member.lists[from]
	if list.hash != claims.id {
		m.sendMessage(from, message{kind: kindClaimsUnknown, epoch: claims.epoch, id: claims.id})
		return
	}
	var rejected Bitmap
	for index, c := range iterateClaims(list.data) {
		if replica := m.findClaimedReplica(c); replica == nil || replica.Group.GetTerm() > c.term {
			rejected.Add(index)
		}
	}
	support := message{kind: kindSupport, epoch: claims.epoch, id: claims.id, data: rejected}
	m.member.unsynced = slices.DeleteFunc(m.member.unsynced, func(earlier addressedMessage) bool { return earlier.to == from })
	m.member.unsynced = append(m.member.unsynced, addressedMessage{from, support})
	m.RaiseEpoch(claims.epoch)
	if epoch := m.epoch; m.savedEpoch < claims.epoch {
		m.savedEpoch = epoch
		m.records.SaveRecord(epochKey, codec.AppendUvarint(nil, epoch), func() {
			m.durableEpoch = epoch
			m.sendDurableSupport()
		})
	}
	m.sendDurableSupport()
}

func (m *Machine) sendDurableSupport() {
	m.member.unsynced = slices.DeleteFunc(m.member.unsynced, func(support addressedMessage) bool {
		if support.epoch > m.durableEpoch {
			return false
		}
		m.sendMessage(support.to, support.message)
		return true
	})
}

func (m *Machine) handleClosure(from base.NodeID, closure *message) {
	list := m.member.lists[from]
	if list.hash != closure.id {
		return
	}
	for index, c := range iterateClaims(list.data) {
		if replica := m.findClaimedReplica(c); replica != nil && !Bitmap(closure.data).Contains(index) {
			replica.closedEpoch = max(replica.closedEpoch, closure.epoch)
		}
	}
	m.progress.updateAt = 0
}
