package snapshotserver

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/node/responsegate"
	"github.com/puvela/twinkv/internal/node/retention"
	"github.com/puvela/twinkv/internal/node/snapshotread"
	"github.com/puvela/twinkv/internal/node/traffic"
	"github.com/puvela/twinkv/internal/protocol/epoch"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

const (
	// maxCreationCount bounds the requests that wait for a new snapshot.
	maxCreationCount = 4096
	// maxFutureTime is how far a requested time may be ahead of both the node's clock and its newest snapshot.
	// The client waits for a nearer one.
	maxFutureTime = 5 * time.Second
)

// Host is the partition of a Server. The Server changes nothing that it gets from a Get method.
type Host interface {
	GetInstant() env.Instant
	GetIdentity() *raftlog.Identity
	GetTopology() *topology.Topology
	GetSettings() *topology.Settings
	// IsServing reports whether the node takes part in Raft.
	IsServing() bool
	IsInSecondarySite() bool
	IsAnyDiskTaskStalled() bool
	// IsCoordinator reports whether the node leads command.CoordinatorShard.
	IsCoordinator() bool
	// MakeResponse returns a response with the active state ID, which is valid until the next call.
	MakeResponse(code command.Code) *command.Response
	// FindReplica returns nil if the node has no replica of shard whose applied state follows its log.
	FindReplica(shard base.ShardID) Replica
}

// Replica is the node's member of one shard.
type Replica interface {
	GetGroup() *raft.Group
	GetEpochs() *epoch.Replica
	// ApplyCommittedEntries queues all committed entries for the apply.
	ApplyCommittedEntries()
	// AddApplyBarrier calls work on the apply worker once the queued entries are applied, and then finish. work may be nil.
	AddApplyBarrier(work func() error, finish func())
}

// Dependencies are what a Server shares with its partition.
type Dependencies struct {
	Site        base.SiteID
	Host        Host
	Environment env.Environment
	Store       *kv.Store
	Scheduler   *maintenance.Scheduler
	Epochs      *epoch.Machine
	Gate        *responsegate.Gate
	History     *retention.History
	Traffic     *traffic.Counters
	// Stop receives the storage errors, and must stop the node.
	Stop func(error)
}

// Server has the unanswered snapshot requests of a node. It is not safe for concurrent use.
type Server struct {
	Dependencies
	// creations are the requests that wait for a round.
	creations []creation
	reads     *snapshotread.Queue
	// isSnapshotOnly is the last argument of SetSnapshotOnly.
	isSnapshotOnly bool
}

type creation struct {
	responsegate.Waiter
	// roundNumber is that of the first round that starts after the request.
	roundNumber      uint64
	requireBothSites bool
}

// New returns a Server without requests. The host of dependencies.Epochs must call PublishSnapshot.
func New(dependencies Dependencies) *Server {
	s := &Server{Dependencies: dependencies}
	s.reads = snapshotread.NewQueue(s, s.Environment, s.Scheduler)
	return s
}

// IsSnapshotRequest reports whether request is one for Server.StartRequest.
func IsSnapshotRequest(request *command.Request) bool {
	return request.Query.Snapshot != nil || request.Query.Kind == command.QueryCreateSnapshot
}

// SetSnapshotOnly says whether the node may serve snapshots although it takes no part in Raft. It then needs no topology.
func (s *Server) SetSnapshotOnly(isSnapshotOnly bool) { s.isSnapshotOnly = isSnapshotOnly }

func (s *Server) servesSnapshots() bool { return s.Host.IsServing() || s.isSnapshotOnly }

func (s *Server) isInSync() bool { return s.Host.GetIdentity().StateID.GetMode() == base.ModeSync }

