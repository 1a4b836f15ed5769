package feedreader

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/security"
)

const (
	// callTimeout ends a call whose node answers pings and not the request, as with a hung disk.
	callTimeout = 3 * time.Second
	// For avoidanceDuration after that, the node is asked only once the other replicas have failed.
	avoidanceDuration = 30 * time.Second
)

// result is the end of a call.
type result struct {
	// err is nil if the node has answered with command.CodeOK. code is that of any other answer.
	err     error
	code    command.Code
	page    command.Page
	stateID base.StateID
}

// caller moves results and timer events from the threads of a router to the one that calls Reader.Poll.
type caller struct {
	router *router.Router
	wake   func()
	timer  router.Timer
	// wakeAt is the time for which timer is set, or zero.
	wakeAt time.Duration
	// avoidedUntil has the nodes at which a call has timed out.
	avoidedUntil map[base.NodeID]time.Duration

	mutex    sync.Mutex // Guards finished.
	finished []*call
}

type call struct {
	router.Call
	caller       *caller
	result       result
	handleResult func(result) error
}

// submitQuery sends query to node, or to the coordinator of snapshots if node is zero. handleResults passes the result on.
func (c *caller) submitQuery(node base.NodeID, query command.Query, handleResult func(result) error) {
	submitted := &call{caller: c, handleResult: handleResult}
	submitted.Node, submitted.Handler = node, submitted
	submitted.Request = command.Request{Shard: command.CoordinatorShard, Query: query, Timeout: callTimeout}
	c.router.Submit(&submitted.Call)
}

// Finish implements router.Handler.
func (c *call) Finish(outcome router.Outcome) {
	switch response := outcome.Response; {
	case outcome.Err != nil:
		c.result.err = outcome.Err
	case response.Code != command.CodeOK:
		c.result = result{err: fmt.Errorf("the node answered with code=%s", response.Code), code: response.Code}
	default:
		c.result = result{page: command.Page{Items: slices.Clone(response.Page.Items)}, stateID: response.StateID}
	}
	c.caller.mutex.Lock()
	c.caller.finished = append(c.caller.finished, c)
	c.caller.mutex.Unlock()
	c.caller.wake()
}

func (c *caller) handleResults() error {
	c.mutex.Lock()
	calls := c.finished
	c.finished = nil
	c.mutex.Unlock()
	for _, finished := range calls {
		if err := finished.result.getFinalError(); err != nil {
			return err
		}
		if errors.Is(finished.result.err, router.ErrNodeRefused) {
			finished.result.err = cmp.Or(c.router.GetHandshakeError(finished.Node), finished.result.err)
		}
		if errors.Is(finished.result.err, router.ErrTimeout) {
			c.avoidedUntil[finished.Node] = c.getTime() + avoidanceDuration
		}
		if err := finished.handleResult(finished.result); err != nil {
			return err
		}
	}
	return nil
}

// findCertificateRefusal returns the refusal of a node, if the last handshake of every node has failed.
func (c *caller) findCertificateRefusal() (refusal error) {
	for _, node := range listNodes(c.router.GetTopology()) {
		switch err := c.router.GetHandshakeError(node); {
		case err == nil:
			return nil
		case security.IsRefusalByPeer(err):
			refusal = fmt.Errorf("%w: node=%d: %w", ErrCertificateRefused, node, err)
		}
	}
	return refusal
}

func (c *caller) isAvoided(node base.NodeID) bool {
	end, hasTimedOut := c.avoidedUntil[node]
	return hasTimedOut && c.getTime() < end
}

func (c *caller) getTime() time.Duration { return c.router.GetEnvironment().GetTime() }

// isDue reports whether deadline has passed. Otherwise it makes sure that the Reader is woken no later than that.
func (c *caller) isDue(deadline time.Duration) bool {
	now := c.getTime()
	if now >= deadline {
		return true
	}
	if c.wakeAt <= now || deadline < c.wakeAt {
		c.stopTimer()
		c.wakeAt, c.timer = deadline, c.router.GetEnvironment().StartTimer(deadline-now, c.wake)
	}
	return false
}

func (c *caller) stopTimer() {
	if c.timer != nil {
		c.timer.Stop()
	}
}

// getFinalError returns the error of r if no other node would succeed.
func (r *result) getFinalError() error {
	switch {
	case r.code == command.CodeForbidden:
		return ErrForbidden
	case errors.Is(r.err, router.ErrClosed):
		return r.err
	default:
		return nil
	}
}
