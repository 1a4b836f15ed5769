package proof

import (
	"errors"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// CheckEvidence returns an error that wraps ErrEvidenceRefused if a node contradicts a statement in fence.
func CheckEvidence(view *failover.ClusterView, fence *twinkvv1.Fence, survivors []failover.NodeResponse) error {
	_, err := collectEvidence(view, fence, survivors).computeBounds()
	return err
}

// Assessment is what the survivors of one ballot prove about the fenced generation.
type Assessment struct {
	view        *failover.ClusterView
	logsByShard [][]lineage.ReplicaLog
	facts       *siteFacts
	survey      *epochSurvey
	// syncID is the result of findLastSyncID.
	syncID base.StateID
}

// AssessSurvivors evaluates fence and the ranked logs of survivors, and asks those nodes for the epochs of the logs.
func AssessSurvivors(
	c *failover.Coordinator, view *failover.ClusterView, fence *twinkvv1.Fence, survivors []failover.NodeResponse, logsByShard [][]lineage.ReplicaLog,
) (*Assessment, error) {
	markErasedReplicas(survivors, logsByShard)
	bounds, err := collectEvidence(view, fence, survivors).computeBounds()
	if err != nil {
		return nil, err
	}
	facts := collectSiteFacts(view, fence, survivors, bounds)
	syncID := facts.findLastSyncID(logsByShard, view.ClusterVersion)
	survey, err := surveyEpochs(c, view, survivors, logsByShard, syncID+1)
	if err != nil {
		return nil, err
	}
	facts.damagedShards = survey.listDamagedShards()
	return &Assessment{view: view, logsByShard: logsByShard, facts: facts, survey: survey, syncID: syncID}, nil
}

// ComputeVerdict returns the verdict's part of a report. successors names further missing members by shard.
func (a *Assessment) ComputeVerdict(successors map[uint32][]string) *twinkvv1.PromotionReport {
	report := a.facts.computeVerdict(a.logsByShard, a.view.GetNodeName)
	for _, shard := range report.Shards {
		chosen := a.survey.chosen[shard.Shard]
		shard.TransactionsSettled, shard.OpenRequestsListed, shard.OpenRequestIds = chosen.GetTransactionsSettled(), chosen.GetOpenRequestsListed(), chosen.GetOpenRequestIds()
	}
	nameMissingSuccessors(report, successors)
	a.facts.nameUnlistedMembers(report, a.logsByShard, a.survey, a.view.GetNodeName)
	return report
}

// ChooseFirstStateID returns the skipped state IDs of the next generation, and its first one. That exceeds every ID that the
// fenced generation can have used (I5). With skipsOtherPromotion, it also exceeds those of a promotion of the fenced site,
// which may have skipped a gap itself.
func (a *Assessment) ChooseFirstStateID(skipsOtherPromotion bool) (base.StateIDGaps, base.StateID) {
	firstStateID := (a.facts.highestUsed + 1).GetNextAsync()
	if skipsOtherPromotion {
		return a.view.StateIDGaps.SkipStateIDs(firstStateID, 2)
	}
	if a.facts.isHighestUsedEstimated || a.facts.isMinority { // The dead nodes may have started a generation too.
		return a.view.StateIDGaps.SkipStateIDs(firstStateID, 1)
	}
	return a.view.StateIDGaps, firstStateID
}

// FindRemovals returns the newest consistent point, and the shards that have commands from there on. The error wraps
// ErrInconsistent or ErrSurvivorLost.
func (a *Assessment) FindRemovals() (*ConsistentPoint, []Removal, error) { return a.findRemovals(true) }

// FindUnorderedRemovals is FindRemovals for a point that may lack the proof of the order. That keeps transactions across shards whole.
func (a *Assessment) FindUnorderedRemovals() (*ConsistentPoint, []Removal, error) {
	return a.findRemovals(false)
}

// HasTransactions reports whether any survivor has had a transaction across shards.
func (a *Assessment) HasTransactions() bool { return a.survey.hasTransactions }

func (a *Assessment) findRemovals(needsOrderProof bool) (*ConsistentPoint, []Removal, error) {
	point, err := a.survey.choosePoint(a.facts, a.logsByShard, a.syncID, needsOrderProof)
	if err != nil {
		return point, nil, err
	}
	removals, err := a.survey.listRemovals(point)
	return point, removals, err
}

// CheckRemovals returns the reason against removing any write, or nil. findError is the error of FindRemovals.
func (a *Assessment) CheckRemovals(findError error) error {
	// Without the consent, syncID is only an upper bound, and no proof of the order need exist for it.
	if a.facts.mayLackConsent && (findError == nil || errors.Is(findError, ErrUnprovenOrder)) {
		return errUnknownFloor
	}
	if findError == nil && a.view.ClusterVersion < version.V4 {
		return errVersion3History
	}
	return findError
}
