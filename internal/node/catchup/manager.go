package catchup

import (
	"cmp"
	"log/slog"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/protocol/detachment"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// ReplicaView is the Raft state of one local replica.
type ReplicaView struct {
	ID, Leader     base.ReplicaID
	Term           base.Term
	Commit, Retain base.LogIndex
	// LeaderCommit is the commit index in the last raft.MessageCatchUp that the replica received.
	LeaderCommit base.LogIndex
	// FirstIndex is the first entry in memory. LastIndex is the end of the log, committed or not.
	FirstIndex, LastIndex base.LogIndex
	// Config is the latest configuration. It is nil or has no members on an empty replica.
	Config *raft.Config
	// Applied is the Raft state at the applied index. Its IsLogOnly is valid on an empty replica too.
	Applied raft.ImageMeta
	// LogOnlyStartIndex is the result of raft.Group.GetLogOnlyStartIndex.
	LogOnlyStartIndex base.LogIndex
	// NextEpoch is at most the epoch of every entry that can commit after Commit.
	NextEpoch base.Epoch
	// RepairIndex is not zero if the applied state is damaged. The replica then needs an image at that index or
	// a later one, from one of RepairSources, however current its log is. The log holds every entry after it.
	RepairIndex   base.LogIndex
	RepairSources []base.NodeID
	// MinImageTerm is the lowest term of the applied entry of an acceptable image with data.
	MinImageTerm base.Term
	// Predecessor, unless it is zero, is a detached replica whose state the first image of this empty replica replaces.
	Predecessor base.ReplicaID
}

// getNeededIndex returns the lowest commit index of a source that has anything for the replica.
func (v *ReplicaView) getNeededIndex() base.LogIndex {
	if v.Predecessor != 0 { // An earlier image would probably be outdated, which shows only after its transfer.
		return max(v.LeaderCommit, 1)
	}
	return cmp.Or(v.RepairIndex, v.Commit+1)
}

// isImageOutdated reports whether image must not become the replica's state, whatever its index.
func (v *ReplicaView) isImageOutdated(image *raft.ImageMeta) bool {
	return !image.IsLogOnly && image.Term < v.MinImageTerm || v.Predecessor != 0 && !detachment.IsReplacement(image, v.Predecessor)
}

func (v *ReplicaView) acceptsSource(id base.NodeID) bool {
	return v.RepairIndex == 0 || slices.Contains(v.RepairSources, id)
}

// MakeReplicaView describes group.
func MakeReplicaView(group *raft.Group) ReplicaView {
	return ReplicaView{
		ID: group.GetID(), Leader: group.GetLeader(), Term: group.GetTerm(),
		Commit: group.GetCommitIndex(), Retain: group.GetRetainIndex(), LeaderCommit: group.GetCatchUpTarget(),
		FirstIndex: group.GetFirstIndex(), LastIndex: group.GetLastID().Index, Config: group.GetConfig(),
		Applied: group.GetAppliedMeta(), LogOnlyStartIndex: group.GetLogOnlyStartIndex(),
	}
}

// Host is the storage node. The Manager calls it on the node's thread, never from within Start.
type Host interface {
	GetReplica(base.ShardID) (ReplicaView, bool)
	// GetTopology returns nil before the node is admitted.
	GetTopology() *topology.Topology
	IsReachable(base.StoreID) bool
	// SendBulk sends a copy of payload as a wire.KindCatchUp frame on env.LaneBulk.
	SendBulk(to base.NodeID, payload []byte)
	// GetMemoryEntries returns committed entries, at least one if there is any. They stay valid and
	// unmodified. It requires FirstIndex <= from <= Commit+1.
	GetMemoryEntries(shard base.ShardID, from base.LogIndex, maxBytes int) (previous raft.EntryID, entries []raft.Entry)
	// SubmitOrdered calls run on the shard's apply queue, after its earlier applies and archive
	// writes, and then finish on the node's thread. An error stops the node.
	SubmitOrdered(shard base.ShardID, run func() error, finish func())
	// SubmitFlush calls finish after a kv.Store.Flush that started after the call.
	SubmitFlush(finish func())
	AppendCommitted(shard base.ShardID, term base.Term, retain base.LogIndex, previous raft.EntryID, entries []raft.Entry) error
	// RaiseCompleteEpoch says that the committed log of the replica has every entry below epoch.
	RaiseCompleteEpoch(shard base.ShardID, epoch base.Epoch)
	// BeginInstall suspends the replica's Raft input and apply until FinishInstall. It returns false,
	// and suspends nothing, if the replica is the leader. With acceptsAppends, the replica still follows its leader.
	BeginInstall(shard base.ShardID, lastEntry raft.EntryID, acceptsAppends bool) bool
	// FinishInstall resumes the replica, whose applied state is now durably that of meta. term and retain are the source's.
	FinishInstall(shard base.ShardID, term base.Term, retain base.LogIndex, meta *raft.ImageMeta)
	FinishCatchUp(base.ShardID)
	// IsBackpressured reports that the write-ahead log or the apply queues have a long backlog.
	IsBackpressured() bool
	// HasSpareLink reports that the other site is current, and that the link is no slower than a copy within a site.
	HasSpareLink() bool
}

// DefaultInSiteBytesPerSecond is the default of Options.InSiteBytesPerSecond.
const DefaultInSiteBytesPerSecond = 128 << 20

// Options configure a Manager.
type Options struct {
	Self   topology.Node
	Logger *slog.Logger
	// Scheduler paces what the node sends as a source.
	Scheduler *maintenance.Scheduler
	// InSiteBytesPerSecond paces the pulls from the node's own site. Zero selects the default.
	InSiteBytesPerSecond int64
	// Basis is nil unless the node has a quarantined store. Its owner closes it after the Manager.
	Basis *offline.Basis
}

// Report describes the node's pulls.
type Report struct {
	// ShardCount is the number of replicas that are catching up, from either site.
	ShardCount int
	// RemainingBytes estimates the bytes that still have to cross the link, after compression.
	RemainingBytes int64
	// ReceivedBytes counts the bytes of all cross-site responses so far.
	ReceivedBytes int64
	// ReusedBytes counts the image bytes that came from Options.Basis instead.
	ReusedBytes int64
}

// dependencies are shared by the puller and the server.
type dependencies struct {
	environment env.Environment
	host        Host
	store       *kv.Store
	self        topology.Node
	logger      *slog.Logger
	waits       *waitMeter
}

// isRemote reports whether node is in the other site.
func (d *dependencies) isRemote(node base.NodeID) bool {
	if current := d.host.GetTopology(); current != nil {
		if found := current.FindNode(node); found != nil {
			return found.Site != d.self.Site
		}
	}
	return true
}

// Manager runs all transfers of one storage node. Its methods must be called on the node's thread.
type Manager struct {
	puller     *puller
	server     *server
	foreground foregroundMeter
}

// New returns a Manager with the minimum cross-site budget.
func New(environment env.Environment, host Host, store *kv.Store, options Options) *Manager {
	if options.InSiteBytesPerSecond == 0 {
		options.InSiteBytesPerSecond = DefaultInSiteBytesPerSecond
	}
	shared := dependencies{environment: environment, host: host, store: store, self: options.Self, logger: options.Logger, waits: &waitMeter{}}
	puller := newPuller(shared, &options)
	server := &server{dependencies: shared, isCrossing: puller.isCrossing}
	server.entryPacer.reason, server.imagePacer.reason = WaitEntryPacer, WaitImagePacer
	server.imagePacer.Pacer = options.Scheduler.NewPacer(makeImageRates(0))
	server.entryPacer.Pacer = options.Scheduler.NewPacer(entryRates)
	server.entryPacer.Debt = maintenance.BacklogDebt
	return &Manager{puller: puller, server: server}
}

// Start begins to catch up the local replica of shard, unless it is catching up already.
func (m *Manager) Start(shard base.ShardID) { m.puller.addTransfer(shard) }

// IsPulling reports whether the local replica of shard is catching up.
func (m *Manager) IsPulling(shard base.ShardID) bool { return m.puller.transfersByShard[shard] != nil }

// Cancel ends the transfer of a replica that is being removed. The Manager makes no further Host
// call for that transfer, FinishInstall included.
func (m *Manager) Cancel(shard base.ShardID) {
	if transfer := m.puller.transfersByShard[shard]; transfer != nil {
		m.puller.removeTransfer(transfer)
	}
}

// ReceiveFrame handles the payload of a wire.KindCatchUp frame, which it may retain. It reports whether the frame shows
// that its sender is catching up, as opposed to serving this node.
func (m *Manager) ReceiveFrame(from base.StoreID, payload []byte) (isSenderPulling bool) {
	envelope, err := decodeEnvelope(payload)
	switch {
	case err != nil:
	case envelope.kind == kindRequest:
		err = m.server.receiveRequest(from.GetNode(), envelope)
	case envelope.kind == kindNotice:
		err = m.puller.receiveNotice(from.GetNode(), envelope)
	default:
		m.puller.receiveResponse(from.GetNode(), envelope)
	}
	if err != nil {
		m.puller.logger.Warn("dropped a catch-up frame", "from", from, "error", err)
	}
	return envelope.kind == kindRequest || envelope.kind == kindNotice
}

// Advance fires timers and sends requests. It returns when it must be called again.
func (m *Manager) Advance() env.Instant {
	now := m.puller.environment.GetInstant()
	m.puller.waits.finishInterval(now)
	return min(m.puller.advance(now), m.puller.closeIdleBasis(now), m.server.admitRequests(now, &m.server.entryPacer),
		m.server.admitRequests(now, &m.server.imagePacer), m.server.expirePeers(now))
}

// SetBudget sets the rate of cross-site pulls. A rate below MinBytesPerSecond is raised to it.
func (m *Manager) SetBudget(bytesPerSecond int64) {
	m.puller.remoteLimiter.setRate(m.puller.environment.GetInstant(), bytesPerSecond)
}

// SetProtectedRate sets the part of the budget that foreground traffic does not displace.
func (m *Manager) SetProtectedRate(bytesPerSecond int64) { m.puller.protectedRate = bytesPerSecond }

// ObserveForeground takes the size of a foreground frame that has arrived from the other site.
func (m *Manager) ObserveForeground(now env.Instant, size int) {
	limiter := &m.puller.remoteLimiter
	if excessSize := m.foreground.measureExcess(now, size, limiter.rate-m.puller.protectedRate); excessSize > 0 {
		limiter.chargeSize(now, excessSize)
	}
}

// GetReport takes time in proportion to the number of transfers.
func (m *Manager) GetReport() Report { return m.puller.makeReport() }

// GetWaitDurations returns the totals since New.
func (m *Manager) GetWaitDurations() WaitDurations { return m.puller.waits.durations }

// Close releases the open images. No task of the node may be running, or run afterwards.
func (m *Manager) Close() { m.server.closeSessions() }
