package node

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/protocol/drift"
)

// recoveryHost is the Node as a failover.Host.
type recoveryHost Node

// openRecovery loads the recovery records. A promoted node keeps offering its promotion to the controllers,
// which may not have heard of it before the restart.
func (n *Node) openRecovery() (err error) {
	if n.recovery, err = failover.NewParticipant((*recoveryHost)(n)); err != nil {
		return fmt.Errorf("%w: %w", ErrRebuildRequired, err)
	}
	promotion, err := n.recovery.FindPromotion(n.identity.Generation)
	if promotion != nil {
		n.agent.SetPromotion(promotion)
	}
	return err
}

// SubmitRecovery starts one step of a forced recovery. It needs neither admission nor a controller.
func (n *Node) SubmitRecovery(request *failoverpb.Request, done func(failover.Reply)) {
	n.now = n.environment.GetInstant()
	n.recovery.SubmitRequest(request, done)
}

func (h *recoveryHost) LoadRecord(key string) []byte { return h.records[key] }

func (h *recoveryHost) SaveRecord(key string, value []byte, done func()) {
	(*Node)(h).saveRecord(key, value, done)
}

func (h *recoveryHost) DescribeNode() *failoverpb.NodeState {
	state := &failoverpb.NodeState{
		Name: h.options.Self.Name, ClusterName: h.options.ClusterName,
		ClusterId: uint64(h.identity.ClusterID), Generation: uint32(h.identity.Generation), Store: uint32(h.identity.Store),
		ActiveStateId: uint64(h.identity.StateID), PreparedStateId: uint64(h.agent.GetPreparedID()),
		Admitted: h.isAdmitted, DiskCurrent: (*Node)(h).IsDiskVerified(), Fenced: h.savedIdentity.Fenced,
	}
	if lease := h.agent.GetLease(); lease.StateID != 0 {
		state.Lease = &failoverpb.Lease{
			StateId: uint64(lease.StateID), RequestedAt: timestamppb.New(lease.RequestedAt), Deadline: timestamppb.New(lease.Deadline),
			RemainingNs: int64(lease.Remaining), GrantorOffsetNs: int64(lease.GrantorOffset),
		}
	}
	evidence := h.agent.GetControllerEvidence()
	state.ControllerStateId = uint64(evidence.StateID)
	if evidence.RollbackWitness != nil {
		state.Witnesses = append(state.Witnesses, evidence.RollbackWitness)
	}
	if cluster, shardCount, siteNodes := h.agent.GetMembership(); cluster != nil {
		state.Membership = failoverpb.EncodeMembership(cluster, shardCount, h.agent.GetSettings())
		if drift.IsRelocated(&h.options.Self, cluster) {
			state.Relocation = controlpb.EncodeSpec(&h.options.Self)
		}
		state.SiteSet = &controlpb.NodeSet{Version: h.agent.GetSecondarySetVersion(), Nodes: controlpb.ConvertIDs[uint32](siteNodes)}
	}
	for _, p := range h.peers {
		if witness := p.witness; witness.Incarnation != 0 {
			state.Witnesses = append(state.Witnesses, &controlpb.Witness{
				Store: uint32(witness.Store), Incarnation: uint64(witness.Incarnation), Sequence: uint64(witness.Sequence),
			})
		}
	}
	return state
}

func (h *recoveryHost) IsRolledBack(witness base.Witness) bool {
	return h.verification.rollback != nil || witness.Store == h.identity.Store && (*Node)(h).isRolledBack(witness)
}

func (h *recoveryHost) Fence(done func()) {
	n := (*Node)(h)
	n.logger.Warn("fenced by an operator", "generation", n.identity.Generation, "state_id", n.identity.StateID)
	n.fence(func() {
		n.afterInstalls(func() {
			// The commit indexes are saved, so that a restart does not change the verdict.
			for r := range n.iterateReplicas {
				r.SaveHardState(r.group.GetHardState())
			}
			n.afterSync(done)
		})
	})
}

// afterInstalls calls done once no replica is installing a snapshot. That step needs only the local disk.
func (n *Node) afterInstalls(done func()) {
	if !slices.ContainsFunc(n.replicas, func(r *replica) bool { return r != nil && !r.isRemoved && r.isInstalling }) {
		done()
		return
	}
	n.afterAllApplyQueues(func() { n.flushStore(func() { n.afterInstalls(done) }) })
}

func (h *recoveryHost) ListLogs() []failover.ReplicaLog {
	var logs []failover.ReplicaLog
	for r := range (*Node)(h).iterateReplicas {
		if log, hasState := failover.DescribeLog(r.shard, &r.group); hasState {
			logs = append(logs, log)
		}
	}
	return logs
}

func (h *recoveryHost) ForceShards(choices []*failover.Choice, done func(error)) {
	n := (*Node)(h)
	n.afterInstalls(func() {
		err := n.forceReplicas(choices, n.topology)
		n.afterSync(func() { done(err) })
	})
}

// forceReplicas forces the chosen replicas of this store.
func (n *Node) forceReplicas(choices []*failover.Choice, cluster *topology.Topology) error {
	for shard, choice := range choices {
		if choice == nil || choice.Log.ID.GetStore() != n.identity.Store {
			continue
		}
		r := n.findReplica(base.ShardID(shard))
		if r == nil {
			return fmt.Errorf("shard=%d: the chosen replica=%s is absent", shard, choice.Log.ID)
		}
		n.catchUp.Cancel(r.shard)
		if err := choice.ForceGroup(&r.group, cluster); err != nil {
			return err
		}
		r.updateLeadership()
		r.markDirty()
	}
	return nil
}

func (h *recoveryHost) StartGeneration(promotion *agent.Promotion, choices []*failover.Choice, done func(error)) {
	n := (*Node)(h)
	if err := n.forceReplicas(choices, promotion.Topology); err != nil {
		done(err)
		return
	}
	for r := range n.iterateReplicas {
		n.catchUp.Cancel(r.shard)
		// With such a replica, the partner could form a majority of an old configuration.
		if choice := choices[r.shard]; choice == nil || !choice.IsVoter(r.group.GetID()) {
			n.removeReplica(r)
		}
	}
	// The plan has adopted each disk as it is, so a witness of the old generation must not start a rebuild.
	for _, p := range n.peers {
		p.witness.Sequence = 0
	}
	saved := &n.savedIdentity
	saved.Generation, saved.StateID, saved.Fenced = promotion.Topology.Generation, promotion.StateID, false
	n.saveIdentity(func() {
		n.logger.Warn("entered a new generation by promotion", "generation", saved.Generation, "state_id", saved.StateID)
		saved.Fenced, n.isAdmitted = false, true
		n.adoptPromotedDisk()
		n.recovery.AmendForClientState(saved.Generation-1, n.environment.GetWallTime())
		n.agent.SetPromotion(promotion)
		n.updateServing()
		done(nil)
	})
	saved.Fenced = true // Frames of the old generation match the identity until the new one is durable.
}
