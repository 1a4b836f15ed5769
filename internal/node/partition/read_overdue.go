package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
)

// Nearly every read ends within a millisecond, after one exchange with the voter in the leader's site. So a read
// involves neither the tick nor the other voters until it is overdue, which means that it is unanswered at a tick.

// minOverdueAge spares the reads that are only in flight at a tick. Under load, those would make it visit most leaders.
const minOverdueAge = timing.TickInterval / 2

// escalateOverdueReads watches the leaders of the reads that have become overdue, so that the tick expires those reads
// and repeats lost messages. For an unconfirmed one it starts another round, which reaches all voters.
func (p *Partition) escalateOverdueReads() {
	p.reads.recentGetCount = 0
	oldCount := len(p.recentReads)
	for oldCount > 0 && p.now.Sub(p.recentReads[oldCount-1].AcceptedAt) < minOverdueAge {
		oldCount--
	}
	for _, read := range p.recentReads[:oldCount] {
		if read.query.Kind == command.QueryGet {
			p.reads.recentGetCount++
		}
		r := read.replica
		if read.hasEnded() || r.leadership != read.leadership {
			continue
		}
		read.isOverdue = true
		r.addToWatchList()
		if !read.isConfirmed {
			// A later round confirms earlier reads too. The error means that the flush will end the leadership.
			_, _ = r.group.RequestRead()
			r.markDirty()
		}
	}
	p.recentReads = slices.Delete(p.recentReads, 0, oldCount)
	p.reads.keptRecentCount = len(p.recentReads)
}

// hasOnlyRecentReads reports whether the replica has unconfirmed reads, of which none is overdue.
func (r *replica) hasOnlyRecentReads() bool {
	l := r.leadership
	return l != nil && len(l.unconfirmedReads) > 0 && !l.unconfirmedReads[0].isOverdue
}
