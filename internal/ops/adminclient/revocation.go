package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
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

// CheckArbiterName returns an ErrInvalidRequest if the arbiter of settings has a certificate with another name than their arbiter_name,
// which would expose the name in use to a revocation. Any other error means that the certificate is unknown.
func (c Client) CheckArbiterName(ctx context.Context, settings *twinkvv1.Settings) error {
	endpoints, err := c.ResolveEndpoints()
	if err != nil {
		return err
	}
	expected := settings.GetArbiterName()
	if endpoints.TLS == nil || settings.GetArbiterAddress() == "" || slices.Contains(settings.GetRevokedNames(), expected) {
		return nil // The controllers decide on a revoked name.
	}
	name, err := arbiterrpc.FetchCertificateName(ctx, endpoints, settings.GetArbiterAddress())
	if err != nil || name == expected {
		return err
	}
	return classifiedError{fmt.Errorf("--arbiter-name=%q, but the arbiter at %s has a certificate with name=%q; restart it with the new certificate, or stop it",
		expected, settings.GetArbiterAddress(), name), ErrInvalidRequest}
}
