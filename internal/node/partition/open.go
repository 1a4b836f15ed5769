package partition

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node/catchup"
	"github.com/puvela/twinkv/internal/node/disksurvey"
	"github.com/puvela/twinkv/internal/node/keyexpiry"
	"github.com/puvela/twinkv/internal/node/leaseproof"
	"github.com/puvela/twinkv/internal/node/logcomparison"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/node/removaldriver"
	"github.com/puvela/twinkv/internal/node/removalexport"
	"github.com/puvela/twinkv/internal/node/repair"
	"github.com/puvela/twinkv/internal/node/traffic"
	"github.com/puvela/twinkv/internal/node/verification"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

// ErrInconsistent means that the applied state or a named record contradicts the write-ahead log.
var ErrInconsistent = errors.New("inconsistent storage")

// Options configure a Partition. They have the meaning of the node's options, and no defaults.
type Options struct {
	Self            topology.Node
	ApplyQueueCount int
	CheckpointSize  int
	RemovalStepSize int
	FeedPageSize    int
	MaxArchiveSize  int64
	Basis           *offline.Basis
}

// Dependencies are all that a Partition shares with the rest of its node.
type Dependencies struct {
	Environment env.Environment
	// Log must pass its waiters to ReleaseMessages.
	Log    *Log
	Store  *kv.Store
	Alarms *alarm.Set
	Logger *slog.Logger
	// Stop receives every storage error that is not confined to one replica, and must stop the node.
	Stop func(error)
	// FlushStore calls done, from a later input, once everything that Store has committed by now is durable.
	FlushStore func(done func())
	// Scheduler paces the background work, and receives the latency of each write.
	Scheduler *maintenance.Scheduler
	// IsRemovalReleased is removaldriver.Host.IsReleased.
	IsRemovalReleased func(removaldriver.Release) bool
}

// Open recovers the logged replicas, and deletes the applied state of all other shards. It blocks on I/O.
// Start must precede every input.
func Open(dependencies Dependencies, options Options, logged map[base.ShardID]*raftlog.Replica) (*Partition, error) {
	p := &Partition{
		environment: dependencies.Environment, log: dependencies.Log, store: dependencies.Store,
		alarms: dependencies.Alarms, logger: dependencies.Logger, stop: dependencies.Stop, flushStore: dependencies.FlushStore,
		scheduler: dependencies.Scheduler, options: options, now: dependencies.Environment.GetInstant(),
		traffic: traffic.MakeCounters(), heldAppends: heldAppends{},
	}
	p.archive.partition = p
	p.verifications = verification.MakeTable(verificationHost{p})
	p.comparisons = logcomparison.NewTracker(p.log, &p.disk)
	p.surveys = disksurvey.NewResponder(surveyHost{nodeView{p}}, options.Self.Site, &p.disk)
	p.removalReader = removalexport.NewReader(exportHost{p}, p.environment, p.store)
	p.transactions = newTransactionHost(p)
	p.keyExpiry = keyexpiry.NewDriver(expiryHost{nodeView{p}}, p.store)
	p.repair = repair.New(repair.Dependencies{
		Self: options.Self.ID, Host: repairHost{p}, Environment: p.environment, Store: p.store, Alarms: p.alarms,
		Logger: p.logger, Stop: p.stop,
	})
	p.removals = removaldriver.NewDriver(removalHost{p, dependencies.IsRemovalReleased}, p.store, options.RemovalStepSize, 2*options.ApplyQueueCount)
	p.reads.costlyPacer = p.scheduler.NewPacer(maintenance.MakeFixedRates(costlyReadRate))
	p.control = makeControlTraffic(p.scheduler)
	p.serial.records = &p.log.Buffer
	for i := range 2 * options.ApplyQueueCount {
		p.applyQueues = append(p.applyQueues, newApplyQueue(p, env.QueueApply+env.Queue(i), i%2 == 0))
	}
	p.applyQueues = append(p.applyQueues, newApplyQueue(p, env.QueueLargeCommands, true))
	if err := p.openSnapshots(); err != nil {
		return nil, err
	}
	lease, err := leaseproof.Open(p.log)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInconsistent, err)
	}
	p.lease = lease
	if err := p.recoverReplicas(logged); err != nil {
		return nil, err
	}
	if err := p.recoverConflicts(); err != nil {
		return nil, err
	}
	if err := p.recoverDamage(); err != nil {
		return nil, err
	}
	interruptedImport, err := loadInterruptedImport(p)
	if err != nil {
		return nil, err
	}
	p.interruptedImport = interruptedImport
	return p, nil
}

// Start is called once identity, with the incarnation of this process, is durable.
func (p *Partition) Start(identity raftlog.Identity) {
	p.identity = identity
	p.gate.SetState(identity.Generation, identity.StateID)
	p.tokenGate.SetGeneration(identity.Generation, p.environment.GetInstant())
	p.resetSnapshots()
	p.gate.BeginState(p.now)
	p.catchUp = catchup.New(p.environment, catchUpHost{p}, p.store, catchup.Options{
		Self: p.options.Self, Logger: p.logger, Basis: p.options.Basis, Scheduler: p.scheduler,
	})
	if p.interruptedImport != nil {
		p.interruptedImport.createReplica(p)
		p.interruptedImport = nil
	}
}

// Close releases the open images of a started partition. No task may be running.
func (p *Partition) Close() { p.catchUp.Close() }

func (p *Partition) recoverReplicas(logged map[base.ShardID]*raftlog.Replica) error {
	states, err := p.store.LoadShards()
	if err != nil {
		return fmt.Errorf("load the applied state: %w", err)
	}
	if len(states) > 0 && p.log.GetDurableSequence() == 0 {
		return fmt.Errorf("%w: the write-ahead log is empty, but the applied state has %d shards",
			ErrInconsistent, len(states))
	}
	applied := make(map[base.ShardID]raft.ImageMeta, len(states))
	cleanup := p.store.NewBatch()
	for _, state := range states {
		if logged[state.Shard].OwnsAppliedState() {
			applied[state.Shard] = state.Applied
		} else if err := cleanup.DeleteShard(state.Shard); err != nil {
			return err
		}
	}
	p.removedSerials = map[base.ShardID]uint32{}
	for _, shard := range slices.Sorted(maps.Keys(logged)) {
		replica := logged[shard]
		if replica.RemovedSerial != 0 {
			p.removedSerials[shard] = replica.RemovedSerial
		}
		if replica.ID == 0 {
			continue
		}
		replica.SetApplied(applied[shard])
		if required := max(replica.FlushedIndex, replica.Previous.Index); applied[shard].Index < required {
			return fmt.Errorf("%w: shard=%d has applied index=%d, but the write-ahead log requires %d",
				ErrInconsistent, shard, applied[shard].Index, required)
		}
		isAheadOfLog := isAppliedAheadOfLog(replica)
		r := p.addReplica(shard, replica.ID, replica.InitialState)
		r.observeSteps(replica.Previous.Index, replica.Entries)
		if isAheadOfLog {
			r.recordArrival(0)
		}
		r.recoverLogGap(isAheadOfLog)
		r.startComparison(false)
	}
	return cleanup.Commit()
}
