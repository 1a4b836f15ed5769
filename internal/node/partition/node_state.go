package partition

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node/logcomparison"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

// nodeState is the partition's copy of the facts that hold for the whole node. After Start, only the methods in
// this file change it. SetPeer and SetDiskUsage do the same for the peers and the free space.
type nodeState struct {
	// identity is durable. Its state ID selects the commit rule of every shard.
	identity raftlog.Identity
	// topology is nil until the controller has sent one.
	topology  *topology.Topology
	settings  topology.Settings
	tokenGate recoverytoken.Gate
	// isServing is set while the node takes part in Raft.
	isServing bool
	// servingDeadline is the argument of SetServingDeadline.
	servingDeadline env.Instant
	// isStopping is set while the node hands its roles over before a planned stop.
	isStopping bool
	// isStallAnnounced is set while the node tells its peers that its disk is stalled.
	isStallAnnounced bool
	// isSlow is set while the node is much slower than the others of its site. It last changed at slownessChangedAt.
	isSlow            bool
	slownessChangedAt env.Instant
	// timeoutExtension is added to timing.DiskTimeout while the node is starved of CPU or its site's disks are slow.
	timeoutExtension time.Duration
	disk             logcomparison.DiskVerification
}

func (s *nodeState) isInSync() bool { return s.identity.StateID.GetMode() == base.ModeSync }

// isInSecondarySite is also true without a topology, because only a node of that site then serves snapshots.
func (p *Partition) isInSecondarySite() bool {
	return p.topology == nil || p.options.Self.Site != p.topology.PrimarySite
}

// SetIdentity replaces the identity with one that has become durable.
func (p *Partition) SetIdentity(identity raftlog.Identity) {
	previous := p.identity
	if identity.Generation == previous.Generation && identity.StateID < previous.StateID {
		invariants.Failf("stateID=%d is below the active stateID=%d", identity.StateID, previous.StateID)
	}
	p.identity = identity
	p.gate.SetState(identity.Generation, identity.StateID)
	if identity.Generation != previous.Generation {
		p.tokenGate.SetGeneration(identity.Generation, p.now)
		p.resetSnapshots()
	}
	if previous.Generation != 0 && identity.Generation != previous.Generation {
		p.gate.ReleaseBarrier(identity.StateID) // No sync state of the new generation precedes its first state.
	}
	if identity.StateID != previous.StateID {
		p.activateState()
	}
}

// activateState applies a new state ID. All shards read the same value, so only those that wait for a commit need
// to be woken; sync-recover also needs a marker from every leader.
func (p *Partition) activateState() {
	p.gate.BeginState(p.now)
	p.recoveredShards = nil
	p.advanceCountdowns(countdownTickCount)
	for _, r := range p.serial.watched {
		if r.leadership != nil {
			r.group.RefreshCommit()
			r.markDirty()
		}
	}
	p.applyOldestWrites()
	p.invalidatePlans()
}

// SetTopology replaces the nodes and layouts. current must not be modified afterwards.
func (p *Partition) SetTopology(current *topology.Topology) {
	p.topology, p.thirdVoterHosts = current, nil
	p.tokenGate.SetTopology(current)
	p.store.RaiseVersion(current.ClusterVersion)
	for _, remote := range p.peers {
		p.updatePeerSite(remote)
	}
	for r := range p.iterateReplicas {
		r.invalidateNeighbors()
	}
	p.invalidatePlans()
}

// SetSettings replaces the cluster's settings.
func (p *Partition) SetSettings(settings topology.Settings) { p.settings = settings }

// SetServing starts or stops the part in Raft. Stopping ends every leadership, and fails its requests.
func (p *Partition) SetServing(isServing bool) {
	p.isServing = isServing
	p.gate.SetServing(isServing)
	p.epochs.StopRounds()
	if !isServing {
		p.snapshots.FailCreations()
		p.gate.ReleaseResponses()
	}
	for r := range p.iterateReplicas {
		if !isServing {
			r.group.StepDown()
			r.endLeadership(command.CodeNotServing)
		}
		r.markDirty()
	}
	if !isServing {
		p.transactions.exchange.DropMessages()
	}
	invariants.Assert(isServing || p.leaderCount == 0, "a partition that stopped serving still leads a shard")
}

// BeginHandover hands the leaderships and votes to the peers. See CountVotingDuties.
func (p *Partition) BeginHandover() {
	p.isStopping = true
	p.invalidatePlans()
}

// SetStallAnnounced says whether the node reports a stalled disk. Leaders that have a successor then step down.
func (p *Partition) SetStallAnnounced(isAnnounced bool) {
	p.isStallAnnounced = isAnnounced
	p.invalidatePlans()
}

// SetSlow says whether the node is much slower than the others of its site. Its leaders then hand over within the site.
func (p *Partition) SetSlow(isSlow bool) {
	p.isSlow, p.slownessChangedAt = isSlow, p.now
	if isSlow {
		p.load.BeginHandover(p.now)
	}
	p.invalidatePlans()
}

// SetTimeoutExtension sets the time that is added to timing.DiskTimeout.
func (p *Partition) SetTimeoutExtension(extension time.Duration) { p.timeoutExtension = extension }

// SetDiskVerification replaces the knowledge about whether the disk is current.
func (p *Partition) SetDiskVerification(verification logcomparison.DiskVerification) {
	invariants.Assert(verification.IsVerified || !p.disk.IsVerified, "a verified disk became unverified")
	if !slices.Equal(verification.SurveyedNodes, p.disk.SurveyedNodes) || !slices.Equal(verification.RebuildingNodes, p.disk.RebuildingNodes) {
		p.invalidatePlans() // They are inputs of mayBeRetired.
	}
	p.disk = verification
}
