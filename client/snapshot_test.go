package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

func TestCreateSnapshotRequiresBothSites(t *testing.T) {
	for _, test := range []struct {
		stateID      base.StateID
		bothSites    bool
		expectedCode client.Code
	}{
		{base.InitialStateID, false, ""},
		{base.InitialStateID + 1, true, ""},
		{base.InitialStateID + 1, false, client.CodeSecondaryUnavailable},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			cluster, connected := startCluster(t, client.Options{})
			cluster.Nodes[0].Intercept(func(request *command.Request, _ executeFunc) *command.Response {
				assert.True(t, request.RequireBothSites)
				response := &command.Response{Code: command.CodeOK, Generation: 1, StateID: test.stateID, BothSites: test.bothSites}
				response.Page = command.MakeSnapshotPage(base.Snapshot{Cluster: 1, Generation: 1, Epoch: 1})
				return response
			})
			_, err := connected.WithBothSites().CreateSnapshot(t.Context())
			require.Equal(t, test.expectedCode, client.GetCode(err), err)
		})
	}
}
