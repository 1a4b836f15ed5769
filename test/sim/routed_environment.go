package sim

import (
	"errors"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/router"
)

var errConnectionReset = errors.New("connection reset")

// GetTime implements router.Environment.
func (r *RoutedClient) GetTime() time.Duration { return r.cluster.now }

// DrawDuration implements router.Environment.
func (r *RoutedClient) DrawDuration(limit time.Duration) time.Duration {
	return r.cluster.DrawDuration(0, limit-1)
}

// WaitForConnections implements router.Environment. Aborted connections end at their next event.
func (*RoutedClient) WaitForConnections() {}

// StartTimer implements router.Environment.
func (r *RoutedClient) StartTimer(delay time.Duration, action func()) router.Timer {
	timer := &routerTimer{cluster: r.cluster, action: action}
	timer.Reset(delay)
	return timer
}

// routerTimer implements router.Timer.
type routerTimer struct {
	cluster *Cluster
	action  func()
	// resetCount identifies the scheduled event that is still valid.
	resetCount int
	isActive   bool
}

func (t *routerTimer) Reset(delay time.Duration) bool {
	wasActive := t.isActive
	t.isActive = true
	t.resetCount++
	resetCount := t.resetCount
	t.cluster.Schedule(delay, func() {
		if t.isActive && t.resetCount == resetCount {
			t.isActive = false
			t.action()
		}
	})
	return wasActive
}

func (t *routerTimer) Stop() bool {
	wasActive := t.isActive
	t.isActive = false
	return wasActive
}

// streamConnection implements router.Connection. Messages arrive in order, whatever the partitions. At random
// it is reset, or silently loses all further responses.
type streamConnection struct {
	client  *RoutedClient
	handler router.ConnectionHandler
	process *Process
	// run accepted the connection. It is nil if the process was stopped.
	run *run
	// queued holds the requests that wait for the handshake.
	queued []command.Request
	// The arrival times of the last message in each direction.
	requestArrival, responseArrival time.Duration

	isEstablished, isClosed bool
	isLosingResponses       bool
	// hasReceived is set if a message has arrived since the last CheckSilence.
	hasReceived bool
}

// OpenConnection implements router.Environment.
func (r *RoutedClient) OpenConnection(target topology.Node, _ base.ClusterID, handler router.ConnectionHandler) router.Connection {
	p := r.cluster.GetProcess(target.ID)
	s := &streamConnection{client: r, handler: handler, process: p, run: p.Run}
	s.sendToNode(func() { s.sendToClient(s.finishHandshake) })
	return s
}

func (s *streamConnection) finishHandshake() {
	s.isEstablished = true
	s.handler.HandleHandshake(nil)
	for _, request := range s.queued {
		s.SendRequest(request)
	}
	s.queued = nil
}

func (s *streamConnection) scheduleInOrder(lastArrival *time.Duration, receive func()) {
	c := s.client.cluster
	*lastArrival = max(*lastArrival, c.now+c.DrawDuration(50*time.Microsecond, time.Millisecond))
	c.Schedule(*lastArrival-c.now, receive)
}

// sendToNode runs receive on the node, even if the client closes the connection meanwhile.
func (s *streamConnection) sendToNode(receive func()) {
	s.scheduleInOrder(&s.requestArrival, func() {
		if s.run != nil && s.run == s.process.Run {
			s.process.Call(receive)
		} else if !s.process.isPowerOff {
			s.Abort(errConnectionReset)
		}
	})
}

func (s *streamConnection) sendToClient(receive func()) {
	c := s.client.cluster
	s.scheduleInOrder(&s.responseArrival, func() {
		switch {
		case s.isClosed || s.isLosingResponses:
		case !c.DrawChance(s.client.LossRate):
			s.hasReceived = true
			receive()
		case c.DrawChance(0.5):
			s.isLosingResponses = true
		default:
			s.closeConnection(errConnectionReset)
		}
	})
}

func (s *streamConnection) SendRequest(request command.Request) {
	if !s.isEstablished {
		s.queued = append(s.queued, request)
		return
	}
	r := s.client
	call, isOperation := request.Responder.(*routedCall)
	if !isOperation {
		s.sendQuery(request)
		return
	}
	s.sendToNode(func() {
		if call.isNotApplied {
			r.cluster.Failf("I10: %s received a write that the router had reported as not applied: %s", s.process, call.operation)
		}
		if r.isStopped {
			return
		}
		r.cluster.startAttemptWithClaim(s.process, call.operation, request.Claim, func(attempt *Attempt) {
			s.sendToClient(func() {
				r.delivering = attempt
				s.handler.Respond(request.Tag, attempt.Response)
				r.delivering = nil
			})
		})
	})
}

// sendQuery sends a request that another user of the router has submitted.
func (s *streamConnection) sendQuery(request command.Request) {
	if _, isCancellation := request.Query.GetCanceledTag(); isCancellation {
		s.sendToNode(func() { s.sendToClient(func() { s.handler.Respond(request.Tag, &command.Response{}) }) })
		return
	}
	if err := command.ValidateQuery(&request.Query); err != nil {
		s.client.cluster.Failf("the router has sent an invalid query: %v", err)
	}
	s.sendToNode(func() {
		request.Responder = ResponderFunc(func(response *command.Response) {
			copied := *response
			s.sendToClient(func() { s.handler.Respond(request.Tag, &copied) })
		})
		s.process.deliverRequest(request)
	})
}

func (s *streamConnection) SendPing() {
	if s.isEstablished {
		s.sendToNode(func() { s.sendToClient(func() {}) })
	}
}

func (s *streamConnection) CheckSilence() bool {
	isSilent := !s.hasReceived
	s.hasReceived = false
	return isSilent
}

func (s *streamConnection) Abort(cause error) {
	s.client.cluster.Schedule(0, func() { s.closeConnection(cause) })
}

func (s *streamConnection) closeConnection(cause error) {
	if s.isClosed {
		return
	}
	s.isClosed = true
	if !s.isEstablished {
		s.handler.HandleHandshake(cause)
	}
	s.handler.HandleClose(cause)
}
