package failover

import (
	"errors"
	"fmt"
	"strings"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// ErrShardsUncovered refuses a fence or a promotion that would leave shards without any replica.
var ErrShardsUncovered = errors.New("the site to be promoted lacks shards")

// ErrReplicasOutdated is the ErrShardsUncovered of shards that would continue from a replica that has been replaced.
var ErrReplicasOutdated = fmt.Errorf("%w or their current replicas", ErrShardsUncovered)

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
}

func (s SiteCoverage) String() string {
	text := fmt.Sprintf("site %s has a replica of %d of %d shards", s.Site, s.CoveredCount, s.ShardCount)
	if len(s.MissingNodes) > 0 {
		text += " (no answer from " + strings.Join(s.MissingNodes, ", ") + ")"
	}
	return text
}

// MeasureCoverage returns the coverage of both sites. It changes nothing.
func (c *Coordinator) MeasureCoverage() ([]SiteCoverage, error) {
	view, err := c.probeCluster()
	if err != nil {
		return nil, err
	}
	if err := c.resolveFencedSite(view); err != nil {
		return nil, err
	}
	coverages := make([]SiteCoverage, base.SiteCount)
	for site := range coverages {
		coverages[site], err = c.readCoverage(view, base.SiteID(site))
		if err != nil {
			return nil, err
		}
	}
	return coverages, nil
}

func (c *Coordinator) readCoverage(view *clusterView, site base.SiteID) (SiteCoverage, error) {
	nodes := view.listIntact(site)
	if site == view.getSecondarySite() {
		nodes = view.listSurvivors()
	}
	// A node that fails here counts as missing.
	nodes, _ = c.runStep(view, nodes,
		&failoverpb.Request{Step: &failoverpb.Request_Read{Read: &failoverpb.Read{Logs: true}}})
	return view.computeCoverage(site, nodes)
}

// computeCoverage evaluates the logs that nodes have returned.
func (v *clusterView) computeCoverage(site base.SiteID, nodes []nodeResponse) (SiteCoverage, error) {
	coverage := SiteCoverage{
		Site: v.SiteNames[site], IsPromotionTarget: site == v.getSecondarySite(), ShardCount: v.shardCount,
		MissingNodes: append([]string{}, v.listMissing(site, nodes)...),
	}
	logsByShard, err := groupLogs(nodes, v.shardCount)
	for _, logs := range logsByShard {
		if len(logs) > 0 {
			coverage.CoveredCount++
		}
	}
	coverage.OutdatedCount = len(v.findMissingSuccessors(site, nodes, logsByShard))
	return coverage, err
}

// checkCoverage fails unless every shard is covered, or confirmation is the cluster's name.
func (v *clusterView) checkCoverage(coverage SiteCoverage, confirmation string) error {
	isConfirmed, err := v.parseConfirmation(confirmation)
	if err != nil || isConfirmed || coverage.CoveredCount-coverage.OutdatedCount == coverage.ShardCount {
		return err
	}
	if coverage.OutdatedCount > 0 {
		return fmt.Errorf("%w: %s; %d of those have moved to the missing nodes and would lose every write since, and %d shards would become unavailable",
			ErrReplicasOutdated, coverage, coverage.OutdatedCount, coverage.ShardCount-coverage.CoveredCount)
	}
	return fmt.Errorf("%w: %s, so %d shards would become unavailable",
		ErrShardsUncovered, coverage, coverage.ShardCount-coverage.CoveredCount)
}

// parseConfirmation reports whether the operator has confirmed a loss of data.
func (v *clusterView) parseConfirmation(confirmation string) (bool, error) {
	if confirmation != "" && confirmation != v.name {
		return false, fmt.Errorf("the confirmation of data loss names cluster %q, but the endpoints belong to %q",
			confirmation, v.name)
	}
	return confirmation != "", nil
}

// resolveFencedSite makes view.PrimarySite the site that is, or is to be, fenced.
//
// It differs from the nominal primary only in a switchover, during which both sites have a node set and either one
// can be promoted. The nominal secondary is then the lost site if it lacks a majority, or if its nodes have
// returned with fewer shards than the nominal primary has. A site whose quorum needs rolled-back disks is the last choice.
func (c *Coordinator) resolveFencedSite(view *clusterView) error {
	if err := view.checkGenerationCurrent(); err != nil {
		return err
	}
	primary, secondary := view.PrimarySite, view.getSecondarySite()
	if fence := findLatestFence(append(view.listSiteSurvivors(primary), view.listSiteSurvivors(secondary)...)); fence != nil {
		if fence.FencedSite != view.SiteNames[primary] {
			view.PrimarySite = secondary
		}
		return nil
	}
	hasMajority := func(site base.SiteID) bool { return view.checkMajority(view.listIntact(site), nil) == nil }
	if !hasMajority(primary) {
		isPromotable := func(site base.SiteID) bool { return view.checkMajority(view.listSiteSurvivors(site), nil) == nil }
		if isPromotable(primary) && !isPromotable(secondary) {
			view.PrimarySite = secondary
		}
		return nil
	}
	primaryCoverage, primaryError := c.readCoverage(view, primary)
	secondaryCoverage, secondaryError := c.readCoverage(view, secondary)
	if !hasMajority(secondary) || secondaryCoverage.CoveredCount < primaryCoverage.CoveredCount {
		view.PrimarySite = secondary
	}
	return errors.Join(primaryError, secondaryError)
}
