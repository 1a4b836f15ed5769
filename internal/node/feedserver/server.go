package feedserver

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node/responsegate"
	"github.com/puvela/twinkv/internal/node/retention"
	"github.com/puvela/twinkv/internal/protocol/epoch"
	"github.com/puvela/twinkv/internal/storage/feedlog"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

const (
	// workerCount is the number of the scan queues that the feed uses. They are the last ones, which other scans use least.
	workerCount     = 2
	maxWaitingCount = 256
	lagPeriod       = 10 * time.Second
)

// Host is the partition of a Server. The Server changes nothing that it gets from a Get method.
type Host interface {
	GetInstant() env.Instant
	GetIdentity() *raftlog.Identity
	GetSettings() *topology.Settings
	// IsServing reports whether the node takes part in Raft. Its settings are then those of its generation.
	IsServing() bool
	IsInSecondarySite() bool
	IsAnyDiskTaskStalled() bool
	// MakeResponse returns a response with the active state ID, which is valid until the next call.
	MakeResponse(code command.Code) *command.Response
	// FindLastIndexBelow returns an index that no entry of shard below epoch follows. It reports whether the node's replica
	// has applied all those entries, or has queued them for that.
	FindLastIndexBelow(shard base.ShardID, epoch base.Epoch) (index base.LogIndex, isComplete bool)
	// MayLackPrimaryCopy reports whether the node's replica of shard can have committed entries that the primary site lacks.
	MayLackPrimaryCopy(shard base.ShardID) bool
}

// Dependencies are what a Server shares with its partition.
type Dependencies struct {
	Host        Host
	Environment env.Environment
	Store       *kv.Store
	Epochs      *epoch.Machine
	Gate        *responsegate.Gate
	Retention   *retention.Feed
	// PageSize is at most feed.MaxPageSize.
	PageSize int
	// Stop receives the storage errors, and must stop the node.
	Stop func(error)
}

// Server has the unanswered reads of a node. It is not safe for concurrent use.
type Server struct {
	Dependencies
	waiting []*read
	isBusy  [workerCount]bool
	// Each of scanners belongs to its worker while that is busy.
	scanners [workerCount]feedlog.Scanner
	counters Counters
	// periodLag is the highest lag since periodStart.
	periodLag   time.Duration
	periodStart env.Instant
}

// Counters are cumulative since the process started, except for Lag.
type Counters struct {
	// Lag is the age of the oldest cursor for which a consumer has asked in the last one or two lagPeriods.
	Lag                 time.Duration
	PageCount, SentSize uint64
	// ExpiredCount counts the requests with feed.StatusExpired, and the shards that have had it in a page.
	ExpiredCount uint64
}

type read struct {
	responsegate.Waiter
	request feed.ReadRequest
}

// IsFeedRequest reports whether request is one for Server.StartRequest.
func IsFeedRequest(request *command.Request) bool {
	return request.Query.Kind == command.QueryFeedBounds || request.Query.Kind == command.QueryFeedRead
}

// GetCounters returns the current values.
func (s *Server) GetCounters() Counters { return s.counters }

// StartRequest answers w, now or later.
func (s *Server) StartRequest(w responsegate.Waiter, query *command.Query) {
	if query.Kind == command.QueryFeedBounds {
		s.answerBounds(&w, query)
		return
	}
	switch request, err := feed.DecodeReadRequest(query); {
	case err != nil || len(request.Shards) == 0:
		w.SendResponse(s.Host.MakeResponse(command.CodeInvalid))
	case len(s.waiting) >= maxWaitingCount || s.Host.IsAnyDiskTaskStalled(): // CodeOverloaded would make the client throttle its writes too.
		w.SendResponse(s.Host.MakeResponse(command.CodeSnapshotUnavailable))
	default:
		s.waiting = append(s.waiting, &read{w, request})
		s.startReads()
	}
}

