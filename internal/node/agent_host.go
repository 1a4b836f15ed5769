package node

import (
	"fmt"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/node/partition"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// agentHost implements agent.Host. It passes each of the controller's decisions to the component that it concerns.
type agentHost struct {
	node      *Node
	log       *partition.Log
	partition *partition.Partition
}

func (h *agentHost) GetIdentity() agent.Identity            { return h.node.describeIdentity() }
func (h *agentHost) MakeHeader(kind wire.Kind) wire.Header  { return h.node.makeHeader(kind) }
func (h *agentHost) IsRolledBack(witness base.Witness) bool { return h.node.isRolledBack(witness) }
func (h *agentHost) MakeDiskReport() *controlpb.DiskReport  { return h.node.makeDiskReport() }
func (h *agentHost) Admit(admission agent.Admission)        { h.node.admit(admission) }
func (h *agentHost) Retire()                                { h.node.handleRemoval() }
func (h *agentHost) AdoptStateID(id base.StateID)           { h.node.adoptStateID(id) }
func (h *agentHost) SetSettings(settings topology.Settings) {
	h.node.setSettings(settings)
	h.node.store.SetFeedEnabled(settings.FeedRetention != 0)
}

func (h *agentHost) CollectReport() agent.ShardReport  { return h.node.CollectReport() }
func (h *agentHost) RaiseVersion(next version.Version) { h.log.RaiseVersion(next) }
func (h *agentHost) GetAlarms() *alarm.Set             { return &h.node.alarms }

func (h *agentHost) SetTopology(current *topology.Topology, _ []base.ShardID) {
	h.node.setTopology(current)
}

func (h *agentHost) ReceiveDiskDirective(directive *controlpb.DiskDirective) {
	h.node.receiveDiskDirective(directive)
}

func (h *agentHost) Rebuild(reason string) {
	cause := ErrRebuildRequired
	if h.node.verification.rollback != nil {
		cause = ErrRolledBack
	}
	h.node.environment.Stop(fmt.Errorf("%w: %s", cause, reason))
}

func (h *agentHost) HandleRollback(witness base.Witness) {
	h.node.handleRollback("the controller", witness)
}

func (h *agentHost) SetServingDeadline(deadline env.Instant) {
	h.partition.SetServingDeadline(deadline)
}

func (h *agentHost) DescribeStoredState() agent.StoredState {
	state := h.node.recovery.DescribeStoredState(h.node.identity.Generation)
	state.PeerWitnesses = h.node.peers.listWitnesses(func(*peer) bool { return true })
	return state
}

func (h *agentHost) LoadRecord(key string) []byte { return h.log.LoadRecord(key) }

func (h *agentHost) SaveRecord(key string, value []byte, done func()) {
	h.log.SaveRecord(key, value, done)
}

func (h *agentHost) SetLease(stateID base.StateID, expiresAt env.Instant, consentedSyncID base.StateID) {
	h.partition.SetLease(stateID, expiresAt, consentedSyncID)
}

func (h *agentHost) SetBarrierPhase(stateID base.StateID, phase mode.BarrierPhase) bool {
	return h.partition.GetResponseGate().SetBarrierPhase(stateID, phase)
}

func (h *agentHost) SetCatchUpBudget(rate, protectedRate int64) {
	h.partition.SetCatchUpBudget(rate, protectedRate)
}

func (h *agentHost) SetSecondaryEpoch(epoch base.Epoch) {
	h.partition.GetHistoryRetention().SetSecondaryEpoch(epoch)
}

func (h *agentHost) ConfirmFloor(stateID base.StateID, epoch base.Epoch) {
	h.partition.GetResponseGate().ConfirmFloor(stateID, epoch)
}

func (h *agentHost) RaiseFeedFloor(epoch base.Epoch) {
	h.partition.GetResponseGate().RaiseFeedFloor(epoch)
}

func (h *agentHost) StoreFloor(proposed base.Snapshot, done func()) {
	h.partition.GetEpochMachine().StoreFloor(proposed, done)
}

func (h *agentHost) ListShardConditions() []*controlpb.ConditionGroup {
	return h.partition.ListShardConditions()
}

func (n *Node) setTopology(current *topology.Topology) {
	for _, node := range current.Nodes {
		n.environment.SetPeer(node)
	}
	n.topology = current
	n.published.topology.Store(current)
	n.log.RaiseVersion(current.ClusterVersion)
	n.recovery.NoteTopology(current)
	n.partition.SetTopology(current)
	n.peers.setTopology(n.now, current)
}

func (n *Node) setSettings(settings topology.Settings) {
	n.settings = settings
	n.published.settings.Store(&settings)
	n.partition.SetSettings(settings)
}
