package router

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Environment is a Router's only source of time, randomness and I/O. Package streamdriver implements it with
// sockets, and the simulation from a seed.
//
// No method of an Environment, Timer or Connection blocks or calls into the Router, which may hold a mutex. The
// exception is WaitForConnections.
type Environment interface {
	// GetTime reads a monotonic clock that is never negative.
	GetTime() time.Duration
	// DrawDuration returns a uniformly random duration in [0, limit).
	DrawDuration(limit time.Duration) time.Duration
	// StartTimer calls action once after delay.
	StartTimer(delay time.Duration, action func()) Timer
	// OpenConnection starts a handshake with target.
	OpenConnection(target topology.Node, clusterID base.ClusterID, handler ConnectionHandler) Connection
	// WaitForConnections returns once every Connection has called HandleClose. All have been aborted.
	WaitForConnections()
}

// Timer has the semantics of a time.Timer from time.AfterFunc.
type Timer interface {
	Reset(delay time.Duration) bool
	Stop() bool
}

// Connection carries requests to one storage node.
type Connection interface {
	// SendRequest queues request. It is called only after the handshake has succeeded. The parameter is a value
	// because a pointer would escape to the heap through the interface.
	SendRequest(request command.Request)
	// SendPing asks the node for a sign of liveness, which CheckSilence then reports.
	SendPing()
	// CheckSilence reports whether nothing has arrived since the previous call.
	CheckSilence() bool
	// Abort ends the Connection asynchronously, with cause unless it has ended already.
	Abort(cause error)
}

// ConnectionHandler receives the events of one Connection, one at a time and in this order: HandleHandshake
// once, Respond for each response if the handshake succeeded, and HandleClose once.
type ConnectionHandler interface {
	// HandleHandshake receives nil after a success. If Abort interrupted the handshake, it receives that cause.
	HandleHandshake(err error)
	command.Responder
	HandleClose(cause error)
}
