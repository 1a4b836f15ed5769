package failover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// mergeRecords returns the union of the promoted nodes' records, or nil.
func (v *ClusterView) mergeRecords() (record *controlpb.PromotionRecord) {
	for _, node := range v.ListPromoted() {
		record, _ = verdict.MergePromotionRecords(record, node.State.Promotion)
	}
	return record
}

func (v *ClusterView) UnpackAmendedPlan(proposal *failoverpb.Proposal) (*failoverpb.Plan, error) {
	return unpackPlanWithRecord(proposal, v.mergeRecords())
}

func unpackPlanWithRecord(proposal *failoverpb.Proposal, record *controlpb.PromotionRecord) (*failoverpb.Plan, error) {
	plan, err := proposal.UnpackPlan()
	if err != nil {
		return nil, err
	}
	if record.GetReport().GetGeneration() != plan.Report.Generation {
		return plan, nil
	}
	if err := addResumedShards(plan, record); err != nil {
		return nil, err
	}
	return plan, amendPlan(plan, record)
}

// withdrawConsistency follows a change of the retained writes of some shard.
func withdrawConsistency(report *twinkvv1.PromotionReport, reason string) {
	report.Consistent, report.Snapshot, report.ConsistentBeforeStateId, report.Consistency = false, "", 0, reason
	if report.MultiTagTransactions != "" {
		report.MultiTagTransactions = verdict.TransactionsPossiblyPartial
	}
}

// amendPlan applies the amendments of record to the report of plan.
func amendPlan(plan *failoverpb.Plan, record *controlpb.PromotionRecord) error {
	report := plan.Report
	if shards := record.SkippedRemovalShards; len(shards) > 0 {
		withdrawConsistency(report, fmt.Sprintf("A salvage has skipped the removal in shards %v, so a retained write may depend on a missing one.", shards))
	}
	if len(record.Amendments)+len(record.DamagedShards) == 0 {
		return nil
	}
	choices, err := failoverpb.DecodeChoices(plan.Choices, plan.GetShardCount())
	if err != nil {
		return err
	}
	shards, amendedIDs := make([]*twinkvv1.AffectedShard, len(choices)), verdict.ListAmendedStateIDs(record)
	for _, affected := range report.Shards {
		shards[affected.Shard] = affected
	}
	for shard, choice := range choices {
		ids, isDamaged := amendedIDs, slices.Contains(record.DamagedShards, uint32(shard))
		if isDamaged {
			ids = verdict.ListMissingStateIDs(record)
		} else if len(ids) == 0 {
			continue
		}
		if shards[shard] == nil { // The report lists every shard that has no choice.
			shards[shard] = lineage.DescribeShard(shard, []lineage.ReplicaLog{choice.Log})
		}
		shards[shard].PossiblyMissingStateIds = verdict.UniteSets(shards[shard].PossiblyMissingStateIds, ids)
		shards[shard].Damaged = shards[shard].Damaged || isDamaged
	}
	report.Shards = slices.DeleteFunc(shards, func(affected *twinkvv1.AffectedShard) bool { return affected == nil })
	if len(record.Amendments) == 0 {
		return nil
	}
	status := verdict.DescribePromotion(record)
	report.Summary = fmt.Sprintf("%s Later evidence has amended this report, whose verdict was %s.", status.Summary, report.Verdict)
	report.Verdict, report.PossiblyMissingStateIds = status.Verdict, status.PossiblyMissingStateIds
	report.HighestAckedStateId = max(report.HighestAckedStateId, slices.Max(amendedIDs))
	report.Amendments = record.Amendments
	if report.Consistent && report.Snapshot == "" && report.ConsistentBeforeStateId == 0 {
		report.Consistent, report.Consistency = false, "It followed from the verdict, which later evidence has disproved."
		if report.HighestFencedSiteStateId != 0 { // Only then can entries from outside sync be retained.
			withdrawConsistency(report, report.Consistency)
		}
	}
	return nil
}

// RecordSkippedRemoval withdraws the consistency from the last promotion's report. It must precede the salvage of shard.
func (c *Coordinator) RecordSkippedRemoval(shard base.ShardID) error {
	plan, err := c.ReadPlan()
	if errors.Is(err, failoverpb.ErrNoPromotion) {
		return nil
	} else if err != nil {
		return err
	}
	return c.UpdateRecord(plan.Report.Generation, func(record *controlpb.PromotionRecord) {
		record.SkippedRemovalShards = append(record.SkippedRemovalShards, uint32(shard))
	})
}

