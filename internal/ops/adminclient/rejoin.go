package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/ops/retry"
)

// servingTimeout is how long rejoin waits for the shards of a recent promotion to serve.
const servingTimeout = 15 * time.Second

// SiteStartTimeout is how long rejoin waits for the first report of a secondary site that has just been started.
const SiteStartTimeout = 15 * time.Second

// exportTimeout covers the start of a site's remaining nodes, whose disks together may prove that nothing was dropped.
const exportTimeout = 3 * time.Second

// RequestRejoin retries once, because a node of the old site may forward the request, and restart before its answer.
func (c Client) RequestRejoin(ctx context.Context, request *twinkvv1.RejoinRequest) (*twinkvv1.OperationResponse, error) {
	callRejoin := func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
		return admin.Rejoin(ctx, request)
	}
	response, err := c.ChangeCluster(ctx, callRejoin)
	if errors.Is(err, ErrUnreachable) {
		response, retryError := c.ChangeCluster(ctx, callRejoin)
		return response, keepUnknownOutcome(err, retryError)
	}
	return response, err
}

// MakeRejoinCondition is met once every shard is current in both sites. The shards of a storage node that is not up stay
// unsettled until its repair, which is no part of the rejoin. It is then enough that no running replica is catching up.
func MakeRejoinCondition(exports *ExportWatch) Condition {
	return Condition{findBlocker: findSyncBlocker, isMet: func(current *twinkvv1.Status) (bool, error) {
		isExported, err := exports.checkStatus(current)
		isSettled := current.UnsettledShardCount == 0 ||
			len(ListUnhealthyNames(current, controlpb.RoleStorage)) > 0 && current.CatchUp.GetReplicaCount() == 0
		isInBothSites := current.LaggingShardCount+current.UnconfirmedShardCount+current.UnavailableShardCount == 0
		return isExported && current.Mode == base.ModeSync.String() && isInBothSites && isSettled, err
	}}
}

func IsSecondarySiteReachable(current *twinkvv1.Status) bool {
	return slices.ContainsFunc(current.Nodes, func(node *twinkvv1.NodeStatus) bool {
		return node.Site == current.SecondarySite && node.Health != controlpb.HealthDown
	})
}

// WaitForSecondarySite returns once a process of the secondary site is reachable, or after SiteStartTimeout.
func (c Client) WaitForSecondarySite(ctx context.Context) error {
	deadline := time.Now().Add(SiteStartTimeout)
	return retry.PollUntil(ctx, progressInterval, func() (bool, error) {
		current, _, err := c.FetchStatus(ctx)
		return err == nil && !current.Stale && IsSecondarySiteReachable(current) || time.Now().After(deadline), err
	})
}

// WaitUntilRejoinable returns the controller's status once no shard depends on a disk that rejoin moves aside.
func (c Client) WaitUntilRejoinable(ctx context.Context, allowsUnavailable bool, exports *ExportWatch) (current *twinkvv1.Status, err error) {
	deadline := time.Now().Add(servingTimeout)
	err = retry.PollUntil(ctx, progressInterval, func() (isDone bool, err error) {
		if current, _, err = c.FetchStatus(ctx); err != nil {
			return false, err
		}
		isExported, err := exports.checkStatus(current)
		switch {
		case !isExported:
			return false, err
		case !current.Stale && (!current.AwaitingRejoin || allowsUnavailable || current.ServingShardCount == current.ShardCount):
			return true, nil
		case time.Now().Before(deadline):
			return false, nil
		case current.Stale:
			return false, classifiedError{fmt.Errorf("no controller leader answered within %s", servingTimeout), ErrUnreachable}
		default:
			return false, fmt.Errorf("only %d of %d shards serve: finish 'twinkv dr promote', start the missing nodes, run 'twinkv dr import' or 'twinkv dr recover', or pass --allow-unavailable-shards",
				current.ServingShardCount, current.ShardCount)
		}
	})
	return current, err
}

// ExportWatch detects nodes that the controller keeps from rejoining.
type ExportWatch struct {
	IsWaived bool
	// blockedSince is zero while no node waits for an export.
	blockedSince time.Time
}

// checkStatus reports whether no node waits for an export, and fails once one has waited for exportTimeout.
func (w *ExportWatch) checkStatus(current *twinkvv1.Status) (bool, error) {
	names := current.GetPromotion().GetUnexportedNodes()
	switch {
	case len(names) == 0 || w.IsWaived:
		w.blockedSince = time.Time{}
		return true, nil
	case w.blockedSince.IsZero():
		w.blockedSince = time.Now()
	case time.Since(w.blockedSince) > exportTimeout:
		return false, fmt.Errorf("the verdict is %s, and the disks of %s may hold the dropped writes\n"+
			"Stop those nodes, run 'twinkv dr reconcile' on their data directories and start them again, or pass --confirm-data-loss CLUSTER_NAME",
			current.Promotion.Verdict, strings.Join(names, ", "))
	}
	return false, nil
}
