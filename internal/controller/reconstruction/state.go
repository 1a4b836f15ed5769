package reconstruction

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// versionGap exceeds the number of topology versions, settings versions or admissions that only a silent node can know.
const versionGap = 1 << 20

// BuildState returns the first state of the new group. Its last audit event, whose actor is actor, describes the recovery.
func (s *Sources) BuildState(actor string, now time.Time) (*controlpb.ClusterState, error) {
	if err := s.checkAnswers(); err != nil {
		return nil, err
	}
	current, next := s.Topology, proto.CloneOf(s.controlCopy)
	recoveryNumber := next.GetRecoveryNumber() + 1
	next.CopyVersion = uint64(recoveryNumber) << 32
	next.ClusterId, next.SiteNames, next.ClusterVersion = uint64(current.ClusterID), current.SiteNames[:], uint32(current.ClusterVersion)
	next.StateIdGaps, next.Layouts = controlpb.EncodeStateIDGaps(current.StateIDGaps), controlpb.PackLayouts(current.Layouts)
	next.TopologyVersion = current.Version + versionGap
	next.Settings, next.SettingsVersion = s.settings.Settings, s.settings.SettingsVersion+versionGap
	next.Mode, next.Promotion, next.Nodes = s.buildMode(), s.buildPromotion(), nil
	for index := range current.Nodes {
		next.Nodes = append(next.Nodes, s.buildRecord(&current.Nodes[index], recoveryNumber))
	}
	next.BootstrapLayouts, next.FormerLayouts = s.survivor.GetBootstrapLayouts(), s.survivor.GetFormerLayouts()
	next.PromotionPlan = s.survivor.GetPromotionPlan() // Otherwise a promoted node sends it again.
	next.Audit = append(slices.Clip(s.survivor.GetAudit()), &twinkvv1.AuditEvent{
		Time: timestamppb.New(now), Kind: controlpb.EventOperator, Action: twinkvv1.AuditAction_AUDIT_ACTION_OTHER, Generation: next.Generation,
		StateId: next.Mode.ActiveId, Mode: base.StateID(next.Mode.ActiveId).GetMode().String(), Actor: actor, Detail: s.describeRecovery(),
	})
	return proto.CloneOf(next), nil // The group modifies it, and a survivor may be this process.
}

func (s *Sources) describeRecovery() string {
	detail := "recovered the controllers from a surviving one and the storage nodes"
	if s.survivor == nil {
		detail = "recovered the controllers from the storage nodes, without the earlier history"
	}
	if s.isVersionRaised {
		detail += fmt.Sprintf(", and raised the cluster version to %d", MinVersion)
	}
	if names := s.ListSilentNodes(); len(names) > 0 {
		detail += fmt.Sprintf("; %s did not answer, so check the last changes of the settings and the nodes", strings.Join(names, ", "))
	}
	return detail
}

func (s *Sources) buildMode() *controlpb.ModeState {
	state := metadata.DecodeMode(s.controlCopy.Mode)
	if highest := s.round.FindHighestStateID(); highest > state.ActiveID { // Nodes also learn states from each other.
		state.ProposedSyncID = state.GetProposedSyncID()
		state.ActiveID, state.IsBarrierPending = highest, false
	}
	mayKnowLaterState := func(id base.NodeID) bool { return !s.hasAnswered(id) || !s.round.FindAnswer(id).DiskIntact }
	if len(s.listStorageNodes(mayKnowLaterState)) > 0 || s.isVersionRaised { // The survivor can lack the last change of the mode state.
		state.RequiredAsyncID = state.ActiveID.GetNextAsync()
	}
	return metadata.EncodeMode(&state)
}

func (s *Sources) buildPromotion() *controlpb.PromotionState {
	next := &controlpb.PromotionState{Record: s.survivor.GetPromotion().GetRecord()}
	proto.Merge(next, s.controlCopy.Promotion)
	for _, answer := range s.round.ListAnswers() {
		next.Record, _ = verdict.MergePromotionRecords(next.Record, answer.Details.GetPromotionRecord())
	}
	raiseNumber := func(shard int, number uint32) {
		if shardCount := len(s.Topology.Layouts); len(next.ImportRecoveryNumbers) == 0 {
			next.ImportStores, next.ImportRecoveryNumbers = make([]uint32, shardCount), make([]uint32, shardCount)
		}
		next.ImportRecoveryNumbers[shard] = max(next.ImportRecoveryNumbers[shard], number)
	}
	for shard, number := range s.survivor.GetPromotion().GetImportRecoveryNumbers() {
		raiseNumber(shard, number)
	}
	for shard, count := range s.Topology.ForcedRecoveries {
		if count > 0 {
			raiseNumber(shard, uint32(s.Topology.Generation-1)*base.RecoveriesPerGeneration+uint32(count))
		}
	}
	return next
}

// buildRecord binds no disk to a controller, so each one joins the new group under a new replica ID.
func (s *Sources) buildRecord(node *topology.Node, recoveryNumber uint32) *controlpb.NodeRecord {
	record := &controlpb.NodeRecord{}
	if copied := findRecord(s.controlCopy, node.ID); copied.GetNode().GetStoreSerial() >= uint32(node.StoreSerial) {
		if copied.Node.StoreSerial > uint32(node.StoreSerial) {
			node.PromotableSerial = base.StoreSerial(copied.Node.PromotableSerial)
		}
		record, node.StoreSerial = proto.CloneOf(copied), base.StoreSerial(copied.Node.StoreSerial)
	}
	record.Node = controlpb.EncodeNode(node)
	if details := s.round.FindAnswer(node.ID).GetDetails(); s.hasAnswered(node.ID) && details.GetAdmitted() {
		record.DiskId, record.Incarnation, record.StoreSerialUnused = details.Witness.GetDiskId(), details.Witness.GetIncarnation(), false
		record.Witness = details.Witness
	} else if record.DiskId != 0 {
		record.Witness = s.findWitness(node.GetStore(), record.DiskId)
	}
	if record.DiskId != 0 {
		record.AdmissionCount = uint64(recoveryNumber) * versionGap // No earlier challenge may admit a process.
	}
	return record
}

func findRecord(state *controlpb.ClusterState, id base.NodeID) *controlpb.NodeRecord {
	for _, record := range state.GetNodes() {
		if record.Node.GetSpec().GetId() == uint32(id) {
			return record
		}
	}
	return nil
}

// findWitness returns the latest batch of store that a controller or a peer has seen, or nil.
func (s *Sources) findWitness(store base.StoreID, diskID uint64) (latest *controlpb.Witness) {
	witnesses := []*controlpb.Witness{findRecord(s.survivor, store.GetNode()).GetWitness()}
	for _, answer := range s.round.ListAnswers() {
		witnesses = append(witnesses, answer.Details.GetPeerWitnesses()...)
	}
	for _, witness := range witnesses {
		if witness.GetStore() == uint32(store) && witness.Sequence > latest.GetSequence() {
			latest = &controlpb.Witness{DiskId: diskID, Store: witness.Store, Incarnation: witness.Incarnation, Sequence: witness.Sequence}
		}
	}
	return latest
}
