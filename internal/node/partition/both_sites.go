package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// A consistent promotion must keep every entry of which a response has said that both sites hold it. The secondary
// site learns of such responses in two ways, neither of which costs an ordinary write anything:
//
//   - In sync, every response says so. A node records a bound on their epochs when it leaves that state.
//   - In any other state, a leader says so only of the entries of a pin that has committed in both sites.
//
// The pin of a write precedes it, so every log with the write has the pin, even if the voter that confirmed it is lost.
// The pin follows the entries that a read observed, and a write that was accepted in sync and still waits afterwards.

// pinState tracks the pins of one leadership.
type pinState struct {
	// requiredIndex is at least the highest that a waiting request needs in both sites, and that no pin follows yet.
	requiredIndex base.LogIndex
	// confirmedIndex is the last entry of the last pin that has committed in both sites: a trailing pin itself, or the
	// write after a leading pin. pendingIndexes are those of the later pins.
	confirmedIndex base.LogIndex
	pendingIndexes []base.LogIndex
}

// proposeWrite appends the command of request. Outside sync, a pin precedes one that requires both sites.
func (r *replica) proposeWrite(request *command.Request) (base.LogIndex, error) {
	needsPin := request.RequireBothSites && r.GetStateID().GetMode() != base.ModeSync
	if needsPin {
		if err := r.group.ProposeNoop([]byte(kv.LeadingPinData)); err != nil {
			return 0, err
		}
	}
	index, err := r.group.Propose(request.Command, r.partition.proposalTime)
	if needsPin && err == nil {
		r.leadership.pins.pendingIndexes = append(r.leadership.pins.pendingIndexes, index)
	}
	return index, err
}

// proposePin appends a trailing pin if a request waits for one.
func (r *replica) proposePin() {
	l := r.leadership
	if l == nil || l.pins.requiredIndex <= l.pins.confirmedIndex || r.GetStateID().GetMode() == base.ModeSync {
		return
	}
	pinnedIndex := l.pins.confirmedIndex
	if pending := l.pins.pendingIndexes; len(pending) > 0 {
		pinnedIndex = pending[len(pending)-1]
	}
	if l.pins.requiredIndex <= pinnedIndex {
		return
	}
	if !l.needsBothSitesAfter(pinnedIndex) {
		// The request was answered in sync, or has expired. No consistent promotion could remove what a pin follows.
		l.pins.requiredIndex = 0
		return
	}
	if r.group.ProposeNoop([]byte(kv.TrailingPinData)) == nil {
		l.pins.pendingIndexes = append(l.pins.pendingIndexes, r.group.GetLastID().Index)
	}
}

// needsBothSitesAfter reports whether an unanswered request needs an entry after index in both sites.
func (q *requestQueues) needsBothSitesAfter(index base.LogIndex) bool {
	isWaitingWrite := func(write pendingWrite) bool {
		return write.requireBothSites && write.responder != nil && write.index > index
	}
	isWaitingRead := func(read *pendingRead) bool { return read.responder != nil && read.observedIndex > index }
	return slices.ContainsFunc(q.writes, isWaitingWrite) || slices.ContainsFunc(q.singleSiteReads, isWaitingRead) ||
		slices.ContainsFunc(q.singleSiteWrites, isWaitingWrite)
}

// getBothSitesIndex returns the last entry of which the leader may say that both sites hold it.
func (r *replica) getBothSitesIndex() base.LogIndex {
	if r.GetStateID().GetMode() == base.ModeSync {
		return r.group.GetTwoSiteIndex()
	}
	pins := &r.leadership.pins
	for len(pins.pendingIndexes) > 0 && pins.pendingIndexes[0] <= min(r.group.GetCommitIndex(), r.group.GetTwoSiteIndex()) {
		pins.confirmedIndex = pins.pendingIndexes[0]
		pins.pendingIndexes = dropFront(pins.pendingIndexes, 1)
	}
	return pins.confirmedIndex
}
