package node

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// NoteClientState keeps a client's report as evidence for a verdict unless it lacks a required signature, and calls done afterwards.
func (n *Node) NoteClientState(report command.StateReport, done func()) {
	if !n.agent.IsReportAuthentic(report) {
		done()
		return
	}
	n.readClock()
	n.recovery.NoteClientState(report, n.environment.GetWallTime(), done)
}

// SignState implements stream.StateSigner. It is safe on any goroutine.
func (n *Node) SignState(generation base.Generation, id base.StateID) uint64 {
	return n.agent.SignState(generation, id)
}
