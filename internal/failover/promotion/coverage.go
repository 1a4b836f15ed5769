package promotion

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// ErrShardsUncovered refuses a fence or a promotion that would leave shards without any replica.
var ErrShardsUncovered = errors.New("the site to be promoted lacks shards")

// ErrReplicasOutdated is the ErrShardsUncovered of shards that would continue from a replica that has been replaced.
var ErrReplicasOutdated = fmt.Errorf("%w or their current replicas", ErrShardsUncovered)

// ErrFeedChangesMissing is the ErrShardsUncovered of shards whose surviving replicas are behind the default change feed.
var ErrFeedChangesMissing = fmt.Errorf("%w or changes that the feed has delivered", ErrShardsUncovered)

// SiteCoverage counts the shards of which the answering nodes of a site hold a replica, however far behind.
type SiteCoverage struct {
	Site string `json:"site"`
	// IsPromotionTarget is set for the site that a promotion would make the primary.
	IsPromotionTarget bool `json:"promotion_target"`
	ShardCount        int  `json:"shard_count"`
	CoveredCount      int  `json:"covered_shard_count"`
	// OutdatedCount is the part of CoveredCount that has been moved from the answering nodes to missing ones.
	OutdatedCount int `json:"outdated_shard_count"`
	// MissingNodes did not answer with an intact disk.
	MissingNodes []string `json:"missing_nodes"`
	// EarlierDiskNodes answered with a new disk, and their earlier one may have a better log of some shard than any that answered.
	EarlierDiskNodes []string `json:"earlier_disk_nodes"`
	// longerLogNodes is the result of findLongerLogNodes.
	longerLogNodes []string
}

func (s SiteCoverage) String() string {
	text := fmt.Sprintf("site %s has a replica of %d of %d shards", s.Site, s.CoveredCount, s.ShardCount)
	if len(s.MissingNodes) > 0 {
		text += " (no answer from " + strings.Join(s.MissingNodes, ", ") + ")"
	}
	return text
}

// MeasureCoverage returns the coverage of both sites. It changes nothing.
func MeasureCoverage(c *failover.Coordinator) ([]SiteCoverage, error) {
	view, err := c.ProbeCluster()
	if err != nil {
		return nil, err
	}
	if err := resolveFencedSite(c, view); err != nil {
		return nil, err
	}
	coverages := make([]SiteCoverage, base.SiteCount)
	for site := range coverages {
		coverages[site], err = readCoverage(c, view, base.SiteID(site))
		if err != nil {
			return nil, err
		}
	}
	return coverages, nil
}

func readCoverage(c *failover.Coordinator, view *failover.ClusterView, site base.SiteID) (SiteCoverage, error) {
	nodes := view.ListIntact(site)
	if site == view.GetSecondarySite() {
		nodes = view.ListSurvivors()
	}
	// A node that fails here counts as missing.
	nodes, _ = c.RunStep(view, nodes,
		&failoverpb.Request{Step: &failoverpb.Request_Read{Read: &failoverpb.Read{Logs: true}}})
	return computeCoverage(view, site, nodes)
}

// computeCoverage evaluates the logs that nodes have returned.
func computeCoverage(view *failover.ClusterView, site base.SiteID, nodes []failover.NodeResponse) (SiteCoverage, error) {
	coverage := SiteCoverage{
		Site: view.SiteNames[site], IsPromotionTarget: site == view.GetSecondarySite(), ShardCount: view.ShardCount,
		MissingNodes: append([]string{}, view.ListMissing(site, nodes)...),
	}
	logsByShard, err := failover.GroupLogs(nodes, view.ShardCount)
	for _, logs := range logsByShard {
		if len(logs) > 0 {
			coverage.CoveredCount++
		}
	}
	coverage.OutdatedCount = len(findMissingSuccessors(view, site, nodes, logsByShard))
	coverage.EarlierDiskNodes = findNeededEarlierStores(view, nodes, logsByShard)
	coverage.longerLogNodes = findLongerLogNodes(view, logsByShard)
	return coverage, err
}

// checkCoverage fails unless every shard is covered and needs no earlier disk or log-only voter, or confirmation is the cluster's name.
func checkCoverage(view *failover.ClusterView, coverage SiteCoverage, confirmation string) error {
	isConfirmed, err := view.ParseConfirmation(confirmation)
	if err != nil || isConfirmed {
		return err
	}
	return errors.Join(checkReplicaCounts(coverage), checkEarlierDisks(coverage), checkLongerLogs(coverage))
}

