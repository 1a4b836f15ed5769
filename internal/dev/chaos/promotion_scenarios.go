package chaos

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/devcluster"
)

const verdictNoDataLoss = "no-data-loss"

// promotionReport is the part of the output of `dr promote` that the checks use.
type promotionReport struct {
	Verdict                    string         `json:"verdict"`
	Basis                      string         `json:"basis"`
	LastMode                   string         `json:"last_mode"`
	PossiblyMissing            []base.StateID `json:"possibly_missing_state_ids"`
	LaterStatesPossiblyMissing bool           `json:"later_states_possibly_missing"`
	HighestAckedStateID        base.StateID   `json:"highest_acked_state_id"`
	// StateID is the first one of the new generation.
	StateID base.StateID `json:"state_id"`
}

// listMissingStateIDs returns every state ID of the fenced generation whose writes the report allows to be absent.
func (r promotionReport) listMissingStateIDs() []base.StateID {
	ids := slices.Clone(r.PossiblyMissing)
	for id := r.HighestAckedStateID + 1; r.LaterStatesPossiblyMissing && id < r.StateID; id++ {
		ids = append(ids, id)
	}
	return ids
}

// promoteSecondary destroys the primary site and promotes the secondary, while the load keeps running.
func (t *trial) promoteSecondary() (report promotionReport, finished *load) {
	stoppedAt := t.destroyPrimary()
	return t.finishPromotion(t.runPromotion(stoppedAt))
}

// destroyPrimary returns the time by which the primary site had stopped.
func (t *trial) destroyPrimary() time.Time {
	killProcesses(t, primarySite)
	stoppedAt := time.Now()
	wipeProcesses(t, primarySite)
	return stoppedAt
}

// makeFenceArguments gives no evidence if stoppedAt is zero.
func makeFenceArguments(stoppedAt time.Time) []string {
	if stoppedAt.IsZero() {
		return []string{"dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence"}
	}
	return []string{"dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--primary-stopped-at", stoppedAt.Format(time.RFC3339Nano)}
}

// runPromotion fences and promotes, and waits until every shard serves.
func (t *trial) runPromotion(stoppedAt time.Time) (report promotionReport) {
	if !t.isPromoted {
		t.runStep("try to promote without a fence", func(ctx context.Context) error {
			_, err := t.cluster.RunCommand(ctx, "dr", "promote")
			t.checkRequirement("P6: promotion without a fence is refused", err != nil, "%s", describeError(err))
			return nil
		})
	}
	duration := t.runStep("fence and promote", func(ctx context.Context) error {
		if _, err := t.cluster.RunCommand(ctx, makeFenceArguments(stoppedAt)...); err != nil {
			return err
		}
		output, err := t.cluster.RunCommand(ctx, "dr", "promote")
		if err != nil {
			return err
		}
		t.isPromoted = true
		return json.Unmarshal(output, &report)
	})
	t.logEvent("verdict=%s last_mode=%s possibly_missing_state_ids=%v later_states_possibly_missing=%t",
		report.Verdict, report.LastMode, report.PossiblyMissing, report.LaterStatesPossiblyMissing)
	duration += t.waitForStatus("every shard to serve", func(status *twinkvv1.Status) bool {
		return status.Generation > 1 && status.ServingShardCount == status.ShardCount
	})
	t.checkTarget("promotion_seconds", duration.Seconds(), 10)
	t.checkRequirement("P7: the verdict agrees with the state IDs", (report.Verdict == verdictNoDataLoss) == (len(report.listMissingStateIDs()) == 0), "%+v", report)
	return report
}

// finishPromotion stops the load. The final verification then rejects the loss of any write that the
// report does not cover.
func (t *trial) finishPromotion(report promotionReport) (promotionReport, *load) {
	t.sleepFor(settleTime)
	finished := t.stopLoad()
	finished.possiblyMissing = report.listMissingStateIDs()
	return report, finished
}

func runPromotionInSync(t *trial) {
	t.startLoad()
	t.holdFault(cutLink, longOutage)
	t.waitForStatus("sync", func(status *twinkvv1.Status) bool { return status.StateId > 1 && status.Mode == base.ModeSync.String() })
	report, _ := t.promoteSecondary()
	t.checkRequirement("P7, P8: no data loss once status shows sync", report.Verdict == verdictNoDataLoss, "%+v", report)
}

func runPromotionInAsync(t *trial) {
	t.startLoad()
	cutLink(t)
	t.waitForMode(base.ModeAsync)
	t.sleepFor(t.options.Duration)
	report, _ := t.promoteSecondary()
	t.checkRequirement("P7: the report names exactly the async state", slices.Equal(report.listMissingStateIDs(), []base.StateID{2}), "%+v", report)
}
