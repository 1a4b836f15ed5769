package recorder

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/test/independent/record"
)

// store is the part of [client.Client] that the gRPC and HTTP adapters also implement.
type store interface {
	Get(context.Context, []byte) (client.Item, error)
	Commit(context.Context, *client.Transaction) (client.WriteResult, error)
	RunBatch(context.Context, []client.Operation) ([]client.OperationResult, error)
	Scan(context.Context, client.ScanOptions) (client.ScanPage, error)
	CreateSnapshot(context.Context) (client.Snapshot, error)
	// selectView returns a store whose reads have the options of the view.
	selectView(view) store
}

// view holds the options of a read. The zero snapshot selects the current state.
type view struct {
	snapshot         client.Snapshot
	requireBothSites bool
}

type goStore struct{ *client.Client }

func (s goStore) selectView(options view) store {
	selected := s.WithSnapshot(options.snapshot)
	if options.requireBothSites {
		selected = selected.WithBothSites()
	}
	return goStore{selected}
}

// endpoint is a store. The node and the site are empty unless it depends on one storage node.
type endpoint struct {
	store
	node, site string
}

// transport is one public interface of the cluster.
type transport struct {
	name      string
	endpoints []endpoint
	// timeout exceeds max_write_stall, so that the cluster has to enforce that by itself.
	timeout time.Duration
	// slots bounds the concurrent calls, if it is not nil.
	slots chan struct{}
}

// chooseEndpoint returns a random endpoint in site, or in any site if that is empty.
func (t *transport) chooseEndpoint(site string) endpoint {
	for {
		if candidate := t.endpoints[rand.IntN(len(t.endpoints))]; site == "" || candidate.site == site {
			return candidate
		}
	}
}

// runCall invokes function with a random store of a random transport, and describes the call.
func (r *recorder) runCall(function func(context.Context, store) error) (record.Call, error) {
	return r.runCallInSite(r.options.Restrictions.getSite(), function)
}

// runCallInSite is runCall through the storage nodes of site, unless site is empty.
func (r *recorder) runCallInSite(site string, function func(context.Context, store) error) (record.Call, error) {
	chosen := r.weightedTransports[rand.IntN(len(r.weightedTransports))]
	if site != "" {
		chosen = r.grpcTransport
	} else if chosen.slots != nil {
		select {
		case chosen.slots <- struct{}{}:
			defer func() { <-chosen.slots }()
		default:
			chosen = r.goTransport
		}
	}
	return chosen.runCall(site, function)
}

func (t *transport) runCall(site string, function func(context.Context, store) error) (record.Call, error) {
	target := t.chooseEndpoint(site)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	// A cancellation, unlike a deadline, is not sent to the server in advance.
	defer time.AfterFunc(t.timeout, cancel).Stop()
	call := record.Call{Transport: t.name, Node: target.node, Interval: record.Interval{Start: record.GetTime()}}
	err := function(ctx, target.store)
	call.End = record.GetTime()
	if _, hasResponse := errors.AsType[*client.Error](err); err != nil && !hasResponse {
		failure := &client.Error{Code: record.CodeConnectionFailed, Outcome: client.OutcomeUnknown, Message: err.Error()}
		if ctx.Err() != nil {
			failure.Code = record.CodeNoResponse
		}
		err = failure
	}
	return call, err
}

// setFailure copies the code and the outcome of err, which must be a [client.Error], to call, and returns that.
func setFailure(call *record.Call, err error) client.Error {
	failure, _ := errors.AsType[*client.Error](err)
	call.Code, call.Outcome = string(failure.Code), string(failure.Outcome)
	return *failure
}

// findSingleWrite returns the write of transaction if a put or a delete request can express it.
func findSingleWrite(transaction *client.Transaction) (client.Write, bool) {
	write := transaction.Writes[0]
	conditions := transaction.Conditions
	return write, len(transaction.Writes) == 1 && write.Add == nil &&
		(len(conditions) == 0 || len(conditions) == 1 && string(conditions[0].Key) == string(write.Key))
}

func newNotFoundError() error {
	return &client.Error{Code: client.CodeNotFound, Outcome: client.OutcomeNotApplied}
}
