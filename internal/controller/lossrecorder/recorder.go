package lossrecorder

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/audit"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/controller/losses/lossespb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/nextstep"
	"github.com/puvela/twinkv/internal/controller/promotionrecord"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// Options are the parts of one term of leadership that a Recorder uses.
type Options struct {
	ClusterName string
	State       *metadata.State
	Sessions    *session.Table
	Promotion   *promotionrecord.Keeper
	// Environment supplies the wall clock.
	Environment env.Environment
}

// Recorder plans the changes of the ledger.
type Recorder struct {
	Options
}

// New returns the Recorder of a new term.
func New(options Options) *Recorder { return &Recorder{Options: options} }

// ObserveLosses returns the committed ledger with the current verdict and the returning disks. Every reader uses it, so
// that an amendment takes effect with its own commit.
func (r *Recorder) ObserveLosses() losses.Ledger {
	ledger, record, generation := r.State.GetLosses(), r.State.GetPromotionRecord(), r.State.Stored.Generation
	for _, s := range r.Sessions.IterateStorageNodes {
		ledger = r.mergeReportedLosses(ledger, s)
	}
	if record == nil {
		return ledger
	}
	ledger = ledger.SetVerdict(generation, verdict.DescribeLoss(record))
	for _, s := range r.Sessions.IterateStorageNodes {
		if r.State.IsFromFencedGeneration(&s.Header) {
			ledger = ledger.AddReturnedStore(generation, offline.Fingerprint(s.Report.Disk.GetFingerprint()))
		}
	}
	if proof := r.findEmptyExport(record); proof != nil {
		ledger, _ = ledger.AddExport(proof) // SetVerdict has added the promotion.
	}
	return ledger
}

// mergeReportedLosses adds the recoveries of earlier generations that the disk of s knows. Their controllers may be lost.
func (r *Recorder) mergeReportedLosses(ledger losses.Ledger, s *session.Session) losses.Ledger {
	return ledger.Merge(losses.Decode(s.Report.Losses).SelectBefore(r.State.Stored.Generation))
}

// HasUnrecordedRecovery reports whether the disk of s knows a recovery that the committed ledger lacks.
func (r *Recorder) HasUnrecordedRecovery(s *session.Session) bool {
	ledger := r.State.GetLosses()
	return !r.mergeReportedLosses(ledger, s).IsEqual(ledger)
}

// findEmptyExport returns what `dr reconcile` would record, if the returning disks prove that it would find no write.
func (r *Recorder) findEmptyExport(record *controlpb.PromotionRecord) *twinkvv1.RecordExportRequest {
	sessions := r.Promotion.ListSessionsWithoutLoss(record)
	if len(sessions) == 0 || verdict.HasAttestedDisks(record.Report) || r.hasRemovedFormerMember() {
		return nil
	}
	loss := verdict.DescribeLoss(record)
	proof := &twinkvv1.RecordExportRequest{Generation: r.State.Stored.Generation, Revision: loss.Revision, Complete: true}
	for _, s := range sessions {
		proof.StoreFingerprints = append(proof.StoreFingerprints, s.Report.Disk.GetFingerprint())
	}
	return proof
}

// hasRemovedFormerMember reports whether a node that held replicas at the promotion has been removed. No report shows its disk.
func (r *Recorder) hasRemovedFormerMember() bool {
	isRemoved := func(node topology.Node) bool { return node.State == topology.NodeRemoved }
	if !slices.ContainsFunc(r.State.Topology.Nodes, isRemoved) {
		return false
	}
	formerLayouts, _ := controlpb.UnpackLayouts(r.State.Stored.FormerLayouts) // The promotion has packed them.
	// A recovery of the controllers can lose them.
	return len(formerLayouts) == 0 || slices.ContainsFunc(r.State.Topology.Nodes, func(node topology.Node) bool {
		return isRemoved(node) && slices.ContainsFunc(formerLayouts, func(layout topology.Layout) bool { return slices.Contains(layout[:], node.ID) })
	})
}

