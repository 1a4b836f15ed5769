package proof

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// A cut-off secondary site cannot tell whether the primary went on to async. This file answers the one question
// that the verdict has about that: which is the highest state ID that an acknowledgment can carry?
//
//  1. The mode protocol gives a ceiling that needs no evidence (computeCeiling).
//  2. Each source of evidence may lower it with a stateLimit (limitSources).
//  3. A stateObservation shows that a state existed. It refutes a lower limit that an operator entered, and never
//     lowers anything. A false observation can therefore cost a no-data-loss verdict, but cannot cause one.

// ErrEvidenceRefused reports fencing evidence that contradicts what a process or a client has recorded. Its
// messages name no time and no state ID that would be accepted: such a value passes the check without being true.
var ErrEvidenceRefused = errors.New("the evidence is refused")

const noBound base.StateID = math.MaxUint64

// evidence is everything that is known about the states of the fenced generation.
type evidence struct {
	fence *twinkvv1.Fence
	// survivors are a quorum of the site to promote.
	survivors []*failoverpb.NodeState
	// leases has one element for each survivor, aligned by AlignLease, or nil if it holds no lease.
	leases []*failoverpb.Lease
	// currentLeases is leases with nil for each disk that is not current. Its node may have released that lease.
	currentLeases []*failoverpb.Lease
	// servingAt is the last time that a fence saw the primary site serve, or zero.
	servingAt    time.Time
	observations []stateObservation
	clockMargin  time.Duration
	// set is the newest node set of the survivors, and hasCurrentMajority is set if most of it has current disks.
	set                *controlpb.NodeSet
	hasCurrentMajority bool
	// mayLackPreparedState is set if the nodes without a current disk are a majority by themselves.
	mayLackPreparedState bool
	// mayHaveMoved is set if copies of most directories can have prepared states after the next async one.
	mayHaveMoved bool
	// wasSiteStopped is mayHaveMoved, unless the nodes were stopped one after another.
	wasSiteStopped bool
	// isMinority is set if the survivors are a quorum only by the fence's dead nodes. It implies mayLackPreparedState, even with
	// half of set: the dead nodes can have stored later sets.
	isMinority bool
	// survivorsControlMode is set if a switchover has already made the surviving site the primary, or has not yet
	// moved the controllers' voters away from it. Its own controllers then start states after the other site has stopped.
	survivorsControlMode bool
	// fencedSiteStateID is the highest state ID that a storage node of the fenced site is known to have activated.
	fencedSiteStateID base.StateID
}

// stateLimit claims that no write was acknowledged with a state ID above id.
type stateLimit struct {
	// id is noBound if the source proves nothing.
	id base.StateID
	// isAttested is set if the limit rests on what an operator entered.
	isAttested  bool
	explanation string
	// assumption is what a limit that is not attested takes for granted, or empty.
	assumption string
}

// stateObservation is a state ID that a process has activated, or that a client has received.
type stateObservation struct {
	id base.StateID
	// source completes the sentence "... a later state".
	source string
	// isFromClient is set if no server vouches for id.
	isFromClient bool
	// mayExceedCeiling is set if the node's disk is not current, so that it could not check a client's id.
	mayExceedCeiling bool
}

// limitSources each return a limit, nil if their kind of evidence is absent, or an error if it contradicts itself.
var limitSources = []func(*evidence) (*stateLimit, error){
	(*evidence).limitByStopTime, (*evidence).limitByHighestAcked, (*evidence).limitByFencedPrimary,
	(*evidence).limitByGuard, // Last, so that its assumption is made only if no other source proves as much.
}

// stateBounds are what the evidence shows about the old primary's states.
type stateBounds struct {
	// active is the highest active ID on a survivor. last also counts prepared IDs.
	active, last base.StateID
	// highestUsed is the highest ID that the old primary can have activated. It is async.
	highestUsed base.StateID
	// highestAcked is the highest ID that an acknowledgment can carry.
	highestAcked base.StateID
	// isHighestUsedEstimated is set if old disks can have forgotten any number of states. A stated ID does not
	// limit them, because idle clients miss states.
	isHighestUsedEstimated bool
	// isUnbounded is set if highestAcked is only an estimate too.
	isUnbounded bool
	// isAttested is set if highestAcked would be higher without the operator's statements.
	isAttested  bool
	explanation string
	// assumption is that of the limit that proves highestAcked.
	assumption string
	// fencedSiteLimit is the result of limitFencedSite.
	fencedSiteLimit *stateLimit
	// consentedSyncID and completeBarrierID are the highest that a survivor has stored, or zero.
	consentedSyncID, completeBarrierID base.StateID
	// mayLackConsent is set if every survivor that consented to a later sync state can have an old disk.
	mayLackConsent bool
	// isMinority and mayHaveMoved are those of the evidence.
	isMinority, mayHaveMoved bool
}

