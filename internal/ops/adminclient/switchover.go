package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/ops/retry"
)

// StartSwitchover sends the request. If mayWait is set and the cause of a refusal is transient, such as the rebalancing
// that follows a rejoin, it waits until that cause has ended and sends the request again.
func (c Client) StartSwitchover(
	ctx context.Context, site string, mayWait bool, reportProgress func(string),
) (response *twinkvv1.OperationResponse, err error) {
	err = retry.PollUntil(ctx, progressInterval, func() (bool, error) {
		var refusal error
		response, refusal = c.ChangeCluster(ctx, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return admin.Switchover(ctx, &twinkvv1.SwitchoverRequest{Site: site})
		})
		if refusal == nil || !mayWait || controlpb.GetRefusalReason(refusal) != controlpb.RefusalSwitchoverBlocked {
			return true, refusal
		}
		if err := c.WaitForStatus(ctx, switchoverReadyCondition, reportProgress); err != nil {
			return false, fmt.Errorf("cannot switch over: %w", err)
		}
		return false, nil
	})
	return response, err
}

var switchoverReadyCondition = Condition{
	isMet: func(current *twinkvv1.Status) (bool, error) {
		blocker, isTransient := controlpb.FindSwitchoverBlocker(current)
		if blocker != "" && !isTransient {
			return false, errors.New(blocker)
		}
		return blocker == "" || current.SwitchoverRunning, nil
	},
	findBlocker: func(current *twinkvv1.Status) string {
		if current.Operation != "" && len(controlpb.ListUnhealthyNodes(current)) == 0 {
			return findMoveBlocker(current)
		}
		blocker, _ := controlpb.FindSwitchoverBlocker(current)
		return blocker
	},
}

func MakeSwitchoverCondition(site string) Condition {
	return Condition{
		needsSteadyProgress: true,
		isMet: func(current *twinkvv1.Status) (bool, error) {
			if !current.SwitchoverRunning && current.PrimarySite != site {
				return false, fmt.Errorf("the switchover ended with primary site %s; see `twinkv history`", current.PrimarySite)
			}
			return !current.SwitchoverRunning, nil
		},
		findBlocker: func(current *twinkvv1.Status) string {
			if names := ListUnhealthyNames(current, controlpb.RoleStorage, controlpb.RoleController); len(names) > 0 {
				return current.Operation + "; start " + strings.Join(names, ", ")
			}
			if current.UnavailableShardCount == 0 && current.UnprotectedShardCount > 0 {
				return current.Operation + "; " + controlpb.FormatCount(current.UnprotectedShardCount, "shard") + " unprotected; see 'twinkv status'"
			}
			return cmp.Or(describeUnavailableShards(current), current.Operation, "the switchover is running")
		},
	}
}