// DecideLosses commits the result of ObserveLosses. Its first change converts the history of an upgraded cluster.
func (r *Recorder) DecideLosses() *controlpb.Change {
	if r.checkLedgerVersion() != nil {
		return nil
	}
	return r.makeLossChange(r.ObserveLosses())
}

var errLedgerUnsupported = status.Error(codes.FailedPrecondition, "the record of missing writes needs cluster version 5: "+version.UpgradeAdvice)

// checkLedgerVersion fails while a controller may run a binary that would drop the ledger from a change.
func (r *Recorder) checkLedgerVersion() error {
	if r.State.Topology.ClusterVersion < version.V5 {
		return errLedgerUnsupported
	}
	return nil
}

// makeLossChange returns nil if next is committed.
func (r *Recorder) makeLossChange(next losses.Ledger) *controlpb.Change {
	if r.State.Stored.Losses != nil && next.IsEqual(r.State.GetLosses()) {
		return nil
	}
	return &controlpb.Change{Losses: next.Encode()}
}

// RecordRecovery opens an entry in change if request, whose audit event is event, permits the loss of writes.
func (r *Recorder) RecordRecovery(change *controlpb.Change, request proto.Message, event *twinkvv1.AuditEvent) {
	cause := classifyRecovery(request)
	if _, isRetirement := request.(*twinkvv1.RetireNodesRequest); isRetirement || cause != lossespb.Cause_CAUSE_UNSPECIFIED {
		event.CurrentStores = r.listCurrentStores(change)
	}
	if cause != lossespb.Cause_CAUSE_UNSPECIFIED && r.checkLedgerVersion() == nil {
		change.Losses = r.ObserveLosses().AddRecovery(cause, event, uint64(r.State.Mode.ConfirmedID)).Encode()
	}
}

// classifyRecovery returns CAUSE_UNSPECIFIED for a request that drops no write. A readmission revises its promotion instead.
func classifyRecovery(request proto.Message) lossespb.Cause {
	_, isSalvage := request.(*controlpb.RecordSalvageRequest)
	switch placement, _ := request.(*twinkvv1.PlaceShardsRequest); {
	case isSalvage:
		return lossespb.Cause_CAUSE_SALVAGE
	case len(placement.GetForcedLogs()) > 0 && !placement.Complete:
		return lossespb.Cause_CAUSE_RECOVER
	case len(placement.GetShards()) > 0:
		return lossespb.Cause_CAUSE_IMPORT
	default:
		return lossespb.Cause_CAUSE_UNSPECIFIED
	}
}

// planLossChange completes an operation that has resulted in next, or in the invalid argument err.
func (r *Recorder) planLossChange(next losses.Ledger, err error, detail string) (*controlpb.Change, string, error) {
	if err != nil {
		return nil, "", status.Error(codes.InvalidArgument, err.Error())
	}
	if err := r.checkLedgerVersion(); err != nil {
		return nil, "", err
	}
	return r.makeLossChange(next), detail, nil
}

// RecordExport plans a RecordExportRequest.
func (r *Recorder) RecordExport(request *twinkvv1.RecordExportRequest) (*controlpb.Change, string, error) {
	if size := request.RemovalSize; size != nil {
		next, err := r.ObserveLosses().SetRemovalSize(request.Generation, size)
		return r.planLossChange(next, err, fmt.Sprintf("exported %s that the promotion to generation %d removed",
			controlpb.FormatCount(size.KeyCount, "write"), request.Generation))
	}
	next, err := r.ObserveLosses().AddExport(request)
	return r.planLossChange(next, err, fmt.Sprintf("exported %s that the promotion to generation %d dropped (complete=%t, checksum=%016x)",
		controlpb.FormatCount(request.WriteCount, "write"), request.Generation, request.Complete, request.Checksum))
}

// getActiveState returns an upper bound of the states in which writes have been acknowledged.
func (r *Recorder) getActiveState() *lossespb.ActiveState {
	return &lossespb.ActiveState{Generation: r.State.Stored.Generation, StateId: uint64(r.State.Mode.ActiveID)}
}

