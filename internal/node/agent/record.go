package agent

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
)

const (
	modeRecordKey       = "agent/mode"
	membershipRecordKey = "agent/membership"
	// leaseRequestCount is the number of recent lease requests whose grants are accepted.
	leaseRequestCount = 16
)

// Lease is the controller's promise that no async state above StateID starts before Deadline. Its times are
// on this node's wall clock. The zero value is no lease.
type Lease struct {
	StateID base.StateID
	// RequestedAt is the last request that the other site granted, so that site was running after it. During a
	// switchover, a controller of the node's own site extends only Deadline.
	RequestedAt time.Time
	Deadline    time.Time
	// Remaining is the time from now until Deadline: on the monotonic clock, unless the process has restarted.
	Remaining time.Duration
	// GrantorOffset is an upper bound of this node's wall clock less the controller's, at the grant.
	GrantorOffset time.Duration
}

type leaseRequest struct {
	serial uint64
	// sentAt and sentInstant are the same moment on the wall clock and on the monotonic clock.
	sentAt      time.Time
	sentInstant env.Instant
}

// GetPreparedID returns the highest state that the node has prepared in its generation, or zero.
func (a *Agent) GetPreparedID() base.StateID { return base.StateID(a.record.PreparedId) }

// GetConsentedSyncID returns the last sync state of its generation that the node has consented to, or zero.
func (a *Agent) GetConsentedSyncID() base.StateID { return base.StateID(a.record.ConsentedSyncId) }

// GetCompleteBarrierID returns the last async state of its generation whose barrier is known to be complete, or zero.
func (a *Agent) GetCompleteBarrierID() base.StateID { return base.StateID(a.record.CompleteBarrierId) }

// IsControlledLocally reports whether the last controller leader that the node followed is in its own site.
func (a *Agent) IsControlledLocally() bool { return a.record.ControlledLocally }

// GetLease returns the last lease that the node was granted in its generation.
func (a *Agent) GetLease() Lease {
	if a.record.LeaseStateId == 0 {
		return Lease{}
	}
	requestedAt := time.Unix(0, a.record.LeaseRequestedUnixNs)
	lease := Lease{
		StateID: base.StateID(a.record.LeaseStateId), RequestedAt: requestedAt,
		Deadline:      requestedAt.Add(time.Duration(a.record.LeaseNs)),
		GrantorOffset: time.Duration(a.record.LeaseGrantorOffsetNs),
	}
	lease.Remaining = lease.Deadline.Sub(a.environment.GetWallTime())
	if a.leaseExpiresAt != 0 {
		lease.Remaining = a.leaseExpiresAt.Sub(a.environment.GetInstant())
	}
	return lease
}

// GetMembership returns the last known topology, whose Layouts are absent after a restart, and the node set
// of this node's site, which is empty in the primary site. The topology is nil before the first admission.
func (a *Agent) GetMembership() (current *topology.Topology, shardCount int, secondaryNodes []base.NodeID) {
	return a.topology, a.shardCount, controlpb.ConvertIDs[base.NodeID](a.record.Set.GetNodes())
}

// GetSiteSet returns the node set of GetMembership with its version and guard, or nil. The caller must not modify it.
func (a *Agent) GetSiteSet() *controlpb.NodeSet { return a.record.Set }

// GetSavedTopologyVersion returns that of the last node table that this process has saved, or zero.
func (a *Agent) GetSavedTopologyVersion() uint64 { return a.savedTopologyVersion }

// GetSettings returns the last known settings.
func (a *Agent) GetSettings() topology.Settings { return a.settings }

// GetSettingsVersion returns the controlpb.MembershipRecord.SettingsVersion of GetSettings.
func (a *Agent) GetSettingsVersion() uint64 { return a.storedSettingsVersion }

