package failover

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// ErrEarlierBinary refuses a promotion of nodes that cannot run at version.Latest, which every new plan has.
var ErrEarlierBinary = errors.New("a promotion finalizes the upgrade, but nodes of the secondary site run an earlier binary")

// checkSurvivorBinaries returns an error that wraps ErrEarlierBinary, or nil.
func checkSurvivorBinaries(survivors []nodeResponse) error {
	oldNodes := slices.DeleteFunc(slices.Clone(survivors), func(node nodeResponse) bool {
		return node.State.MaxClusterVersion >= uint32(version.Latest)
	})
	if len(oldNodes) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s; nothing is promoted. Restart them and the site's controllers with the new binary, and run the command again",
		ErrEarlierBinary, strings.Join(listNames(oldNodes), ", "))
}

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
