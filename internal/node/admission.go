package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// witnessTimeout is how long a node without a verified disk waits for silent peers before it serves. Safety does
// not depend on it: each replica waits for its own voters. It spares the shards an election for a skipped term.
const witnessTimeout = time.Second

// admissionState tracks the steps from opening the disk to serving.
type admissionState struct {
	// openedAt is the first tick. That follows the replay of the log, during which the node hears no peer.
	openedAt    env.Instant
	isAdmitting bool
	isAdmitted  bool
	isServing   bool
	// isStopping is set while the node hands its roles over before a planned stop.
	isStopping bool
	isRetired  bool
}

func (n *Node) admit(admission agent.Admission) {
	saved := &n.savedIdentity
	if n.isAdmitting || n.isAdmitted || saved.Fenced {
		n.adoptStateID(admission.StateID)
		return
	}
	if saved.ClusterID != 0 && (saved.ClusterID != admission.ClusterID || saved.Generation != admission.Generation || saved.Store != admission.Store) {
		n.environment.Stop(fmt.Errorf("the controller admitted cluster=%x generation=%d store=%s, but the data directory has cluster=%x generation=%d store=%s",
			admission.ClusterID, admission.Generation, admission.Store, saved.ClusterID, saved.Generation, saved.Store))
		return
	}
	if n.stopOnError(n.verification.rollback) {
		return
	}
	n.isAdmitting = true
	n.recovery.NoteAdmission(admission)
	finish := func() {
		saved.ClusterID, saved.Generation, saved.Store = admission.ClusterID, admission.Generation, admission.Store
		saved.StateID, saved.IsBootstrapped = max(saved.StateID, admission.StateID), true
		n.saveIdentity(func() {
			n.isAdmitting, n.isAdmitted = false, true
			n.refreshPeers()
			n.updateServing()
		})
	}
	if admission.Bootstrap && !saved.IsBootstrapped {
		n.bootstrapReplicas(admission.BootstrapLayouts, finish)
	} else {
		finish()
	}
}

// bootstrapReplicas creates the initial replicas: first their applied state, then their log records.
func (n *Node) bootstrapReplicas(layouts []topology.Layout, done func()) {
	type initialReplica struct {
		shard base.ShardID
		id    base.ReplicaID
		meta  raft.SnapshotMeta
	}
	var initial []initialReplica
	configs := map[topology.Layout]*raft.Config{}
	for shard, layout := range layouts {
		if !slices.Contains(layout[:], n.options.Self.ID) {
			continue
		}
		if configs[layout] == nil {
			configs[layout] = makeInitialConfig(n.topology, layout)
		}
		meta := raft.SnapshotMeta{EntryID: raft.EntryID{Index: 1, Term: 1}, Config: configs[layout]}
		initial = append(initial, initialReplica{base.ShardID(shard), meta.Config.FindNode(n.options.Self.ID).ID, meta})
	}
	n.submitStorageTask(env.QueueFlush, func() error {
		batch := n.store.NewBatch()
		for _, replica := range initial {
			if err := batch.CreateShard(replica.shard, replica.meta); err != nil {
				return err
			}
		}
		if err := batch.Commit(); err != nil {
			return err
		}
		return n.store.Flush()
	}, func() {
		for _, replica := range initial {
			r := n.addReplica(replica.shard, replica.id, raft.InitialState{Applied: replica.meta})
			r.SaveHardState(r.group.GetHardState())
			batch := n.log.getBatch()
			batch.payload = appendFlushedRecord(batch.payload, r.shard, replica.meta.Index)
		}
		done()
	})
}

func makeInitialConfig(t *topology.Topology, layout topology.Layout) *raft.Config {
	config := &raft.Config{NextSerial: topology.SlotCount + 1}
	for slot, id := range layout {
		if id != 0 {
			config.Members = append(config.Members, raft.Member{
				ID:    base.MakeReplicaID(base.MakeStoreID(id, 1), uint32(slot+1)),
				Site:  t.FindNode(id).Site,
				Voter: slot != topology.SlotLearner,
			})
		}
	}
	return config
}

// updateServing starts or stops the node's part in Raft.
func (n *Node) updateServing() {
	isUnchecked := func(p *peer) bool { return p.isNeighbor && p.echoedAt == 0 }
	n.openedAt = cmp.Or(n.openedAt, n.now)
	isChecked := n.IsDiskVerified() || n.now.Sub(n.openedAt) > witnessTimeout || !slices.ContainsFunc(n.peers, isUnchecked)
	isServing := n.isAdmitted && !n.savedIdentity.Fenced && !n.isRetired && (n.isServing || isChecked)
	if isServing == n.isServing {
		return
	}
	n.isServing = isServing
	n.published.isServing.Store(isServing)
	n.logger.Info("changed the serving state", "serving", isServing, "store", n.identity.Store.String())
	for r := range n.iterateReplicas {
		if !isServing {
			r.group.StepDown()
			r.endLeadership(command.CodeNotServing)
		}
		r.markDirty()
	}
	n.sendHeartbeats()
}

// fence ends the node's part in its generation at once, and calls done, if it is not nil, when that is durable.
func (n *Node) fence(done func()) {
	if !n.savedIdentity.Fenced || done != nil {
		n.savedIdentity.Fenced = true
		n.updateServing()
		n.saveIdentity(done)
	}
}

// BeginShutdown hands the node's leaderships and secondary votes to its peers. See HasVotingDuties.
func (n *Node) BeginShutdown() {
	n.isStopping = true
	n.invalidatePlans()
	n.sendHeartbeats()
}

// HasVotingDuties reports whether stopping now would stall a shard: the node leads it, or is its only
// voter in the secondary site.
func (n *Node) HasVotingDuties() bool {
	for r := range n.iterateReplicas {
		isSecondary := n.topology != nil && n.topology.PrimarySite != n.options.Self.Site
		if n.isServing && (r.leadership != nil || isSecondary && r.group.CanCampaign()) {
			return true
		}
	}
	return false
}

// Retire stops serving for good and tells the peers, so that they need not wait for a timeout.
func (n *Node) Retire() {
	n.isRetired = true
	n.updateServing()
}