// LoadSettings returns the stored settings before New. loadRecord is Host.LoadRecord. New reports a malformed record.
func LoadSettings(loadRecord func(key string) []byte) topology.Settings {
	var membership controlpb.MembershipRecord
	_ = proto.Unmarshal(loadRecord(membershipRecordKey), &membership)
	return controlpb.DecodeSettings(membership.Settings)
}

// loadRecords restores what the node knew before a restart. The write-ahead log checksums each record.
func (a *Agent) loadRecords() {
	a.record = &controlpb.AgentRecord{}
	var membership controlpb.MembershipRecord
	a.loadRecord(modeRecordKey, a.record)
	a.loadRecord(membershipRecordKey, &membership)
	a.durableRecord = a.record
	a.deferred.stored = &controlpb.DeferredEvents{}
	a.loadRecord(deferredEventsRecordKey, a.deferred.stored)
	a.controlCopy.saved = &controlpb.ClusterState{}
	a.loadRecord(copyRecordKey, a.controlCopy.saved)
	a.controlCopy.durable = a.controlCopy.saved
	a.controlCopy.published.Store(a.controlCopy.saved)
	if membership.Topology != nil {
		identity := &topology.Topology{ClusterID: base.ClusterID(membership.ClusterId),
			Generation: base.Generation(membership.Generation)}
		a.topology, _, _ = membership.Topology.ApplyTo(identity) // Only layouts can be malformed, and it has none.
		a.shardCount, a.settings = int(membership.Topology.ShardCount), controlpb.DecodeSettings(membership.Settings)
		a.storedSettingsVersion = membership.SettingsVersion
	}
}

func (a *Agent) loadRecord(key string, record proto.Message) {
	if err := proto.Unmarshal(a.host.LoadRecord(key), record); err != nil {
		a.host.Rebuild("record " + key + " is malformed: " + err.Error())
	}
}

func (a *Agent) encodeMembership() *controlpb.MembershipRecord {
	membership := controlpb.EncodeMembership(a.topology)
	membership.ShardCount = uint32(a.shardCount)
	return &controlpb.MembershipRecord{
		ClusterId: uint64(a.topology.ClusterID), Generation: uint32(a.topology.Generation), SettingsVersion: a.storedSettingsVersion,
		Topology: membership, Settings: controlpb.EncodeSettings(a.settings),
	}
}

func (a *Agent) saveMembership() {
	clusterVersion := a.topology.ClusterVersion
	a.savedTopologyVersion = a.topology.Version
	a.unsyncedMembershipCount++
	a.host.SaveRecord(membershipRecordKey, controlpb.Marshal(a.encodeMembership()), func() {
		a.storedClusterVersion = uint32(clusterVersion)
		a.unsyncedMembershipCount--
	})
}

