package feedreader

import (
	"fmt"
	"slices"
	"time"
)

// A window whose held parts fill the buffer occupies a server's memory until the consumer has taken all of it, and only its
// first changes show whether that consumer is slow. If other slow consumers have pinned their part of the memory, the Reader
// suspends the window: it keeps only the IDs of the delivered changes, and later reads the window again without those.
// One pause of a fast consumer looks the same, so the Reader first retries without a pin, and waits for one only if the
// consumer is slow again before it has been fast.

const (
	// A window is not suspended after maxDeliveredIDCount changes. Each ID takes about deliveredIDSize bytes.
	maxDeliveredIDCount = 1 << 16
	deliveredIDSize     = 48
	// After suspensionTimeout, the feed fails with ErrOverloaded.
	suspensionTimeout = 3 * time.Minute
)

type suspensionPhase uint8

const (
	// In phaseRecording, deliveredIDs has those of all delivered changes of the window.
	phaseRecording suspensionPhase = iota
	// In phaseUnrecorded, the window has delivered too many changes for a suspension, or needs none.
	phaseUnrecorded
	// In phaseSuspended, the window reads nothing.
	phaseSuspended
)

// suspensionState belongs to one window.
type suspensionState struct {
	phase           suspensionPhase
	hasFilledBuffer bool
	// The first skippedCount of deliveredIDs precede the last suspension, and are sorted.
	deliveredIDs []string
	skippedCount int
	suspendedAt  time.Duration
	// hasRetried is set if the window has resumed without a pin since the last report of a fast consumer.
	hasRetried bool
}

// ReportConsumerSpeed says whether the consumer is much slower than the Reader. The caller repeats it while it waits for the
// consumer instead of calling Poll, so that the Reader can leave Options.Memory to others.
func (r *Reader) ReportConsumerSpeed(isSlow bool) {
	share, state := r.options.Memory, &r.suspension
	share.SetSlow(isSlow)
	state.hasRetried = state.hasRetried && isSlow
	if !isSlow || r.err != nil || !r.isWindowExposed || !state.hasFilledBuffer || state.phase == phaseSuspended {
		return
	}
	switch {
	case state.phase != phaseRecording || r.window.isJoined:
		share.SetPinned(true)
	case share.TryPin():
		r.stopRecording()
	default:
		r.suspendWindow()
	}
}

func (r *Reader) suspendWindow() {
	r.window.isDiscarded, r.memory.blockedSince = true, 0
	r.window = newWindowReader(r.caller, &r.memory, r.window.request, r.GetBufferSize())
	r.window.updateCharge()
	r.suspension.phase, r.suspension.suspendedAt = phaseSuspended, r.caller.getTime()
	slices.Sort(r.suspension.deliveredIDs)
	r.suspension.skippedCount = len(r.suspension.deliveredIDs)
	r.err = r.caller.handleResults() // This frees the unread pages.
	r.options.Wake()
}

// resumeWindow reports whether no window is suspended. Otherwise the Reader is woken for another attempt.
func (r *Reader) resumeWindow() (bool, error) {
	if r.suspension.phase != phaseSuspended {
		return true, nil
	}
	if err := r.caller.handleResults(); err != nil || r.suspension.phase != phaseSuspended { // A rollback discards the window.
		return err == nil, err
	}
	if r.options.Memory.TryPin() {
		r.stopRecording()
		return true, nil
	}
	now := r.caller.getTime()
	if !r.suspension.hasRetried && r.options.Memory.TryAdmit(now) {
		r.options.Memory.SetSlow(false)
		r.suspension.phase, r.suspension.hasRetried = phaseRecording, true
		return true, nil
	}
	if now-r.suspension.suspendedAt > suspensionTimeout {
		return false, fmt.Errorf("%w: other slow consumers have held it for timeout=%s", ErrOverloaded, suspensionTimeout)
	}
	r.caller.isDue(now + pollInterval)
	return false, nil
}

// filterDeliveredChanges takes the next changes of the window, and returns those that did not precede its suspension.
func (r *Reader) filterDeliveredChanges(changes []*Change) []*Change {
	state := &r.suspension
	if state.skippedCount > 0 {
		changes = slices.DeleteFunc(changes, func(change *Change) bool {
			_, isDelivered := slices.BinarySearch(state.deliveredIDs[:state.skippedCount], change.ID)
			return isDelivered
		})
	}
	switch {
	case state.phase != phaseRecording:
	case r.options.Memory == nil || r.window.isJoined || len(state.deliveredIDs)+len(changes) > maxDeliveredIDCount:
		r.stopRecording()
	default:
		r.options.Memory.Add(len(changes) * deliveredIDSize)
		for _, change := range changes {
			state.deliveredIDs = append(state.deliveredIDs, change.ID)
		}
	}
	return changes
}

// stopRecording keeps only the IDs that the window must skip.
func (r *Reader) stopRecording() {
	state := &r.suspension
	r.options.Memory.Add((state.skippedCount - len(state.deliveredIDs)) * deliveredIDSize)
	state.phase, state.deliveredIDs = phaseUnrecorded, append([]string(nil), state.deliveredIDs[:state.skippedCount]...)
}

// endSuspension follows the end of a window.
func (r *Reader) endSuspension() {
	r.suspension.skippedCount = 0
	r.stopRecording()
	r.options.Memory.SetPinned(false)
	r.suspension = suspensionState{}
}
