package epoch

import (
	"errors"
	"fmt"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// epochKey names the record that holds the epoch.
const epochKey = "epoch"

// Records is durable storage for small values. The last value with a key is valid.
type Records interface {
	// SaveRecord calls done, unless it is nil, once this and all earlier records and log entries are durable.
	SaveRecord(key string, value []byte, done func())
	LoadRecord(key string) []byte
}

// Host connects a Machine to the replicas and peers of its node.
type Host interface {
	GetWallTime() time.Time
	// GetStateID returns the active state ID. The receiver of a message activates the sender's first.
	GetStateID() base.StateID
	// ListReachableNodes returns the other storage nodes that may answer a message, in a deterministic order.
	ListReachableNodes() []base.NodeID
	// ListRelayTargets returns the unreachable nodes that may lead, in a deterministic order.
	ListRelayTargets() []base.NodeID
	IsNodeReachable(node base.NodeID) bool
	// SendMessage passes a copy of data to ReceiveMessage on another node, if that is reachable.
	SendMessage(to base.NodeID, data []byte)
	// IterateLeaders yields the replicas that lead, in shard order.
	IterateLeaders(yield func(*Replica) bool)
	// FindReplica returns nil if the node has no replica of shard, or if that may have forgotten a term.
	FindReplica(shard base.ShardID) *Replica
	// GetReplicaVersion returns a positive number that has changed if, since the previous call, a replica was added or
	// removed or has changed its term, role or configuration, the layouts have changed, or FindReplica or the argument of
	// UpdateProgress no longer returns a replica.
	GetReplicaVersion() uint64
	// HasUnfinishedChange reports whether the log of a leader may end within a change of several entries or shards.
	HasUnfinishedChange() bool
	// HasTransactions reports whether FindUnfinishedEpoch may be below base.MaxEpoch for a replica, if no replica version has
	// changed since the last such call for all of them.
	HasTransactions() bool
	// SaveCommitIndexes logs, before any later record, the commit indexes that cover the applied entries.
	SaveCommitIndexes()
	// FindUnfinishedEpoch returns a lower bound of the epochs of the prepares in the log of replica that have no applied outcome.
	FindUnfinishedEpoch(replica *Replica) base.Epoch
	// ReleaseResponses sends the responses that were held because of Machine.MustHold.
	ReleaseResponses()
	// PublishSnapshot reports the result of the round that this node coordinated with roundNumber.
	PublishSnapshot(snapshot base.Snapshot, roundNumber uint64, leaders []base.NodeID)
}

// Machine is one node's part in the protocol. It is not safe for concurrent use.
type Machine struct {
	host        Host
	records     Records
	self        base.NodeID
	incarnation base.IncarnationID
	// now is the clock reading of the latest input.
	now env.Instant

	// epoch tags new entries. savedEpoch has been passed to records, and durableEpoch is durable.
	epoch, savedEpoch, durableEpoch base.Epoch
	// savedCatalogEpoch and durableCatalogEpoch were the catalog's newest at the saves of savedEpoch and durableEpoch.
	savedCatalogEpoch, durableCatalogEpoch base.Epoch

	catalog     Catalog
	lineage     Lineage
	coordinator coordinator
	leader      leaderState
	member      memberState
	progress    progressState
	// fetchAt is the earliest time for the next kindFetch, unless an answer arrives first.
	fetchAt       env.Instant
	ancestryFetch ancestryFetch
	// relays has, for each origin, the node that last relayed a message from it.
	relays map[base.NodeID]base.NodeID

	// loopback holds the messages from this node to itself.
	loopback []message
	buffer   []byte
}

// Open restores a Machine from records. SetIdentity must precede every other call.
func Open(host Host, records Records, self base.NodeID) (*Machine, error) {
	m := &Machine{host: host, records: records, self: self, relays: map[base.NodeID]base.NodeID{}}
	m.leader.knownLists, m.member.lists = map[base.NodeID]uint64{}, map[base.NodeID]*receivedClaims{}
	reader := codec.MakeReader(records.LoadRecord(epochKey))
	if reader.GetRemaining() > 0 {
		m.epoch = base.ReadEpoch(&reader)
		m.savedEpoch, m.durableEpoch = m.epoch, m.epoch
	}
	if err := errors.Join(reader.Finish(), m.catalog.loadChunks(records), m.lineage.loadLists(&m.catalog, records), m.loadProgress()); err != nil {
		return nil, fmt.Errorf("decode the snapshot records: %w", err)
	}
	m.RaiseEpoch(m.catalog.GetNewest().Epoch)
	return m, nil
}

// SetIdentity forgets the snapshots of other generations, whose epochs the new one may use again.
func (m *Machine) SetIdentity(cluster base.ClusterID, generation base.Generation, incarnation base.IncarnationID) {
	m.incarnation = incarnation
	if m.catalog.cluster != cluster || m.catalog.generation != generation {
		m.catalog.replaceWith(Catalog{cluster: cluster, generation: generation, firstChunk: m.catalog.getNextChunk()})
		m.savedCatalogEpoch, m.durableCatalogEpoch, m.member.unsynced = 0, 0, nil
		m.StopRounds()
	}
}

// StopRounds abandons the rounds in progress.
func (m *Machine) StopRounds() {
	m.endHold()
	m.coordinator.phase, m.loopback = phaseIdle, nil
	m.leader.round, m.leader.closing, m.leader.closurePass = nil, nil, nil
}

// GetEpoch returns the epoch that the Host must pass to raft.Group.RaiseEpoch before each message.
func (m *Machine) GetEpoch() base.Epoch { return m.epoch }

// MakeReplica returns the state of a new replica, whose group then tags its entries with at least the node's epoch.
func (m *Machine) MakeReplica(shard base.ShardID, group *raft.Group) Replica {
	group.FollowEpoch(&m.epoch)
	return Replica{Shard: shard, Group: group}
}

// RaiseEpoch must be called with the epoch of each group that becomes a leader. The node then refuses to begin an epoch
// that the group's log or voters have seen, whose entries an earlier leader may have exposed.
func (m *Machine) RaiseEpoch(epoch base.Epoch) { m.epoch = max(m.epoch, epoch) }

// GetCatalog returns the snapshots that the node knows.
func (m *Machine) GetCatalog() *Catalog { return &m.catalog }

// GetLineage returns the node's proof of the snapshots that its cluster has had.
func (m *Machine) GetLineage() *Lineage { return &m.lineage }

// ReceiveMessage processes a message from another node. It does not retain data.
func (m *Machine) ReceiveMessage(now env.Instant, from base.NodeID, data []byte) error {
	received, err := decodeMessage(data)
	if err != nil {
		return err
	}
	m.now = now
	if received.kind == kindRelayed {
		return m.receiveRelayed(from, &received)
	}
	m.handleMessage(from, &received)
	m.fetchRecords(from, received.catalogEpoch)
	return nil
}

func (m *Machine) handleMessage(from base.NodeID, received *message) {
	if m.coordinator.phase != phaseIdle && received.catalogEpoch > m.catalog.GetNewest().Epoch {
		m.abandonRound() // A new record would leave a gap in the catalog. The missing ones are being fetched.
	}
	switch received.kind {
	case kindPoll:
		m.handlePoll(from, received)
	case kindBegin:
		m.handleBegin(from, received.epoch, int64(received.id), time.Duration(received.count)*time.Microsecond)
	case kindRelease, kindAbort:
		m.handleRelease(from, received)
	case kindLeaders, kindBegun, kindReport:
		m.handleAnswer(from, received)
	case kindClaims:
		m.handleClaims(from, received)
	case kindSupport, kindClaimsUnknown:
		m.handleSupport(from, received)
		m.handleRecordSupport(from, received)
	case kindClosure:
		m.handleClosure(from, received)
	case kindFetch:
		m.sendRecords(from, received.epoch)
	case kindRecords:
		m.handleRecords(from, received)
	case kindFetchAncestry:
		m.sendAncestryPage(from, received)
	case kindAncestry:
		m.handleAncestryPage(from, received)
	case kindRelay:
		m.sendMessage(base.NodeID(received.id), message{kind: kindRelayed, id: uint64(from), data: received.data})
	}
}

// Advance must be called after every group of inputs, and no later than the instant that it returns. shardCount is that
// of the cluster if this node should coordinate, and otherwise zero.
func (m *Machine) Advance(now env.Instant, shardCount int) env.Instant {
	m.now = now
	for {
		deadline := min(m.advanceCoordinator(shardCount), m.advanceLeader())
		if len(m.loopback) == 0 {
			return deadline
		}
		next := m.loopback[0]
		m.loopback = m.loopback[1:]
		m.handleMessage(m.self, &next)
	}
}

func (m *Machine) sendMessage(to base.NodeID, sent message) {
	sent.catalogEpoch = m.catalog.GetNewest().Epoch
	if sent.kind == kindSupport {
		sent.catalogEpoch = m.durableCatalogEpoch
	}
	if to == m.self {
		m.loopback = append(m.loopback, sent)
		return
	}
	if relay, hasRelay := m.relays[to]; hasRelay && sent.kind.isRelayable() && !m.host.IsNodeReachable(to) {
		m.sendThroughRelay(relay, to, sent)
		return
	}
	m.buffer = appendMessage(m.buffer[:0], &sent)
	m.host.SendMessage(to, m.buffer)
}
