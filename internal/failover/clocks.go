package failover

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// ClockReading is a node's lease, with the clocks measured around it.
type ClockReading struct {
	// Lease has its timestamps on the clock that is furthest behind. It is nil if the node holds none.
	Lease *failoverpb.Lease
	// Offset is the largest difference between two of the three clocks.
	Offset time.Duration
}

// AlignLease converts the lease in the response to a probe that was sent at sentAt, on this machine's clock. The
// probe's latency can only make the result earlier, which is safe.
func AlignLease(lease *failoverpb.Lease, sentAt time.Time) ClockReading {
	if lease == nil {
		return ClockReading{}
	}
	deadline := lease.Deadline.AsTime()
	// RemainingNs is monotonic, so localShift includes every step of the node's wall clock since the grant.
	localShift := sentAt.Add(time.Duration(lease.RemainingNs)).Sub(deadline)
	grantorShift := -time.Duration(lease.GrantorOffsetNs)
	shift := min(0, localShift, grantorShift)
	return ClockReading{
		Offset: max(0, localShift, grantorShift) - shift,
		Lease: &failoverpb.Lease{
			StateId:     lease.StateId,
			RequestedAt: timestamppb.New(lease.RequestedAt.AsTime().Add(shift)),
			Deadline:    timestamppb.New(deadline.Add(shift)),
		},
	}
}
