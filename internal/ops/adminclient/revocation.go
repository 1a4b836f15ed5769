package adminclient

import (
	"context"
	"errors"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/ops/failoverclient"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/internal/server/arbiterrpc"
)

// revocationTimeout bounds the wait for the nodes to store a revocation.
const revocationTimeout = 5 * time.Second

// RevokeName is RevokeNames for a cluster with TLS.
func (c Client) RevokeName(ctx context.Context, name string) (response *twinkvv1.OperationResponse, lackingNodes []string, err error) {
	endpoints, err := c.ResolveEndpoints()
	if err != nil {
		return nil, nil, err
	}
	if endpoints.TLS == nil {
		return nil, nil, classifiedError{errors.New("the connection has no TLS, so no certificate can be revoked"), ErrInvalidRequest}
	}
	return c.RevokeNames(ctx, []string{name})
}

// RevokeNames adds all of names to the revoked ones, or none. It then asks each storage node for its stored settings, which a
// promotion would start from, and returns the nodes, and the arbiter, that do not show the revocation.
func (c Client) RevokeNames(ctx context.Context, names []string) (response *twinkvv1.OperationResponse, lackingNodes []string, err error) {
	endpoints, err := c.ResolveEndpoints()
	if err != nil {
		return nil, nil, err
	}
	hasAllNames := func(stored []string) bool { return len(topology.MakeNameList(stored).ListMissing(names)) == 0 }
	response, err = c.ChangeCluster(ctx, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
		return admin.UpdateSettings(ctx, &twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{RevokedNames: names}})
	})
	if err != nil {
		return nil, nil, err
	}
	coordinator, deadline := failoverclient.NewCoordinator(ctx, endpoints, ""), time.Now().Add(revocationTimeout)
	err = retry.PollUntil(ctx, progressInterval, func() (bool, error) {
		view, err := coordinator.ProbeCluster()
		if err != nil {
			return false, err
		}
		lackingNodes = nil
		var arbiterAddress string
		for _, node := range view.ListNodes() {
			if settings := view.States[node.ID].GetMembership().GetSettings(); hasAllNames(settings.GetRevokedNames()) {
				arbiterAddress = settings.GetArbiterAddress()
			} else {
				lackingNodes = append(lackingNodes, node.Name)
			}
		}
		if arbiterAddress != "" {
			state, err := arbiterrpc.SendRequest(ctx, endpoints, arbiterAddress, &arbiterpb.Request{IsQuery: true})
			if err != nil || !hasAllNames(state.RevokedNames) {
				lackingNodes = append(lackingNodes, "the arbiter")
			}
		}
		return len(lackingNodes) == 0 || time.Now().After(deadline), nil
	})
	return response, lackingNodes, err
}
