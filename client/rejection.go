package client

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/router"
)

// classifyRejection sets Outcome, IsCallNotApplied and ReliesOnToken of rejection. A committed rejection settles all
// attempts with its request ID, unless a recovery can drop it and then apply one.
func (c *writeCall) classifyRejection(rejection *Error, outcome router.Outcome) {
	response, claim := outcome.Response, c.Request.Claim
	// No leader of this generation has accepted an earlier one's token, and `dr reconcile apply` honors the rejection.
	isTokenSuperseded := rejection.Code == CodeRecoveryTokenChanged && claim.Token.GetGeneration() < response.Generation
	if isTokenSuperseded || rejection.Outcome == OutcomeUnknown {
		return
	}
	mayPromotionDrop := !response.BothSites && !c.isShardInOneSite(response)
	// The coordinator of a multi-tag transaction makes attempts of its own.
	hasEarlierAttempt := outcome.MayBeAppended || response.Result.HasAbortedAttempt
	// A load balancer can hold an earlier gRPC or HTTP call until after a promotion, which only its token would refuse.
	// Any interface can retry such a call.
	mayEarlierCallArrive := !claim.IsCondition
	switch {
	case hasEarlierAttempt && (mayPromotionDrop || response.MayBeRevived):
		rejection.Outcome = OutcomeUnknown
	case c.HasGeneratedID: // No earlier call has that ID.
	case rejection.Code == CodeRequestIDReused: // It covers only this call, and a repetition cannot succeed.
	case response.MayBeRevived || mayPromotionDrop && mayEarlierCallArrive:
		rejection.Outcome, rejection.IsCallNotApplied = OutcomeUnknown, true
		rejection.Message += "; this call is not applied, but a recovery may apply an earlier call with its request ID"
		if !response.MayBeRevived {
			rejection.Message += fmt.Sprintf(" that also lacks if_recovery_token (recovery_token=%d)", rejection.RecoveryToken)
		}
	default:
		rejection.ReliesOnToken = mayPromotionDrop
	}
}

// isShardInOneSite reports whether the shard had no node in the secondary site at response, as between a promotion and
// the rejoin. Every later replica there starts from a state that includes response.
func (c *writeCall) isShardInOneSite(response *command.Response) bool {
	known := c.client.router.GetTopology()
	if known.Generation != response.Generation || known.Version < response.TopologyVersion {
		return false
	}
	return !slices.ContainsFunc(known.Layouts[c.Request.Shard][:], func(id base.NodeID) bool {
		node := known.FindNode(id)
		return id != 0 && (node == nil || node.Site != known.PrimarySite)
	})
}
