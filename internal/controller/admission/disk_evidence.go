package admission

import (
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/epoch"
)

// MakeDiskDirective returns what an admitted process needs to verify its disk. It uses only committed state: a
// peer attaches again once the witness that ends its detachment is committed, so older evidence is never sent.
func (g *Gate) MakeDiskDirective(node *topology.Node, s *session.Session) *controlpb.DiskDirective {
	record := g.state.FindRecord(node.ID)
	directive := &controlpb.DiskDirective{
		CommittedSequence: record.Witness.GetSequence(),
		Waived:            record.WaivedIncarnation == uint64(s.Header.Incarnation),
		RetiredStores:     g.state.Stored.ListRetiredStores(),
	}
	if record.ReservedIncarnation == uint64(s.Header.Incarnation) {
		directive.ReservedEpoch = record.ReservedEpoch
	}
	s.WitnessPushed = directive.CommittedSequence
	directive.SurveyId, directive.SurveyedNodes = g.GetSurvey()
	for other, otherSession := range g.sessions.IterateStorageNodes {
		if !g.isReplacement(other, otherSession) {
			continue
		}
		directive.ReplacementNodes = append(directive.ReplacementNodes, uint32(other.ID))
		if otherSession.Report.Disk.GetHasQuarantinedStore() {
			directive.RebuildingNodes = append(directive.RebuildingNodes, uint32(other.ID))
		}
	}
	if s.IsAdmitted {
		return directive
	}
	for _, other := range g.state.Stored.Nodes {
		for _, witness := range other.Witness.GetDetached() {
			if witness.Store == uint32(node.GetStore()) {
				directive.Evidence = append(directive.Evidence,
					&controlpb.DiskEvidence{PeerStore: other.Witness.Store, Witness: witness})
			}
		}
	}
	return directive
}

// IsWitnessPushDue reports whether the witness that a node waits for is committed, and the node has not been told.
func (g *Gate) IsWitnessPushDue(node *topology.Node, s *session.Session) bool {
	awaited := s.Report.Disk.GetAwaitedSequence()
	return s.IsAdmitted && s.WitnessPushed < awaited && awaited <= g.state.FindRecord(node.ID).Witness.GetSequence()
}

// TrustDisk lets the running processes of a node or a site vote without the answers of unreachable voters.
func (g *Gate) TrustDisk(request *twinkvv1.TrustDiskRequest) (*controlpb.Change, string, error) {
	if request.ClusterName != g.clusterName {
		return nil, "", status.Errorf(codes.InvalidArgument, "cluster name=%q: this cluster is %q",
			request.ClusterName, g.clusterName)
	}
	change, isFound := &controlpb.Change{}, false
	var names []string
	for node, s := range g.sessions.IterateStorageNodes {
		if !g.sessions.IsUp(s) || request.Name != node.Name && request.Name != g.state.Topology.SiteNames[node.Site] {
			continue
		}
		isFound = true
		if record := proto.CloneOf(g.state.FindRecord(node.ID)); record.WaivedIncarnation != record.Incarnation {
			record.WaivedIncarnation = record.Incarnation
			change.Nodes, names = append(change.Nodes, record), append(names, node.Name)
		}
	}
	if !isFound {
		return nil, "", status.Errorf(codes.FailedPrecondition,
			"name=%q: no storage node that is up has that name or site", request.Name)
	}
	if len(names) == 0 {
		return nil, "the disks are already trusted", nil
	}
	return change, fmt.Sprintf("trusted the disks of %s without the answers of unreachable peers",
		strings.Join(names, ", ")), nil
}

// reserveEpoch gives the process that record admits an epoch above all that its disk can have forgotten. Those include the
// epochs after the skip of another node, so each reservation exceeds all earlier ones by the gap.
func (g *Gate) reserveEpoch(record *controlpb.NodeRecord, report *controlpb.DiskReport) {
	if report == nil || report.UnverifiedEpoch == nil {
		return
	}
	highest := max(*report.UnverifiedEpoch, uint64(g.state.Mode.ActiveID.GetFirstEpoch()))
	for _, other := range g.state.Stored.Nodes {
		highest = max(highest, other.ReservedEpoch)
	}
	record.ReservedEpoch, record.ReservedIncarnation = highest+epoch.SkipGap, record.Incarnation
}
