package promotionrecord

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

// EvaluateEarlierDisk implements that method of admission.Host for a disk whose recoveries are recorded.
func (k *Keeper) EvaluateEarlierDisk(node *topology.Node, s *session.Session) (refusal, rebuildReason string) {
	switch {
	case k.State.IsLate(node) && k.State.HasUnplacedShards():
		// The store stays whole in its quarantine directory, where both the import and an export read it.
		return "", "the node missed a promotion, and offers this store for the shards that are unavailable"
	case k.State.Stored.Roles.AwaitingRejoin && k.State.IsLate(node):
		return "the node missed a promotion; run `twinkv dr rejoin`", ""
	case k.State.Stored.Roles.AwaitingRejoin || k.isUnstarted(node, s):
		return "the promotion has not finished on this node; run `twinkv dr promote` again", ""
	case k.needsExport(node, s):
		return unexportedRefusal, ""
	default:
		return "", fmt.Sprintf("the disk has generation=%d, and the cluster has generation=%d",
			s.Header.Generation, k.State.Topology.Generation)
	}
}

// needsExport reports whether the disk of s must not rejoin yet.
func (k *Keeper) needsExport(node *topology.Node, s *session.Session) bool {
	record := k.State.GetPromotionRecord()
	switch {
	case !k.State.IsFromFencedGeneration(&s.Header) || k.State.Stored.Promotion.GetExportWaived():
		return false
	case record == nil:
		return true // No promoted node has reported the verdict yet.
	case len(record.DamagedShards) > 0:
		return true // An export can precede the discovery of the damage.
	case slices.Contains(record.ExportedStores, uint32(s.Header.From)) &&
		!offline.Fingerprint(s.Report.Disk.GetFingerprint()).IsOtherCopy(record.ExportedFingerprints):
		return false
	case verdict.HasAttestedDisks(record.Report):
		return true // No state ID exposes a falsely attested disk. Only the export compares the logs.
	default:
		disprovesVerdict := k.amendForProcess(record, node, &s.Header, "") != nil
		return disprovesVerdict || len(verdict.ListMissingStateIDs(record)) > 0
	}
}

// ListUnexportedNodes returns the running nodes whose disks must be exported before they rejoin.
func (k *Keeper) ListUnexportedNodes() (names []string) {
	for node, s := range k.Sessions.IterateStorageNodes {
		if k.Sessions.IsFresh(s) && k.needsExport(node, s) {
			names = append(names, node.Name)
		}
	}
	return names
}

// ListSessionsWithoutLoss returns those of the fenced site if all of its stores have returned, and none reached a
// state whose writes may be missing. A node persists a state ID before it acknowledges a write with it.
func (k *Keeper) ListSessionsWithoutLoss(record *controlpb.PromotionRecord) (sessions []*session.Session) {
	missingIDs := verdict.ListMissingStateIDs(record)
	if len(missingIDs) == 0 {
		return nil
	}
	for node, s := range k.Sessions.IterateStorageNodes {
		switch {
		case k.State.Topology.SiteNames[node.Site] == record.Report.PromotedSite:
		case !k.State.IsFromFencedGeneration(&s.Header) || uint64(s.Header.StateID) >= missingIDs[0]:
			return nil
		default:
			sessions = append(sessions, s)
		}
	}
	return sessions
}

// listStoresWithoutLoss returns the unexported stores of ListSessionsWithoutLoss.
func (k *Keeper) listStoresWithoutLoss(record *controlpb.PromotionRecord) (stores []uint32) {
	for _, s := range k.ListSessionsWithoutLoss(record) {
		if !slices.Contains(record.ExportedStores, uint32(s.Header.From)) {
			stores = append(stores, uint32(s.Header.From))
		}
	}
	return stores
}

// isUnstarted reports whether the store of s is part of the promotion's plan, and has not started it. Until an operator
// retires that store, it is a voter of this generation, and may have the only copy of a write.
func (k *Keeper) isUnstarted(node *topology.Node, s *session.Session) bool {
	isPlanned := k.State.Topology.SiteNames[node.Site] == k.State.GetPromotionRecord().GetReport().GetPromotedSite() && !k.State.IsLate(node)
	return isPlanned && k.State.IsFromFencedGeneration(&s.Header) && s.Header.From == node.GetStore() && k.State.FindRecord(node.ID).DiskId == 0
}

// ListUnstartedNodes omits the nodes that are down.
func (k *Keeper) ListUnstartedNodes() (names []string) {
	for node, s := range k.Sessions.IterateStorageNodes {
		if k.Sessions.IsFresh(s) && k.isUnstarted(node, s) {
			names = append(names, node.Name)
		}
	}
	return names
}

// AllowRejoin plans a RejoinRequest.
func (k *Keeper) AllowRejoin(confirmation string) (*controlpb.Change, string, error) {
	isConfirmed, err := controlpb.ParseLossConfirmation(k.ClusterName, confirmation)
	if err != nil {
		return nil, "", err
	}
	if names := k.ListUnstartedNodes(); len(names) > 0 && !isConfirmed {
		return nil, "", status.Errorf(codes.FailedPrecondition,
			"the promotion has not finished on %s; run `twinkv dr promote` again", strings.Join(names, ", "))
	}
	if names := k.DescribePromotion().GetUnexportedNodes(); len(names) > 0 && !isConfirmed {
		if shards := k.State.GetPromotionRecord().GetDamagedShards(); len(shards) > 0 {
			return nil, "", status.Errorf(codes.FailedPrecondition, "the disks of %s may have the only intact copies of shards %v, which no export contains; "+
				"after `twinkv dr reconcile`, read the keys that `twinkv salvage` lists with `twinkv inspect`, and then pass --confirm-data-loss CLUSTER_NAME",
				strings.Join(names, ", "), shards)
		}
		return nil, "", status.Errorf(codes.FailedPrecondition,
			"the disks of %s may hold acknowledged writes that the promotion dropped; "+
				"stop those nodes and export the writes with `twinkv dr reconcile`, or pass --confirm-data-loss CLUSTER_NAME", strings.Join(names, ", "))
	}
	site := k.State.Topology.SiteNames[k.State.Topology.PrimarySite.GetOther()]
	change := &controlpb.Change{Roles: proto.CloneOf(k.State.Stored.Roles)}
	detail := "allowed site " + site + " to rejoin as the secondary"
	change.Roles.AwaitingRejoin = false
	switch {
	case isConfirmed && !k.State.Stored.Promotion.GetExportWaived():
		change.Promotion = k.State.ClonePromotionState()
		change.Promotion.ExportWaived = true
		return change, detail + ", without an export of the dropped writes", nil
	case k.State.Stored.Roles.AwaitingRejoin:
		return change, detail, nil
	default:
		return nil, "site " + site + " may already join", nil
	}
}
