package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/net/access"
	"github.com/puvela/twinkv/internal/net/feedreader"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

const (
	feedPath = "/v1/feed"
	// feedBufferSize applies while the server's memory allows it.
	feedBufferSize = 32 << 20
	// maxRetainedLinesSize is the size up to which the encoding of a page is reused, and not charged.
	maxRetainedLinesSize = 512 << 10
)

var errFeedStopped = newRefusal(client.CodeClosed, "the server is shutting down; continue from the last cursor")

// feedForwarder reads the change feed for the callers of gRPC and HTTP.
type feedForwarder struct {
	clients clientSource
	// awaitAdmission is that of the frontend.
	awaitAdmission func(context.Context) (context.Context, context.CancelFunc)
	slots          feedSlots
	// isStopping ends each feed at its next page, because a graceful shutdown would wait for it.
	isStopping atomic.Bool
}

// forwardFeed passes each page of request to sendPage, until that fails or the feed ends.
func (f *feedForwarder) forwardFeed(ctx context.Context, request *twinkvv1.ReadFeedRequest, sendPage func([]client.FeedEvent) error) error {
	ctx, releaseSlot, err := f.slots.acquireSlot(ctx, access.GetGuard(ctx).GetName())
	if err != nil {
		return err
	}
	defer releaseSlot()
	options, err := client.ParseFeedSnapshots(request.Snapshot, request.Until)
	if err != nil {
		return err
	}
	_, cancel := f.awaitAdmission(ctx)
	cancel()
	embedded, err := f.clients.getClient(false)
	if err != nil {
		return err
	}
	options.Prefix, options.Cursor, options.IncludeSingleSite = request.Prefix, request.Cursor, request.IncludeSingleSite
	options.BufferSize = feedBufferSize
	options.RetryTimeout = embedded.GetMaxTimeout() // The caller may know a server that reaches more replicas.
	for events, err := range guardClient(ctx, embedded).ReadFeedPages(ctx, options) {
		switch {
		case errors.Is(context.Cause(ctx), errFeedPreempted):
			return errFeedPreempted
		case errors.Is(err, feedreader.ErrCertificateRefused): // It is the server's own, so another server may succeed.
			return newRefusal(client.CodeUnavailable, "this server cannot read the feed: %s", classifyError(err).Message)
		case err != nil:
			return err
		case f.isStopping.Load():
			return errFeedStopped
		}
		if err := sendPage(events); err != nil {
			return err
		}
	}
	return nil
}

func (s *kvService) ReadFeed(request *twinkvv1.ReadFeedRequest, stream feedStream) error {
	return convertCallError(stream.Context(), s.feeds.forwardFeed(stream.Context(), request, func(events []client.FeedEvent) error {
		return sendFeedPage(stream, events)
	}))
}

type feedStream = grpc.ServerStreamingServer[twinkvv1.ReadFeedResponse]

// sendFeedPage cancels a call whose consumer takes no page for writeTimeout, although its library still reads the connection.
func sendFeedPage(stream feedStream, events []client.FeedEvent) error {
	defer time.AfterFunc(writeTimeout, stream.Context().Value(meteredCallKey{}).(*meteredCall).cancel).Stop()
	return stream.Send(encodeFeedPage(events))
}

func encodeFeedPage(events []client.FeedEvent) *twinkvv1.ReadFeedResponse {
	response := &twinkvv1.ReadFeedResponse{Events: make([]*twinkvv1.FeedEvent, len(events))}
	for index := range events {
		encoded := &twinkvv1.FeedEvent{}
		switch event := &events[index]; event.Kind {
		case client.FeedChange:
			encoded.Kind = &twinkvv1.FeedEvent_Change{Change: encodeChange(&event.Change)}
		case client.FeedCursor:
			encoded.Kind = &twinkvv1.FeedEvent_Cursor{Cursor: encodeFeedPosition(event)}
		case client.FeedReset:
			encoded.Kind = &twinkvv1.FeedEvent_Reset_{Reset_: encodeFeedPosition(event)}
		case client.FeedRollback:
			encoded.Kind = &twinkvv1.FeedEvent_Rollback{Rollback: encodeFeedPosition(event)}
		}
		response.Events[index] = encoded
	}
	return response
}

func encodeFeedPosition(event *client.FeedEvent) *twinkvv1.FeedPosition {
	snapshot := jsonapi.MakeSnapshot(event.Snapshot)
	return &twinkvv1.FeedPosition{Cursor: event.Cursor, Snapshot: snapshot.Snapshot, Time: snapshot.Time, Prefix: event.Prefix}
}

