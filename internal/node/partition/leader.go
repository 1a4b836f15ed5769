package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/jobdriver"
	"github.com/puvela/twinkv/internal/node/keyexpiry"
	"github.com/puvela/twinkv/internal/node/removaldriver"
	"github.com/puvela/twinkv/internal/node/shardstatus"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// leadership is the state that a replica has while it leads one term.
type leadership struct {
	term      base.Term
	startedAt env.Instant
	// See visit_countdown.go for these two.
	isRoutine, hasCountdown bool
	requestQueues
	thirdVoterState
	commitSampler commitSampler
	backlogSample backlogSample
	expiry        keyexpiry.Leadership
	jobs          jobdriver.Shard
	removal       *removaldriver.Shard
	// transactions is nil unless the shard has had a step of a transaction across shards, or is about to.
	transactions *transactionLeadership
	// lastStepIndex is that of the last commit or step of a job that has entered the apply queue.
	lastStepIndex base.LogIndex

	// unconfirmedIndex is that of the term's first entry, or zero once each member in the other site is known to hold it.
	unconfirmedIndex base.LogIndex
	// firstAddedSerial is the lowest serial number of a member that this term adds.
	firstAddedSerial uint32
	// oneSiteConfig is the term's first configuration if the shard then had only one site. Its members confirm that entry instead.
	oneSiteConfig *raft.Config
	// removalExpiresAt ends the unconfirmedRemovalDuration, or is zero.
	removalExpiresAt env.Instant
	// tokenEvidence caches the result of readTokenEvidence.
	tokenEvidence    recoverytoken.LogEvidence
	hasTokenEvidence bool
	// retriedAt starts the wait for the next probe of the members that have not acknowledged.
	retriedAt env.Instant
	// transferAt is when the last leadership transfer began, or zero.
	transferAt env.Instant
	// quorumLostAt is since when the leader reaches some voters but no majority, or zero.
	quorumLostAt env.Instant
	// settledConfig, settledVersion and settledPullers are the inputs for which the plan was last empty, and stays so whatever
	// the members acknowledge. The shard need not match its layout: a degraded node keeps it from that for a long time.
	// A plan whose step waits in stepQueue counts as empty until its turn.
	settledConfig  *raft.Config
	settledVersion uint32
	settledPullers raft.MemberSet
	// deferredVersion is the planVersion at which the last plan had a step that was not urgent and had to wait, or zero.
	deferredVersion uint32
	// plannedVersion is the planVersion of the last plan, which was made at plannedAt.
	plannedVersion uint32
	plannedAt      env.Instant
	// waitingIndex is a majority index that was not committed at waitingSince.
	waitingIndex base.LogIndex
	waitingSince env.Instant
	// recoveredStateID is the last sync-recover state whose marker is in both sites.
	recoveredStateID base.StateID
	status           shardstatus.Set
	// lag equals the shard's entry of the shardstatus.Table, so that an unchanged one costs no cache miss.
	lag shardstatus.Lag
}

// visitLeader runs a leader's timers, and reports whether it still has any.
func (r *replica) visitLeader() bool {
	l, now := r.leadership, r.partition.now
	// The messages of a leader with a stalled disk would keep canceling the pre-votes of its successors.
	if r.partition.isStallAnnounced && r.group.HasQuorumWithoutSelf() {
		r.group.StepDown()
		r.updateLeadership()
		return true
	}
	r.group.SetLogOnlyTrimming(r.mayTrimLogOnlyMembers())
	r.updateRepresentative()
	r.group.SetRelay(r.chooseRelay())
	hasRequests := r.expireRequests()
	if !r.group.NeedsPromptRetry() {
		l.retriedAt = now
		if r.group.NeedsRetry() {
			r.scheduleSlowRetry()
		}
	} else {
		r.maybeRetry()
	}
	isPlanning := r.reconcileMembership()
	isMarking := r.advanceMarker()
	isWaiting := r.updateStatus()
	isUnprotected := r.trackBareMajority()
	return r.checkQuorum() || isUnprotected || hasRequests || isPlanning || isMarking || isWaiting || r.group.NeedsPromptRetry()
}

// maybeRetry runs at every tick of a leader that awaits an acknowledgment.
func (r *replica) maybeRetry() {
	p, l := r.partition, r.leadership
	r.getStripe().waitingLeaderCount++
	if p.now.Sub(l.retriedAt) >= max(timing.ProbeRetryInterval, p.control.retryInterval) {
		l.retriedAt = p.now
		r.group.Retry()
		r.markDirty()
	}
}

// checkQuorum ends a leadership that cannot commit but that other voters still honor. A leader that is
// cut off from all of them keeps its term, because it blocks nobody.
func (r *replica) checkQuorum() (isPending bool) {
	l, now := r.leadership, r.partition.now
	if r.group.HasReachableQuorum() {
		l.quorumLostAt = 0
		return false
	}
	if reachableCount, _ := r.rankAmongVoters(); reachableCount == 0 {
		l.quorumLostAt = 0
		return false
	}
	if l.quorumLostAt == 0 {
		l.quorumLostAt = now
	} else if now.Sub(l.quorumLostAt) > timing.QuorumTimeout {
		r.group.StepDown()
		r.updateLeadership()
	}
	return true
}