// checkFeedCoverage refuses to take back what the default feed may have delivered. No node stores how far that is, so
// the floor bounds it.
func checkFeedCoverage(
	view *failover.ClusterView, survivors []failover.NodeResponse, assessment *proof.Assessment, report *twinkvv1.PromotionReport, options PromoteOptions,
) error {
	shardCount, missingNodes := assessment.CountShardsBelowFloor(), slices.Concat(report.MissingNodes, report.RolledBackNodes)
	// No witness need have seen a rollback. But in a switchover, a restart alone makes a replica forget its complete epoch.
	if !options.ConfirmDisksIntact && !mayFencedSiteBePromoted(view, survivors) {
		missingNodes = append(missingNodes, report.RestartedNodes...)
	}
	if view.Settings.FeedRetention == 0 || len(missingNodes) == 0 || shardCount == 0 {
		return nil
	}
	if isConfirmed, err := view.ParseConfirmation(options.ConfirmDataLoss); err != nil || isConfirmed {
		return err
	}
	return fmt.Errorf("%w: %d shards are behind the floor, so the feed's consumers may fail with changes_lost, "+
		"and these nodes are missing or may run on an older disk: %s; nothing is promoted", ErrFeedChangesMissing, shardCount, strings.Join(missingNodes, ", "))
}

func checkReplicaCounts(coverage SiteCoverage) error {
	if coverage.CoveredCount-coverage.OutdatedCount == coverage.ShardCount {
		return nil
	}
	if coverage.OutdatedCount > 0 {
		return fmt.Errorf("%w: %s; %d of those have moved to the missing nodes and would lose every write since, and %d shards would become unavailable",
			ErrReplicasOutdated, coverage, coverage.OutdatedCount, coverage.ShardCount-coverage.CoveredCount)
	}
	return fmt.Errorf("%w: %s, so %d shards would become unavailable",
		ErrShardsUncovered, coverage, coverage.ShardCount-coverage.CoveredCount)
}

// resolveFencedSite makes view.PrimarySite the site that is, or is to be, fenced. Unless view has dead nodes, it gets
// those of the latest fence.
//
// It differs from the nominal primary only in a switchover, during which both sites have a node set and either one
// can be promoted. The nominal secondary is then the lost site if it lacks a majority, or if its nodes have
// returned with fewer shards than the nominal primary has. A site whose quorum needs rolled-back disks is the last choice.
func resolveFencedSite(c *failover.Coordinator, view *failover.ClusterView) error {
	if err := view.CheckGenerationCurrent(); err != nil {
		return err
	}
	primary, secondary := view.PrimarySite, view.GetSecondarySite()
	if fence := findLatestFence(append(view.ListSiteSurvivors(primary), view.ListSiteSurvivors(secondary)...)); fence != nil {
		if fence.FencedSite != view.SiteNames[primary] {
			view.PrimarySite = secondary
		}
		if len(view.DeadNodes) == 0 {
			view.DeadNodes = fence.DeadNodes
		}
		return nil
	}
	hasMajority := func(site base.SiteID) bool { return view.HasQuorum(view.ListIntact(site)) }
	if !hasMajority(primary) {
		isPromotable := func(site base.SiteID) bool { return view.HasQuorum(view.ListSiteSurvivors(site)) }
		if isPromotable(primary) && !isPromotable(secondary) {
			view.PrimarySite = secondary
		}
		return nil
	}
	primaryCoverage, primaryError := readCoverage(c, view, primary)
	secondaryCoverage, secondaryError := readCoverage(c, view, secondary)
	if !hasMajority(secondary) || secondaryCoverage.CoveredCount < primaryCoverage.CoveredCount {
		view.PrimarySite = secondary
	}
	return errors.Join(primaryError, secondaryError)
}

// findNewestLayouts returns nil if none of nodes knows layouts of the newest generation.
func findNewestLayouts(view *failover.ClusterView, nodes []failover.NodeResponse) []topology.Layout {
	var newest *failoverpb.KnownLayouts
	for _, node := range nodes {
		if node.Layouts.GetGeneration() == uint32(view.Generation) && node.Layouts.TopologyVersion > newest.GetTopologyVersion() {
			newest = node.Layouts
		}
	}
	layouts, _ := controlpb.UnpackLayouts(newest.GetLayouts()) // Malformed layouts count as unknown.
	return layouts
}

// findMissingSuccessors maps each shard whose logs are all on nodes that its newest known layout omits to the nodes of
// that layout in site that are not among nodes, if there are any.
func findMissingSuccessors(view *failover.ClusterView, site base.SiteID, nodes []failover.NodeResponse, logsByShard [][]lineage.ReplicaLog) map[uint32][]string {
	layouts := findNewestLayouts(view, nodes)
	successors := map[uint32][]string{}
	for shard, layout := range layouts[:min(len(layouts), len(logsByShard))] {
		isAssigned := func(log lineage.ReplicaLog) bool {
			return !log.Committed.IsLogOnly && slices.Contains(layout[:], log.ID.GetNode())
		}
		if logs := logsByShard[shard]; len(logs) == 0 || slices.ContainsFunc(logs, isAssigned) {
			continue
		}
		for _, id := range layout {
			if node := view.FindNode(id); node != nil && node.Site == site && !failover.ContainsNode(nodes, id) {
				successors[uint32(shard)] = append(successors[uint32(shard)], node.Name)
			}
		}
	}
	return successors
}
