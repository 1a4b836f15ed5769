package epoch

import (
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// round is a node's state of one epoch that it has begun.
type round struct {
	*roster
	coordinator base.NodeID
	epoch       base.Epoch
	// unixMilli is the time of the round's snapshot, or zero if the coordinator has sent none.
	unixMilli int64
	// hasClaims is set once the round was released, and has sent the claims of its roster.
	hasClaims bool
	// supporters are the nodes that have answered the claims. rejecters has, by the index of a leadership, the members
	// whose claim was rejected. Bit i stands for member i of its config.
	supporters []base.NodeID
	rejecters  map[int]uint16
	// isConfirmed is set once every leadership has been confirmed.
	isConfirmed  bool
	closureCount int
}

// addSupport counts the first answer of member, whose rejected claims are listed in rejected.
func (r *round) addSupport(member *memberNode, rejected Bitmap) {
	if slices.Contains(r.supporters, member.id) {
		return
	}
	r.supporters = append(r.supporters, member.id)
	for index, position := range member.positions[:min(len(member.positions), 8*len(rejected))] {
		if rejected.Contains(index) {
			r.rejecters[int(position.leadership)] |= 1 << position.member
		}
	}
	r.isConfirmed = true
	for _, index := range r.representatives {
		r.isConfirmed = r.isConfirmed && r.hasQuorum(index)
	}
	for _, index := range slices.Sorted(maps.Keys(r.rejecters)) {
		r.isConfirmed = r.isConfirmed && r.hasQuorum(index)
	}
}

// hasQuorum reports whether a majority has confirmed the leadership at index.
func (r *round) hasQuorum(index int) bool {
	config := r.leaderships[index].config
	if config == nil {
		return false
	}
	var supporters uint16
	for memberIndex := range config.Members {
		if slices.Contains(r.supporters, config.Members[memberIndex].ID.GetNode()) {
			supporters |= 1 << memberIndex
		}
	}
	return config.IsQuorum(supporters &^ r.rejecters[index])
}

// hasLostLeadership reports whether a leadership has ended before it was confirmed.
func (r *round) hasLostLeadership() bool {
	for index := range r.leaderships {
		if !r.leaderships[index].isCurrent() && !r.hasQuorum(index) {
			return true
		}
	}
	return false
}

// allMembers is the set of all members of any configuration.
const allMembers = ^uint16(0)

// findMembersLacking returns the members that may not durably hold every entry below epoch that can commit. Those entries
// must be committed, or one successor could overwrite them on a member and the next one commit them.
func (l *leadership) findMembersLacking(epoch base.Epoch) (members uint16) {
	if !l.isCurrent() {
		return allMembers
	}
	boundary := l.group.FindEpochBoundary(epoch)
	for index := range l.config.Members {
		progress, _ := l.group.GetProgress(l.config.Members[index].ID)
		if boundary > min(progress.Match, l.group.GetCommitIndex()) {
			members |= 1 << index
		}
	}
	return members
}