// UpdateRecord calls update on a copy of the promotion's record, and stores its additions on the promoted nodes.
// They pass them to the controllers, which store them directly if no such node answers.
func (c *Coordinator) UpdateRecord(generation uint32, update func(*controlpb.PromotionRecord)) error {
	view, err := c.ProbeCluster()
	if err != nil {
		return err
	}
	record, err := c.ReadRecord(view)
	if record.GetReport().GetGeneration() != generation {
		return cmp.Or(err, failoverpb.ErrNoPromotion)
	}
	update(record)
	return c.StoreRecord(view, record)
}

func (c *Coordinator) StoreRecord(view *ClusterView, record *controlpb.PromotionRecord) error {
	if view.needsControllerRecord() {
		return c.commitRecord(view, record)
	}
	stored, err := c.RunStep(view, view.ListPromoted(), &failoverpb.Request{Step: &failoverpb.Request_Amend{Amend: record}})
	if len(stored) == 0 {
		return fmt.Errorf("no promoted node has stored the record: %w", err)
	}
	return nil
}

// ReadPlan returns the plan that started the newest generation.
func (c *Coordinator) ReadPlan() (*failoverpb.Plan, error) {
	view, err := c.ProbeCluster()
	if err != nil {
		return nil, err
	}
	return c.ReadStoredPlan(view)
}

func (c *Coordinator) ReadPromotedPlan(view *ClusterView) (*failoverpb.Plan, error) {
	proposal, err := c.ReadProposal(view)
	if err != nil {
		return nil, err
	}
	return view.UnpackAmendedPlan(proposal)
}

func (v *ClusterView) ListPromoted() []NodeResponse {
	return slices.DeleteFunc(v.ListIntact(0, 1), func(node NodeResponse) bool { return !node.State.Promoted })
}

func (c *Coordinator) ReadProposal(view *ClusterView) (*failoverpb.Proposal, error) {
	failures := []error{failoverpb.ErrNoPromotion}
	for _, node := range view.ListPromoted() {
		answered, err := c.RunStep(view, []NodeResponse{node},
			&failoverpb.Request{Step: &failoverpb.Request_Read{Read: &failoverpb.Read{Proposal: true}}})
		if err == nil && answered[0].Proposal.GetGeneration() == uint32(view.Generation) {
			return answered[0].Proposal, nil
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}

// ListFirstVersions returns, for each shard, a lower bound of the versions that it issues since the promotion of plan.
// A dropped write reaches that bound only if the promotion has dropped a restore before it. An unavailable shard has zero.
func ListFirstVersions(plan *failoverpb.Plan) ([]base.Version, error) {
	choices, err := failoverpb.DecodeChoices(plan.Choices, plan.GetShardCount())
	versions := make([]base.Version, len(choices))
	for shard, choice := range choices {
		if choice != nil {
			versions[shard] = base.ComputeVersion(choice.ComputeTerm(base.Generation(plan.Report.Generation)), 0)
		}
	}
	return versions, err
}

// ErrNeverPromoted is the ErrNoPromotion of a cluster in its first generation.
var ErrNeverPromoted = fmt.Errorf("generation=1: %w", failoverpb.ErrNoPromotion)

// ReadPlanOrMembership is ReadPlan. But the controllers have no plan of a promotion below cluster version 4. Without any copy,
// it returns a plan that has only the membership and the generation, which suffice to apply an export, or to export
// every write as unproven.
func (c *Coordinator) ReadPlanOrMembership() (*failoverpb.Plan, error) {
	view, err := c.ProbeCluster()
	if err != nil {
		return nil, err
	}
	return c.ReadStoredPlanOrMembership(view)
}

// ReadStoredPlanOrMembership is ReadPlanOrMembership for a result of ProbeCluster.
func (c *Coordinator) ReadStoredPlanOrMembership(view *ClusterView) (*failoverpb.Plan, error) {
	if view.Generation == 1 {
		return nil, ErrNeverPromoted
	}
	if plan, err := c.ReadStoredPlan(view); !errors.Is(err, ErrPlanNotStored) {
		return plan, err
	}
	return &failoverpb.Plan{
		Membership: failoverpb.EncodeMembership(view.Topology, view.ShardCount, view.Settings),
		Report:     &twinkvv1.PromotionReport{ClusterName: view.Name, Generation: uint32(view.Generation), HoldWrites: view.Settings.WritesHeld},
	}, nil
}
