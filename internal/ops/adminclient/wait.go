package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/ops/retry"
)

const (
	progressInterval = 200 * time.Millisecond
	// blockerTimeout is how long a command waits for a fault that needs an operator. It covers the restart of a site.
	blockerTimeout = 30 * time.Second
	// maxBlockerGap is the time for which a fault may vanish from the status without restarting blockerTimeout.
	maxBlockerGap = 5 * time.Second
)

// errBlocked is wrapped by the error of a wait that a fault has ended.
var errBlocked = errors.New("the work cannot advance")

// Condition is the end of work that the controller does for a command. Such work has no time limit, because
// it may copy terabytes. The command stops waiting only if the status shows that the work cannot advance.
type Condition struct {
	// isMet fails if the condition can no longer be met, for example because another command has canceled the work.
	isMet func(*twinkvv1.Status) (bool, error)
	// findBlocker returns a fault that prevents progress, or "". Any change of the text counts as progress,
	// except for a gap within maxBlockerGap.
	findBlocker func(*twinkvv1.Status) string
	// needsSteadyProgress makes only a change of Status.Operation count as progress. findBlocker then never returns "".
	needsSteadyProgress bool
}

// WaitForStatus polls the controller, and reports each change of its progress.
func (c Client) WaitForStatus(ctx context.Context, condition Condition, reportProgress func(string)) error {
	return condition.pollUntilMet(ctx, reportProgress, func() (*twinkvv1.Status, error) {
		current, _, err := c.FetchStatus(ctx)
		return current, err
	})
}

func (w Condition) pollUntilMet(ctx context.Context, reportProgress func(string), fetchStatus func() (*twinkvv1.Status, error)) error {
	var lastProgress, lastObserved string
	var gapDeadline time.Time
	blockedSince := time.Now()
	return retry.PollUntil(ctx, progressInterval, func() (bool, error) {
		progress, blocker, class := "waiting for a controller leader", "no controller leader answers", ErrUnreachable
		if current, err := fetchStatus(); err == nil && !current.Stale {
			if isMet, err := w.isMet(current); isMet || err != nil {
				return isMet, err
			}
			blocker, class = w.findBlocker(current), errBlocked
			if progress = current.Operation; progress == "" && current.WaitingFor != "" {
				progress = "waiting for " + current.WaitingFor
			}
		}
		if progress != lastProgress && progress != "" {
			lastProgress, gapDeadline = progress, time.Time{}
			reportProgress(progress)
		}
		if blocker != "" {
			gapDeadline = time.Now().Add(maxBlockerGap)
		} else if time.Now().Before(gapDeadline) {
			return false, nil
		}
		observed := blocker
		if w.needsSteadyProgress {
			observed = progress
		}
		if observed != lastObserved {
			lastObserved, blockedSince = observed, time.Now()
		}
		if blocker != "" && time.Since(blockedSince) >= blockerTimeout {
			return false, classifiedError{fmt.Errorf("no progress for %s: %s", blockerTimeout, blocker), class}
		}
		return false, nil
	})
}

var (
	SyncCondition = Condition{
		isMet:       func(current *twinkvv1.Status) (bool, error) { return current.Mode == base.ModeSync.String(), nil },
		findBlocker: findSyncBlocker,
	}
	AsyncCondition = Condition{
		isMet:       func(current *twinkvv1.Status) (bool, error) { return current.Mode == base.ModeAsync.String(), nil },
		findBlocker: findAsyncBlocker,
	}
)

func findAsyncBlocker(current *twinkvv1.Status) string {
	switch {
	case current.AsyncBlocked:
		return "the switch to async waits for " + current.WaitingFor
	case current.WaitingFor == "":
		return "the mode is " + current.Mode + ", and no switch is pending"
	default:
		return ""
	}
}

func findSyncBlocker(current *twinkvv1.Status) string {
	var secondaryCount, upCount int
	for _, node := range current.Nodes {
		if node.Site == current.SecondarySite && node.Role == controlpb.RoleStorage && node.State != "removed" {
			secondaryCount++
			if node.Health == controlpb.HealthUp {
				upCount++
			}
		}
	}
	switch {
	case current.Maintenance:
		return "maintenance holds the cluster in async; run 'twinkv maintenance end'"
	case current.AwaitingRejoin:
		return "site " + current.SecondarySite + " has not rejoined; run 'twinkv dr rejoin'"
	case 2*upCount <= secondaryCount:
		return fmt.Sprintf("only %d of the %d storage nodes of site %s are up; check the link and those nodes",
			upCount, secondaryCount, current.SecondarySite)
	case current.Mode == base.ModeAsync.String() && current.UnconfirmedShardCount == 0:
		return describeUnavailableShards(current) // The setting recover_after has yet to pass.
	default:
		return findMoveBlocker(current)
	}
}