func encodeChange(change *client.Change) *twinkvv1.Change {
	encoded := &twinkvv1.Change{
		Id: change.ID, Cause: string(change.Cause), Partial: change.IsPartial, RequestId: change.RequestID, StateId: change.StateID,
		Writes: make([]*twinkvv1.FeedWrite, len(change.Writes)),
	}
	for index, write := range change.Writes {
		encoded.Writes[index] = &twinkvv1.FeedWrite{
			Key: write.Key, Value: write.Value, Delete: write.Delete, Add: write.Add, Version: write.Version,
			ExpiresAt: formatExpiry(client.Item{ExpiresAt: write.ExpiresAt}),
		}
	}
	return encoded
}

// serveHTTP sends the status with the first page, so a later failure is the last line.
func (f *feedForwarder) serveHTTP(writer http.ResponseWriter, request *http.Request) error {
	feedRequest, err := parseFeedRequest(request)
	if err != nil {
		return err
	}
	_, cancel := f.awaitAdmission(context.WithoutCancel(request.Context()))
	cancel()
	embedded, err := f.clients.getClient(false)
	if err != nil {
		return err
	}
	if err := checkClusterID(writer, request, embedded.GetClusterID()); err != nil {
		return err
	}
	output := &feedResponse{
		writer: writer, controller: http.NewResponseController(writer), memory: membudget.GetBudget(request.Context()), isHead: request.Method == http.MethodHead,
	}
	// The request's own context would end when a client half-closes its connection. A write fails once it has gone.
	err = f.forwardFeed(context.WithoutCancel(request.Context()), feedRequest, output.writePage)
	if !output.hasHeader && err != nil {
		return err
	}
	if failure, isFeedError := errors.AsType[*client.Error](err); isFeedError {
		_ = output.writeLines(jsonapi.AppendFeedError(nil, failure)) // It fails only if the caller has gone.
	}
	return nil
}

// feedResponse writes the JSON Lines of one HTTP response.
type feedResponse struct {
	writer            http.ResponseWriter
	controller        *http.ResponseController
	isHead, hasHeader bool
	memory            *membudget.Budget
	buffer            []byte
}

// writePage writes a space for an empty page. That shows the caller that the server is alive, and JSON ignores it.
func (r *feedResponse) writePage(events []client.FeedEvent) error {
	if r.buffer = jsonapi.AppendFeedLines(r.buffer[:0], events); len(events) == 0 {
		r.buffer = append(r.buffer, ' ')
	}
	lines := r.buffer
	if cap(lines) > maxRetainedLinesSize {
		r.buffer = nil
		r.memory.Overdraw(int64(cap(lines)))
		defer r.memory.Release(int64(cap(lines)))
	}
	return r.writeLines(lines)
}

func (r *feedResponse) writeLines(lines []byte) error {
	if !r.hasHeader {
		r.hasHeader = true
		r.writer.Header().Set("Content-Type", "application/jsonl")
		r.writer.Header().Set("Cache-Control", "no-store")
		r.writer.Header().Set("Connection", "close") // The feed can outlast inputage.MaxAge.
	}
	if r.isHead {
		return http.ErrBodyNotAllowed
	}
	// Linux wakes a writer only once a third of its buffer is free, so a deadline would end a slow consumer. setUserTimeout ends a stalled one.
	if err := r.controller.SetWriteDeadline(time.Time{}); err != nil {
		return err
	}
	if _, err := r.writer.Write(lines); err != nil {
		return err
	}
	return r.controller.Flush()
}

func parseFeedRequest(request *http.Request) (*twinkvv1.ReadFeedRequest, error) {
	if err := validateRequest(request); err != nil {
		return nil, err
	}
	for _, name := range []string{headerSnapshot, headerAsOf, headerRequireBothSites, headerTimeout} {
		if request.Header[name] != nil {
			return nil, fmt.Errorf("header %s does not apply to %s; use the query parameters", name, feedPath)
		}
	}
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("parse the query: %w", err)
	}
	parsed := &twinkvv1.ReadFeedRequest{}
	for name, values := range query {
		// An empty cursor, as from an unset shell variable, would skip all changes up to now.
		if len(values) > 1 || values[0] == "" && name != "prefix" {
			return nil, fmt.Errorf("query parameter %.64q=%.64q, expected one non-empty value", name, values)
		}
		switch text := values[0]; name {
		case "prefix":
			parsed.Prefix = []byte(text)
		case "cursor":
			parsed.Cursor = text
		case "snapshot":
			parsed.Snapshot = text
		case "until":
			parsed.Until = text
		case "include_single_site":
			if parsed.IncludeSingleSite, err = strconv.ParseBool(text); err != nil {
				return nil, fmt.Errorf("include_single_site=%.64q, expected true or false", text)
			}
		default:
			return nil, fmt.Errorf("query parameter %.64q is unknown, expected prefix, cursor, snapshot, until or include_single_site", name)
		}
	}
	return parsed, nil
}
