package stream

import (
	"net"
	"time"
)

// A session's readScore rises by readWeight for each read, and falls by 1 for each write. Its socket is deferred when the
// score reaches zero, until it reaches promptReadScore. That takes about one read for 8 writes, or 4 consecutive reads.
const (
	readWeight      = 8
	promptReadScore = 4 * readWeight
)

// PolledSocket is a poller.Socket. The Go client imports this package on systems that lack that one.
type PolledSocket interface {
	RunReader(read func())
	DetachReader()
	SetDeferred(isDeferred bool) error
	ScheduleFlush(flush func()) (isScheduled bool)
	GetBacklogSize() int
	WaitForDrain(deadline time.Time) error
	Attach() error
}

// PolledConnection is a connection that the server's event loop reads and writes after the hello.
type PolledConnection struct {
	// Conn is Socket, or a wrapper of it such as TLS.
	net.Conn
	Socket PolledSocket
}

// detachReader must precede any wait of the reader for something other than input.
func (s *session) detachReader() {
	if s.socket != nil {
		s.socket.DetachReader()
	}
}

// updateDeferral keeps a connection that has almost only writes from waking the node. They would wait for the next round
// of proposals anyway, and the loop reads them when it starts.
func (s *session) updateDeferral(isRead bool) error {
	previous := s.readScore
	if isRead {
		s.readScore = min(previous+readWeight, promptReadScore)
	} else {
		s.readScore = max(previous-1, 0)
	}
	if s.socket == nil || s.readScore == previous || s.readScore > 0 && s.readScore < promptReadScore {
		return nil
	}
	return s.socket.SetDeferred(s.readScore == 0)
}
