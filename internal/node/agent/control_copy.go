package agent

import (
	"sync/atomic"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/statequery"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/wire"
)

const copyRecordKey = "agent/control-copy"

// controlCopy is the node's part of the control state; see metadata.State.GetCopy.
type controlCopy struct {
	// saved is the last one passed to the Host, and durable the last one that it has synced. Either may be of an earlier generation.
	saved, durable *controlpb.ClusterState
	// published is saved, for other goroutines.
	published atomic.Pointer[controlpb.ClusterState]
}

func selectGeneration(state *controlpb.ClusterState, generation base.Generation) *controlpb.ClusterState {
	if generation == 0 || state.GetGeneration() != uint32(generation) {
		return nil
	}
	return state
}

// saveCopy ignores next unless it is later than the saved one.
func (a *Agent) saveCopy(next *controlpb.ClusterState) {
	if next.GetCopyVersion() <= selectGeneration(a.controlCopy.saved, base.Generation(next.GetGeneration())).GetCopyVersion() {
		return
	}
	if generation := a.controlCopy.saved.GetGeneration(); generation != 0 && generation < next.Generation {
		a.savePreviousKey()
	}
	a.controlCopy.saved = next
	a.controlCopy.published.Store(next)
	a.host.SaveRecord(copyRecordKey, controlpb.Marshal(next), func() { a.controlCopy.durable = next })
}

// GetControllerRecoveryNumber changes when `dr recover-controllers` has replaced the controllers.
func (a *Agent) GetControllerRecoveryNumber() uint32 { return a.controlCopy.saved.GetRecoveryNumber() }

// ListAdmittedStores returns the stores that are admitted and not retired in the saved copy of the current generation.
func (a *Agent) ListAdmittedStores() (stores []uint32) {
	for _, record := range selectGeneration(a.controlCopy.saved, a.host.GetIdentity().Generation).GetNodes() {
		if record.DiskId != 0 {
			stores = append(stores, uint32(base.MakeStoreID(base.NodeID(record.Node.Spec.Id), base.StoreSerial(record.Node.StoreSerial))))
		}
	}
	return stores
}

// GetMinQuorumSizes returns the version of the saved copy of the current generation, and its nonzero sizes by node ID.
func (a *Agent) GetMinQuorumSizes() (copyVersion uint64, sizes map[uint32]uint32) {
	saved := selectGeneration(a.controlCopy.saved, a.host.GetIdentity().Generation)
	sizes = map[uint32]uint32{}
	for _, record := range saved.GetNodes() {
		if record.MinQuorumSize != 0 {
			sizes[record.Node.Spec.Id] = record.MinQuorumSize
		}
	}
	return saved.GetCopyVersion(), sizes
}

// isFromReplacedGroup reports whether `dr recover-controllers` has replaced the sender of a directive with term.
func (a *Agent) isFromReplacedGroup(header *wire.Header, term uint64) bool {
	return base.Term(term).GetRecoveryNumber() < selectGeneration(a.controlCopy.saved, header.Generation).GetRecoveryNumber()
}

// answerQuery sends nothing before the node's first admission.
func (a *Agent) answerQuery(header *wire.Header, identity *Identity, query *controlpb.StateQuery) {
	if identity.Generation == 0 || a.topology == nil || a.topology.Generation != identity.Generation {
		return
	}
	isAdmitted := a.admittedGeneration == identity.Generation
	answer := statequery.MakeAnswer(query, a.topology, header.From.GetNode())
	answer.Fenced, answer.HasLeader = identity.Fenced, a.hasLeader(a.environment.GetInstant())
	answer.DiskIntact, answer.Informed = isAdmitted || identity.IsDiskVerified, isAdmitted && identity.IsServing && !a.hasPaused()
	answer.RevokedNames = a.settings.RevokedNames.List()
	answer.ServingLeaseNs, answer.QuorumSize = int64(a.lease.getGrantedDuration(a.environment.GetInstant())), uint32(a.lease.quorumSize)
	if !answer.HasLayouts {
		// Each change of the node table is stored before later layouts, so the two are the whole topology of the layouts' version.
		if stored := a.host.DescribeStoredState(); stored.LayoutsVersion >= a.topology.Version {
			answer.HasLayouts, answer.TopologyVersion = true, stored.LayoutsVersion
		}
	}
	if query.WithDetails {
		stored, membership := a.host.DescribeStoredState(), a.encodeMembership()
		membership.Topology.Version = answer.TopologyVersion
		membership.Topology.Layouts = &controlpb.LayoutChanges{Layouts: stored.Layouts}
		answer.Details = &controlpb.StateDetails{
			Membership: membership, LayoutsVersion: stored.LayoutsVersion, Copy: selectGeneration(a.controlCopy.saved, identity.Generation),
			Admitted: isAdmitted, PeerWitnesses: stored.PeerWitnesses, PromotionRecord: stored.PromotionRecord,
			Witness: &controlpb.Witness{
				DiskId: identity.DiskID, Store: uint32(identity.Store), Incarnation: uint64(identity.Incarnation), Sequence: uint64(identity.Sequence),
			},
		}
	}
	a.sendTo(header.From.GetNode(), &controlpb.Envelope{Answer: answer})
}
