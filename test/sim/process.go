package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/controller"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/protocol/drift"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/enginetest"
	"github.com/puvela/twinkv/internal/storage/intents"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/internal/storage/watermark"
)

// errInjected is the error of every simulated I/O failure.
var errInjected = errors.New("injected I/O error")

// Storage is a data directory.
type Storage struct {
	Log *disk.Memory
	// State includes Log. A controller uses only that.
	State *enginetest.Disk
	// HasQuarantinedStore is set if the directory has replaced a quarantined one on the same volume.
	HasQuarantinedStore bool
	// IsAdmitted is set once a process has sent a frame with the store serial of this directory.
	IsAdmitted bool
}

// Process is a storage node or a controller, across its restarts.
type Process struct {
	Spec    topology.Node
	Storage Storage
	// Quarantined holds the directories that the process has moved aside, oldest first.
	Quarantined []Storage
	// Admissions outlast every Storage, like Quarantined.
	Admissions []datadir.Admission
	// WallOffset is the error of the wall clock. Changing it makes the clock jump.
	WallOffset time.Duration
	// DiskUsage is what a storage node measures. It does not limit Storage.
	DiskUsage space.Usage
	// DiskLatency is added to every task. Tasks of a queue in HungQueues do not complete.
	DiskLatency time.Duration
	HungQueues  map[env.Queue]bool
	// RunningQueue is that of the task that runs or has run last.
	RunningQueue env.Queue
	// Versions stands for the binary of the next start. Zero means this one.
	Versions version.Range
	// HasReversedSites makes the process's cluster file list the sites in the other order.
	HasReversedSites bool
	// VersionError is the last refusal to run. A process with explicit Versions stays down after one.
	VersionError error

	Cluster *Cluster
	random  *rand.Rand
	Run     *run // nil while the process is down
	// image caches the synced contents of Storage, and isImageStale is set when they may have changed.
	image        *DiskImage
	isImageStale bool
	// lastEntries has the end of each log of a storage node after its previous input.
	lastEntries []raft.EntryID
	// hasHeldShard is true for each shard of which the node has ever had a log.
	hasHeldShard []bool
	// Store describes the identity that the process last had.
	Store *storeRecord
	// IsDamaged is set once a fault has changed synced data of the process.
	IsDamaged bool
	// damagedShards has each shard of which a fault has made a record unreadable, even if that is repaired.
	damagedShards []base.ShardID
	// neededDroppedIndexes has the commit index of each replica that observeDroppedReplicas has recorded.
	neededDroppedIndexes []base.LogIndex
	// HasLackedSpace is set once fillDisk has hit the process.
	HasLackedSpace bool
	// hasFlippedBit is set from a bit flip until Storage is replaced.
	hasFlippedBit bool
	// Watermark is the host's memory of the log, which a reboot erases.
	Watermark *watermark.Record
	// LocationID identifies the host and the directory. MoveDirectory changes it.
	LocationID uint64
	// partialEntries are those of kv.Options.
	partialEntries kv.PartialEntries
	// isPowerOff is set while the host does not even refuse connections.
	isPowerOff bool
	// IsHeldDown makes Start do nothing.
	IsHeldDown bool
	// isDecommissioned is set by Decommission.
	isDecommissioned bool
	// isSiteOrderCorrected makes the next start ignore HasReversedSites.
	isSiteOrderCorrected bool
}

func newProcess(c *Cluster, spec topology.Node) *Process {
	p := &Process{Spec: spec, Cluster: c, random: rand.New(rand.NewPCG(c.Options.Seed, uint64(spec.ID))), HungQueues: map[env.Queue]bool{}}
	p.Versions, p.neededDroppedIndexes = c.Options.Versions, make([]base.LogIndex, c.Options.ShardCount)
	p.lastEntries, p.hasHeldShard = make([]raft.EntryID, c.Options.ShardCount), make([]bool, c.Options.ShardCount)
	p.ReplaceStorage(p.MakeEmptyStorage())
	p.Watermark, p.LocationID = &watermark.Record{}, 1
	return p
}

func (p *Process) String() string { return p.Spec.Name }

func (p *Process) MakeEmptyStorage() Storage {
	state := enginetest.NewDisk(p.random, kv.ListEngineKinds())
	// These make a minute of small writes exercise every kind of file, merges and the cleaner.
	state.Options.MaxInlineSize, state.Options.CleanupDelay = 4, 10*time.Second
	return MakeStorage(state)
}

func MakeStorage(state *enginetest.Disk) Storage { return Storage{Log: state.Log, State: state} }

// OpenCopy implements offline.Source.Open.
func (s Storage) OpenCopy() (disk.FS, engine.Engine, func(), error) {
	copied := s.State.Clone()
	state, err := copied.OpenReadOnly()
	return copied.Log, state, func() {}, err
}

func (p *Process) ReplaceStorage(storage Storage) {
	if p.Cluster.observeDiskLoss != nil && p.Spec.Role == topology.RoleStorage && p.Storage.Log != nil {
		p.Cluster.observeDiskLoss(p)
	}
	p.Storage, p.image, p.hasFlippedBit = storage, nil, false
}

// IsRunning reports whether the process is up, even if paused.
func (p *Process) IsRunning() bool { return p.Run != nil }

// GetNode returns the machine of a running storage node, or nil. Change its state only inside Call.
func (p *Process) GetNode() *node.Node {
	if p.Run == nil {
		return nil
	}
	machine, _ := p.Run.machine.(*node.Node)
	return machine
}

