package node

import (
	"time"

	"github.com/puvela/twinkv/internal/node/shutdown"
)

// stopState is a planned stop.
type stopState struct {
	// stop is nil until RequestStop. onStopped is nil again once it has been called.
	stop      *shutdown.Procedure
	onStopped func()
	// isStopping is set while the node hands its roles over.
	isStopping bool
}

// RequestStop ends the node's readiness, moves its roles to its peers, retires it and calls onStopped. A node that
// serves takes at least minDuration for that.
func (n *Node) RequestStop(minDuration time.Duration, onStopped func()) {
	n.readClock()
	if !n.isServing {
		minDuration = 0
	}
	n.stop, n.onStopped = shutdown.NewProcedure(n.now, n, minDuration), onStopped
	n.agent.AnnounceStop()
	n.advanceStop()
}

func (n *Node) advanceStop() {
	if onStopped := n.onStopped; onStopped != nil && n.stop.Advance(n.now) {
		n.onStopped = nil
		n.Retire()
		onStopped()
	}
}

// IsNeededForMajority implements shutdown.Roles.
func (n *Node) IsNeededForMajority() bool { return n.partition.IsNeededForMajority() }

// BeginHandover implements shutdown.Roles.
func (n *Node) BeginHandover() {
	n.isStopping = true
	n.partition.BeginHandover()
	n.sendHeartbeats()
}

// CountVotingDuties implements shutdown.Roles.
func (n *Node) CountVotingDuties() int { return n.partition.CountVotingDuties() }
