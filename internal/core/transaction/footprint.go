package transaction

import "github.com/puvela/twinkv/internal/core/command"

// NeedsIntent reports whether ComputeFootprint needs the Intent of the attempt of s.
func (s *Step) NeedsIntent() bool {
	return s.Kind == StepPrepare || s.Kind == StepDecide || s.Kind == StepResolve
}

// ComputeFootprint takes the Intent that s prepares or ends, or nil if the shard has none. The footprint of a prepare includes
// that of its commit, because the votes alone can commit an attempt.
func (s *Step) ComputeFootprint(intent *Intent) (footprint command.Footprint) {
	if intent != nil {
		part := command.Command{RequestID: intent.RequestID, Conditions: intent.Conditions, Writes: intent.Writes}
		footprint = part.ComputeFootprint()
	}
	switch {
	case s.Kind == StepPrepare:
	case s.Outcome == OutcomeCommit:
		footprint.ReadKeys, footprint.UnlockedKeys = nil, footprint.ReadKeys
	case s.Outcome == OutcomeAbort || s.Outcome == OutcomeReject:
		footprint = command.Footprint{UnlockedKeys: append(footprint.ReadKeys, footprint.WrittenKeys...), OtherRequestIDs: footprint.RecordedRequestIDs}
		if s.Rejection != nil && len(s.Rejection.RequestID) > 0 {
			footprint.RecordedRequestIDs = [][]byte{s.Rejection.RequestID}
		}
	case s.Kind == StepFence || s.Kind == StepForget || s.Kind == StepInspect: // They change no key, lock or request ID.
		footprint = command.Footprint{}
	default:
		footprint.IsUnbounded = true
	}
	footprint.ReadsShardState = true
	return footprint
}
