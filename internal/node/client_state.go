package node

import "github.com/puvela/twinkv/internal/core/command"

// NoteClientState keeps a client's report as evidence for a verdict, and calls done afterwards.
func (n *Node) NoteClientState(report command.StateReport, done func()) {
	n.readClock()
	n.recovery.NoteClientState(report, n.environment.GetWallTime(), done)
}
