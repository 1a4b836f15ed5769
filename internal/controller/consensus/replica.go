package consensus

import (
	"errors"
	"log/slog"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// retainedEntryCount is the number of applied entries kept for followers. Beyond it they get an image.
const retainedEntryCount = 128

// ErrRebuildRequired means that the disk is corrupt or rolled back. The caller restarts with an empty one.
var ErrRebuildRequired = errors.New("controller's data directory must be rebuilt")

// Options configure a Replica.
type Options struct {
	Self topology.Node
	// Spec comes from the cluster file. Once a cluster exists, its state overrides Spec.
	Spec     metadata.Spec
	Versions version.Range
	Logger   *slog.Logger
}

// Host is the controller process that a Replica belongs to.
type Host interface {
	// BeginLeadership and EndLeadership enclose each term in which the replica leads.
	BeginLeadership(now env.Instant, leadership *Leadership)
	EndLeadership()
	// GetChallenge returns the admission challenge for a peer, which may be zero, if this process acts as leader.
	GetChallenge(peer base.NodeID) (challenge uint64, isLeading bool)
	// CompleteHeartbeat sets the fields of an outgoing message that describe the process rather than the replica.
	CompleteHeartbeat(message *controlpb.PeerMessage)
	// CheckMembership returns an error if this process must stop instead of acting on current.
	CheckMembership(current *topology.Topology) error
}

// Replica is one controller's member of the group. It runs on the thread of its Host.
type Replica struct {
	environment env.Environment
	host        Host
	options     Options
	logger      *slog.Logger
	// incarnation identifies this process.
	incarnation base.IncarnationID
	// now is the result of the last ReadClock.
	now     env.Instant
	storage storage

	// state and group are nil until the controller creates or joins a group.
	state *metadata.State
	group *raft.Group
	// leadership is set while the replica leads.
	leadership *Leadership
	// peers are the other controllers, in order of discovery.
	peers []*peer
	// outbox holds the Raft messages for the next Flush.
	outbox []outgoingMessage
	// campaignAt is the end of the election timeout.
	campaignAt env.Instant
	// needsImage is set while the leader's log no longer has the entries that this replica lacks.
	needsImage bool

	// isVerified is set once a majority has found no rollback of this disk.
	isVerified bool
	// isGenerationConfirmed is set once this process knows that no promotion took place while all voters were down.
	isGenerationConfirmed bool
	// isSuperseded is set once a frame of a later generation, or of a group that replaces this one, has arrived.
	isSuperseded bool
	// hasLoggedLack is set while the log is known to end before the state that storage nodes report.
	hasLoggedLack bool
	// hasLoggedWitnessWait is the last result of waitsForWitness.
	hasLoggedWitnessWait bool

	nodeContacts map[base.NodeID]nodeContact
	nodeEvidence NodeEvidence
	rounds       receivedRounds
	bootstrap    bootstrapState
	mtu          mtuState
}

// Open restores the replica from the log in directory. Only an error that wraps ErrRebuildRequired is recoverable.
func Open(environment env.Environment, directory disk.FS, host Host, options Options) (*Replica, error) {
	now := environment.GetInstant()
	r := &Replica{
		environment: environment, host: host, options: options, logger: options.Logger, now: now,
		incarnation:  base.IncarnationID(environment.GetRandom().Uint64() | 1),
		nodeEvidence: NodeEvidence{RemoteContact: now.Add(-time.Hour)}, nodeContacts: map[base.NodeID]nodeContact{},
		// An earlier process may have acknowledged a lease round just before this one started.
		rounds:    receivedRounds{lastGrant: now},
		mtu:       mtuState{retries: map[base.NodeID]retryPeriod{}},
		bootstrap: bootstrapState{emptyNodes: map[base.NodeID]env.Instant{}, offeredGenerations: map[base.NodeID]base.Generation{}},
	}
	r.registerNodes(options.Spec.Nodes)
	if err := r.openStorage(directory); err != nil {
		return nil, err
	}
	return r, nil
}

// Close closes the log. No task may be running.
func (r *Replica) Close() error { return r.storage.log.Close() }

// ReadClock sets and returns the time at which the following calls take place.
func (r *Replica) ReadClock() env.Instant {
	r.now = r.environment.GetInstant()
	return r.now
}

// GetState returns the applied state, or nil. The caller must not modify it. An image replaces it, but never
// during a Leadership.
func (r *Replica) GetState() *metadata.State { return r.state }

// IsActive reports whether the replica has a verified disk, and its generation is neither fenced nor superseded.
func (r *Replica) IsActive() bool { return r.isVerified && !r.isSuperseded && !r.state.IsFenced() }

// Tick runs the timers. The Host calls it once per timing.TickInterval.
func (r *Replica) Tick() {
	r.tryBootstrap()
	if r.group != nil && !r.isSuperseded {
		r.updateVerification()
		r.updateLeadership()
		if r.leadership != nil {
			r.leadership.tick()
		} else if r.isVerified && r.now >= r.campaignAt && !r.isDiskStalled() {
			r.startCampaign()
		}
		r.updateLeadership()
		r.sendMTUProbes()
	}
	r.sendHeartbeats()
}

// Resume keeps the silence of a pause of this process from counting as a failure of the others.
func (r *Replica) Resume() {
	r.postponeCampaign()
	if r.leadership != nil {
		r.leadership.quorumAt = r.now
	}
}

// Flush sends the pending Raft messages, and starts to write what has changed.
func (r *Replica) Flush() {
	if r.group != nil {
		r.group.Flush()
		for _, message := range r.outbox {
			r.sendToPeer(message.to, &controlpb.PeerMessage{RaftMessage: message.data})
		}
		r.outbox = nil
	}
	r.startWrite()
}

// SendEnvelope sends a frame whose header has the durable log sequence and the applied state ID. Nodes adopt that
// ID, so it is never one that is merely proposed (I5).
func (r *Replica) SendEnvelope(to base.NodeID, envelope *controlpb.Envelope) {
	r.SendEnvelopeOnLane(to, env.LaneControl, envelope)
}

// SendEnvelopeOnLane is SendEnvelope for a frame that need not keep its order with the others.
func (r *Replica) SendEnvelopeOnLane(to base.NodeID, lane env.Lane, envelope *controlpb.Envelope) {
	// A probe must stay empty.
	if r.state != nil && r.state.Stored.PromotionUnixNs > envelope.PromotionUnixNs && proto.Size(envelope) > 0 {
		envelope.PromotionUnixNs = r.state.Stored.PromotionUnixNs
	}
	header := r.MakeHeader(wire.KindControl)
	r.environment.SendFrame(to, lane, wire.EncodeFrame(&header, controlpb.Marshal(envelope)))
}

// MakeHeader returns the header of a frame that is sent now.
func (r *Replica) MakeHeader(kind wire.Kind) wire.Header {
	header := wire.Header{
		Version: r.getClusterVersion(), Kind: kind, From: base.MakeStoreID(r.options.Self.ID, 0),
		Incarnation: r.incarnation, Sequence: r.storage.log.GetDurableSequence(),
	}
	if r.state != nil {
		header.ClusterID, header.Generation = r.state.Topology.ClusterID, r.state.Topology.Generation
		header.From, header.StateID = r.group.GetID().GetStore(), r.state.Mode.ActiveID
	}
	return header
}

// getClusterVersion returns the version of the frames and log batches that this controller writes.
func (r *Replica) getClusterVersion() version.Version {
	if r.state == nil {
		return version.Negotiated // A higher one would stop the processes of an earlier release.
	}
	return r.state.Topology.ClusterVersion
}

// startGroup replaces the Raft group, and discards all that was known about the previous one.
func (r *Replica) startGroup(id base.ReplicaID, state *metadata.State, initial raft.InitialState) {
	if r.leadership != nil {
		r.leadership = nil
		r.host.EndLeadership()
	}
	r.state, r.group = state, raft.NewGroup(id, raftHost{r}, initial)
	r.outbox, r.needsImage = nil, false
	r.isGenerationConfirmed, r.isSuperseded = false, false
	r.nodeEvidence = NodeEvidence{RemoteContact: r.nodeEvidence.RemoteContact}
	r.storage.afterSync, r.storage.durableTerm, r.storage.needsCheckpoint = nil, 0, true
	r.rounds = receivedRounds{lastGrant: r.now}
	r.bootstrap.joinedAt = r.now
	r.registerNodes(state.Topology.Nodes)
	r.postponeCampaign()
}

func (r *Replica) stepRaftMessage(other *peer, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	invariants.Assert(r.isVerified, "I9: a controller with an unverified disk receives a Raft message")
	var message raft.Message
	reader := codec.MakeReader(data)
	raft.ReadMessage(&reader, &message)
	if err := reader.Finish(); err != nil {
		return err
	}
	if message.Type == raft.MessagePreVote && r.leadership == nil && !r.mayElect(message.GetEntryID()) {
		return nil
	}
	if message.To == r.group.GetID() && message.From.GetStore() == other.header.From {
		r.group.Step(&message)
		if message.Type == raft.MessageVote {
			r.postponeCampaign()
		}
		r.updateLeadership()
	}
	return nil
}

// postponeCampaign restarts the election timeout, which is longer for each earlier voter that is reachable.
func (r *Replica) postponeCampaign() {
	timeout := timing.ControllerSuspectTimeout
	for _, other := range r.peers {
		isCandidate := !other.last.Leader && r.isParticipating(other) && r.isVoter(other.header.From)
		if isCandidate && other.node.ID < r.options.Self.ID {
			timeout += timing.ControllerCampaignStagger
		}
	}
	r.campaignAt = r.now.Add(timeout)
}

func (r *Replica) startCampaign() {
	r.group.ForgetLeader()
	if r.mayElect(r.group.GetLastID()) && !r.mtu.stepDown.IsLive(r.now, timing.ControllerMTUCheckDuration) {
		r.group.Campaign()
	}
	jitter := time.Duration(r.environment.GetRandom().Int64N(int64(2 * timing.ControllerCampaignInterval)))
	r.campaignAt = r.now.Add(timing.ControllerCampaignInterval + jitter)
}

// updateLeadership begins or ends a Leadership to match the replica's role.
func (r *Replica) updateLeadership() {
	if r.leadership != nil && !r.leadership.IsCurrent() {
		if lastGrant, isKnown := r.leadership.grantor.GetLastGrant(); isKnown {
			r.rounds.lastGrant = lastGrant
		}
		r.logger.Info("lost the controller leadership", "term", r.leadership.term)
		r.leadership = nil
		r.host.EndLeadership()
		r.postponeCampaign()
	}
	if r.leadership == nil && r.group.GetRole() == raft.RoleLeader {
		r.logger.Info("became the controller leader", "term", r.group.GetTerm())
		r.leadership, r.needsImage = newLeadership(r), false
		r.host.BeginLeadership(r.now, r.leadership)
	}
}

// ApplyCommitted applies the changes that have committed. GetState must not be nil.
func (r *Replica) ApplyCommitted() {
	for _, event := range r.applyEntries() {
		r.logger.Info("audit", "kind", event.Kind, "state_id", event.StateId, "mode", event.Mode,
			"actor", event.Actor, "detail", event.Detail)
	}
	r.updateLeadership()
}

// applyEntries applies the committed entries, and returns their audit events.
func (r *Replica) applyEntries() (events []*twinkvv1.AuditEvent) {
	for _, entry := range r.group.TakeCommitted(math.MaxInt32) {
		if entry.Kind != raft.EntryNormal {
			continue
		}
		change := applyEntry(r.state, &entry)
		if len(change.Nodes) > 0 {
			r.registerNodes(r.state.Topology.Nodes)
		}
		if r.state.IsFenced() {
			r.isGenerationConfirmed = false
		}
		events = append(events, change.Events...)
	}
	if len(events) > 0 {
		// Saving the commit index lets a restarted controller show the events without a leader.
		r.storage.isDirty = true
	}
	if applied := r.group.GetAppliedMeta().Index; applied > r.group.GetFirstIndex()+2*retainedEntryCount {
		r.group.Compact(applied - retainedEntryCount)
	}
	return events
}

// applyEntry applies a raft.EntryNormal to the state that precedes it, and returns its change.
func applyEntry(state *metadata.State, entry *raft.Entry) *controlpb.Change {
	change := &controlpb.Change{}
	err := proto.Unmarshal(entry.Data, change)
	if err == nil {
		err = state.ApplyChange(change)
	}
	if err != nil {
		invariants.Failf("controller entry index=%d is invalid: %v", entry.Index, err)
	}
	return change
}
