package leader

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
	"github.com/puvela/twinkv/internal/controller/nextstep"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// observeLosses returns the committed ledger with the current verdict and the returning disks. Every reader uses it, so
// that an amendment takes effect with its own commit.
func (l *Leader) observeLosses() losses.Ledger {
	ledger, record, generation := l.state.GetLosses(), l.getPromotionRecord(), l.state.Stored.Generation
	for _, s := range l.sessions.IterateStorageNodes {
		ledger = l.mergeReportedLosses(ledger, s)
	}
	if record == nil {
		return ledger
	}
	ledger = ledger.SetVerdict(generation, verdict.DescribeLoss(record))
	for _, s := range l.sessions.IterateStorageNodes {
		if l.isFromFencedGeneration(&s.Header) {
			ledger = ledger.AddReturnedStore(generation, offline.Fingerprint(s.Report.Disk.GetFingerprint()))
		}
	}
	if proof := l.findEmptyExport(record); proof != nil {
		ledger, _ = ledger.AddExport(proof) // SetVerdict has added the promotion.
	}
	return ledger
}

// mergeReportedLosses adds the recoveries of earlier generations that the disk of s knows. Their controllers may be lost.
func (l *Leader) mergeReportedLosses(ledger losses.Ledger, s *session.Session) losses.Ledger {
	return ledger.Merge(losses.Decode(s.Report.Losses).SelectBefore(l.state.Stored.Generation))
}

// findEmptyExport returns what `dr reconcile` would record, if the returning disks prove that it would find no write.
func (l *Leader) findEmptyExport(record *controlpb.PromotionRecord) *twinkvv1.RecordExportRequest {
	sessions := l.listSessionsWithoutLoss(record)
	if len(sessions) == 0 || verdict.HasAttestedDisks(record.Report) || l.hasRemovedFormerMember() {
		return nil
	}
	loss := verdict.DescribeLoss(record)
	proof := &twinkvv1.RecordExportRequest{Generation: l.state.Stored.Generation, Revision: loss.Revision, Complete: true}
	for _, s := range sessions {
		proof.StoreFingerprints = append(proof.StoreFingerprints, s.Report.Disk.GetFingerprint())
	}
	return proof
}

// hasRemovedFormerMember reports whether a node that held replicas at the promotion has been removed. No report shows its disk.
func (l *Leader) hasRemovedFormerMember() bool {
	isRemoved := func(node topology.Node) bool { return node.State == topology.NodeRemoved }
	if !slices.ContainsFunc(l.state.Topology.Nodes, isRemoved) {
		return false
	}
	formerLayouts, _ := controlpb.UnpackLayouts(l.state.Stored.FormerLayouts) // The promotion has packed them.
	// A recovery of the controllers can lose them.
	return len(formerLayouts) == 0 || slices.ContainsFunc(l.state.Topology.Nodes, func(node topology.Node) bool {
		return isRemoved(node) && slices.ContainsFunc(formerLayouts, func(layout topology.Layout) bool { return slices.Contains(layout[:], node.ID) })
	})
}

// decideLosses commits the result of observeLosses. Its first change converts the history of an upgraded cluster.
func (l *Leader) decideLosses() *controlpb.Change {
	if l.checkLedgerVersion() != nil {
		return nil
	}
	return l.makeLossChange(l.observeLosses())
}

var errLedgerUnsupported = status.Error(codes.FailedPrecondition, "the record of missing writes needs cluster version 5: "+version.UpgradeAdvice)

// checkLedgerVersion fails while a controller may run a binary that would drop the ledger from a change.
func (l *Leader) checkLedgerVersion() error {
	if l.state.Topology.ClusterVersion < version.V5 {
		return errLedgerUnsupported
	}
	return nil
}

// makeLossChange returns nil if next is committed.
func (l *Leader) makeLossChange(next losses.Ledger) *controlpb.Change {
	if l.state.Stored.Losses != nil && next.IsEqual(l.state.GetLosses()) {
		return nil
	}
	return &controlpb.Change{Losses: next.Encode()}
}

