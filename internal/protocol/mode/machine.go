package mode

import (
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

const (
	// maxRecoverDelay bounds the doubling of recover_after with each unplanned switch to async.
	maxRecoverDelay        = 5 * time.Minute
	maxUnplannedAsyncCount = 16
	// unplannedAsyncDecay is the time in sync that cancels one such switch.
	unplannedAsyncDecay = 2 * time.Minute
)

// Report is what an admitted storage node says about its current disk. The IDs and versions are durable.
type Report struct {
	Site base.SiteID
	// StateID is the node's active state.
	StateID base.StateID
	// PreparedID is the highest sync-recover or announced async state that the node would name in a promotion.
	PreparedID base.StateID
	// ConsentedSyncID is the highest State.ProposedSyncID that the node has stored.
	ConsentedSyncID base.StateID
	// BarrierID is the last async state in which the running process held its responses until BarrierRelease.
	BarrierID base.StateID
	// SetVersion is the version of its own site's NodeSet.
	SetVersion uint64
	// LeaseSettingsVersion is the version of the settings whose async_after bounds the node's lease.
	LeaseSettingsVersion uint64
	// BlockedCount is the number of shards that it leads and that wait for the other site.
	BlockedCount int
	// BlockedWait is the longest wait of those shards. An earlier binary reports zero.
	BlockedWait time.Duration
	// RemotePeerCount is the number of the node's peers in the other site, of which LiveRemotePeerCount answer.
	RemotePeerCount     int
	LiveRemotePeerCount int
}

type timedReport struct {
	Report
	arrival env.Instant
}

// Input is what a decision depends on besides reports.
type Input struct {
	Now      env.Instant
	State    State
	Settings topology.Settings
	// SettingsVersion increases with each change of Settings.
	SettingsVersion uint64
	// RemoteContact is the last time that any storage node of the other site was heard.
	RemoteContact env.Instant
	// LinkContact is the last time that any controller of the other site was heard.
	LinkContact env.Instant
	// TargetSets holds, sorted and by site, the nodes that each set should have.
	TargetSets [base.SiteCount][]base.NodeID
	// ConfirmsSets is set if every controller stores NodeSet.IsConfirmed.
	ConfirmsSets bool
	// RemovedNodes are gone for good, so a change of a set does not wait for them.
	RemovedNodes []base.NodeID
	Arbiter      ArbiterReply
	// BarrierNodes are the storage nodes that may append writes without a lease. It is empty if they are not known.
	BarrierNodes []base.NodeID
	// LaggingCount is the number of shards that no leader reports as current in both sites.
	LaggingCount int
	// HasWaitingMove is set if the admission of a moved store needs an async state.
	HasWaitingMove bool
}

// Machine is the volatile part of the mode protocol during one controller leader's term.
type Machine struct {
	// site is the leader's own.
	site    base.SiteID
	grantor *Grantor
	// reports has the last report of each admitted storage node.
	reports map[base.NodeID]timedReport
	markers markerSet
	// settledAt is when every running node has had the time to report. Nothing is decided before it.
	settledAt env.Instant

	// activeID is the state of the last decision, which the fields below refer to.
	activeID base.StateID
	// barrierDeadline is when a pending barrier fails, or zero. isBarrierReleased is set once it is in BarrierRelease.
	barrierDeadline   env.Instant
	isBarrierReleased bool
	// isGranting is set while lease requests are accepted. It is never set in async mode.
	isGranting bool
	// preparedID is the next state if the node sets are asked to persist it, or zero.
	preparedID base.StateID
	// announcedAt is when preparedID became the next async state, or zero.
	announcedAt env.Instant
	// isAsyncBlocked is the result of IsAsyncBlocked.
	isAsyncBlocked bool
	// waitingFor describes what prevented a mode switch in the last decision.
	waitingFor string
	// awaitedExpiry is the expiry of the leases that the last decision waited for, or zero.
	awaitedExpiry env.Instant
	// episodeStart and lastImpaired are the first and last decision of the latest episode of impairment.
	episodeStart, lastImpaired env.Instant
	// unreachableAt is the last decision at which the secondary site was unreachable, or zero.
	unreachableAt env.Instant
	// blockedCount is the number of blocked shards at the last decision. unblockedAt is the last one at which it fell.
	blockedCount int
	unblockedAt  env.Instant
	// stalledSince is the earliest start of a blocked shard's wait since grants were last accepted, or env.Never.
	stalledSince env.Instant
	// stableSince and lastStable are the first and last decision of the secondary site's latest period of stability.
	stableSince, lastStable env.Instant
	// decayStart is the start of the unimpaired time that counts towards unplannedAsyncDecay.
	decayStart env.Instant

	// leaseDuration has been the lease duration since leaseChangedAt.
	leaseDuration  time.Duration
	leaseChangedAt env.Instant
	// removedAt has the first decision that found a node with a LeaseLimit removed.
	removedAt map[base.NodeID]env.Instant
}

// NewMachine returns the Machine of a leader in site.
func NewMachine(now env.Instant, site base.SiteID, shardCount int, grantor *Grantor) *Machine {
	return &Machine{
		site: site, grantor: grantor, reports: map[base.NodeID]timedReport{}, removedAt: map[base.NodeID]env.Instant{},
		markers: markerSet{recovered: make([]bool, shardCount)}, settledAt: now.Add(timing.ReportCollectionTime),
		stalledSince: env.Never,
	}
}

// Resume tells the Machine that its process did not run for a while, so its reports are out of date.
func (m *Machine) Resume(now env.Instant) {
	m.settledAt, m.isGranting = now.Add(timing.ReportCollectionTime), false
}

// ObserveReport replaces the report of node.
func (m *Machine) ObserveReport(now env.Instant, node base.NodeID, report Report) {
	m.reports[node] = timedReport{Report: report, arrival: now}
}

// ForgetNode discards the report of a node whose disk is replaced or unverified.
func (m *Machine) ForgetNode(node base.NodeID) { delete(m.reports, node) }

// ObserveRecovered records shards whose marker for the active state id is committed in both sites.
func (m *Machine) ObserveRecovered(id base.StateID, shards []base.ShardID) { m.markers.add(id, shards) }

// RequestLease passes a request to the Grantor, unless grants are suspended.
func (m *Machine) RequestLease(now env.Instant, grant Grant) {
	if m.isGranting {
		m.grantor.RequestLease(now, grant)
	}
}

// GetPreparedID returns the state that the members of the node sets should persist as prepared, or zero.
func (m *Machine) GetPreparedID() base.StateID { return m.preparedID }

// GetNextDecision returns the first instant after the leases that a switch to async waits for, or env.Never. Writes stall
// until that call of Decide, so it should not wait for a tick.
func (m *Machine) GetNextDecision() env.Instant {
	if m.awaitedExpiry == 0 || m.awaitedExpiry == env.Never {
		return env.Never
	}
	return m.awaitedExpiry + 1
}

// GetWaitingFor describes what the next mode change waits for.
func (m *Machine) GetWaitingFor() string { return m.waitingFor }

// AreSetsSettled reports whether each node set equals its target and a majority of its members has persisted it.
func (m *Machine) AreSetsSettled(input *Input) bool {
	for site, set := range input.State.Sets {
		if !slices.Equal(set.Nodes, input.TargetSets[site]) || !m.isSetPersisted(set, input) {
			return false
		}
	}
	return true
}

// Decide returns the next State, or nil. If the active state differs, cause says why. The caller must apply
// the result, and all other earlier changes, before it calls Decide again.
func (m *Machine) Decide(input *Input) (next *State, cause string) {
	if input.State.ActiveID < m.activeID {
		invariants.Failf("I5: the applied stateID=%d is below the earlier stateID=%d", input.State.ActiveID, m.activeID)
	}
	m.awaitedExpiry = 0
	if input.State.ActiveID != m.activeID {
		m.activeID, m.preparedID = input.State.ActiveID, 0
		m.announcedAt, m.stableSince, m.decayStart = 0, 0, input.Now
		m.barrierDeadline, m.isBarrierReleased = 0, false
	}
	if input.Settings.AsyncAfter != m.leaseDuration {
		m.leaseDuration, m.leaseChangedAt = input.Settings.AsyncAfter, input.Now
	}
	if input.Now < m.settledAt {
		return nil, ""
	}
	if next := m.decideGuard(input); next != nil {
		return next, ""
	}
	m.waitingFor, m.isAsyncBlocked = "", false
	next, cause = m.decideSwitch(input)
	if next == nil {
		next = m.decideSets(input)
	}
	if next == nil {
		next = m.withdrawAnnouncement(input)
	}
	if next == nil {
		next = m.releaseLeaseLimits(input)
	}
	if next != nil && next.ActiveID != m.activeID {
		m.checkActivation(input, next.ActiveID)
	}
	return next, cause
}

// decideSwitch takes the next step of the cycle sync, async, sync-recover. Async can also follow sync-recover.
func (m *Machine) decideSwitch(input *Input) (*State, string) {
	if input.State.IsBarrierPending {
		return m.decideBarrier(input), ""
	}
	if m.activeID.GetMode() == base.ModeAsync {
		return m.decideRecovery(input)
	}
	if next, cause := m.decideAsync(input); next != nil {
		return next, cause
	}
	return m.decideSync(input)
}

// checkActivation asserts the precondition of the state id, whichever rule has decided on it.
func (m *Machine) checkActivation(input *Input, id base.StateID) {
	if id <= m.activeID {
		invariants.Failf("I5: stateID=%d does not follow the active stateID=%d", id, m.activeID)
	}
	switch id.GetMode() {
	case base.ModeAsync:
		expiry := m.grantor.GetExpiry(input.State.ComputeLongestLease(input.Settings.AsyncAfter))
		if m.isGranting || input.Now <= expiry {
			invariants.Failf("I6: async stateID=%d at instant=%d, with leases until instant=%d", id, input.Now, expiry)
		}
		if violation := m.findGuardViolation(input, id); violation != "" && id != input.State.ForcedID {
			invariants.Failf("I8: async stateID=%d must wait for %s", id, violation)
		}
	case base.ModeSyncRecover:
		if id != m.preparedID {
			invariants.Failf("I8: sync-recover stateID=%d differs from preparedID=%d", id, m.preparedID)
		}
	case base.ModeSync:
		if count := m.markers.countMissing(id - 1); count != 0 && id != input.State.ProposedSyncID {
			invariants.Failf("I7: sync stateID=%d while %d shards lack their recovery marker", id, count)
		}
	}
}

// decideAsync suspends grants while the secondary site is impaired, and leaves the two-site rule once
// every lease has expired.
func (m *Machine) decideAsync(input *Input) (*State, string) {
	now, state := input.Now, input.State
	m.preparedID = 0
	cause := m.findImpairment(input)
	inEpisode := m.lastImpaired != 0 && now.Sub(m.lastImpaired) < timing.ImpairmentGap
	if cause != "" {
		if !inEpisode {
			m.episodeStart = now
		}
		m.lastImpaired = now
	}
	// Shards that unblock only briefly, for example with each leadership transfer, must not renew the leases forever.
	isLongEpisode := inEpisode && m.lastImpaired.Sub(m.episodeStart) >= input.Settings.AsyncAfter
	m.isGranting = cause == "" && !isLongEpisode
	if m.isGranting {
		m.announcedAt, m.stalledSince = 0, env.Never
		return nil, ""
	}
	m.grantor.DropRequests()
	if cause == "" {
		return nil, ""
	}
	if expiry := m.computeSwitchInstant(input); now <= expiry {
		m.awaitedExpiry = expiry
		m.waitingFor = "the secondary site's leases to expire: " + cause
		return nil, ""
	}
	if m.isDraining(input) {
		m.waitingFor = "the secondary site, which is reachable again, to acknowledge the waiting writes: " + cause
		return nil, ""
	}
	state.ActiveID = state.ActiveID.GetNextAsync()
	if waitingFor := m.announceAsync(input, state.ActiveID); waitingFor != "" {
		m.waitingFor = waitingFor + ": " + cause
		return nil, ""
	}
	if !state.Maintenance {
		state.UnplannedAsyncCount = min(state.UnplannedAsyncCount+1, maxUnplannedAsyncCount)
	}
	state.ProposedSyncID = input.State.GetProposedSyncID()
	state.IsBarrierPending = state.ProposedSyncID+1 == state.ActiveID && m.canCompleteBarrier(input)
	return &state, cause
}

// decideRecovery prepares and activates sync-recover once the secondary site has been stable for long enough.
func (m *Machine) decideRecovery(input *Input) (*State, string) {
	now, state := input.Now, input.State
	m.isGranting = false
	if state.Maintenance {
		m.waitingFor = "the end of planned maintenance"
		return nil, ""
	}
	if !m.isSecondaryStable(input) {
		m.waitingFor = "a majority of the secondary site's storage nodes to be reachable"
		if len(state.Sets[m.site].Nodes) > 0 {
			m.waitingFor = "a majority of each site's storage nodes to be reachable, because a switchover is running"
		}
		return nil, ""
	}
	// A report still counts for timing.ReportTimeout after an outage begins.
	if m.stableSince == 0 || now.Sub(m.lastStable) >= input.Settings.AsyncAfter-timing.ReportInterval {
		m.stableSince = now
	}
	m.lastStable = now
	delay := state.ComputeRecoverDelay(input.Settings.RecoverAfter)
	if remaining := delay - now.Sub(m.stableSince); remaining > 0 {
		m.waitingFor = fmt.Sprintf("the secondary site to stay stable for %s more of %s",
			remaining.Round(time.Second), delay)
		return nil, ""
	}
	m.preparedID = state.ActiveID + 1
	// A promotion reads a majority of the set, so it then learns that the async state before this one existed.
	if !m.AreSetsSettled(input) || !m.isPrepared(&state, m.preparedID) {
		m.waitingFor = fmt.Sprintf("a majority of the secondary site's storage nodes to prepare state %d", m.preparedID)
		return nil, ""
	}
	state.ActiveID++
	return &state, fmt.Sprintf("the secondary site was stable for %s", delay)
}

func (m *Machine) hasFreshReport(now env.Instant, node base.NodeID) bool {
	report, found := m.reports[node]
	return found && now.Sub(report.arrival) < timing.ReportTimeout
}

// isSecondaryStable reports whether a majority of each node set answers, and most nodes of this site that
// have remote peers reach one.
func (m *Machine) isSecondaryStable(input *Input) bool {
	isFresh := func(node base.NodeID) bool { return m.hasFreshReport(input.Now, node) }
	connectedCount, isolatedCount := 0, 0
	// Order-independent: the loop only accumulates.
	for node, report := range m.reports {
		switch {
		case report.Site != m.site || !isFresh(node):
		case report.LiveRemotePeerCount > 0:
			connectedCount++
		case report.RemotePeerCount > 0:
			isolatedCount++
		}
	}
	return input.State.HasMajorities(isFresh) && connectedCount >= isolatedCount
}

// decideSync activates and confirms sync, and lets UnplannedAsyncCount decay.
func (m *Machine) decideSync(input *Input) (*State, string) {
	state := input.State
	switch {
	case !m.isGranting:
		m.decayStart = input.Now
	case state.ActiveID.GetMode() == base.ModeSyncRecover:
		return m.decideEntryIntoSync(input)
	case state.ConfirmedID != state.ActiveID:
		if !state.HasMajorities(func(node base.NodeID) bool { return m.reports[node].StateID >= state.ActiveID }) {
			m.waitingFor = fmt.Sprintf("a majority of the secondary site's storage nodes to persist state %d",
				state.ActiveID)
			break
		}
		state.ConfirmedID = state.ActiveID
		return &state, ""
	case state.UnplannedAsyncCount > 0 && input.Now.Sub(m.decayStart) >= unplannedAsyncDecay:
		state.UnplannedAsyncCount--
		m.decayStart = input.Now
		return &state, ""
	}
	return nil, ""
}

// decideEntryIntoSync waits for the recovery markers, proposes the sync state, and activates it once the secondary site
// has consented. A promotion that finds no consent thus knows that no write was acknowledged in that state.
func (m *Machine) decideEntryIntoSync(input *Input) (*State, string) {
	state, syncID := input.State, input.State.ActiveID+1
	hasConsented := func(node base.NodeID) bool { return m.reports[node].ConsentedSyncID >= syncID }
	switch missingCount := m.markers.countMissing(state.ActiveID); {
	case input.LaggingCount > 0 && (missingCount == 0 || state.ProposedSyncID == syncID):
		// The replicas that held a marker may have been lost since.
		m.waitingFor = fmt.Sprintf("%d shards to be current in both sites", input.LaggingCount)
		return nil, ""
	case state.ProposedSyncID == syncID:
		if !state.HasMajorities(hasConsented) {
			m.waitingFor = fmt.Sprintf("a majority of the secondary site's storage nodes to consent to state %d", syncID)
			return nil, ""
		}
	case missingCount > 0:
		m.waitingFor = fmt.Sprintf("%d shards to commit their recovery marker in both sites", missingCount)
		return nil, ""
	default:
		state.ProposedSyncID = syncID
		return &state, ""
	}
	state.ActiveID = syncID
	return &state, "every shard committed its recovery marker in both sites"
}

// decideSets takes a node set one step towards its target, or confirms one that has reached it.
func (m *Machine) decideSets(input *Input) *State {
	state := input.State
	for site, set := range state.Sets {
		target := input.TargetSets[site]
		switch {
		case slices.Equal(set.Nodes, target):
			if input.ConfirmsSets && !set.hasNoPredecessor() && len(set.Nodes) > 0 && m.isSetPersisted(set, input) {
				state.Sets[site].IsConfirmed = true
				return &state
			}
		case len(target) == 0:
			state.replaceSet(site, NodeSet{Version: set.Version + 1}, input.Settings.AsyncAfter)
			return &state
		case set.hasNoPredecessor() || m.isSetPersisted(set, input):
			state.replaceSet(site, set.stepTowards(target), input.Settings.AsyncAfter)
			return &state
		}
	}
	return nil
}

func (m *Machine) isSetPersisted(set NodeSet, input *Input) bool {
	return len(set.Nodes) == 0 || set.HasMajority(func(node base.NodeID) bool {
		return m.reports[node].SetVersion >= set.Version || slices.Contains(input.RemovedNodes, node)
	})
}
