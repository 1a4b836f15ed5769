// Package arbiterclient is the controller leader's side of the protocol of package arbiter.
//
// No call blocks, and a delayed reply never replaces a later one.
package arbiterclient

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

const alarmArbiterUnavailable alarm.Kind = "arbiter-unavailable"

var errNoArbiterReply = errors.New("no reply")

// Caller sends request to the arbiter at address without blocking. It calls done later, at most once, on the
// controller's thread.
type Caller func(address string, request *arbiterpb.Request, done func(*arbiterpb.State, error))

// session is what one leader knows about the arbiter at one address.
type session struct {
	address   string
	startedAt env.Instant
	// request is the latest request without its revokedNames. It was sent at sentAt.
	request      *arbiterpb.Request
	revokedNames topology.NameList
	sentAt       env.Instant
	// reply arrived at repliedAt, and answers the request that was sent at answeredSentAt.
	reply                     mode.ArbiterReply
	repliedAt, answeredSentAt env.Instant
	// furtherNames are the revoked names of that reply which the settings then lacked.
	furtherNames []string
	// maxVersion is an upper bound for the binary that has sent reply.
	maxVersion uint32
	// lastError is the result of the last failed call.
	lastError error
}

// Client polls the arbiter during one term.
type Client struct {
	state       *metadata.State
	environment env.Environment
	call        Caller
	// onReply runs after each reply that is newer than the last one.
	onReply func()
	// session is accessed through getSession.
	session *session
}

// NewClient returns a Client for the arbiter that the settings of state name.
func NewClient(state *metadata.State, environment env.Environment, call Caller, onReply func()) *Client {
	return &Client{state: state, environment: environment, call: call, onReply: onReply}
}

// GetReply returns the last reply of the arbiter of the settings, or the zero value.
func (c *Client) GetReply(now env.Instant) mode.ArbiterReply { return c.getSession(now).reply }

// ListFurtherRevokedNames returns those that the arbiter has stored, and that the settings lacked at its last reply.
func (c *Client) ListFurtherRevokedNames(now env.Instant) []string {
	return c.getSession(now).furtherNames
}

// getSession returns the session with the arbiter of the settings. Its address is empty without one.
func (c *Client) getSession(now env.Instant) *session {
	if address := c.state.Settings.ArbiterAddress; c.session == nil || c.session.address != address {
		c.session = &session{address: address, startedAt: now, lastError: errNoArbiterReply}
	}
	return c.session
}

// Poll sends the announced async state to the arbiter at once, and repeats its request periodically. No
// decision waits for the reply unless the secondary site does not answer either.
func (c *Client) Poll(now env.Instant, preparedID base.StateID) {
	session := c.getSession(now)
	if session.address == "" {
		return
	}
	generation := uint32(c.state.Topology.Generation)
	request := &arbiterpb.Request{ClusterId: uint64(c.state.Topology.ClusterID), Generation: generation}
	// With the manual policy a record at the arbiter allows no switch, and a canceled maintenance could not withdraw it.
	if preparedID.GetMode() == base.ModeAsync && !c.state.Mode.Guard.IsManual {
		request.StateId = uint64(preparedID)
	} else {
		// An arbiter that was unreachable learns of a forced state late, which still corrects a later verdict.
		request.StateId = uint64(c.state.Mode.ForcedID)
	}
	revokedNames := c.state.Settings.RevokedNames
	if proto.Equal(request, session.request) && revokedNames == session.revokedNames && now.Sub(session.sentAt) < timing.ArbiterPollInterval {
		return
	}
	sentAt := now
	session.request, session.revokedNames, session.sentAt = proto.CloneOf(request), revokedNames, sentAt
	request.RevokedNames = revokedNames.List()
	c.call(session.address, request, func(state *arbiterpb.State, err error) {
		if err != nil {
			session.lastError = err
			return
		}
		if sentAt < session.answeredSentAt {
			return
		}
		session.answeredSentAt, session.repliedAt = sentAt, c.environment.GetInstant()
		session.reply = mode.ArbiterReply{ID: state.Id, IsFenced: true} // A later generation implies a fence.
		if state.Generation == generation {
			session.reply.StateID, session.reply.IsFenced = base.StateID(state.StateId), state.Fenced
		}
		session.lastError, session.furtherNames = errNoArbiterReply, c.state.Settings.RevokedNames.ListMissing(state.RevokedNames)
		session.maxVersion = max(state.MaxClusterVersion, uint32(version.V5))
		c.onReply()
	})
}

// DescribeHealth returns Status.ArbiterHealth.
func (c *Client) DescribeHealth(now env.Instant) string {
	switch session := c.getSession(now); {
	case session.address == "":
		return ""
	case session.reply.IsFenced:
		return controlpb.HealthFenced
	case now.Sub(max(session.startedAt, session.repliedAt)) > timing.ArbiterCallTimeout:
		return controlpb.HealthDown
	case session.repliedAt == 0:
		return controlpb.HealthUnknown
	default:
		return controlpb.HealthUp
	}
}

// GetMaxVersion returns Status.ArbiterMaxClusterVersion.
func (c *Client) GetMaxVersion(now env.Instant) uint32 {
	if c.DescribeHealth(now) == controlpb.HealthDown {
		return 0
	}
	return c.session.maxVersion
}

func (c *Client) UpdateAlarm(now env.Instant, alarms *alarm.Set) {
	switch session := c.getSession(now); c.DescribeHealth(now) {
	case controlpb.HealthFenced:
		alarms.Raise(alarmArbiterUnavailable, fmt.Sprintf(
			"the arbiter at %s has fenced this generation, so the other site may have been promoted", session.address))
	case controlpb.HealthDown:
		alarms.Raise(alarmArbiterUnavailable, fmt.Sprintf(
			"the arbiter at %s is down, so writes stop if the link fails: %v", session.address, session.lastError))
	default:
		alarms.Clear(alarmArbiterUnavailable)
	}
}

// IsSilentSince reports whether the arbiter is down, and has answered no request that was sent from since on.
func (c *Client) IsSilentSince(now, since env.Instant) bool {
	return c.DescribeHealth(now) == controlpb.HealthDown && c.session.answeredSentAt < since
}

// MayBeFenced reports whether the arbiter is fenced, or its reply to a request from since on is pending. It is false if
// IsSilentSince, which an operator can overrule.
func (c *Client) MayBeFenced(now, since env.Instant) bool {
	health := c.DescribeHealth(now)
	return health == controlpb.HealthFenced || health != "" && health != controlpb.HealthDown && c.session.answeredSentAt < since
}
