package sim

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
)

type leaseRequestKey struct {
	incarnation base.IncarnationID
	serial      uint64
}

// grantedLease forbids the async state asyncID from requestedAt, which is in true time, for duration.
type grantedLease struct {
	holder                *Process
	asyncID               base.StateID
	requestedAt, duration time.Duration
}

// leaseRecord is what has been seen of one generation's leases.
type leaseRecord struct {
	requestTimes map[leaseRequestKey]time.Duration
	granted      []grantedLease
	// reportedVersions has the lease settings version and the set version in the last report of each node.
	reportedVersions [maxProcessCount + 1][2]uint64
}

// observeLeaseReport records a lease request. If the node reports a change that may have shortened its lease, its
// grants count only for the duration that its synced disk still claims.
func (c *Cluster) observeLeaseReport(record *leaseRecord, frame *Frame, report *controlpb.Report) {
	c.checkClaimedLease(frame)
	key := leaseRequestKey{frame.Header.Incarnation, report.LeaseRequest}
	if _, found := record.requestTimes[key]; !found && key.serial != 0 {
		record.requestTimes[key] = c.now
	}
	versions := [...]uint64{report.LeaseSettingsVersion, report.SetVersion}
	previous := &record.reportedVersions[frame.From.Spec.ID]
	if versions[0] <= previous[0] && versions[1] <= previous[1] {
		return
	}
	*previous = versions
	claimed := time.Duration(frame.From.InspectDisk().GetAgentRecord().LeaseNs)
	for index := range record.granted {
		if lease := &record.granted[index]; lease.holder == frame.From {
			lease.duration = min(lease.duration, claimed)
		}
	}
}

func (c *Cluster) observeLeaseGrant(record *generationRecord, frame *Frame, directive *controlpb.Directive) {
	leases := &record.leases
	leases.granted = slices.DeleteFunc(leases.granted, func(lease grantedLease) bool { return lease.requestedAt+lease.duration < c.now })
	leases.granted = append(leases.granted, grantedLease{
		holder: frame.To, asyncID: (frame.Header.StateID + 1).GetNextAsync(), duration: time.Duration(directive.LeaseNs),
		requestedAt: leases.requestTimes[leaseRequestKey{base.IncarnationID(directive.Incarnation), directive.LeaseRequest}],
	})
	c.checkLeases(record)
	c.Counts["lease"]++
}

func (c *Cluster) checkLeases(record *generationRecord) {
	for _, lease := range record.leases.granted {
		deadline := lease.requestedAt + lease.duration
		if start, found := record.asyncStarts[lease.asyncID]; found && start < deadline {
			c.Failf("I6: async stateID=%d started at %s, but a lease of %s is valid until %s", lease.asyncID, start, lease.holder, deadline)
		}
	}
}

// checkClaimedLease verifies I6 for the lease that the sender of frame would present to a promotion. It does not
// depend on observed grants, so it covers a delayed grant that revives a released lease.
func (c *Cluster) checkClaimedLease(frame *Frame) {
	holder, record := frame.From.GetNode(), c.GetGenerationRecord(frame.Header.Generation)
	// A restarted node measures its lease on the wall clock, and a rolled-back one may have released it.
	hasWrongClock := c.Counts["clock jump"]+c.Counts["site clock skew"] > 0
	if holder == nil || !holder.IsDiskVerified() || hasWrongClock {
		return
	}
	lease := holder.GetAgent().GetLease()
	asyncID, deadline := (lease.StateID + 1).GetNextAsync(), c.now+lease.Remaining
	if start, found := record.asyncStarts[asyncID]; found && lease.StateID != 0 && start < deadline {
		c.Failf("I6: async stateID=%d started at %s, but %s claims a lease until %s", asyncID, start, frame.From, deadline)
	}
}
