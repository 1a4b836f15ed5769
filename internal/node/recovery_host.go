package node

import (
	"fmt"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/participant"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/node/partition"
	"github.com/puvela/twinkv/internal/protocol/drift"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// recoveryHost implements participant.Host. The node has the fence and the generation, and the partition the replicas.
type recoveryHost struct {
	node      *Node
	log       *partition.Log
	partition *partition.Partition
	peers     *peerTable
}

// openRecovery loads the recovery records. A promoted node keeps offering its promotion to the controllers,
// which may not have heard of it before the restart.
func (n *Node) openRecovery() (err error) {
	host := &recoveryHost{node: n, log: n.log, partition: n.partition, peers: n.peers}
	n.recovery, err = participant.New(host)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRebuildRequired, err)
	}
	promotion, err := n.recovery.FindPromotion(n.identity.Generation)
	if promotion != nil {
		n.agent.SetPromotion(promotion)
	}
	return err
}

// SubmitRecovery starts one step of a forced recovery. It needs neither admission nor a controller.
func (n *Node) SubmitRecovery(request *failoverpb.Request, done func(failoverpb.Reply)) {
	n.readClock()
	if request.GetForwardRecord() != nil {
		n.recovery.ForwardRecord(request, n.agent, done)
		return
	}
	n.recovery.SubmitRequest(request, done)
}

func (h *recoveryHost) LoadRecord(key string) []byte { return h.log.LoadRecord(key) }

func (h *recoveryHost) RaiseVersion(next version.Version) { h.log.RaiseVersion(next) }

func (h *recoveryHost) SaveRecord(key string, value []byte, done func()) {
	h.log.SaveRecord(key, value, done)
}

func (h *recoveryHost) DescribeNode() *failoverpb.NodeState {
	n := h.node
	state := &failoverpb.NodeState{
		Name: n.options.Self.Name, ClusterName: n.options.ClusterName,
		ClusterId: uint64(n.identity.ClusterID), Generation: uint32(n.identity.Generation), Store: uint32(n.identity.Store),
		ActiveStateId: uint64(n.identity.StateID), PreparedStateId: uint64(n.agent.GetPreparedID()),
		Admitted: n.isAdmitted, DiskCurrent: n.IsDiskVerified(), Fenced: n.savedIdentity.Fenced,
		ControlledLocally: n.agent.IsControlledLocally(), RemoteStateId: uint64(n.remoteStateID),
		ConsentedSyncId: uint64(n.agent.GetConsentedSyncID()), CompleteBarrierId: uint64(n.agent.GetCompleteBarrierID()),
		MaxClusterVersion: uint32(n.options.Versions.Max), AdmittedStores: n.agent.ListAdmittedStores(),
		Uninterrupted: n.isUninterrupted(), LocationId: n.verification.locationID, LacksControllerLeader: !n.agent.HasControllerLeader(),
	}
	if !state.Uninterrupted {
		state.StoppedUnixNs, state.RestartedUnixNs = n.verification.watermark.GetRunningUnixNs(), n.verification.startedAt.UnixNano()
	}
	state.CopyVersion, state.MinQuorumSizes = n.agent.GetMinQuorumSizes()
	if lease := n.agent.GetLease(); lease.StateID != 0 {
		state.Lease = &failoverpb.Lease{
			StateId:     uint64(lease.StateID),
			RequestedAt: timestamppb.New(lease.RequestedAt), Deadline: timestamppb.New(lease.Deadline),
			RemainingNs: int64(lease.Remaining), GrantorOffsetNs: int64(lease.GrantorOffset),
		}
	}
	evidence := n.agent.GetControllerEvidence()
	state.ControllerStateId, state.InLaterPrimarySite = uint64(evidence.StateID), n.agent.IsInLaterPrimarySite()
	if evidence.RollbackWitness != nil {
		state.Witnesses = append(state.Witnesses, evidence.RollbackWitness)
	}
	if cluster, shardCount, _ := n.agent.GetMembership(); cluster != nil {
		state.Membership = failoverpb.EncodeMembership(cluster, shardCount, n.agent.GetSettings())
		state.Membership.SettingsVersion = n.agent.GetSettingsVersion()
		if drift.IsRelocated(&n.options.Self, cluster) {
			state.Relocation = controlpb.EncodeSpec(&n.options.Self)
		}
		state.SiteSet, state.OtherSitePromotable = n.agent.GetSiteSet(), n.agent.IsOtherSitePromotable()
	}
	state.Witnesses = append(state.Witnesses, h.peers.listWitnesses(func(*peer) bool { return true })...)
	return state
}

func (h *recoveryHost) IsRolledBack(witness base.Witness) bool {
	n := h.node
	return n.verification.rollback != nil || witness.Store == n.identity.Store && n.isRolledBack(witness)
}

func (h *recoveryHost) Fence(done func()) {
	n := h.node
	n.logger.Warn("fenced by an operator", "generation", n.identity.Generation, "state_id", n.identity.StateID)
	n.fence(func() { h.partition.MakeForcingDriver().SaveCommitIndexes(done) })
}

func (h *recoveryHost) FindHighestEpoch() base.Epoch {
	return h.partition.MakeForcingDriver().FindHighestEpoch()
}

func (h *recoveryHost) ListRemovedShards() []base.ShardID {
	return h.partition.MakeForcingDriver().ListRemovedShards()
}

func (h *recoveryHost) DescribeUnerasedReplicas() *failoverpb.UnerasedReplicas {
	if h.node.verification.isNewDisk {
		return nil
	}
	return h.partition.MakeForcingDriver().DescribeUnerasedReplicas()
}

func (h *recoveryHost) ListLogs() []lineage.ReplicaLog {
	return h.partition.MakeForcingDriver().ListLogs()
}

func (h *recoveryHost) ReadLogStarts(done func([]*failoverpb.LogStart)) {
	h.partition.MakeForcingDriver().ReadLogStarts(done)
}

func (h *recoveryHost) SurveyEpochs(request *failoverpb.Survey, done func(*failoverpb.SurveyResult)) {
	h.partition.MakeForcingDriver().SurveyEpochs(request, done)
}

func (h *recoveryHost) ReadChanges(request *failoverpb.ReadChanges, done func([]*failoverpb.ChangePage, error)) {
	h.partition.GetRemovalReader().ReadChanges(request, done)
}

func (h *recoveryHost) ReadRemovedWrites(request *failoverpb.ReadRemovedWrites, done func(*failoverpb.RemovedWrites, error)) {
	h.partition.ReadRemovedWrites(request, done)
}

func (h *recoveryHost) ReapplyCommands(commands []*failoverpb.ShardCommand, done func(*failoverpb.ReapplyResult)) {
	h.partition.ReapplyCommands(commands, done)
}

func (h *recoveryHost) ForceShards(choices []*lineage.Choice, done func(error)) {
	h.partition.MakeForcingDriver().ForceShards(choices, done)
}

func (h *recoveryHost) ProvideSecondVoters(voters []lineage.SecondVoter, done func([]lineage.ReplicaLog)) {
	h.partition.ProvideSecondVoters(voters, done)
}

func (h *recoveryHost) BeginImport(shard lineage.ImportedShard) participant.ShardInstaller {
	return h.partition.BeginImport(shard)
}

func (h *recoveryHost) StartGeneration(promotion *agent.Promotion, choices []*lineage.Choice, done func(error)) {
	n := h.node
	if err := h.partition.MakeForcingDriver().ApplyPromotion(choices, promotion.Topology); err != nil {
		done(err)
		return
	}
	h.peers.resetWitnesses(promotion.Topology)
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
