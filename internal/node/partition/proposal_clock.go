package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/command"
)

// getMonotonicReading returns a command.Stamp.Monotonic.
func (p *Partition) getMonotonicReading() int64 { return time.Duration(p.now).Milliseconds() + 1 }

// readProposalClocks must precede a group of proposals.
func (p *Partition) readProposalClocks() {
	wallTime := p.environment.GetWallTime()
	p.proposalTime = p.proposalClock.GetTimestamp(p.now, wallTime)
	p.proposalStamp = command.Stamp{Monotonic: p.getMonotonicReading(), WallTime: wallTime.UnixMilli()}
}
