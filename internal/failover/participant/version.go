package participant

import (
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// checkStepVersion refuses each step before the finalization, except those of a fence and of a promotion up to its activation.
func checkStepVersion(state *failoverpb.NodeState, request *failoverpb.Request) error {
	switch request.Step.(type) {
	case *failoverpb.Request_Read, *failoverpb.Request_Observe, *failoverpb.Request_Fence, *failoverpb.Request_Prepare,
		*failoverpb.Request_Survey, *failoverpb.Request_ReadChanges, *failoverpb.Request_Accept, *failoverpb.Request_Activate,
		*failoverpb.Request_Amend:
		return nil
	}
	return version.CheckFinalized("this recovery step", version.DecodeStored(state.Membership.GetTopology().GetClusterVersion()))
}

// raiseToPlanVersion must precede the activation of plan, which an earlier release may have chosen.
func (p *Participant) raiseToPlanVersion(plan *failoverpb.Plan) {
	planVersion := version.DecodeStored(plan.GetMembership().GetTopology().GetClusterVersion())
	if version.GetSupported().NeedsFullStop(planVersion) { // The controllers of the new generation finalize it too.
		planVersion = version.Latest
	}
	p.host.RaiseVersion(planVersion)
}
