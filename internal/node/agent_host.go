package node

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/protocol/membership"
)

// agentHost is the Node as an agent.Host.
type agentHost Node

func (h *agentHost) GetIdentity() agent.Identity {
	return agent.Identity{
		Node:        h.options.Self.ID,
		DiskID:      h.identity.DiskID,
		ClusterID:   h.identity.ClusterID,
		Generation:  h.identity.Generation,
		Store:       h.identity.Store,
		StateID:     h.identity.StateID,
		Incarnation: (*Node)(h).getIncarnation(),
		Sequence:    h.log.durableSequence,
		Fenced:      h.savedIdentity.Fenced,
	}
}

func (h *agentHost) MakeHeader(kind wire.Kind) wire.Header  { return (*Node)(h).makeHeader(kind) }
func (h *agentHost) IsRolledBack(witness base.Witness) bool { return (*Node)(h).isRolledBack(witness) }
func (h *agentHost) Admit(admission agent.Admission)        { (*Node)(h).admit(admission) }
func (h *agentHost) AdoptStateID(id base.StateID)           { (*Node)(h).adoptStateID(id) }
func (h *agentHost) SetSettings(settings topology.Settings) { (*Node)(h).setSettings(settings) }
func (h *agentHost) SetCatchUpBudget(bytesPerSecond int64)  { h.catchUp.SetBudget(bytesPerSecond) }
func (h *agentHost) LoadRecord(key string) []byte           { return h.records[key] }
func (h *agentHost) CollectReport() agent.ShardReport       { return (*Node)(h).CollectReport() }

func (h *agentHost) SaveRecord(key string, value []byte, done func()) {
	(*Node)(h).saveRecord(key, value, done)
}

func (h *agentHost) GetAlarms() *alarm.Set { return &h.alarms }

func (h *agentHost) Retire() { (*Node)(h).Retire() }

func (h *agentHost) Rebuild(reason string) {
	h.environment.Stop(fmt.Errorf("%w: %s", ErrRebuildRequired, reason))
}

func (h *agentHost) SetTopology(t *topology.Topology, _ []base.ShardID) {
	for _, node := range t.Nodes {
		h.environment.SetPeer(node)
	}
	h.topology = t
	h.log.raiseVersion(t.ClusterVersion)
	h.published.topology.Store(t)
	(*Node)(h).refreshPeers()
	(*Node)(h).invalidatePlans()
}

func (n *Node) setSettings(settings topology.Settings) {
	n.settings = settings
	n.published.settings.Store(&settings)
}

// CollectReport summarizes the node's shards, peers and traffic.
func (n *Node) CollectReport() agent.ShardReport {
	catchUp := n.catchUp.GetReport()
	report := agent.ShardReport{
		ReplicaCount:             n.replicaCount,
		LeaderCount:              n.leaderCount,
		ServingCount:             n.statusCounts[statusServing],
		BlockedCount:             n.statusCounts[statusBlocked],
		LaggingCount:             n.statusCounts[statusLagging],
		UnsettledCount:           n.statusCounts[statusUnsettled],
		RecoveredStateID:         n.identity.StateID,
		RecoveredShards:          slices.Clip(n.recoveredShards),
		DiskStalled:              n.isDiskStalled(),
		WriteCount:               n.statistics.writeCount,
		SyncWriteCount:           n.statistics.syncWriteCount,
		SingleSiteWriteCount:     n.statistics.singleSiteWriteCount,
		ReadCount:                n.statistics.readCount,
		CrossSiteForegroundBytes: n.statistics.crossSiteSize,
		WriteLatencies:           n.statistics.lastLatencies,
		UnprotectedCount:         n.statusCounts[statusUnprotected],
		UnconfirmedCount:         n.statusCounts[statusUnconfirmed],
		ConditionsVersion:        n.statistics.statusVersion,
		ArchiveSize:              n.archiveSize,
		CatchUp:                  agent.CatchUpReport{ShardCount: catchUp.ShardCount, RemainingBytes: catchUp.RemainingBytes, ReceivedBytes: catchUp.ReceivedBytes},
	}
	report.Lagging, report.LagEntryCount = n.measureLag()
	for _, p := range n.peers {
		if p.isNeighbor {
			report.Peers = append(report.Peers, agent.PeerReport{
				Node: p.id, Live: p.health.Has(membership.Reachable), RoundTrip: p.roundTrip, SyncLatency: p.syncLatency,
			})
		}
	}
	return report
}
