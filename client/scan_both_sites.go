package client

import (
	"context"
	"sync"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/router"
)

// Outside sync mode, a read that requires both sites waits for about a second. A page has many reads, in several rounds,
// and holds a merge slot in the client and in each node during them. So its reads defer that wait, and the finished page
// waits once.

func (c *Client) makeScanRequest(shard base.ShardID, query command.Query) command.Request {
	return command.Request{Shard: shard, Query: query, RequireBothSites: c.requireBothSites, AllowsDeferral: c.requireBothSites}
}

// deferredWait combines the responses of one page that have a command.Deferral.
type deferredWait struct {
	mutex    sync.Mutex // Guards the fields below.
	deferral *command.Deferral
	// generation is the lowest of those responses, and stateID the highest.
	generation base.Generation
	stateID    base.StateID
}

func (w *deferredWait) addResponse(response *command.Response) {
	if response.Deferral == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.deferral == nil || response.Generation < w.generation {
		w.generation = response.Generation
	}
	w.deferral, w.stateID = command.MergeDeferrals(w.deferral, response.Deferral), max(w.stateID, response.StateID)
}

func (w *deferredWait) clone() *deferredWait {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return &deferredWait{deferral: w.deferral, generation: w.generation, stateID: w.stateID}
}

// awaitBothSites returns once both sites hold all that the page of scan reflects.
func (c *Client) awaitBothSites(ctx context.Context, scan *scanState) error {
	scan.deferred = scan.deferred.clone() // A read whose result the page omits may still finish.
	if scan.deferred.deferral == nil {
		return nil
	}
	call := &bothSitesCall{unfinished: newCountdown(1), deferred: scan.deferred}
	call.Handler, call.Request = call, command.Request{
		Shard: scan.deferred.deferral.Shard, RequireBothSites: true,
		Query: command.Query{Kind: command.QueryScan, Key: scan.query.Key, Limit: 1},
	}
	if c.runCalls(ctx, call.unfinished.done, &call.Call); call.err != nil {
		return call.err
	}
	return nil
}

type bothSitesCall struct {
	router.Call
	unfinished *countdown
	deferred   *deferredWait
	err        *Error
}

// Finish implements router.Handler.
func (c *bothSitesCall) Finish(outcome router.Outcome) {
	if c.err = convertFailure(outcome); c.err == nil {
		stateID := outcome.Response.StateID
		isEarlierSync := stateID.GetMode() == base.ModeSync && stateID < c.deferred.stateID
		if isEarlierSync || outcome.Response.Generation != c.deferred.generation {
			c.err = newError(CodeUnavailable, "a promotion or a switch to async has interrupted the scan")
		}
	}
	c.unfinished.decrement()
}
