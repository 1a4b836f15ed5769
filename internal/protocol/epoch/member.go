package epoch

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/invariants"
)

// SkipGap exceeds the number of rounds between two witnesses of the controllers: regular rounds take 18 hours for it. The
// epochs between two async states suffice for 262,144 such gaps.
const SkipGap = 1 << 16

// claimList is a sequence of encoded claims. It changes only with a leadership or a membership, so most messages carry
// just its hash.
type claimList struct {
	hash uint64
	data []byte
}

// receivedClaims is the last claimList of one node.
type receivedClaims struct {
	claimList
	// At acceptedVersion, a result of Host.GetReplicaVersion, no claim was rejected, and all claimed replicas got closure.
	// It is zero if that has not happened.
	acceptedVersion uint64
	closure         *sharedClosure
}

// sharedClosure has the highest epoch of the kindClosure messages that covered all claims of list.
type sharedClosure struct {
	list  *receivedClaims
	epoch base.Epoch
}

// memberState is the node's part in a round for the shards of which it is a member.
type memberState struct {
	// lists has the last claims of each node.
	lists map[base.NodeID]*receivedClaims
	// unsynced are the answers that wait until their epoch, and the catalog through their catalogEpoch, are durable.
	unsynced []addressedMessage
	// hasSkippedEpochs is set by SkipForgottenEpochs.
	hasSkippedEpochs bool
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
		m.member.lists[from] = &receivedClaims{claimList: claimList{hash: claims.id, data: bytes.Clone(claims.data)}}
	}
	list := m.member.lists[from]
	if list == nil || list.hash != claims.id {
		m.sendMessage(from, message{kind: kindClaimsUnknown, epoch: claims.epoch, id: claims.id})
		return
	}
	support := message{kind: kindSupport, epoch: claims.epoch, catalogEpoch: claims.catalogEpoch, id: claims.id, data: m.findRejectedClaims(list)}
	m.member.unsynced = slices.DeleteFunc(m.member.unsynced, func(earlier addressedMessage) bool {
		// A record that arrives after this support is unknown to its round, and must not count for an earlier one.
		return earlier.to == from || earlier.epoch < claims.epoch && earlier.catalogEpoch > m.catalog.GetNewest().Epoch
	})
	m.member.unsynced = append(m.member.unsynced, addressedMessage{from, support})
	if claims.count != 0 {
		m.lineage.addRound(m.catalog.makeSnapshot(record{epoch: claims.epoch, unixMilli: int64(claims.count)}))
	}
	m.RaiseEpoch(claims.epoch)
	if m.savedEpoch < claims.epoch {
		m.saveEpoch()
	}
	m.sendDurableSupport()
}

func (m *Machine) saveEpoch() {
	epoch, newest := m.epoch, m.catalog.GetNewest()
	m.savedEpoch, m.savedCatalogEpoch = epoch, newest.Epoch
	m.records.SaveRecord(epochKey, codec.AppendUvarint(nil, epoch), func() {
		m.durableEpoch = epoch
		if newest.Generation == m.catalog.generation {
			m.durableCatalogEpoch = newest.Epoch
		}
		m.sendDurableSupport()
	})
}

// SkipForgottenEpochs keeps the promises of handleClaims that a rollback of the disk may have erased. Only the first call
// has an effect. reserved is the epoch that the controllers have reserved for this process, or zero.
func (m *Machine) SkipForgottenEpochs(reserved base.Epoch) {
	if !m.member.hasSkippedEpochs {
		m.member.hasSkippedEpochs = true
		m.RaiseEpoch(cmp.Or(reserved, m.epoch+SkipGap))
		m.saveEpoch()
	}
}

func (m *Machine) findRejectedClaims(list *receivedClaims) (rejected Bitmap) {
	version := m.host.GetReplicaVersion()
	if list.acceptedVersion == version && !invariants.Enabled {
		return nil
	}
	var accepted []*Replica
	for index, c := range iterateClaims(list.data) {
		if replica := m.findClaimedReplica(c); replica == nil || replica.Group.GetTerm() > c.term {
			rejected.Add(index)
		} else {
			accepted = append(accepted, replica)
		}
	}
	if list.acceptedVersion == version {
		invariants.Assert(rejected == nil, "a claimed replica changed within a replica version")
	} else if rejected == nil {
		m.shareClosure(list, accepted)
		list.acceptedVersion = version
	}
	return rejected
}

// shareClosure gives replicas, which are all those of list, a new sharedClosure.
func (m *Machine) shareClosure(list *receivedClaims, replicas []*Replica) {
	list.closure = &sharedClosure{list: list}
	for _, replica := range replicas {
		if previous := replica.closure; previous != nil && previous.list.closure == previous {
			previous.list.acceptedVersion = 0 // Its closure no longer reaches this replica.
		}
		replica.closedEpoch, replica.closure = replica.getClosedEpoch(), list.closure
	}
	m.progress.witnessVersion = 0
}

func (m *Machine) sendDurableSupport() {
	if slices.ContainsFunc(m.member.unsynced, func(support addressedMessage) bool {
		return m.savedCatalogEpoch < support.catalogEpoch && support.catalogEpoch <= m.catalog.GetNewest().Epoch
	}) {
		m.saveEpoch()
	}
	m.member.unsynced = slices.DeleteFunc(m.member.unsynced, func(support addressedMessage) bool {
		if support.epoch > m.durableEpoch || support.catalogEpoch > m.durableCatalogEpoch {
			return false
		}
		m.sendMessage(support.to, support.message)
		return true
	})
}

func (m *Machine) handleClosure(from base.NodeID, closure *message) {
	list := m.member.lists[from]
	if list == nil || list.hash != closure.id {
		return
	}
	m.progress.updateAt = 0
	if len(closure.data) == 0 && list.acceptedVersion == m.host.GetReplicaVersion() {
		list.closure.epoch = max(list.closure.epoch, closure.epoch)
		return
	}
	for index, c := range iterateClaims(list.data) {
		if replica := m.findClaimedReplica(c); replica != nil && !Bitmap(closure.data).Contains(index) {
			replica.closedEpoch = max(replica.closedEpoch, closure.epoch)
		}
	}
}