// RecordApply plans a RecordApplyRequest.
func (r *Recorder) RecordApply(request *twinkvv1.RecordApplyRequest) (*controlpb.Change, string, error) {
	next, err := r.ObserveLosses().AddApply(request, r.getActiveState())
	missing := losses.FindPromotion(&twinkvv1.Status{MissingWrites: next.ListMissingWrites()}, request.Generation)
	return r.planLossChange(next, err, fmt.Sprintf("put back the exported writes of the promotion to generation %d, with %s",
		request.Generation, controlpb.FormatCount(missing.GetConflictCount(), "conflict")))
}

// RecordConflicts always has an audit event.
func (r *Recorder) RecordConflicts(request *twinkvv1.RecordConflictsRequest) (*controlpb.Change, string, error) {
	_, detail, err := audit.PlanBackupEvent(&twinkvv1.RecordBackupEventRequest{Detail: request.Detail, Reconcile: true})
	if err != nil {
		return nil, "", err
	}
	next, err := r.ObserveLosses().SetWorkLists(request.WorkLists, r.getActiveState())
	change, detail, err := r.planLossChange(next, err, detail)
	return cmp.Or(change, &controlpb.Change{}), detail, err
}

// AcceptLoss plans the request of actor.
func (r *Recorder) AcceptLoss(request *twinkvv1.AcceptLossRequest, actor string) (*controlpb.Change, string, error) {
	if request.ConfirmDataLoss != r.ClusterName {
		return nil, "", status.Errorf(codes.InvalidArgument, "confirm_data_loss=%.64q: this cluster is %q", request.ConfirmDataLoss, r.ClusterName)
	}
	if strings.TrimSpace(request.Reason) == "" || len(request.Reason) > controlpb.MaxReasonLength {
		return nil, "", status.Errorf(codes.InvalidArgument, "reason has %d bytes: expected text of at most %d", len(request.Reason), controlpb.MaxReasonLength)
	}
	next, accepted, err := r.ObserveLosses().AcceptLoss(request, &twinkvv1.LossAcceptance{
		Time: timestamppb.New(r.Environment.GetWallTime()), Actor: actor, Reason: request.Reason,
	})
	if errors.Is(err, losses.ErrRemovalUnapplied) {
		return nil, "", status.Error(codes.FailedPrecondition, err.Error())
	}
	if err == nil && len(accepted) == 0 {
		return nil, "no selected recovery has missing writes to accept", nil
	}
	var names []string
	for _, missing := range accepted {
		state := missing.State
		if missing.UnappliedRemovalPath != "" {
			state += ", with its removed writes"
		}
		names = append(names, fmt.Sprintf("%s (%s)", missing.Id, state))
	}
	return r.planLossChange(next, err, fmt.Sprintf("accepted the loss of the missing writes of %s: %s", strings.Join(names, ", "), request.Reason))
}

// CheckPurge returns the refusal of a purge with its remedy, or nil.
func (r *Recorder) CheckPurge(request *twinkvv1.CheckPurgeRequest, buildStatus func() *twinkvv1.Status) error {
	err := r.ObserveLosses().CheckPurge(request)
	if open, isOpen := errors.AsType[*losses.OpenError](err); isOpen {
		current := buildStatus()
		return status.Errorf(codes.FailedPrecondition, "%v. %s", err, nextstep.FormatAdvice(current.ClusterName, nextstep.ListStepsFor(current, open.Missing)))
	} else if err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return nil
}

// listCurrentStores returns the twinkvv1.AuditEvent.CurrentStores of an event in change.
func (r *Recorder) listCurrentStores(change *controlpb.Change) []uint32 {
	nodes := slices.Clone(r.State.Topology.Nodes)
	for nodeIndex, node := range nodes {
		isChanged := func(record *controlpb.NodeRecord) bool { return record.Node.Spec.Id == uint32(node.ID) }
		if index := slices.IndexFunc(change.Nodes, isChanged); index >= 0 {
			nodes[nodeIndex] = controlpb.DecodeNode(change.Nodes[index].Node)
		}
	}
	return controlpb.ListCurrentStores(nodes)
}