// computeBounds combines all limits and observations.
func (e *evidence) computeBounds() (stateBounds, error) {
	bounds := e.computeCeiling()
	proven, attested := bounds.highestUsed, noBound
	var sentences []string
	if e.isMinority {
		sentences = append(sentences, fmt.Sprintf("No majority of the site answered. The operator stated that %s are dead, and were not promoted.",
			strings.Join(e.fence.DeadNodes, ", ")))
	}
	if e.fence.PrimaryStoppedAt == nil && e.fence.HighestAckedStateId == 0 {
		sentences = append(sentences, "The operator gave no evidence of when the primary site stopped.")
	}
	for _, findLimit := range limitSources {
		limit, err := findLimit(e)
		if err == nil && limit != nil && limit.isAttested {
			err = e.applyObservations(limit, bounds.highestUsed)
		}
		switch {
		case err != nil:
			return stateBounds{}, err
		case limit == nil:
			continue
		case limit.isAttested:
			attested = min(attested, limit.id)
		case limit.id < proven:
			proven, bounds.assumption = limit.id, limit.assumption
		}
		sentences = append(sentences, limit.explanation)
	}
	// A survivor can lead a shard, so no limit rules out a state that a survivor has activated.
	bounds.highestAcked = max(bounds.active, min(proven, attested))
	bounds.isAttested = bounds.highestAcked < proven
	bounds.isHighestUsedEstimated = e.mayLackLaterStates() && proven == bounds.highestUsed
	bounds.isUnbounded = bounds.isHighestUsedEstimated && attested == noBound
	conclusion := fmt.Sprintf("Therefore no write was acknowledged with a state ID above %d.", bounds.highestAcked)
	if bounds.isUnbounded {
		conclusion = "Most disks are missing or may be old copies, so nothing limits the state IDs that the primary site used."
	}
	if bounds.isHighestUsedEstimated {
		// The new generation starts above highestUsed, and amendments can name only the IDs below its start.
		bounds.highestUsed = (bounds.highestUsed + failoverpb.MaxForgottenStateCount).GetNextAsync()
	}
	bounds.explanation = strings.Join(append(sentences, conclusion), " ")
	bounds.fencedSiteLimit = e.limitFencedSite()
	return bounds, nil
}

// computeCeiling returns the bounds that need no limit. The state after an async one starts only once a majority
// of the secondary nodes has prepared it. The survivors intersect that majority, so the primary has reached at
// most the next async state.
func (e *evidence) computeCeiling() stateBounds { return e.computeCeilingWith(e.mayLackLaterStates()) }

func (e *evidence) mayLackLaterStates() bool { return e.mayLackPreparedState || e.mayHaveMoved }

// computeCeilingWith only estimates the ceiling if mayLackStates is set.
func (e *evidence) computeCeilingWith(mayLackStates bool) stateBounds {
	bounds := stateBounds{mayLackConsent: e.mayLackPreparedState, isMinority: e.isMinority, mayHaveMoved: e.mayHaveMoved}
	for _, state := range e.survivors {
		bounds.active = max(bounds.active, base.StateID(state.ActiveStateId))
		bounds.last = max(bounds.last, bounds.active, base.StateID(state.PreparedStateId))
		bounds.consentedSyncID = max(bounds.consentedSyncID, base.StateID(state.ConsentedSyncId))
		bounds.completeBarrierID = max(bounds.completeBarrierID, base.StateID(state.CompleteBarrierId))
	}
	known := bounds.last
	for _, observation := range e.observations {
		if !observation.isFromClient {
			known = max(known, observation.id)
		}
	}
	stated := base.StateID(e.fence.HighestAckedStateId)
	if mayLackStates && stated <= known+failoverpb.MaxForgottenStateCount {
		known = max(known, stated) // Old disks do not refute it.
	}
	bounds.highestUsed = known.GetNextAsync()
	if mayLackStates {
		bounds.highestUsed = (bounds.highestUsed + 1).GetNextAsync()
	}
	return bounds
}

// applyObservations refuses an attested limit that an observation refutes, or raises it where both can be true.
//
// Idle clients miss states, so a server's later state does not show that a highest acknowledged state ID is false.
// But an outdated one looks the same, so it proves nothing. A sync ID is refused all the same, because the operator
// who enters it expects no-data-loss.
func (e *evidence) applyObservations(limit *stateLimit, ceiling base.StateID) error {
	stated := limit.id
	for _, observation := range e.observations {
		if observation.mayExceedCeiling {
			observation.id = min(observation.id, ceiling)
		}
		// The step from sync-recover to sync changes no commit rule, so clients may well have missed it.
		isEntryIntoSync := observation.id == stated+1 && observation.id.GetMode() == base.ModeSync
		switch {
		case observation.id <= stated:
		case observation.id > ceiling: // No node can have sent it.
		case isEntryIntoSync, e.survivorsControlMode:
			limit.id = max(limit.id, observation.id)
		case stated.GetMode() != base.ModeSync && !observation.isFromClient:
			limit.id = noBound
			limit.explanation = fmt.Sprintf("The stated state ID %d proves nothing, because %s a later state.",
				stated, observation.source)
		default:
			return fmt.Errorf("%w: it rules out every state ID above %d, but %s a later state",
				ErrEvidenceRefused, stated, observation.source)
		}
	}
	return nil
}

