package leader

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// A disk of the fenced generation may hold the only copy of acknowledged writes that the promotion dropped. It
// rejoins only once they are exported, or an operator has confirmed their loss. The rule applies to each disk when
// it appears, because a disk that returns after the rejoin can still disprove the verdict.

const unexportedRefusal = "the disk may hold acknowledged writes that the promotion dropped; " +
	"stop the node and run `twinkv dr reconcile`"

// EvaluateEarlierDisk implements admission.Host.
func (l *Leader) EvaluateEarlierDisk(node *topology.Node, s *session.Session) (refusal, rebuildReason string) {
	switch ledger := l.state.GetLosses(); {
	case !l.mergeReportedLosses(ledger, s).IsEqual(ledger):
		return "the controllers have yet to record the recoveries that only this disk knows", ""
	case l.isLate(node) && l.hasUnplacedShards():
		// The store stays whole in its quarantine directory, where both the import and an export read it.
		return "", "the node missed a promotion, and offers this store for the shards that are unavailable"
	case l.state.Stored.Roles.AwaitingRejoin && l.isLate(node):
		return "the node missed a promotion; run `twinkv dr rejoin`", ""
	case l.state.Stored.Roles.AwaitingRejoin || l.isUnstarted(node, s):
		return "the promotion has not finished on this node; run `twinkv dr promote` again", ""
	case l.needsExport(node, s):
		return unexportedRefusal, ""
	default:
		return "", fmt.Sprintf("the disk has generation=%d, and the cluster has generation=%d",
			s.Header.Generation, l.state.Topology.Generation)
	}
}

// needsExport reports whether the disk of s must not rejoin yet.
func (l *Leader) needsExport(node *topology.Node, s *session.Session) bool {
	record := l.getPromotionRecord()
	switch {
	case !l.isFromFencedGeneration(&s.Header) || l.state.Stored.Promotion.GetExportWaived():
		return false
	case record == nil:
		return true // No promoted node has reported the verdict yet.
	case slices.Contains(record.ExportedStores, uint32(s.Header.From)) &&
		!offline.Fingerprint(s.Report.Disk.GetFingerprint()).IsOtherCopy(record.ExportedFingerprints):
		return false
	case verdict.HasAttestedDisks(record.Report):
		return true // No state ID exposes a falsely attested disk. Only the export compares the logs.
	default:
		disprovesVerdict := l.amendForProcess(record, node, &s.Header, "") != nil
		return disprovesVerdict || len(verdict.ListMissingStateIDs(record)) > 0
	}
}

func (l *Leader) listUnexportedNodes() (names []string) {
	for node, s := range l.sessions.IterateStorageNodes {
		if l.sessions.IsFresh(s) && l.needsExport(node, s) {
			names = append(names, node.Name)
		}
	}
	return names
}

// listSessionsWithoutLoss returns those of the fenced site if all of its stores have returned, and none reached a
// state whose writes may be missing. A node persists a state ID before it acknowledges a write with it.
func (l *Leader) listSessionsWithoutLoss(record *controlpb.PromotionRecord) (sessions []*session.Session) {
	missingIDs := verdict.ListMissingStateIDs(record)
	if len(missingIDs) == 0 {
		return nil
	}
	for node, s := range l.sessions.IterateStorageNodes {
		switch {
		case l.state.Topology.SiteNames[node.Site] == record.Report.PromotedSite:
		case !l.isFromFencedGeneration(&s.Header) || uint64(s.Header.StateID) >= missingIDs[0]:
			return nil
		default:
			sessions = append(sessions, s)
		}
	}
	return sessions
}

// listStoresWithoutLoss returns the unexported stores of listSessionsWithoutLoss.
func (l *Leader) listStoresWithoutLoss(record *controlpb.PromotionRecord) (stores []uint32) {
	for _, s := range l.listSessionsWithoutLoss(record) {
		if !slices.Contains(record.ExportedStores, uint32(s.Header.From)) {
			stores = append(stores, uint32(s.Header.From))
		}
	}
	return stores
}

// isUnstarted reports whether the store of s is part of the promotion's plan, and has not started it. Until an operator
// retires that store, it is a voter of this generation, and may have the only copy of a write.
func (l *Leader) isUnstarted(node *topology.Node, s *session.Session) bool {
	isPlanned := l.state.Topology.SiteNames[node.Site] == l.getPromotionRecord().GetReport().GetPromotedSite() && !l.isLate(node)
	return isPlanned && l.isFromFencedGeneration(&s.Header) && s.Header.From == node.GetStore() && l.state.FindRecord(node.ID).DiskId == 0
}

// listUnstartedNodes omits the nodes that are down.
func (l *Leader) listUnstartedNodes() (names []string) {
	for node, s := range l.sessions.IterateStorageNodes {
		if l.sessions.IsFresh(s) && l.isUnstarted(node, s) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (l *Leader) allowRejoin(confirmation string) (*controlpb.Change, string, error) {
	isConfirmed, err := l.parseConfirmation(confirmation)
	if err != nil {
		return nil, "", err
	}
	if names := l.listUnstartedNodes(); len(names) > 0 && !isConfirmed {
		return nil, "", status.Errorf(codes.FailedPrecondition,
			"the promotion has not finished on %s; run `twinkv dr promote` again", strings.Join(names, ", "))
	}
	if names := l.describePromotion().GetUnexportedNodes(); len(names) > 0 && !isConfirmed {
		return nil, "", status.Errorf(codes.FailedPrecondition,
			"the disks of %s may hold acknowledged writes that the promotion dropped; "+
				"stop those nodes and export the writes with `twinkv dr reconcile`, or pass --confirm-data-loss CLUSTER_NAME", strings.Join(names, ", "))
	}
	site := l.state.Topology.SiteNames[l.state.Topology.PrimarySite.GetOther()]
	change := &controlpb.Change{Roles: proto.CloneOf(l.state.Stored.Roles)}
	detail := "allowed site " + site + " to rejoin as the secondary"
	change.Roles.AwaitingRejoin = false
	switch {
	case isConfirmed && !l.state.Stored.Promotion.GetExportWaived():
		change.Promotion = l.clonePromotionState()
		change.Promotion.ExportWaived = true
		return change, detail + ", without an export of the dropped writes", nil
	case l.state.Stored.Roles.AwaitingRejoin:
		return change, detail, nil
	default:
		return nil, "site " + site + " may already join", nil
	}
}
