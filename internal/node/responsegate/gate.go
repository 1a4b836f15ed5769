package responsegate

import (
	"log/slog"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/epoch"
)

// Waiter is a client request that the node has accepted. Its Responder is nil once it is answered.
type Waiter struct {
	Responder  command.Responder
	Tag        uint64
	AcceptedAt env.Instant
	Deadline   env.Instant
}

// SendResponse answers w unless it is already answered.
func (w *Waiter) SendResponse(response *command.Response) {
	if responder := w.Responder; responder != nil {
		w.Responder = nil
		responder.Respond(w.Tag, response)
	}
}

// Host is the partition of a Gate.
type Host interface {
	GetInstant() env.Instant
	GetPrimarySite() base.SiteID
	IsInSecondarySite() bool
	// MakeResponse returns a response with the active state ID, which is valid until the next call.
	MakeResponse(code command.Code) *command.Response
	// RecordWrite counts the acknowledgment of a write that has waited for the floor.
	RecordWrite(response *command.Response, latency time.Duration)
	// ReleaseMessages sends the messages to other nodes that were held because of Gate.MustHold.
	ReleaseMessages()
}

// Gate has the delayed responses of a node. It is not safe for concurrent use.
type Gate struct {
	host   Host
	epochs *epoch.Machine
	logger *slog.Logger
	// generation, stateID and isServing are the last arguments of SetState and SetServing.
	generation base.Generation
	stateID    base.StateID
	isServing  bool
	// held wait for the end of the hold of epochs, and of the barrier.
	held    []heldResponse
	barrier barrierState
	floor   floorState
}

type heldResponse struct {
	Waiter
	response     command.Response
	appliedEpoch base.Epoch
}

// MakeGate returns the Gate of a node that does not serve yet. The host of epochs must call ReleaseResponses.
func MakeGate(host Host, epochs *epoch.Machine, logger *slog.Logger) Gate {
	return Gate{host: host, epochs: epochs, logger: logger}
}

// SetState takes the generation and the state ID of the node's durable identity. BeginState must follow a new stateID.
func (g *Gate) SetState(generation base.Generation, stateID base.StateID) {
	if generation != g.generation {
		g.floor.confirmedEpoch, g.floor.feedEpoch, g.floor.confirmedInState = 0, 0, 0
	}
	g.generation, g.stateID = generation, stateID
}

// SetServing says whether the node takes part in Raft. If it does not, ReleaseResponses fails the held responses.
func (g *Gate) SetServing(isServing bool) { g.isServing = isServing }

// MustHold reports whether a message that depends on an applied state with appliedEpoch must wait for ReleaseResponses.
func (g *Gate) MustHold(appliedEpoch base.Epoch) bool {
	return g.epochs.MustHold(appliedEpoch) || g.isServing && g.IsBarrierHeld()
}

// SendResponse takes w, and sends a response that depends on an applied state with appliedEpoch once MustHold permits it.
func (g *Gate) SendResponse(w *Waiter, response *command.Response, appliedEpoch base.Epoch) {
	if g.MustHold(appliedEpoch) {
		g.held = append(g.held, heldResponse{*w, *response, appliedEpoch})
		w.Responder = nil
		return
	}
	w.SendResponse(response)
}

// ReleaseResponses sends the held responses for which MustHold has become false.
func (g *Gate) ReleaseResponses() {
	if g.isServing {
		g.host.ReleaseMessages()
	}
	held := g.held
	g.held = nil
	for i := range held {
		if g.MustHold(held[i].appliedEpoch) {
			g.held = append(g.held, held[i])
			continue
		}
		response := &held[i].response
		if g.isFenced(response) {
			response = g.host.MakeResponse(command.CodeLeadershipLost)
		} else {
			// The node may have used a later state ID during the hold (I5). Any ID read after the commit is valid (I3).
			response.StateID, response.BothSites = g.stateID, response.BothSites || g.isInSync()
		}
		held[i].SendResponse(response)
	}
}

// RunTick runs the timers, once per timing.TickInterval.
func (g *Gate) RunTick() {
	now := g.host.GetInstant()
	g.expireHeldResponses(now)
	g.floor.sampleEpoch(now, g.epochs.GetEpoch())
	g.finishFloorWaiters()
}

// isFenced reports whether response precedes a fence. A node acknowledges nothing from before one.
func (g *Gate) isFenced(response *command.Response) bool {
	return !g.isServing || response.Generation != g.generation
}

func (g *Gate) isInSync() bool { return g.stateID.GetMode() == base.ModeSync }

func (g *Gate) sendFailure(w *Waiter, code command.Code) { w.SendResponse(g.host.MakeResponse(code)) }
