package rpc

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// betterStatusTimeout is how long FetchStatus looks for a better answer once it has any.
const betterStatusTimeout = 1500 * time.Millisecond

var errWeakStatus = errors.New("the status is stale, or no shard is serving")

// FetchStatus returns the first status from a controller whose cluster is serving, and the endpoint that
// relayed it. Without one it returns the most recent answer: a site that is cut off or fenced still answers.
func FetchStatus(ctx context.Context, endpoints Endpoints) (status *twinkvv1.Status, address string, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var best *twinkvv1.Status
	var bestAddress string
	_, err = TryEndpoints(ctx, endpoints, func(ctx context.Context, connection *grpc.ClientConn) (struct{}, error) {
		answer, err := twinkvv1.NewAdminClient(connection).GetStatus(ctx, &twinkvv1.GetStatusRequest{})
		if err != nil {
			return struct{}{}, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if best == nil {
			time.AfterFunc(betterStatusTimeout, cancel)
		}
		if best == nil || isMoreRecent(answer, best) {
			best, bestAddress = answer, strings.TrimPrefix(connection.Target(), "passthrough:///")
		}
		if answer.Stale || answer.ServingShardCount == 0 {
			err = errWeakStatus
		}
		return struct{}{}, err
	})
	mutex.Lock()
	defer mutex.Unlock()
	if best == nil {
		return nil, "", err
	}
	return best, bestAddress, nil
}

func isMoreRecent(a, b *twinkvv1.Status) bool {
	if a.Generation == b.Generation && a.Stale != b.Stale {
		return b.Stale
	}
	// A primary node that awaits its admission sends no heartbeats, so the secondary site reports it as down.
	if a.Generation == b.Generation && a.Stale && !a.Fenced && !b.Fenced && isFromPrimarySite(a) != isFromPrimarySite(b) {
		return isFromPrimarySite(a)
	}
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.StateId, b.StateId),
		a.ObservedAt.AsTime().Compare(b.ObservedAt.AsTime())) > 0
}

func isFromPrimarySite(status *twinkvv1.Status) bool {
	return slices.ContainsFunc(status.Nodes, func(node *twinkvv1.NodeStatus) bool {
		return node.Name == status.Source && node.Site == status.PrimarySite
	})
}
