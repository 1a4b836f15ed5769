package promotion

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

func buildPlan(
	c *failover.Coordinator, view *failover.ClusterView, survivors []failover.NodeResponse, options PromoteOptions,
) (*failoverpb.Plan, error) {
	logsByShard, err := failover.GroupLogs(survivors, view.ShardCount)
	if err != nil {
		return nil, err
	}
	fence, site := findLatestFence(survivors), view.GetSecondarySite()
	endPhase := options.startPhase(c, "read the epochs")
	assessment, err := proof.AssessSurvivors(c, view, fence, survivors, logsByShard)
	endPhase()
	if err != nil {
		return nil, err
	}
	isOffset := needsOffset(view, survivors)
	stateIDGaps, firstStateID := assessment.ChooseFirstStateID(isOffset)
	next := &topology.Topology{
		ClusterID: view.ClusterID, Generation: view.Generation + 1, Version: 1, PrimarySite: site,
		ClusterVersion: version.Latest, StateIDGaps: stateIDGaps,
		SiteNames: view.SiteNames, Nodes: slices.Clone(view.Nodes), Layouts: make([]topology.Layout, view.ShardCount),
	}
	var choices []lineage.Choice
	for shard, logs := range logsByShard {
		if len(logs) > 0 {
			choice := lineage.MakeChoice(logs)
			if isOffset {
				choice.TermOffset = switchoverTermOffset
			}
			next.Layouts[shard] = topology.Layout{topology.SlotLeader: choice.Log.ID.GetNode(),
				topology.SlotPrimaryVoter: choice.Partner.GetNode()}
			choices = append(choices, choice)
		}
	}
	// Any node but a survivor, in either site, may have had a store of which the survivors never heard.
	for i := range next.Nodes {
		if node := &next.Nodes[i]; node.Role == topology.RoleStorage {
			node.StoreSerial += base.StoreSerialGap
			node.PromotableSerial, node.MovedLocationID = 0, 0
		}
	}
	report := assessment.ComputeVerdict(findMissingSuccessors(view, site, survivors, logsByShard))
	if mayFencedSiteBePromoted(view, survivors) {
		report.Summary += fmt.Sprintf(" A switchover was running, so this holds only if site %s was not promoted: "+
			"every write that it acknowledged after a promotion of its own is lost, whatever its state ID.", fence.FencedSite)
	}
	report.ClusterName, report.PromotedSite, report.Generation = view.Name, view.SiteNames[site], uint32(next.Generation)
	report.StateId, report.SkippedStateIds = uint64(firstStateID), controlpb.EncodeStateIDGaps(next.StateIDGaps)
	report.Operator, report.PlannedAt, report.Fence = c.Operator, timestamppb.New(c.GetWallTime()), fence
	report.MissingNodes = view.ListMissing(site, survivors)
	feedRefusal := options.adviseDiskConfirmation(checkFeedCoverage(view, survivors, assessment, report, options), report)
	if report.Refusals, err = options.collectRefusals(feedRefusal); err != nil {
		return nil, err
	}
	planner := consistencyPlanner{coordinator: c, view: view, survivors: survivors, assessment: assessment, report: report, options: options}
	if err := planner.planConsistency(choices); err != nil {
		return nil, options.adviseDiskConfirmation(err, report)
	}
	plan := &failoverpb.Plan{Choices: failoverpb.AddChoices(&failoverpb.Choices{}, choices), Report: report, RetainedSnapshots: assessment.FindRetainedSnapshots()}
	for _, node := range survivors {
		next.FindNode(node.ID).StoreSerial = node.GetStore().GetStoreSerial()
		plan.Stores = append(plan.Stores, node.State.Store)
	}
	settings := view.Settings
	settings.WritesHeld = settings.WritesHeld || options.HoldWrites
	report.HoldWrites = settings.WritesHeld
	var retainedEpoch base.Epoch
	if settings.FeedRetention != 0 {
		retainedEpoch = assessment.FindRetainedFloor(choices)
	}
	settings.FeedRetainedEpochs = settings.FeedRetainedEpochs.AddPromotion(retainedEpoch)
	settings.FeedVersion6Epoch = cmp.Or(settings.FeedVersion6Epoch, firstStateID.GetFirstEpoch())
	plan.Membership = failoverpb.EncodeMembership(next, view.ShardCount, settings)
	plan.Membership.Topology = controlpb.EncodeTopology(next)
	return plan, nil
}
