package partition

import (
	"log/slog"
	"time"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/catchup"
	"github.com/puvela/twinkv/internal/node/checkpoint"
	"github.com/puvela/twinkv/internal/node/diskhealth"
	"github.com/puvela/twinkv/internal/node/disksurvey"
	"github.com/puvela/twinkv/internal/node/feedserver"
	"github.com/puvela/twinkv/internal/node/jobdriver"
	"github.com/puvela/twinkv/internal/node/keyexpiry"
	"github.com/puvela/twinkv/internal/node/leaseproof"
	"github.com/puvela/twinkv/internal/node/logcomparison"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/node/neighbors"
	"github.com/puvela/twinkv/internal/node/proposalclock"
	"github.com/puvela/twinkv/internal/node/removaldriver"
	"github.com/puvela/twinkv/internal/node/removalexport"
	"github.com/puvela/twinkv/internal/node/repair"
	"github.com/puvela/twinkv/internal/node/responsegate"
	"github.com/puvela/twinkv/internal/node/retention"
	"github.com/puvela/twinkv/internal/node/snapshotserver"
	"github.com/puvela/twinkv/internal/node/traffic"
	"github.com/puvela/twinkv/internal/node/verification"
	"github.com/puvela/twinkv/internal/protocol/epoch"
	"github.com/puvela/twinkv/internal/protocol/overload"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// Partition hosts the replicas of a node. Its methods run on the thread of an env.Machine.
type Partition struct {
	// These fields are the Dependencies.
	environment env.Environment
	log         *Log
	store       *kv.Store
	alarms      *alarm.Set
	logger      *slog.Logger
	stop        func(error)
	flushStore  func(done func())
	scheduler   *maintenance.Scheduler

	options Options
	nodeState

	// now is the clock reading for the current input.
	now env.Instant
	// proposalTime and proposalStamp are the results of readProposalClocks.
	proposalTime  uint32
	proposalStamp command.Stamp
	proposalClock proposalclock.Clock
	round         proposalRound
	hedges        hedgeQueue
	// contendedRoundInterval is the result of measureContention.
	contendedRoundInterval time.Duration

	replicaTable
	stripeTable
	// peers is sorted by ID; peersByID is indexed by it.
	peers     []*peer
	peersByID []*peer
	neighbors neighbors.Table
	// heldAppends has the messages that wait for the sync of a configuration entry.
	heldAppends heldAppends

	applyQueues applyQueues
	applyRoutes []applyRoute // Indexed by shard.
	isolation   applyIsolation
	removals    *removaldriver.Driver
	heldUndos   heldUndos
	reads       readQueue
	// recentReads are not overdue yet. They are in the order of their arrival.
	recentReads []*pendingRead
	catchUp     *catchup.Manager
	load        overload.Limiter
	slowBacklogState
	archive       archiveLimiter
	history       retention.Expirer
	repair        *repair.Manager
	space         diskhealth.SpaceGuard
	traffic       traffic.Counters
	epochs        *epoch.Machine
	rounds        roundState
	snapshots     *snapshotserver.Server
	feed          *feedserver.Server
	gate          responsegate.Gate
	lease         *leaseproof.Tracker
	keyExpiry     *keyexpiry.Driver
	jobs          jobdriver.Driver
	installer     jobdriver.Installer
	readWatchdog  diskhealth.ReadWatchdog
	unstalledAt   env.Instant
	jobShortage   diskhealth.JobShortage
	transactions  *transactionHost
	verifications verification.Table
	comparisons   *logcomparison.Tracker
	surveys       *disksurvey.Responder
	missedCommits missedCommitState
	commits       commitRecorder
	removalReader *removalexport.Reader
	// checkpoint is nil unless one is running.
	checkpoint *checkpoint.Pass

	// Reused buffers of the hot path.
	inbound  []inboundItem
	response command.Response
}

// SetInstant sets the clock reading for the calls that follow.
func (p *Partition) SetInstant(now env.Instant) { p.now = now }

// RunTick runs the timers, once per timing.TickInterval. isFailingOver says that requests may be waiting for a
// failed peer, and isStarved that the node is short of CPU.
func (p *Partition) RunTick(isFailingOver, isStarved bool) {
	p.observeDiskProgress()
	p.expireStripes(p.now)
	p.measureContention()
	p.repair.AdvanceRepairs()
	p.saveDamagedReplicas()
	p.advanceCopies()
	p.requestMissedCommits()
	p.saveDueCommitIndexes()
	p.heldUndos.resumeRemovals(p.alarms)
	p.removals.RunTick()
	p.removalReader.ExpireSessions(p.now)
	p.archive.trimIdleArchives()
	p.escalateOverdueReads()
	p.visitWatchedReplicas()
	p.expireQueuedReads()
	p.runSnapshotTick()
	p.keyExpiry.RunTick()
	p.jobs.RunTick(p.now, jobNetwork{p})
	p.updateLoadLimit(&p.load, "writes", isFailingOver, isStarved)
	p.updateSlowBacklog()
	p.updateLoadLimit(&p.reads.getLoad, "reads", isFailingOver, isStarved)
	p.traffic.RunTick(p.now)
}

func (p *Partition) updateLoadLimit(load *overload.Limiter, requestKind string, isFailingOver, isStarved bool) {
	wasShedding := load.IsShedding()
	load.UpdateLimit(p.now, isFailingOver, isStarved)
	if load.IsShedding() != wasShedding {
		p.logger.Warn("changed the overload state", "shedding", !wasShedding, "requests", requestKind,
			"accepted_count", load.GetAcceptedCount(), "throughput", int(load.GetThroughput()))
	}
}

// submitStorageTask runs work on queue. It then stops the node on an error, or else calls finish.
func (p *Partition) submitStorageTask(queue env.Queue, work func() error, finish func()) {
	env.SubmitFallible(p.environment, queue, work, finish, p.stop)
}

// GetGroup returns the Raft state of the node's replica of shard, or nil. The caller must not change it.
func (p *Partition) GetGroup(shard base.ShardID) *raft.Group {
	if r := p.findReplica(shard); r != nil {
		return &r.group
	}
	return nil
}
