package failover

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// ErrEvidenceRefused reports fencing evidence that contradicts what a node has recorded.
var ErrEvidenceRefused = errors.New("the evidence is refused")

const (
	noBound    base.StateID = math.MaxUint64
	timeLayout              = "2006-01-02T15:04:05.000Z07:00"
)

// stateBounds are what the survivors and the evidence prove about the old primary's states.
type stateBounds struct {
	// active is the highest active ID on a survivor. last also counts prepared IDs.
	active, last base.StateID
	// highestUsed is the highest ID that the old primary can have activated. It is async.
	highestUsed base.StateID
	// highestAcked is the highest ID that an acknowledgment can carry.
	highestAcked base.StateID
	explanation  string
}

// evaluateEvidence combines a fence with the states of a majority of the secondary site's nodes.
func evaluateEvidence(fence *twinkvv1.Fence, survivors []*failoverpb.NodeState, clockMargin time.Duration) (stateBounds, error) {
	var bounds stateBounds
	for _, state := range survivors {
		bounds.active = max(bounds.active, base.StateID(state.ActiveStateId))
		bounds.last = max(bounds.last, bounds.active, base.StateID(state.PreparedStateId))
	}
	// The state after an async one starts only once a majority of the secondary nodes has prepared it.
	bounds.highestUsed = max(bounds.last, base.StateID(fence.PrimaryStateId)).GetNextAsync()

	bound, explanation, err := noBound, "The operator gave no evidence of when the primary site stopped.", error(nil)
	switch {
	case fence.PrimaryStoppedAt != nil:
		bound, explanation, err = evaluateStopTime(fence, survivors, bounds.active, clockMargin)
	case fence.HighestAckedStateId != 0:
		bound = base.StateID(fence.HighestAckedStateId)
		explanation = fmt.Sprintf("The operator stated that no client received a state ID above %d.", bound)
		err = checkHighestAcked(bound, bounds)
	}
	if err != nil {
		return stateBounds{}, err
	}
	sentences := []string{explanation}
	if fence.PrimaryComplete {
		bound = min(bound, base.StateID(fence.PrimaryStateId))
		sentences = append(sentences, fmt.Sprintf("Every storage node of the primary site was fenced, and none had a state ID above %d.", fence.PrimaryStateId))
	}
	// Evidence rules out only the states that no survivor saw active.
	bounds.highestAcked = max(bounds.active, min(bounds.highestUsed, bound))
	sentences = append(sentences, fmt.Sprintf("Therefore no write was acknowledged with a state ID above %d.", bounds.highestAcked))
	bounds.explanation = strings.Join(sentences, " ")
	return bounds, nil
}

func checkHighestAcked(id base.StateID, bounds stateBounds) error {
	if id > bounds.highestUsed {
		return fmt.Errorf("%w: highest acknowledged state ID=%d, but the secondary site's last state ID is %d, so the primary site cannot have used one above %d",
			ErrEvidenceRefused, id, bounds.last, bounds.highestUsed)
	}
	if id+1 < bounds.active {
		return fmt.Errorf("%w: highest acknowledged state ID=%d looks outdated, because the secondary site has been in state %d; if no client received a higher ID than that, pass %d",
			ErrEvidenceRefused, id, bounds.active, bounds.active)
	}
	return nil
}

// evaluateStopTime returns the highest state that the primary can have reached by the time it stopped.
// It relies on the leases of more than half of the survivors, so that one wrong clock proves nothing.
func evaluateStopTime(fence *twinkvv1.Fence, survivors []*failoverpb.NodeState, active base.StateID, clockMargin time.Duration) (base.StateID, string, error) {
	stoppedAt := fence.PrimaryStoppedAt.AsTime()
	if confirmedAt := fence.ConfirmedAt.AsTime(); stoppedAt.After(confirmedAt.Add(clockMargin)) {
		return 0, "", fmt.Errorf("%w: primary stop time=%s is later than the current time %s",
			ErrEvidenceRefused, stoppedAt.Format(timeLayout), confirmedAt.Format(timeLayout))
	}
	if stoppedAt.Nanosecond() == 0 {
		stoppedAt = stoppedAt.Add(time.Second - time.Nanosecond)
	}
	var valid []*failoverpb.Lease
	for _, state := range survivors {
		lease := state.Lease
		if lease == nil {
			continue
		}
		if requestedAt := lease.RequestedAt.AsTime(); requestedAt.After(stoppedAt.Add(clockMargin)) {
			return 0, "", fmt.Errorf("%w: primary stop time=%s, but the primary site granted a lease that node %s requested at %s",
				ErrEvidenceRefused, stoppedAt.Format(timeLayout), state.Name, requestedAt.Format(timeLayout))
		}
		if stoppedAt.Add(clockMargin).Before(lease.Deadline.AsTime()) {
			valid = append(valid, lease)
		}
	}
	statement := fmt.Sprintf("The operator stated that the primary site had stopped by %s.", stoppedAt.Format(timeLayout))
	requiredCount := len(survivors)/2 + 1
	if len(valid) < requiredCount {
		return noBound, statement + " The secondary site's leases had expired by then, so the primary site may have switched to async.", nil
	}
	slices.SortFunc(valid, func(a, b *failoverpb.Lease) int { return b.Deadline.AsTime().Compare(a.Deadline.AsTime()) })
	var bound base.StateID
	for _, lease := range valid[:requiredCount] {
		bound = max(bound, base.StateID(lease.StateId+1).GetNextAsync()-1)
	}
	if seen := max(active, base.StateID(fence.PrimaryStateId)); seen > bound {
		return 0, "", fmt.Errorf("%w: primary stop time=%s, but a node has state ID=%d, which cannot have started by then",
			ErrEvidenceRefused, stoppedAt.Format(timeLayout), seen)
	}
	return bound, fmt.Sprintf("%s Leases held by the secondary site prevented async state %d until %s, which is later by more than the clock margin of %s.",
		statement, bound+1, valid[requiredCount-1].Deadline.AsTime().Format(timeLayout), clockMargin), nil
}