// updateRecord persists the prepared state, the consent to sync, the node set and the lease of a directive.
func (a *Agent) updateRecord(header *wire.Header, directive *controlpb.Directive) {
	next := proto.CloneOf(a.record)
	if next.Generation != uint32(header.Generation) {
		next = &controlpb.AgentRecord{Generation: uint32(header.Generation)}
	}
	if a.topology != nil { // Otherwise the node is not admitted, and activates no state.
		sender := a.topology.FindNode(header.From.GetNode())
		next.ControlledLocally = sender != nil && sender.Site == a.options.Self.Site
	}
	// A new version of the set withdraws the announcement of an async state that has not started; see mode.Guard.
	prepared := base.StateID(next.PreparedId)
	if directive.Set.GetVersion() > next.Set.GetVersion() && prepared.GetMode() == base.ModeAsync && header.StateID < prepared {
		next.PreparedId = uint64(header.StateID)
	}
	next.PreparedId = max(next.PreparedId, directive.PreparedId)
	next.ConsentedSyncId = max(next.ConsentedSyncId, directive.ProposedSyncId)
	next.CompleteBarrierId = max(next.CompleteBarrierId, directive.CompleteBarrierId)
	if directive.Set.GetVersion() > next.Set.GetVersion() {
		next.Set = directive.Set
		if !slices.Contains(next.Set.Nodes, uint32(a.options.Self.ID)) {
			a.shortenLease(next, 0)
		}
	}
	if directive.OtherSiteSet.GetVersion() > next.OtherSiteSet.GetVersion() {
		next.OtherSiteSet = directive.OtherSiteSet
	}
	if a.settingsVersion > next.LeaseSettingsVersion {
		next.LeaseSettingsVersion = a.settingsVersion
		a.shortenLease(next, a.settings.AsyncAfter)
	}
	request := a.leaseRequests[directive.LeaseRequest%leaseRequestCount]
	if directive.LeaseNs > 0 && request.serial == directive.LeaseRequest && uint64(header.StateID) >= next.LeaseStateId {
		if !next.ControlledLocally {
			next.LeaseRequestedUnixNs = request.sentAt.UnixNano()
		}
		// The lease runs from the request, which precedes its arrival, from which the controller counts it (I6).
		next.LeaseStateId = uint64(header.StateID)
		next.LeaseNs = request.sentAt.UnixNano() + directive.LeaseNs - next.LeaseRequestedUnixNs
		receivedAt := request.sentAt.Add(a.environment.GetInstant().Sub(request.sentInstant))
		next.LeaseGrantorOffsetNs = receivedAt.UnixNano() - directive.LeaseGrantedUnixNs
		a.leaseExpiresAt = request.sentInstant.Add(time.Duration(directive.LeaseNs))
	}
	if !proto.Equal(next, a.record) {
		a.saveRecord(next)
		a.host.SetLease(base.StateID(next.LeaseStateId), a.leaseExpiresAt, a.GetConsentedSyncID())
	}
}

// shortenLease gives up the part of the lease in record beyond duration. It also forgets the pending requests,
// because a delayed grant of one of them would restore that part.
func (a *Agent) shortenLease(record *controlpb.AgentRecord, duration time.Duration) {
	excess := max(time.Duration(record.LeaseNs)-duration, 0)
	record.LeaseNs -= int64(excess)
	if a.leaseExpiresAt != 0 {
		a.leaseExpiresAt = a.leaseExpiresAt.Add(-excess)
	}
	clear(a.leaseRequests[:])
}

func (a *Agent) saveRecord(next *controlpb.AgentRecord) {
	if next.Generation == a.record.Generation {
		isWithdrawn := base.StateID(a.record.PreparedId).GetMode() == base.ModeAsync && next.Set.GetVersion() > a.record.Set.GetVersion()
		invariants.Assert(next.PreparedId >= a.record.PreparedId || isWithdrawn, "I5: the prepared state ID decreases")
		invariants.Assert(next.LeaseStateId >= a.record.LeaseStateId, "I5: the state ID of the lease decreases")
	}
	a.record = next
	a.host.SaveRecord(modeRecordKey, controlpb.Marshal(next), func() {
		if next.PreparedId != a.durableRecord.PreparedId || next.Set.GetVersion() != a.durableRecord.Set.GetVersion() ||
			next.OtherSiteSet.GetVersion() != a.durableRecord.OtherSiteSet.GetVersion() ||
			next.ConsentedSyncId != a.durableRecord.ConsentedSyncId {
			a.ReportNow()
		}
		a.durableRecord = next
	})
}

// startLeaseRequest returns the serial number of a new request, or zero if the node needs no lease.
func (a *Agent) startLeaseRequest(identity *Identity) uint64 {
	if identity.Fenced || identity.StateID.GetMode() == base.ModeAsync ||
		!slices.Contains(a.record.Set.GetNodes(), uint32(identity.Node)) {
		return 0
	}
	a.leaseSerial++
	a.leaseRequests[a.leaseSerial%leaseRequestCount] = leaseRequest{
		serial: a.leaseSerial, sentAt: a.environment.GetWallTime(), sentInstant: a.environment.GetInstant(),
	}
	return a.leaseSerial
}