// RunTick refuses the waiting reads that have timed out, or that wait for a stalled disk.
func (s *Server) RunTick() {
	if now := s.Host.GetInstant(); now.Sub(s.periodStart) >= lagPeriod {
		s.counters.Lag, s.periodLag, s.periodStart = s.periodLag, 0, now
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(r *read) bool {
		if r.Deadline <= s.Host.GetInstant() || s.Host.IsAnyDiskTaskStalled() {
			r.SendResponse(s.Host.MakeResponse(command.CodeSnapshotUnavailable))
		}
		return r.Responder == nil
	})
}

func (s *Server) startReads() {
	for worker := slices.Index(s.isBusy[:], false); worker >= 0 && len(s.waiting) > 0; worker = slices.Index(s.isBusy[:], false) {
		r := s.waiting[0]
		s.waiting = slices.Delete(s.waiting, 0, 1)
		if status := s.checkWindow(&r.request); status == feed.StatusOK {
			s.runRead(r, worker)
		} else {
			s.sendPage(r, slices.Repeat(feed.Page{{Status: status}}, len(r.request.Shards)).MakePage())
		}
	}
}

func (s *Server) checkWindow(request *feed.ReadRequest) feed.Status {
	// During the barrier, an entry of a snapshot may have committed in one site although the node's state is sync.
	if request.Generation != s.Host.GetIdentity().Generation || s.Gate.IsBarrierHeld() && !s.Host.IsInSecondarySite() {
		return feed.StatusUnavailable
	}
	if status := s.checkSnapshot(request.From); status != feed.StatusOK {
		return status
	}
	return s.checkSnapshot(request.To)
}

func (s *Server) runRead(r *read, worker int) {
	request := &r.request
	s.observeCursor(request.From)
	page, reads := make(feed.Page, len(request.Shards)), make([]kv.FeedRead, len(request.Shards))
	for index, shard := range request.Shards {
		lastIndex, isComplete := s.Host.FindLastIndexBelow(shard.Shard, request.To.Epoch)
		reads[index] = kv.FeedRead{ShardPosition: shard, LastIndex: lastIndex}
		if !isComplete || request.NeedsPrimaryCopy && s.Host.MayLackPrimaryCopy(shard.Shard) {
			page[index].Status = feed.StatusUnavailable
		}
	}
	var encoded command.Page
	scanner, version6Epoch := &s.scanners[worker], s.Host.GetSettings().FeedVersion6Epoch
	s.isBusy[worker] = true
	env.SubmitFallible(s.Environment, env.QueueScan+env.Queue(env.ScanQueueCount-1-worker), func() (err error) {
		scanner.BeginPage(request, s.PageSize, version6Epoch)
		page, err = s.Store.ReadFeed(scanner, reads, page)
		encoded = page.MakePage()
		return err
	}, func() {
		s.isBusy[worker] = false
		for _, shard := range page {
			s.countStatus(shard.Status)
		}
		if s.checkWindow(request) == feed.StatusOK { // The state ID of the response must be that of the window's generation.
			s.sendPage(r, encoded)
		} else {
			r.SendResponse(s.Host.MakeResponse(command.CodeSnapshotUnavailable))
		}
		s.startReads()
	}, s.Stop)
}

func (s *Server) sendPage(r *read, page command.Page) {
	response := s.Host.MakeResponse(command.CodeOK)
	response.Page = page
	s.counters.PageCount++
	s.counters.SentSize += uint64(len(page.Items[0].Value))
	r.SendResponse(response)
}

// observeCursor takes the snapshot after which a consumer has no changes yet.
func (s *Server) observeCursor(cursor base.Snapshot) {
	s.periodLag = max(s.periodLag, s.Epochs.GetCatalog().GetNewest().GetTime().Sub(cursor.GetTime()))
	s.counters.Lag = max(s.counters.Lag, s.periodLag)
}

func (s *Server) countStatus(status feed.Status) {
	if status == feed.StatusExpired {
		s.counters.ExpiredCount++
	}
}
