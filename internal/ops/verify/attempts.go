package verify

import "slices"

// maxPassCount bounds the attempts at a shard whose members keep changing.
const maxPassCount = 4 * passCount

// failedAttempts counts the consecutive incomplete comparisons of a shard with the same members.
type failedAttempts struct {
	memberNodes []uint32
	count       int
}

// addFailure starts a new count after a change of the members, because a replica that joins or leaves can miss the compared entry.
func (a failedAttempts) addFailure(replicas []replicaChecksum) failedAttempts {
	if len(replicas) > 0 && !slices.Equal(a.memberNodes, replicas[0].MemberNodes) {
		a = failedAttempts{memberNodes: replicas[0].MemberNodes}
	}
	a.count++
	return a
}
