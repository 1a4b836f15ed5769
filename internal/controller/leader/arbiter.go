package leader

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

const alarmArbiterUnavailable alarm.Kind = "arbiter-unavailable"

var errNoArbiterReply = errors.New("no reply")

// ArbiterCaller sends request to the arbiter at address without blocking. It calls done later, at most once, on the
// controller's thread.
type ArbiterCaller func(address string, request *arbiterpb.Request, done func(*arbiterpb.State, error))

// arbiterSession is what one leader knows about the arbiter at one address.
type arbiterSession struct {
	address   string
	startedAt env.Instant
	// request is the latest request, which was sent at sentAt.
	request *arbiterpb.Request
	sentAt  env.Instant
	// reply arrived at repliedAt, and answers the request that was sent at answeredSentAt.
	reply                     mode.ArbiterReply
	repliedAt, answeredSentAt env.Instant
	// lastError is the result of the last failed call.
	lastError error
}

// getArbiterSession returns the session with the arbiter of the settings. Its address is empty without one.
func (l *Leader) getArbiterSession() *arbiterSession {
	if address := l.state.Settings.ArbiterAddress; l.arbiter == nil || l.arbiter.address != address {
		l.arbiter = &arbiterSession{address: address, startedAt: l.now, lastError: errNoArbiterReply}
	}
	return l.arbiter
}

// pollArbiter sends the announced async state to the arbiter at once, and repeats its request periodically. No
// decision waits for the reply unless the secondary site does not answer either.
func (l *Leader) pollArbiter() {
	session := l.getArbiterSession()
	if session.address == "" {
		return
	}
	generation := uint32(l.state.Topology.Generation)
	request := &arbiterpb.Request{ClusterId: uint64(l.state.Topology.ClusterID), Generation: generation}
	// With the manual policy a record at the arbiter allows no switch, and a canceled maintenance could not withdraw it.
	if id := l.modeMachine.GetPreparedID(); id.GetMode() == base.ModeAsync && !l.state.Mode.Guard.IsManual {
		request.StateId = uint64(id)
	} else {
		// An arbiter that was unreachable learns of a forced state late, which still corrects a later verdict.
		request.StateId = uint64(l.state.Mode.ForcedID)
	}
	if proto.Equal(request, session.request) && l.now.Sub(session.sentAt) < timing.ArbiterPollInterval {
		return
	}
	sentAt := l.now
	session.request, session.sentAt = request, sentAt
	l.options.CallArbiter(session.address, request, func(state *arbiterpb.State, err error) {
		if err != nil {
			session.lastError = err
			return
		}
		if sentAt < session.answeredSentAt {
			return
		}
		session.answeredSentAt, session.repliedAt = sentAt, l.environment.GetInstant()
		session.reply = mode.ArbiterReply{ID: state.Id, IsFenced: true} // A later generation implies a fence.
		if state.Generation == generation {
			session.reply.StateID, session.reply.IsFenced = base.StateID(state.StateId), state.Fenced
		}
		session.lastError, l.isDecisionDue = errNoArbiterReply, true
	})
}

// describeArbiterHealth returns Status.ArbiterHealth.
func (l *Leader) describeArbiterHealth() string {
	switch session := l.getArbiterSession(); {
	case session.address == "":
		return ""
	case session.reply.IsFenced:
		return controlpb.HealthFenced
	case l.now.Sub(max(session.startedAt, session.repliedAt)) > timing.ArbiterCallTimeout:
		return controlpb.HealthDown
	case session.repliedAt == 0:
		return controlpb.HealthUnknown
	default:
		return controlpb.HealthUp
	}
}

func (l *Leader) updateArbiterAlarm() {
	switch session := l.getArbiterSession(); l.describeArbiterHealth() {
	case controlpb.HealthFenced:
		l.clusterAlarms.Raise(alarmArbiterUnavailable, fmt.Sprintf(
			"the arbiter at %s has fenced this generation, so the other site may have been promoted", session.address))
	case controlpb.HealthDown:
		l.clusterAlarms.Raise(alarmArbiterUnavailable, fmt.Sprintf(
			"the arbiter at %s is down, so writes stop if the link fails: %v", session.address, session.lastError))
	default:
		l.clusterAlarms.Clear(alarmArbiterUnavailable)
	}
}
