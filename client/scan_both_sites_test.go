package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

func TestBothSitesPageWaitsOnceForItsLatestShard(t *testing.T) {
	const latestShard, asyncID = 9, base.InitialStateID + 1
	for _, test := range []struct {
		code         command.Code
		stateID      base.StateID
		expectedCode client.Code
	}{
		{command.CodeOK, asyncID, ""},
		{command.CodeOK, asyncID + 2, ""},
		{command.CodeOK, base.InitialStateID, client.CodeUnavailable},
		{command.CodeSecondaryUnavailable, asyncID, client.CodeSecondaryUnavailable},
	} {
		for _, isUnordered := range []bool{false, true} {
			t.Run(fmt.Sprint(test, isUnordered), func(t *testing.T) {
				cluster, connected := startCluster(t, client.Options{})
				var waitCount atomic.Int64
				cluster.Nodes[0].Intercept(func(request *command.Request, execute executeFunc) *command.Response {
					response := execute()
					if !request.AllowsDeferral {
						waitCount.Add(1)
						assert.True(t, request.RequireBothSites && request.Shard == latestShard)
						response.Code, response.StateID = test.code, test.stateID
						return response
					}
					response.StateID, response.Deferral = asyncID, &command.Deferral{Shard: request.Shard, Epoch: 1}
					if request.Shard == latestShard {
						response.Deferral.Epoch++
					}
					return response
				})
				_, err := connected.WithBothSites().Scan(t.Context(), client.ScanOptions{Unordered: isUnordered})
				require.Equal(t, test.expectedCode, client.GetCode(err), err)
				require.EqualValues(t, 1, waitCount.Load())
			})
		}
	}
}