// Call runs input on the machine's thread: at once, or when a pause ends. It does nothing if the process is down.
func (p *Process) Call(input func()) {
	if p.Run != nil {
		p.Run.deliverInput(input)
	}
}

// Start opens the process's directory, unless the process is running.
func (p *Process) Start() {
	if p.Run != nil || p.IsHeldDown {
		return
	}
	c := p.Cluster
	c.Logf("start %s", p)
	c.observeTransition(transitionStart, p)
	r := newRun(p)
	p.Run, p.isImageStale, p.isPowerOff = r, true, false
	file := r.loadFile()
	var err error
	if p.Spec.Role == topology.RoleStorage {
		r.machine, err = r.openNode(file)
	} else {
		r.machine, err = controller.New(r, p.Storage.Log, r.makeControllerOptions(file))
	}
	if err != nil {
		r.Stop(err)
	} else if machine := p.GetNode(); machine != nil {
		r.inheritedLeaseTime = machine.GetAgent().GetLease().RequestedAt
	}
	r.scheduleAdvance(c.now)
}

func (r *run) openNode(file clusterFile) (*node.Node, error) {
	p, c := r.process, r.cluster
	state, err := p.Storage.State.OpenEngine()
	if err != nil {
		return nil, node.ClassifyStorageError(err)
	}
	return node.Open(r, p.Storage.Log, state, node.Options{
		Options: agent.Options{
			Self: file.self, ClusterName: ClusterName, Nodes: file.nodes, SiteNames: file.siteNames,
			ShardCount: c.Options.ShardCount, Versions: p.Versions, Logger: p.makeLogger(),
		},
		Watermark:           p.Watermark,
		LocationID:          p.LocationID,
		HasQuarantinedStore: p.Storage.HasQuarantinedStore,
		Basis:               p.makeBasis(),
		PartialEntries:      p.partialEntries,
		GetDiskUsage:        func() space.Usage { return p.DiskUsage },
		ApplyQueueCount:     2, CheckpointSize: c.Options.CheckpointSize, MaxArchiveSize: c.Options.MaxArchiveSize,
		RemovalStepSize: removalStepSize, FeedPageSize: c.Options.FeedPageSize,
		RecordAdmission: func(admission datadir.Admission) error {
			p.Admissions = append(p.Admissions, admission)
			return nil
		},
	})
}

// makeBasis returns the stores that the process has quarantined, unless their volume has been replaced.
func (p *Process) makeBasis() *offline.Basis {
	if !p.Storage.HasQuarantinedStore {
		return nil
	}
	return offline.NewBasis(p.ListQuarantinedSources(), p.makeLogger())
}

func (p *Process) ListQuarantinedSources() (sources []offline.Source) {
	for _, storage := range p.Quarantined {
		sources = append(sources, p.MakeSource(storage))
	}
	return sources
}

// handleStop does what the daemon and its supervisor do when a machine stops itself.
func (p *Process) handleStop(cause error) {
	partial, isPartial := errors.AsType[*intents.PartialEntryError](cause)
	c := p.Cluster
	c.Logf("%s stopped: %v", p, cause)
	p.endRun()
	switch {
	case errors.Is(cause, node.ErrRebuildRequired) || errors.Is(cause, controller.ErrRebuildRequired):
		c.checkRebuild(p, cause)
		p.Quarantined = append(p.Quarantined, p.Storage)
		p.ReplaceStorage(p.MakeEmptyStorage())
		p.Storage.HasQuarantinedStore = true
		p.Start()
	case errors.Is(cause, drift.ErrSiteOrder):
		p.isSiteOrderCorrected = true
		p.Start()
	case errors.Is(cause, version.ErrUnsupported) && p.Versions != (version.Range{}):
		p.VersionError = cause
	case errors.Is(cause, errInjected), isPartial && errors.Is(partial.Cause, errInjected):
		_, _ = p.partialEntries.RecordError(cause) // A repeated failure is transient too, so it needs no rebuild.
		c.Counts["stop on I/O error"]++
		c.Schedule(c.DrawDuration(100*time.Millisecond, 3*time.Second), p.Start)
	default:
		c.Failf("%s stopped: %v", p, cause)
	}
}

// endRun discards the process's memory, which includes the applied state that was not flushed.
func (p *Process) endRun() {
	if p.Run == nil {
		return
	}
	p.Run.interruptTasks()
	p.Run.isStopped, p.Run, p.isImageStale = true, nil, true
	p.Storage.State.CloseEngine()
}

// logWriter prefixes a process's log lines with the simulated time.
type logWriter struct{ process *Process }

func (w logWriter) Write(line []byte) (int, error) {
	w.process.Cluster.Logf("  %s %s", w.process, strings.TrimSpace(string(line)))
	return len(line), nil
}

func (p *Process) makeLogger() *slog.Logger {
	if p.Cluster.Options.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logWriter{p}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey || attribute.Key == slog.LevelKey {
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

func (p *Process) describeProcess() string {
	if p.GetNode() == nil {
		return fmt.Sprintf("%s: down", p)
	}
	identity := p.GetNode().GetIdentity()
	return fmt.Sprintf("%s: paused=%t serving=%t store=%s generation=%d stateID=%d",
		p, p.Run.IsPaused, p.GetNode().IsServing(), identity.Store, identity.Generation, identity.StateID)
}
