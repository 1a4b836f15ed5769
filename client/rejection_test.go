package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
)

func TestRevivableRejectionHasUnknownOutcome(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{})
	cluster.Nodes[0].Intercept(func(*command.Request, executeFunc) *command.Response {
		return &command.Response{MayBeRevived: true, Result: command.Result{Status: command.StatusConditionFailed}}
	})
	requireFailure(t, <-submitPut(connected, 0, client.WithRequestID([]byte("id"))), client.CodeConditionFailed, client.OutcomeUnknown)
	requireFailure(t, <-submitPut(connected, 0), client.CodeConditionFailed, client.OutcomeNotApplied)
}

func TestCallWithRequestIDEndsAtPromotion(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{})
	promoted := *cluster.Nodes[0].GetTopology()
	promoted.Generation = 2
	for _, node := range cluster.Nodes {
		node.Topology.Store(&promoted)
	}
	var executionCount atomic.Int32
	cluster.Nodes[0].Intercept(func(request *command.Request, execute executeFunc) *command.Response {
		if request.Generation == 1 {
			return &command.Response{Code: command.CodeNotServing}
		}
		executionCount.Add(1)
		return execute()
	})
	requestID := client.WithRequestID([]byte("id"))
	requireFailure(t, <-submitPut(connected, 0, requestID), client.CodeUnavailable, client.OutcomeNotApplied)
	require.Zero(t, executionCount.Load())
	require.NoError(t, <-submitPut(connected, 0, requestID))
}
