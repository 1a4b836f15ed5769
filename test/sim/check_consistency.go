package sim

import (
	"slices"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// checkExport verifies that the export which report names has every acknowledged write that the promotion removed.
func (r removalRecorder) checkExport(c *Cluster, report *twinkvv1.PromotionReport) {
	versions := map[string]base.Version{}
	for _, transaction := range r[report.Removal.GetExportPath()] {
		for _, request := range transaction.Requests {
			versions[string(request.RequestID)] = request.Result.Version
		}
	}
	for _, write := range c.listAppliedWrites(report) {
		if isRemoved(report, write.Shard, write.Response) && versions[string(write.Command.RequestID)] != write.Response.Result.Version {
			c.Failf("the export of a consistent promotion lacks %s\nreport: %v", write, report)
		}
	}
}

// listAppliedWrites returns the writes that the generation before report acknowledged as applied.
func (c *Cluster) listAppliedWrites(report *twinkvv1.PromotionReport) []*Operation {
	return slices.DeleteFunc(slices.Clone(c.Operations), func(o *Operation) bool {
		return !o.IsWrite() || o.Response == nil || uint32(o.Response.Generation)+1 != report.Generation ||
			o.Response.Result.Status != command.StatusApplied
	})
}

func containsVersion(response *command.Response, ranges ...*twinkvv1.VersionRange) bool {
	version := uint64(response.Result.Version)
	return slices.ContainsFunc(ranges, func(r *twinkvv1.VersionRange) bool { return r.GetFirst() <= version && version <= r.GetLast() })
}

func isRemoved(report *twinkvv1.PromotionReport, shard base.ShardID, response *command.Response) bool {
	return containsVersion(response, findAffectedShard(report.Shards, shard).GetRemovedVersions())
}

// checkConsistency verifies I12 for a report that claims it, and that no write of both sites was removed. It relies on
// the retained versions, which findLostWrites compares with the shards.
func (c *Cluster) checkConsistency(report *twinkvv1.PromotionReport) {
	c.checkFloor(report)
	var firstMissing, lastRetained *Operation
	for _, write := range c.listAppliedWrites(report) {
		affected := findAffectedShard(report.Shards, write.Shard)
		if affected == nil || containsVersion(write.Response, affected.RetainedVersions...) {
			if lastRetained == nil || write.StartedAt > lastRetained.StartedAt {
				lastRetained = write
			}
			continue
		}
		if firstMissing == nil || write.EndedAt < firstMissing.EndedAt {
			firstMissing = write
		}
		if isRemoved(report, write.Shard, write.Response) {
			c.counts["write removed by a consistent promotion"]++
			if write.Response.BothSites {
				c.Failf("I2: a consistent promotion removed a write of both sites: %s\nreport: %v", write, report)
			}
		}
	}
	if !report.Consistent || firstMissing == nil || lastRetained == nil {
		return
	}
	c.counts["consistent promotion with missing writes"]++
	if firstMissing.EndedAt < lastRetained.StartedAt {
		c.Failf("I12: the promotion retained %s, but lacks the earlier %s\nreport: %v", lastRetained, firstMissing, report)
	}
}

// CheckConsistentPromotion is checkConsistency and CheckPromotion. It returns the lost writes that were not removed.
func (c *Cluster) CheckConsistentPromotion(report *twinkvv1.PromotionReport) []LostWrite {
	c.checkConsistency(report)
	return slices.DeleteFunc(c.CheckPromotion(report), func(write LostWrite) bool {
		return isRemoved(report, write.Operation.Shard, write.Acknowledgment)
	})
}

// ResumeWrites ends the hold of a promotion.
func (c *Cluster) ResumeWrites() {
	request := &twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{WritesHeld: new(false)}}
	c.PollUntil("writes to resume", time.Minute, func() bool { return c.TryAdmin(request) == nil })
}

// startUnevenReplication lets the secondary site complete some snapshots in async, and then cuts two of its nodes off
// from the primary site, so that only some shards go on.
func (c *Cluster) startUnevenReplication(secondary base.SiteID) (heal func()) {
	c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	c.RunFor(4 * time.Second)
	return c.Network.Block(c.GetSite(secondary.GetOther()), c.GetSiteNodes(secondary)[:2])
}