// StartRequest returns the reason to refuse request, or CodeOK if it has taken w.
func (s *Server) StartRequest(w responsegate.Waiter, request *command.Request) command.Code {
	switch {
	case !s.servesSnapshots():
		return command.CodeNotServing
	case s.reads.IsFull() || len(s.creations) >= maxCreationCount:
		return command.CodeSnapshotUnavailable // CodeOverloaded would make the client throttle its writes too.
	case request.Query.Kind == command.QueryFindSnapshot:
		return s.findSnapshot(w, request.Query.Snapshot.GetTime())
	case request.Query.Kind != command.QueryCreateSnapshot:
		return s.startRead(w, request)
	case !s.Host.IsCoordinator():
		return command.CodeNotLeader
	case request.RequireBothSites && !s.isInSync() && s.Gate.IsFloorStale():
		return s.Gate.ChooseBothSitesRefusal()
	case request.RequireBothSites && s.Gate.IsFloorQueueFull():
		return command.CodeSnapshotUnavailable
	default:
		s.creations = append(s.creations, creation{w, s.Epochs.RequestSnapshot(), request.RequireBothSites})
		return command.CodeOK
	}
}

// findSnapshot answers only once the catalog reaches past asOf, so every node gives the same answer at any time.
func (s *Server) findSnapshot(w responsegate.Waiter, asOf time.Time) command.Code {
	catalog := s.Epochs.GetCatalog()
	found := catalog.FindByTime(asOf.UnixMilli())
	// Only the coordinator can tell that asOf is in the future, because its clock determines the times of snapshots.
	futureDuration := min(asOf.Sub(s.Environment.GetWallTime()), asOf.Sub(found.GetTime()))
	switch committed := s.Epochs.GetLineage().FindCommitted(found); {
	case found == catalog.GetNewest() && futureDuration > maxFutureTime && s.Host.IsCoordinator():
		return command.CodeInvalid
	case found == catalog.GetNewest():
		return command.CodeSnapshotUnavailable
	case committed.IsZero():
		return command.CodeSnapshotExpired
	default:
		response := s.Host.MakeResponse(command.CodeOK)
		response.Page = command.MakeSnapshotPage(committed)
		w.SendResponse(response)
		return command.CodeOK
	}
}

// PublishSnapshot implements that method of epoch.Host.
func (s *Server) PublishSnapshot(snapshot base.Snapshot, roundNumber uint64, leaders []base.NodeID) {
	current := s.Host.GetTopology()
	isOutsidePrimarySite := func(id base.NodeID) bool {
		node := current.FindNode(id)
		return node == nil || node.Site != current.PrimarySite
	}
	s.creations = slices.DeleteFunc(s.creations, func(c creation) bool {
		if c.roundNumber > roundNumber {
			return false
		}
		response, exposed := s.Host.MakeResponse(command.CodeOK), responsegate.MakeExposedSnapshot(snapshot, current.PrimarySite)
		response.Page, response.BothSites = command.MakeSnapshotPage(snapshot), c.requireBothSites
		switch {
		case c.requireBothSites && slices.ContainsFunc(leaders, isOutsidePrimarySite): // The floor says nothing about the primary site.
			c.SendResponse(s.Host.MakeResponse(s.Gate.ChooseBothSitesRefusal()))
		case c.requireBothSites && !s.Gate.IsInBothSites(&exposed):
			s.Gate.WaitForFloor(&c.Waiter, response, exposed, 0, false)
		default:
			c.SendResponse(response)
		}
		return true
	})
}

// FailCreations must follow the end of the node's part in Raft. A later round may belong to another generation, which can
// lack writes that preceded the waiting requests.
func (s *Server) FailCreations() {
	for i := range s.creations {
		s.creations[i].SendResponse(s.Host.MakeResponse(command.CodeNotServing))
	}
	s.creations = nil
}

// StartReads starts the queries that are due, and returns when it must be called again.
func (s *Server) StartReads() env.Instant { return s.reads.StartReads(s.Host.GetInstant()) }

// RunTick fails the requests that have timed out, once per timing.TickInterval.
func (s *Server) RunTick() {
	now := s.Host.GetInstant()
	s.reads.ExpireReads(now, s.Host.IsAnyDiskTaskStalled())
	s.creations = slices.DeleteFunc(s.creations, func(c creation) bool {
		// The client retries. It then finds a new coordinator, or knows the cause when its own deadline passes.
		if now >= min(c.Deadline, c.AcceptedAt.Add(timing.SnapshotInterval)) {
			c.SendResponse(s.Host.MakeResponse(command.CodeSnapshotUnavailable))
		}
		return c.Responder == nil
	})
}