func (e *evidence) limitByHighestAcked() (*stateLimit, error) {
	id := base.StateID(e.fence.HighestAckedStateId)
	if id == 0 {
		return nil, nil
	}
	if id > e.computeCeiling().highestUsed {
		return nil, fmt.Errorf("%w: highest acknowledged state ID=%d, but the secondary site never prepared the states before it",
			ErrEvidenceRefused, id)
	}
	explanation := fmt.Sprintf("The operator stated that no client received a state ID above %d.", id)
	return &stateLimit{id: id, isAttested: true, explanation: explanation}, nil
}

// limitByFencedPrimary relies on I5: a node persists a state ID before it acknowledges a write with it.
func (e *evidence) limitByFencedPrimary() (*stateLimit, error) {
	if !e.fence.PrimaryComplete {
		return nil, nil
	}
	id := base.StateID(e.fence.PrimaryStateId)
	explanation := fmt.Sprintf("Every storage node of the primary site was fenced, and none had a state ID above %d.", id)
	return &stateLimit{id: id, explanation: explanation}, nil
}

// collectEvidence gathers what fence, survivors and every other node that answered the probe know.
func collectEvidence(view *failover.ClusterView, fence *twinkvv1.Fence, survivors []failover.NodeResponse) *evidence {
	e := &evidence{fence: fence, survivors: failover.ListStates(survivors), clockMargin: view.SelectClockMargin()}
	e.mayHaveMoved = fence.SiteRestarted && !view.AreDisksAttested
	e.wasSiteStopped, view.IsSiteRestarted = e.mayHaveMoved && failover.WasSiteStopped(survivors), fence.SiteRestarted
	e.currentLeases = make([]*failoverpb.Lease, len(survivors))
	var current []failover.NodeResponse
	for index, node := range survivors {
		e.leases = append(e.leases, view.Clocks[node.ID].Lease)
		e.addObservations(node.State)
		e.fencedSiteStateID = max(e.fencedSiteStateID,
			base.StateID(max(node.State.RemoteStateId, node.State.PrimaryObservation.GetStateId(), fence.PrimaryStateId)))
		if node.IsInControllingSite() {
			e.survivorsControlMode = true
		}
		if view.IsDiskCurrent(node) {
			current, e.currentLeases[index] = append(current, node), e.leases[index]
		}
	}
	set := failover.FindNewestSet(survivors)
	e.isMinority = !view.HasMajority(survivors) && len(fence.DeadNodes) > 0
	e.mayLackPreparedState = e.isMinority || 2*failover.CountMembers(set, current) < len(set.GetNodes())
	e.set, e.hasCurrentMajority = set, 2*failover.CountMembers(set, current) > len(set.GetNodes())
	for _, node := range view.ListNodes() {
		if state := view.FindState(node.ID); state.GetGeneration() == fence.Generation {
			e.addObservations(state)
			if node.Site == view.PrimarySite {
				e.fencedSiteStateID = max(e.fencedSiteStateID, base.StateID(state.ActiveStateId))
			}
		}
	}
	e.observations = append(e.observations,
		stateObservation{id: base.StateID(fence.PrimaryStateId),
			source: "a fenced node of the primary site had activated"})
	return e
}

func (e *evidence) addObservations(state *failoverpb.NodeState) {
	seen := state.PrimaryObservation
	if seen.GetServingAt() != nil && seen.ServingAt.AsTime().After(e.servingAt) {
		e.servingAt = seen.ServingAt.AsTime()
	}
	e.observations = append(e.observations,
		stateObservation{id: base.StateID(seen.GetStateId()),
			source: "an earlier fence saw that the primary site had activated"},
		stateObservation{id: base.StateID(state.ActiveStateId), source: "node " + state.Name + " has activated"},
		stateObservation{id: base.StateID(state.RemoteStateId), source: "a heartbeat has told node " + state.Name + " of"},
		stateObservation{id: base.StateID(state.ControllerStateId),
			source: "a controller has told node " + state.Name + " of"},
		stateObservation{
			id: base.StateID(state.ClientStateId), source: "a client has told node " + state.Name + " that it received",
			isFromClient: true, mayExceedCeiling: !state.DiskCurrent,
		})
}
