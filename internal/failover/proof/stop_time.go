package proof

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// By I6 no async state starts during a lease. If a lease outlasted the primary site, that site never left the
// two-site rule. The comparison needs the lease and the stop time on one clock, and the operator may have read the
// stop time from any of three: the secondary node's, the primary site's, or that of the machine that runs the
// command. So a lease counts only until its deadline on the one of them that is furthest behind.

const timeLayout = "2006-01-02T15:04:05.000Z07:00"

// findMajorityLease returns the time until which more than half of leases, whose elements may be nil, were valid,
// and the highest state ID that these allow. It returns false if there is no such time. One lease would be proof
// enough; the majority keeps a single node whose clock stepped during a restart from deciding.
func findMajorityLease(leases []*failoverpb.Lease) (deadline time.Time, limit base.StateID, found bool) {
	requiredCount := len(leases)/2 + 1
	held := slices.DeleteFunc(slices.Clone(leases), func(lease *failoverpb.Lease) bool { return lease == nil })
	if len(held) < requiredCount {
		return time.Time{}, 0, false
	}
	slices.SortStableFunc(held, func(a, b *failoverpb.Lease) int {
		return b.Deadline.AsTime().Compare(a.Deadline.AsTime())
	})
	for _, lease := range held[:requiredCount] {
		limit = max(limit, base.StateID(lease.StateId+1).GetNextAsync()-1)
	}
	return held[requiredCount-1].Deadline.AsTime(), limit, true
}

// NoteClocks records this machine's measurement in fence, because the promotion may run on another one.
func NoteClocks(view *failover.ClusterView, fence *twinkvv1.Fence, survivors []failover.NodeResponse) {
	var leases []*failoverpb.Lease
	for _, node := range survivors {
		reading := view.Clocks[node.ID]
		leases = append(leases, reading.Lease)
		fence.ClockOffsetMs = max(fence.ClockOffsetMs, uint64(reading.Offset.Milliseconds()))
	}
	if deadline, _, found := findMajorityLease(leases); found {
		fence.LeaseDeadline = timestamppb.New(deadline)
	}
}

// roundStopTime returns the end of a whole second, and any other time unchanged.
func roundStopTime(stoppedAt time.Time) time.Time {
	if stoppedAt.Nanosecond() == 0 {
		return stoppedAt.Add(time.Second - time.Nanosecond)
	}
	return stoppedAt
}

// limitByStopTime returns the highest state that the primary can have reached by the time that it stopped.
func (e *evidence) limitByStopTime() (*stateLimit, error) {
	if e.fence.PrimaryStoppedAt == nil {
		return nil, nil
	}
	stoppedAt := e.fence.PrimaryStoppedAt.AsTime()
	offset := time.Duration(e.fence.ClockOffsetMs) * time.Millisecond
	refusal := fmt.Errorf("%w: primary stop time=%s", ErrEvidenceRefused, stoppedAt.Format(timeLayout))
	if stoppedAt.After(e.fence.ConfirmedAt.AsTime().Add(e.clockMargin)) {
		return nil, fmt.Errorf("%w is later than the current time", refusal)
	}
	stoppedAt = roundStopTime(stoppedAt)
	latestStop := stoppedAt.Add(e.clockMargin)
	isLater := func(lease *failoverpb.Lease) bool {
		return lease != nil && lease.RequestedAt.AsTime().After(latestStop)
	}
	if slices.ContainsFunc(e.leases, isLater) {
		return nil, fmt.Errorf("%w, but the primary site granted a lease after that", refusal)
	}
	// servingAt may be on the clock that is furthest ahead.
	if e.servingAt.After(latestStop.Add(offset)) {
		return nil, fmt.Errorf("%w, but an earlier fence saw the primary site serve after that", refusal)
	}

	limit := &stateLimit{id: noBound, isAttested: true, explanation: fmt.Sprintf(
		"The operator stated that the primary site had stopped by %s. The measured clocks differ by up to %s.",
		stoppedAt.Format(timeLayout), offset)}
	deadline, id, found := findMajorityLease(e.currentLeases)
	if atFence := e.fence.LeaseDeadline.AsTime(); atFence.Before(deadline) {
		deadline = atFence
	}
	if !found || !latestStop.Before(deadline) {
		limit.explanation += " The secondary site's leases may have expired by then, so the primary site may have switched to async."
		return limit, nil
	}
	if base.StateID(e.fence.HighestAckedStateId) > id && !e.survivorsControlMode {
		return nil, fmt.Errorf("%w, but the highest acknowledged state ID=%d cannot have started by then",
			refusal, e.fence.HighestAckedStateId)
	}
	limit.id = id
	limit.explanation += fmt.Sprintf(" Leases held by the secondary site prevented async state %d until %s,"+
		" which is later by more than the clock margin of %s.", id+1, deadline.Format(timeLayout), e.clockMargin)
	return limit, nil
}
