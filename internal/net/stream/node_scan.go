package stream

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/scanmerge"
)

const (
	// A node scan has from initialScanWindow to maxScanWindow unanswered requests at the Backend.
	initialScanWindow = 32
	maxScanWindow     = 1024
	// defaultScanTimeout applies to a request without a Timeout.
	defaultScanTimeout = time.Minute
)

var errScanOverloaded = errors.New("the backend is overloaded")

// nodeScan answers a query with ScanScope.Shards. It submits ordinary scans of single shards, so each key has the
// guarantees of such a scan, and the merge takes no time on the node's thread.
type nodeScan struct {
	backend  Backend
	request  command.Request
	deadline time.Time

	mutex sync.Mutex // Guards response.
	// response has the lowest Generation of all answers, so that a client accepts no item of a fenced generation.
	response command.Response
}

// startNodeScan never blocks.
func (s *Server) startNodeScan(ctx context.Context, request command.Request) {
	id, timeout := scanID{request.Responder, request.Tag &^ optionTagBits}, cmp.Or(request.Timeout, defaultScanTimeout)
	scan := &nodeScan{backend: s.backend, request: request, deadline: time.Now().Add(timeout)}
	ctx, cancel := context.WithDeadline(ctx, scan.deadline)
	if !s.scans.admitScan(id, timeout, cancel) {
		cancel()
		request.Responder.Respond(request.Tag, &command.Response{Code: command.CodeOverloaded})
		return
	}
	s.goroutines.Go(func() {
		defer cancel()
		request.Responder.Respond(request.Tag, s.scans.runScan(ctx, id, scan.mergeShards))
	})
}

func (s *nodeScan) mergeShards(ctx context.Context) *command.Response {
	query := &s.request.Query
	reads := make([]scanmerge.Read[base.ShardID], len(query.Scope.Shards))
	// Hashed keys rarely give a shard more than this share of the page.
	shardLimit := min(2*query.Limit/len(reads)+3, query.Limit)
	for index, shard := range query.Scope.Shards {
		reads[index] = scanmerge.Read[base.ShardID]{Source: shard, After: query.After, Limit: shardLimit}
	}
	page, err := scanmerge.ReadPage(ctx, reads, scanmerge.Options[base.ShardID]{
		Limit: query.Limit, MaxSize: s.getMaxSize(),
		InitialWindow: initialScanWindow, MaxWindow: maxScanWindow, StartReads: s.startReads,
	})
	switch {
	case errors.Is(err, errScanOverloaded):
		return &command.Response{Code: command.CodeOverloaded}
	case err != nil:
		return &command.Response{Code: command.CodeTimeout}
	case s.response.Generation == 0: // Every shard has refused.
		return &command.Response{Code: command.CodeNotLeader}
	}
	// Only the last item can exceed the limit by itself. Most nodes' last items are beyond the end of the client's page.
	if index := len(page.Items) - 1; query.Scope.AllowsPlaceholders && index >= 0 && page.Items[index].GetSize() > s.getMaxSize() {
		item := &page.Items[index]
		*item = command.MakePlaceholder(item.Key, item.GetSize()-len(item.Key))
	}
	s.response.Page.Items, s.response.Page.HasMore = page.Items, page.HasMore
	s.response.BothSites = s.request.RequireBothSites && s.response.Deferral == nil
	return &s.response
}

func (s *nodeScan) getMaxSize() int {
	query := &s.request.Query
	return cmp.Or(query.Scope.MaxSize, min(command.ComputePageSize(query.Limit), command.MaxNodePageSize))
}

func (s *nodeScan) startReads(
	reads []scanmerge.Read[base.ShardID], lastKey []byte, results chan<- scanmerge.Result[base.ShardID],
) {
	template, scope := s.request, *s.request.Query.Scope
	scope.Shards, scope.MaxSize = nil, min(s.getMaxSize(), command.MaxPageSize)
	if lastKey != nil {
		scope.Last = lastKey
	}
	template.Query.Scope = &scope
	template.Timeout = max(time.Until(s.deadline), time.Millisecond)
	template.Responder = &shardReads{scan: s, reads: reads, results: results}
	requests := make([]command.Request, len(reads))
	for index, read := range reads {
		template.Tag, template.Shard = uint64(index), read.Source
		template.Query.After, template.Query.Limit = read.After, read.Limit
		requests[index] = template
	}
	s.backend.SubmitRequests(requests)
}

// recordAnswer keeps everything of answer but its items.
func (s *nodeScan) recordAnswer(shard base.ShardID, answer *command.Response) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	merged := &s.response
	if answer.Code != command.CodeOK {
		merged.Page.RefusedShards = append(merged.Page.RefusedShards, shard)
		return
	}
	merged.Deferral = command.MergeDeferrals(merged.Deferral, answer.Deferral)
	if merged.Generation == 0 || answer.Generation < merged.Generation {
		merged.Generation, merged.TopologyVersion, merged.StateID = answer.Generation, 0, 0
	}
	if answer.Generation == merged.Generation {
		merged.TopologyVersion = max(merged.TopologyVersion, answer.TopologyVersion)
		merged.StateID = max(merged.StateID, answer.StateID)
	}
}

// shardReads is the Responder of requests whose Tag is an index of reads.
type shardReads struct {
	scan    *nodeScan
	reads   []scanmerge.Read[base.ShardID]
	results chan<- scanmerge.Result[base.ShardID]
}

// Respond implements command.Responder.
func (r *shardReads) Respond(tag uint64, response *command.Response) {
	result := scanmerge.Result[base.ShardID]{Read: r.reads[tag], Items: response.Page.Items, HasMore: response.Page.HasMore}
	if response.Code == command.CodeOverloaded {
		result.Err = errScanOverloaded
	}
	r.scan.recordAnswer(result.Source, response)
	r.results <- result
}
