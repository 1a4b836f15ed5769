package failover

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
)

// The retained writes are consistent (I12) if none of them was sent after a missing write had been acknowledged or
// read. There are two proofs: no such write is missing, or the retained writes end at a consistent point (point.go).

// planConsistency adds the consistency to report. For a consistent promotion it also exports the writes after the
// point, and records their removal in choices and report, or else it fails.
func (c *Coordinator) planConsistency(
	view *clusterView, survivors []nodeResponse, facts *siteFacts, logsByShard [][]ReplicaLog, choices []Choice,
	survey *epochSurvey, syncID base.StateID, report *twinkvv1.PromotionReport, options PromoteOptions,
) error {
	facts.nameUnlistedMembers(report, logsByShard, survey, view.getNodeName)
	var removals []*shardRemoval
	point, err := survey.choosePoint(facts, logsByShard, syncID)
	if err == nil {
		removals, err = survey.listRemovals(point, choices)
	}
	const risk = ", so a retained write may depend on a missing one."
	switch {
	case errors.Is(err, errSurvivorLost):
		return err
	case err == nil && len(removals) == 0:
		point.describeConsistency(report)
	case report.Verdict == VerdictNoDataLoss:
		report.Consistent, report.Consistency = true, "No write that was acknowledged or read is missing."
	case err != nil:
		report.Consistency = "The surviving replicas have no proven consistent point" + risk
	default:
		report.Consistency = fmt.Sprintf("%d shards retain writes after %s%s", len(removals), point, risk)
	}
	isRequested := options.CreateExport != nil
	if !isRequested && !options.DryRun {
		return nil
	}
	report.Removal = &twinkvv1.Removal{}
	if report.Consistent {
		return nil
	}
	// Without the consent, syncID is only an upper bound, and no proof of the order need exist for it.
	if facts.mayLackConsent && (err == nil || errors.Is(err, ErrUnprovenOrder)) {
		err = errUnknownFloor
	}
	if err == nil && view.ClusterVersion < version.V4 {
		err = errVersion3History
	}
	if err == nil {
		removals, err = c.surveyRemovals(view, survivors, removals, report.Removal, options)
	}
	switch {
	case errors.Is(err, ErrInconsistent) && options.DryRun:
		report.Removal = &twinkvv1.Removal{Refusal: strings.Replace(err.Error(), ErrInconsistent.Error()+": ", "", 1)}
		return nil
	case errors.Is(err, ErrInconsistent):
		return fmt.Errorf("%w; nothing is promoted", err)
	case err != nil:
		return err
	case !point.snapshot.IsZero():
		report.Removal.SnapshotTime = timestamppb.New(point.snapshot.GetTime())
	}
	if isRequested {
		recordRemovals(report, removals, facts.listRemovableStateIDs(point))
		point.describeConsistency(report)
	}
	return nil
}

// listRemovableStateIDs returns the state IDs that a write from point on can carry.
func (f *siteFacts) listRemovableStateIDs(point *consistentPoint) (ids []uint64) {
	for id := range f.stateIDGaps.IterateStateIDs(point.asyncID, f.highestAcked) {
		if id.GetMode() != base.ModeSync && (id+1).GetNextAsync().GetFirstEpoch() > point.epoch {
			ids = append(ids, uint64(id))
		}
	}
	return ids
}

func (p *consistentPoint) isSnapshot() bool { return p.epoch == p.snapshot.Epoch }

func (p *consistentPoint) String() string {
	if p.isSnapshot() {
		return "the snapshot of " + p.snapshot.GetTime().Format(time.RFC3339)
	}
	return fmt.Sprintf("the end of replication to both sites, before async state %d", p.asyncID)
}

// describeConsistency states that the retained writes end at p.
func (p *consistentPoint) describeConsistency(report *twinkvv1.PromotionReport) {
	report.Consistent = true
	if p.isSnapshot() {
		report.Snapshot, report.Consistency = p.snapshot.String(), fmt.Sprintf("The retained writes are %s.", p)
		return
	}
	report.ConsistentBeforeStateId = uint64(p.asyncID)
	report.Consistency = fmt.Sprintf("Every retained write was sent before any switch to async state %d, "+
		"and every write that was acknowledged or read before that is retained.", p.asyncID)
}
