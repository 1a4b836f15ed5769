package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
)

func TestRevivableRejectionHasUnknownOutcome(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{})
	cluster.Nodes[0].Intercept(func(*command.Request, executeFunc) *command.Response {
		return &command.Response{MayBeRevived: true, Result: command.Result{Status: command.StatusConditionFailed}}
	})
	requireFailure(t, <-submitPut(connected, 0, client.WithRequestID([]byte("id"))), client.CodeConditionFailed, client.OutcomeUnknown)
	requireFailure(t, <-submitPut(connected, 0), client.CodeConditionFailed, client.OutcomeNotApplied)
}

// putAfterPromotion sends a put with a request ID, from a client that knows of no promotion.
func putAfterPromotion(t *testing.T, generationAge time.Duration) (executionCount int32, err error) {
	cluster, connected := startCluster(t, client.Options{})
	promoted := *cluster.Nodes[0].GetTopology()
	promoted.Generation = 2
	for _, node := range cluster.Nodes {
		node.Topology.Store(&promoted)
	}
	var count atomic.Int32
	cluster.Nodes[0].Intercept(func(request *command.Request, execute executeFunc) *command.Response {
		if request.Claim.Token.GetGeneration() == 1 {
			return &command.Response{Code: command.CodeNotServing, ClaimRefusal: recoverytoken.Refusal{Age: generationAge}}
		}
		count.Add(1)
		return execute()
	})
	err = <-submitPut(connected, 0, client.WithRequestID([]byte("id")))
	return count.Load(), err
}

func TestCallWithRequestIDEndsAtPromotion(t *testing.T) {
	executionCount, err := putAfterPromotion(t, time.Nanosecond)
	requireFailure(t, err, client.CodeUnavailable, client.OutcomeNotApplied)
	require.Zero(t, executionCount)
}

func TestCallWithRequestIDFollowsEarlierPromotion(t *testing.T) {
	_, err := putAfterPromotion(t, time.Minute)
	require.NoError(t, err)
}

func TestCallWithRequestIDFollowsOnlyEarlierRecovery(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{})
	putAfterRecovery := func(age time.Duration) error {
		cluster.Nodes[0].Intercept(func(request *command.Request, execute executeFunc) *command.Response {
			if request.Claim.RecoveryID != base.RecoveriesPerGeneration {
				return &command.Response{Code: command.CodeNotServing, ClaimRefusal: recoverytoken.Refusal{Age: age, RecoveryID: base.RecoveriesPerGeneration}}
			}
			return execute()
		})
		return <-submitPut(connected, 0, client.WithRequestID([]byte("id")))
	}
	requireFailure(t, putAfterRecovery(time.Nanosecond), client.CodeUnavailable, client.OutcomeNotApplied)
	require.NoError(t, putAfterRecovery(time.Minute))
}

// The caller can repeat a generated ID once the call has failed, so a leader must be able to refuse a delayed attempt.
func TestCallWithGeneratedIDNamesGenerationOfEachAttempt(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{})
	promoted := *cluster.Nodes[0].GetTopology()
	promoted.Generation = 2
	for _, node := range cluster.Nodes {
		node.Topology.Store(&promoted)
	}
	var hasRefusedGeneration, hasRefusedRecovery atomic.Bool
	cluster.Nodes[0].Intercept(func(request *command.Request, execute executeFunc) *command.Response {
		switch {
		case request.Claim.Token.GetGeneration() == 1:
			hasRefusedGeneration.Store(true)
		case request.Claim.Token.GetGeneration() == 2 && request.Claim.RecoveryID != 2:
			hasRefusedRecovery.Store(true)
			return &command.Response{Code: command.CodeNotServing, ClaimRefusal: recoverytoken.Refusal{Age: time.Nanosecond, RecoveryID: 2}}
		default:
			return execute()
		}
		return &command.Response{Code: command.CodeNotServing, ClaimRefusal: recoverytoken.Refusal{Age: time.Nanosecond}}
	})
	require.NoError(t, <-submitPut(connected, 0))
	require.True(t, hasRefusedGeneration.Load())
	require.True(t, hasRefusedRecovery.Load())
}

func TestRejectionWithoutCurrentValueKeepsItsCode(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{})
	for status, code := range map[command.Status]client.Code{
		command.StatusOutOfBounds: client.CodeOutOfBounds, command.StatusOverflow: client.CodeOverflow, command.StatusNotInteger: client.CodeNotInteger,
	} {
		cluster.Nodes[0].Intercept(func(*command.Request, executeFunc) *command.Response {
			return &command.Response{Result: command.Result{Status: status, FailedCondition: 2}}
		})
		var failure *client.Error
		require.ErrorAs(t, <-submitPut(connected, 0), &failure)
		require.Equal(t, []any{code, 2, code != client.CodeNotInteger}, []any{failure.Code, failure.FailedWrite, failure.IsCurrentValueUnknown})
		require.NotContains(t, failure.Message, "current value")
	}
}

func TestRejectionAfterAbortedAttemptIsFinalOnlyInBothSites(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{})
	for isInBothSites, expected := range map[bool]client.Outcome{false: client.OutcomeUnknown, true: client.OutcomeNotApplied} {
		cluster.Nodes[0].Intercept(func(*command.Request, executeFunc) *command.Response {
			return &command.Response{BothSites: isInBothSites, Result: command.Result{Status: command.StatusConditionFailed, HasAbortedAttempt: true}}
		})
		requireFailure(t, <-submitPut(connected, 0), client.CodeConditionFailed, expected)
	}
}
