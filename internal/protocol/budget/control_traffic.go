package budget

import "time"

// The approximate bytes that one action of a shard's leader sends to the other site.
const (
	// MembershipStepSize covers a joint and a final configuration entry, and their commit indexes.
	MembershipStepSize = 400
	// MarkerSize covers a recovery marker and its commit index.
	MarkerSize = 120
	// retrySize covers an empty append to each member there.
	retrySize = 50
)

const (
	// stepShare and retryShare are the parts of the link budget that steps and markers, and retries, may use.
	stepShare  = 0.4
	retryShare = 0.2
	// minControlRate, in bytes per second, keeps a node that leads few shards from waiting for seconds.
	minControlRate = 32 << 10
)

// ControlRate is a node's part of the link budget, in bytes per second. It limits the cross-site messages that the node's
// leaders send for reasons other than writes.
//
// Their size depends on the number of shards, not on the link, and all shards react to a failure together. On a slow
// link they would queue ahead of the writes for seconds. Every leader would then repeat its unanswered messages,
// faster than the link carries them, and the queue would never drain.
type ControlRate float64

// GetStepRate returns the bytes per second of membership steps and markers.
func (r ControlRate) GetStepRate() float64 { return float64(max(r, minControlRate)) * stepShare }

// ComputeRetryInterval returns the shortest interval at which waitingCount leaders may all retry.
func (r ControlRate) ComputeRetryInterval(waitingCount int) time.Duration {
	seconds := float64(waitingCount*retrySize) / float64(max(r, minControlRate)*retryShare)
	return time.Duration(seconds * float64(time.Second))
}