func describeUnavailableShards(current *twinkvv1.Status) string {
	if current.UnavailableShardCount == 0 {
		return ""
	}
	return controlpb.FormatCount(current.UnavailableShardCount, "shard") + " unavailable; see 'twinkv status'"
}

// findMoveBlocker is the findBlocker of work that moves replicas. A failed node need not stop that work, so the text
// has figures that change while it advances.
func findMoveBlocker(current *twinkvv1.Status) string {
	var remedies []string
	if names := ListUnhealthyNames(current, controlpb.RoleStorage); len(names) > 0 {
		remedies = append(remedies, "start or remove "+strings.Join(names, ", "))
	}
	return describeMoveBlocker(current, remedies)
}

// findDrainBlocker is findMoveBlocker for the drain of the node name, which keeps the third votes that no other node can take.
func findDrainBlocker(current *twinkvv1.Status, name string) string {
	const voterCount = 3
	isInPrimarySite, areAllUp, activeCount := false, true, 0
	for _, node := range current.Nodes {
		if node.Site == current.PrimarySite && node.Role == controlpb.RoleStorage && node.State != "removed" {
			isInPrimarySite, areAllUp = isInPrimarySite || node.Name == name, areAllUp && node.Health == controlpb.HealthUp
			if node.State == "active" {
				activeCount++
			}
		}
	}
	if !isInPrimarySite || !areAllUp || activeCount >= voterCount || current.ThirdVoterShardCount == 0 {
		return findMoveBlocker(current)
	}
	remedy := "wait until site " + current.SecondarySite + " is back"
	if current.AwaitingRejoin {
		remedy = "run 'twinkv dr rejoin'"
	}
	return describeMoveBlocker(current, []string{fmt.Sprintf(
		"site %s has %d active storage nodes, so none can take the third vote from %s: add a node to it, or %s",
		current.PrimarySite, activeCount, name, remedy)})
}

// describeMoveBlocker adds the remedy for a lack of disk space to remedies.
func describeMoveBlocker(current *twinkvv1.Status, remedies []string) string {
	var blocker string
	if names := listAlarmedNames(current, alarm.KindCatchUpBlocked); len(names) > 0 {
		remedies = append(remedies, fmt.Sprintf("free disk space on %s (%s)", strings.Join(names, ", "), alarm.KindCatchUpBlocked))
	}
	if len(remedies) > 0 {
		blocker = fmt.Sprintf("%d shards are unsettled and %d lag, with %d bytes left to copy; %s",
			current.UnsettledShardCount, current.LaggingShardCount, current.CatchUp.GetRemainingBytes(), strings.Join(remedies, ", and "))
	}
	return cmp.Or(blocker, describeUnavailableShards(current))
}

func ListUnhealthyNames(current *twinkvv1.Status, roles ...string) (names []string) {
	for _, node := range controlpb.ListUnhealthyNodes(current) {
		if slices.Contains(roles, node.Role) {
			names = append(names, node.Name)
		}
	}
	return names
}

func listAlarmedNames(current *twinkvv1.Status, kind alarm.Kind) (names []string) {
	for _, raised := range current.Alarms {
		if raised.Kind == string(kind) {
			names = append(names, raised.Node)
		}
	}
	return names
}

func MakeDrainCondition(name string) Condition {
	findBlocker := func(current *twinkvv1.Status) string { return findDrainBlocker(current, name) }
	return Condition{findBlocker: findBlocker, isMet: func(current *twinkvv1.Status) (bool, error) {
		index := slices.IndexFunc(current.Nodes, func(node *twinkvv1.NodeStatus) bool { return node.Name == name && node.State == "draining" })
		if index < 0 {
			return false, fmt.Errorf("%s is no longer draining; see 'twinkv history'", name)
		}
		return current.Nodes[index].Drained, nil
	}}
}
