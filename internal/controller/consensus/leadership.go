package consensus

import (
	"time"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/mode"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	// retryRoundCount is the number of rounds between two probes of the members that have not acknowledged.
	retryRoundCount = uint64(timing.ProbeRetryInterval / timing.TickInterval)
	// roundHistoryCount is the number of rounds whose start time is kept to measure round trips.
	roundHistoryCount = 32
)

// Leadership is one term in which a Replica leads.
type Leadership struct {
	replica *Replica
	// group and state are those of replica, which replaces neither during the term.
	group   *raft.Group
	state   *metadata.State
	term    base.Term
	grantor *mode.Grantor
	// quorumAt is the last tick at which a majority was reachable.
	quorumAt env.Instant
	// transferStartedAt is the start of the last leadership transfer.
	transferStartedAt env.Instant
	// siteIsolatedAt is the last time that no other voter reached the other site. After a link outage, such a voter can
	// hear that site a moment before the leader does.
	siteIsolatedAt env.Instant
	// progressAt is the last tick at which the log was fully applied, or the applied index had advanced to progressIndex.
	progressAt    env.Instant
	progressIndex base.LogIndex
	// mtuPassedAt is, by site, the last tick at which checkMTU found no fault.
	mtuPassedAt [base.SiteCount]env.Instant

	// roundStarts is indexed by round, modulo its length.
	roundStarts [roundHistoryCount]env.Instant
	// timedRounds has the last round of each controller that is sampled in roundTrips, which is indexed by site.
	timedRounds map[base.NodeID]uint64
	roundTrips  [base.SiteCount]mode.LatencyWindow
	// confirmedAt has the start of each of those rounds.
	confirmedAt map[base.NodeID]env.Instant
}

func newLeadership(r *Replica) *Leadership {
	return &Leadership{
		replica: r, group: r.group, state: r.state, term: r.group.GetTerm(), quorumAt: r.now,
		progressAt: r.now, mtuPassedAt: [base.SiteCount]env.Instant{r.now, r.now},
		grantor:     mode.NewGrantor(r.options.Self.ID, r.rounds.lastGrant, makeQuorumRule(r.group.GetConfig())),
		timedRounds: map[base.NodeID]uint64{}, confirmedAt: map[base.NodeID]env.Instant{},
	}
}

// GetTerm returns the Raft term.
func (l *Leadership) GetTerm() base.Term { return l.term }

// IsCurrent reports whether the replica still leads in this term.
func (l *Leadership) IsCurrent() bool {
	return l.group.GetRole() == raft.RoleLeader && l.group.GetTerm() == l.term
}

// GetAppliedIndex returns the index of the last applied entry, or zero until this term has committed an entry.
// From then on the applied state has all that earlier leaders committed.
func (l *Leadership) GetAppliedIndex() base.LogIndex {
	if !l.group.HasCommittedInTerm() {
		return 0
	}
	return l.group.GetAppliedMeta().Index
}

// IsFullyApplied reports whether every entry of the log is committed and applied.
func (l *Leadership) IsFullyApplied() bool { return l.GetAppliedIndex() == l.group.GetLastID().Index }

// CanPropose reports whether the log is fully applied, and no leadership transfer is running.
func (l *Leadership) CanPropose() bool { return l.IsFullyApplied() && l.group.GetTransferTarget() == 0 }

// Propose appends change to the log. CanPropose must hold, so change applies to the state that it was derived from.
func (l *Leadership) Propose(change *controlpb.Change) {
	invariants.Assert(l.CanPropose(), "a change is proposed while another is in flight")
	err := l.state.CheckChange(change)
	if err == nil {
		_, err = l.group.Propose(controlpb.Marshal(change), 0)
	}
	if err != nil {
		invariants.Failf("the controller leader of term=%d cannot propose: %v", l.term, err)
	}
}

// GetGrantor returns the Grantor whose rounds this term runs.
func (l *Leadership) GetGrantor() *mode.Grantor { return l.grantor }

// TakeGrants removes and returns the lease requests whose round a majority of the voters has acknowledged.
func (l *Leadership) TakeGrants() []mode.Grant {
	return l.grantor.TakeGrants(makeQuorumRule(l.group.GetConfig()))
}

// IsConfirmedAfter reports whether a majority has acknowledged a round that started after instant. No later leader had been elected by then.
func (l *Leadership) IsConfirmedAfter(instant env.Instant) bool {
	return makeQuorumRule(l.group.GetConfig())(func(id base.NodeID) bool {
		confirmedAt, isConfirmed := l.confirmedAt[id]
		return id == l.replica.options.Self.ID || isConfirmed && confirmedAt > instant
	})
}

// GetNodeEvidence returns what storage nodes have shown to this process, before and during the term.
func (l *Leadership) GetNodeEvidence() NodeEvidence { return l.replica.nodeEvidence }

// IsGenerationConfirmed reports whether it is known that no promotion took place while most voters were down.
func (l *Leadership) IsGenerationConfirmed() bool { return l.replica.isGenerationConfirmed }

// ConfirmGeneration records that no promotion has taken place. Heartbeats pass that to the other voters. It is
// never persisted, because it holds only while a quorum of voters runs and would observe a fence.
func (l *Leadership) ConfirmGeneration() { l.replica.isGenerationConfirmed = true }

// ComputeRoundTripP99 returns the recent p99 round trip to the controllers of site.
func (l *Leadership) ComputeRoundTripP99(site base.SiteID) time.Duration {
	return l.roundTrips[site].ComputeP99()
}

// tick starts a round, or gives up the leadership.
func (l *Leadership) tick() {
	now := l.replica.now
	if l.group.HasReachableQuorum() {
		l.quorumAt = now
	}
	if now.Sub(l.quorumAt) > timing.ControllerSuspectTimeout || l.replica.isDiskStalled() || l.checkMTU() {
		l.group.StepDown()
		return
	}
	if l.group.GetTransferTarget() != 0 && now.Sub(l.transferStartedAt) > timing.ControllerTransferTimeout {
		l.group.AbortTransfer()
	}
	l.grantor.StartRound()
	l.roundStarts[l.grantor.GetRound()%roundHistoryCount] = now
	if l.grantor.GetRound()%retryRoundCount == 0 && l.group.NeedsRetry() {
		l.group.Retry()
	}
}

func (l *Leadership) receiveAcknowledgment(other *peer, lastGrant env.Instant) {
	id, round := other.node.ID, other.last.Round
	member := l.group.GetConfig().FindNode(id)
	if member == nil || member.ID.GetStore() != other.header.From {
		return
	}
	l.grantor.Acknowledge(id, round, lastGrant)
	if round > l.timedRounds[id] && l.grantor.GetRound()-round < roundHistoryCount {
		l.timedRounds[id], l.confirmedAt[id] = round, l.roundStarts[round%roundHistoryCount]
		l.roundTrips[other.node.Site].AddSample(l.replica.now.Sub(l.roundStarts[round%roundHistoryCount]))
	}
}
