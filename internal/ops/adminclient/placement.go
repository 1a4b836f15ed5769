package adminclient

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/ops/retry"
)

// offerTimeout is how long readmit waits for a node that has just started to offer its earlier store.
const offerTimeout = 20 * time.Second

// sendPlacement sends a new result of buildRequest while the controller is starting, or the offer of a late node is pending.
func (c Client) sendPlacement(
	ctx context.Context, buildRequest func() (*twinkvv1.PlaceShardsRequest, error),
) (response *twinkvv1.OperationResponse, err error) {
	var unknownOutcomeError error
	err = retry.RunAttempts(ctx, offerTimeout, func() (isRetryable bool, err error) {
		request, err := buildRequest()
		if err != nil {
			return errors.Is(err, shardrecovery.ErrOfferPending), err
		}
		response, err = c.ChangeCluster(ctx, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			response, err := admin.PlaceShards(ctx, request)
			isRetryable = status.Code(err) == codes.Unavailable
			return response, err
		})
		if HasUnknownOutcome(err) {
			unknownOutcomeError = err
		}
		return isRetryable, err
	})
	return response, keepUnknownOutcome(unknownOutcomeError, err)
}

// PlaceShards sends request, and repeats it while the controller is starting.
func (c Client) PlaceShards(ctx context.Context, request *twinkvv1.PlaceShardsRequest) (*twinkvv1.OperationResponse, error) {
	return c.sendPlacement(ctx, func() (*twinkvv1.PlaceShardsRequest, error) { return request, nil })
}

// ReadmitNodes continues the unavailable shards from the named nodes. checkLateNodes returns the nodes that answer although
// no controller hears them. It is called only with an unavailable shard, because no node offers its store otherwise.
func (c Client) ReadmitNodes(
	ctx context.Context, names []string, lossConfirmation string, checkLateNodes func() (runningNodes []uint32, err error),
) (*twinkvv1.OperationResponse, error) {
	return c.sendPlacement(ctx, func() (*twinkvv1.PlaceShardsRequest, error) {
		request := &twinkvv1.PlaceShardsRequest{LateNodes: names, ConfirmDataLoss: lossConfirmation}
		current, _, err := c.FetchStatus(ctx)
		if err == nil && (current.Stale || current.GetUnavailableShardCount() > 0) {
			request.RunningNodes, err = checkLateNodes()
		}
		return request, err
	})
}
