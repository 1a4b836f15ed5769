package epoch

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/invariants"
)

// closureStepCount is the number of leaderships that one Advance visits. Writes wait for it, about 0.3 ms.
const closureStepCount = 512

// closurePass finds the members that may lack an entry below the epoch of a round. A result of an earlier step is as
// valid as one in a delayed message.
type closurePass struct {
	// remainingIndexes are the leaderships to visit. The settled ones need no visit.
	remainingIndexes []int
	// incomplete has a set of members for each leadership, or is nil if all would be empty.
	incomplete []uint16
}

func (r *round) isSteady(version uint64) bool { return r.isConfirmed && r.version == version }

func (r *round) beginClosurePass(version uint64) *closurePass {
	if !r.isSteady(version) {
		clear(r.isSettled)
	}
	for index := 0; invariants.Enabled && index < len(r.leaderships); index++ {
		invariants.Assert(!r.isSettled[index] || r.leaderships[index].findMembersLacking(base.MaxEpoch) == 0,
			"a settled leadership changed without Replica.ObserveChange")
	}
	return &closurePass{remainingIndexes: r.listUnsettledIndexes()}
}

// runStep visits the next leaderships of r, and reports whether they were the last.
func (p *closurePass) runStep(r *round, version uint64) (isComplete bool) {
	count := min(len(p.remainingIndexes), closureStepCount)
	r.visitLeaderships(p.remainingIndexes[:count], func(index int, led *leadership) {
		var members uint16
		switch {
		case !r.isConfirmed && !r.hasQuorum(index):
			members = allMembers
		case r.isSteady(version) && led.findMembersLacking(base.MaxEpoch) == 0:
			r.isSettled[index], led.replica.isSettled = true, &r.isSettled[index]
		default:
			members = led.findMembersLacking(r.epoch)
		}
		if members == 0 {
			return
		}
		if p.incomplete == nil {
			p.incomplete = make([]uint16, len(r.leaderships))
		}
		p.incomplete[index] = members
	})
	p.remainingIndexes = p.remainingIndexes[count:]
	return len(p.remainingIndexes) == 0
}
