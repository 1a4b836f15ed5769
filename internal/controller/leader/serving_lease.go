package leader

import (
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// A node that loses the controllers keeps the quorum size of its last grant, however many nodes run later. A forced recovery needs
// a lower bound of it. So a lower size is committed before it is granted, and a higher one after the node has received it.
// Zero means that the node may serve without a lease.

// grantServingLease answers the last report of s. It returns nil if this or a later leader may have retired that store.
func (l *Leader) grantServingLease(node *topology.Node, s *session.Session) *controlpb.ServingLease {
	if !s.IsAdmitted || s.Report.SentInstant == 0 || !l.group.IsConfirmedAfter(l.now.Add(-timing.LeadershipConfirmationTimeout)) {
		return nil
	}
	size := l.state.FindRecord(node.ID).MinQuorumSize
	if size != 0 {
		size = max(size, l.computeQuorumSize())
		if !l.proposer.CanPropose() { // The pending change may raise the bound to the last grant.
			size = max(size, s.QuorumSize)
		}
	}
	if size != s.QuorumSize {
		s.QuorumSize, s.QuorumSizeSince = size, s.Report.SentInstant
	}
	return &controlpb.ServingLease{ReportInstant: s.Report.SentInstant, QuorumSize: size}
}

func (l *Leader) computeQuorumSize() uint32 { return uint32(l.sessions.CountRunningNodes()/2 + 1) }

// decideQuorumSizes updates the bounds of the nodes that get grants.
func (l *Leader) decideQuorumSizes() *controlpb.Change {
	var records []*controlpb.NodeRecord
	currentSize := l.computeQuorumSize()
	for node, s := range l.sessions.IterateStorageNodes {
		record := l.state.FindRecord(node.ID)
		size := record.MinQuorumSize
		switch {
		case !s.IsAdmitted || !l.sessions.IsFresh(s) || s.Report.SentInstant == 0:
		case size == 0 || currentSize < size && s.Contact.IsLive(l.now, timing.QuorumReductionTimeout):
			size = currentSize
		case s.QuorumSize == currentSize && s.Report.GrantedInstant >= s.QuorumSizeSince:
			size = currentSize
		}
		if size != record.MinQuorumSize {
			record = proto.CloneOf(record)
			record.MinQuorumSize = size
			records = append(records, record)
		}
	}
	if len(records) == 0 {
		return nil
	}
	return &controlpb.Change{Nodes: records}
}
