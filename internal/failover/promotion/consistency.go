package promotion

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// The retained writes are consistent (I12) if none of them was sent after a missing write had been acknowledged or
// read. There are two proofs: no such write is missing, or the retained writes end at a consistent point (point.go).
//
// Transactions across shards are whole if the retained writes end at such a point, even without the proof of its order. So a
// cluster that has had one returns to the point by default. They are also whole with verdict.NoDataLoss: the survivors then have no
// entry of a later state than sync, or all such entries. Any other result needs the confirmation of a data loss.

// ErrPartialTransactions refuses a promotion that may keep a transaction in only some of its shards.
var ErrPartialTransactions = errors.New("the promotion may keep multi-tag transactions in only some of their shards")

// consistencyPlanner adds the consistency to the report of one ballot.
type consistencyPlanner struct {
	coordinator *failover.Coordinator
	view        *failover.ClusterView
	survivors   []failover.NodeResponse
	assessment  *proof.Assessment
	report      *twinkvv1.PromotionReport
	options     PromoteOptions
}

// planConsistency adds the consistency to the report. For a consistent promotion it also exports the writes after the
// point, and records their removal in choices and the report, or else it fails.
func (p *consistencyPlanner) planConsistency(choices []lineage.Choice) error {
	isRequested, hasTransactions := p.options.CreateExport != nil, p.assessment.HasTransactions()
	isWhole, err := p.planPoint(choices, p.assessment.FindRemovals)
	if errors.Is(err, proof.ErrUnprovenOrder) && hasTransactions && !isRequested {
		isWhole, err = p.planPoint(choices, p.assessment.FindUnorderedRemovals)
	}
	switch {
	case err == nil:
	case !errors.Is(err, proof.ErrInconsistent):
		return err
	case isRequested && !p.options.DryRun:
		return fmt.Errorf("%w; nothing is promoted", err)
	default:
		p.report.Removal = &twinkvv1.Removal{Refusal: strings.Replace(err.Error(), proof.ErrInconsistent.Error()+": ", "", 1)}
	}
	if !hasTransactions {
		return nil
	}
	return p.describeTransactions(isWhole)
}

// planPoint reports whether the retained writes have only whole transactions. After an error, it has recorded no removal.
func (p *consistencyPlanner) planPoint(
	choices []lineage.Choice, findRemovals func() (*proof.ConsistentPoint, []proof.Removal, error),
) (isWhole bool, _ error) {
	report, isRequested, hasTransactions := p.report, p.options.CreateExport != nil, p.assessment.HasTransactions()
	point, found, err := findRemovals()
	if errors.Is(err, failover.ErrSurvivorLost) {
		return false, err
	}
	removals := makeShardRemovals(point, found, choices)
	describeSurvivingWrites(report, point, len(removals), err)
	isWhole = err == nil && len(removals) == 0 || report.Verdict == verdict.NoDataLoss
	needsRemoval := !report.Consistent
	if hasTransactions {
		needsRemoval = !isWhole || isRequested && needsRemoval
	}
	mayRemove := isRequested || hasTransactions && !p.options.KeepsAllWrites
	if report.Removal = nil; isRequested || p.options.DryRun || mayRemove && needsRemoval {
		report.Removal = &twinkvv1.Removal{}
	}
	if !needsRemoval {
		return isWhole, nil
	}
	if report.Removal == nil {
		return false, nil
	}
	if removals, err = p.surveyRemovals(point, removals, err); err != nil || !mayRemove {
		return false, err
	}
	recordRemovals(report, removals, p.assessment.ListRemovableStateIDs(point))
	point.DescribeConsistency(report)
	return true, nil
}

// describeSurvivingWrites describes a promotion that removes nothing. It takes the results of proof.Assessment.FindRemovals.
func describeSurvivingWrites(report *twinkvv1.PromotionReport, point *proof.ConsistentPoint, removalCount int, findError error) {
	const risk = ", so a retained write may depend on a missing one."
	switch {
	case report.Verdict == verdict.NoDataLoss:
		report.Consistent, report.Consistency = true, "No write that was acknowledged or read is missing."
	case findError != nil:
		report.Consistency = "The surviving replicas have no proven consistent point" + risk
	default:
		report.Consistency = fmt.Sprintf("%d shards retain writes after %s%s", removalCount, point, risk)
	}
	if findError == nil && removalCount == 0 {
		point.DescribeConsistency(report)
	}
}

// surveyRemovals returns those of removals that have any write, or the reason why no write may be removed.
func (p *consistencyPlanner) surveyRemovals(point *proof.ConsistentPoint, removals []*shardRemoval, findError error) ([]*shardRemoval, error) {
	if err := p.assessment.CheckRemovals(findError); err != nil {
		return nil, err
	}
	if !point.Snapshot.IsZero() {
		p.report.Removal.SnapshotTime = timestamppb.New(point.Snapshot.GetTime())
	}
	options := p.options
	if options.CreateExport == nil && options.Exports != nil {
		options.CreateExport = options.Exports.CreateRemovalExport
	}
	return surveyRemovals(p.coordinator, p.view, p.survivors, removals, p.report.Removal, options)
}

func (p *consistencyPlanner) describeTransactions(isWhole bool) error {
	if isWhole {
		p.report.MultiTagTransactions = verdict.TransactionsWhole
		return nil
	}
	p.report.MultiTagTransactions = verdict.TransactionsPossiblyPartial
	p.report.Summary += verdict.PartialTransactionsWarning
	isConfirmed, err := p.view.ParseConfirmation(p.options.ConfirmDataLoss)
	if err != nil || isConfirmed || p.options.DryRun {
		return err
	}
	reason := cmp.Or(p.report.Removal.GetRefusal(), "it would keep the writes after the consistent point")
	return fmt.Errorf("%w: %s; nothing is promoted", ErrPartialTransactions, reason)
}