// recordRecovery opens an entry in change if request, whose audit event is event, permits the loss of writes.
func (l *Leader) recordRecovery(change *controlpb.Change, request proto.Message, event *twinkvv1.AuditEvent) {
	cause := classifyRecovery(request)
	if _, isRetirement := request.(*twinkvv1.RetireNodesRequest); isRetirement || cause != lossespb.Cause_CAUSE_UNSPECIFIED {
		event.CurrentStores = l.listCurrentStores(change)
	}
	if cause != lossespb.Cause_CAUSE_UNSPECIFIED && l.checkLedgerVersion() == nil {
		change.Losses = l.observeLosses().AddRecovery(cause, event, uint64(l.state.Mode.ConfirmedID)).Encode()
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
func (l *Leader) planLossChange(next losses.Ledger, err error, detail string) (*controlpb.Change, string, error) {
	if err != nil {
		return nil, "", status.Error(codes.InvalidArgument, err.Error())
	}
	if err := l.checkLedgerVersion(); err != nil {
		return nil, "", err
	}
	return l.makeLossChange(next), detail, nil
}

func (l *Leader) recordExport(request *twinkvv1.RecordExportRequest) (*controlpb.Change, string, error) {
	next, err := l.observeLosses().AddExport(request)
	return l.planLossChange(next, err, fmt.Sprintf("exported %s that the promotion to generation %d dropped (complete=%t, checksum=%016x)",
		controlpb.FormatCount(request.WriteCount, "write"), request.Generation, request.Complete, request.Checksum))
}

// getActiveState returns an upper bound of the states in which writes have been acknowledged.
func (l *Leader) getActiveState() *lossespb.ActiveState {
	return &lossespb.ActiveState{Generation: l.state.Stored.Generation, StateId: uint64(l.state.Mode.ActiveID)}
}

func (l *Leader) recordApply(request *twinkvv1.RecordApplyRequest) (*controlpb.Change, string, error) {
	next, err := l.observeLosses().AddApply(request, l.getActiveState())
	missing := losses.FindPromotion(&twinkvv1.Status{MissingWrites: next.ListMissingWrites()}, request.Generation)
	return l.planLossChange(next, err, fmt.Sprintf("put back the exported writes of the promotion to generation %d, with %s",
		request.Generation, controlpb.FormatCount(missing.GetConflictCount(), "conflict")))
}

// recordConflicts always has an audit event.
func (l *Leader) recordConflicts(request *twinkvv1.RecordConflictsRequest) (*controlpb.Change, string, error) {
	_, detail, err := audit.PlanBackupEvent(&twinkvv1.RecordBackupEventRequest{Detail: request.Detail, Reconcile: true})
	if err != nil {
		return nil, "", err
	}
	next, err := l.observeLosses().SetWorkLists(request.WorkLists, l.getActiveState())
	change, detail, err := l.planLossChange(next, err, detail)
	return cmp.Or(change, &controlpb.Change{}), detail, err
}

// acceptLoss plans the first waiting operation.
func (l *Leader) acceptLoss(request *twinkvv1.AcceptLossRequest) (*controlpb.Change, string, error) {
	if request.ConfirmDataLoss != l.options.ClusterName {
		return nil, "", status.Errorf(codes.InvalidArgument, "confirm_data_loss=%.64q: this cluster is %q", request.ConfirmDataLoss, l.options.ClusterName)
	}
	if strings.TrimSpace(request.Reason) == "" || len(request.Reason) > controlpb.MaxReasonLength {
		return nil, "", status.Errorf(codes.InvalidArgument, "reason has %d bytes: expected text of at most %d", len(request.Reason), controlpb.MaxReasonLength)
	}
	next, accepted, err := l.observeLosses().AcceptLoss(request.Id, &twinkvv1.LossAcceptance{
		Time: timestamppb.New(l.environment.GetWallTime()), Actor: l.operations.waiting[0].actor, Reason: request.Reason,
	})
	if err == nil && len(accepted) == 0 {
		return nil, "no selected recovery has missing writes to accept", nil
	}
	var names []string
	for _, missing := range accepted {
		names = append(names, fmt.Sprintf("%s (%s)", missing.Id, missing.State))
	}
	return l.planLossChange(next, err, fmt.Sprintf("accepted the loss of the missing writes of %s: %s", strings.Join(names, ", "), request.Reason))
}

// checkPurge returns the refusal of a purge with its remedy, or nil.
func (l *Leader) checkPurge(request *twinkvv1.CheckPurgeRequest) error {
	err := l.observeLosses().CheckPurge(request)
	if open, isOpen := errors.AsType[*losses.OpenError](err); isOpen {
		return status.Errorf(codes.FailedPrecondition, "%v. %s", err, nextstep.FormatAdvice(nextstep.ListStepsFor(l.buildStatus(), open.Missing)))
	} else if err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return nil
}
