package sim

import (
	"slices"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// CheckExport verifies that the export which report names has every acknowledged write that the promotion removed.
func (r RemovalRecorder) CheckExport(c *Cluster, report *twinkvv1.PromotionReport) {
	versions := map[string]base.Version{}
	for _, transaction := range r[report.Removal.GetExportPath()] {
		for _, request := range transaction.Requests {
			versions[string(request.RequestID)] = request.Result.Version
		}
	}
	for _, write := range c.listAppliedWrites(report) {
		isKept := slices.ContainsFunc(c.confirmedLosses, func(loss confirmedLoss) bool {
			return loss.shard == write.Shard && loss.SkipsUndo() && !loss.hasExecutedUndo
		})
		isKept = isKept && !report.Consistent // The report must admit that the writes remain.
		if !isKept && IsRemoved(report, write.Shard, write.Response) && versions[string(write.Command.RequestID)] != write.Response.Result.Version {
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

func ContainsVersion(response *command.Response, ranges ...*twinkvv1.VersionRange) bool {
	return isVersionInRanges(response.Result.Version, ranges...)
}

func isVersionInRanges(version base.Version, ranges ...*twinkvv1.VersionRange) bool {
	return slices.ContainsFunc(ranges, func(r *twinkvv1.VersionRange) bool {
		return r.GetFirst() <= uint64(version) && uint64(version) <= r.GetLast()
	})
}

func IsRemoved(report *twinkvv1.PromotionReport, shard base.ShardID, response *command.Response) bool {
	affected := FindAffectedShard(report.Shards, shard)
	return ContainsVersion(response, affected.GetRemovedVersions()) && !ContainsVersion(response, affected.GetRemovedVersionGaps()...)
}

// listExposedVersions returns the versions of the committed entries that the response of o reflects.
func listExposedVersions(o *Operation) (versions []base.Version) {
	for _, item := range o.Response.Page.Items {
		versions = append(versions, item.Version)
	}
	if o.IsWrite() && o.Response.Result.Version != 0 {
		versions = append(versions, o.Response.Result.Version)
	}
	return versions
}

// checkConsistency verifies I2 and I15, and I12 for a report that claims it. It relies on the retained versions, which
// FindLostWrites compares with the shards.
func (c *Cluster) checkConsistency(report *twinkvv1.PromotionReport) {
	c.checkFloor(report)
	var firstMissing *Operation
	for _, o := range c.Operations {
		affected := FindAffectedShard(report.Shards, o.Shard)
		if o.Response == nil || uint32(o.Response.Generation)+1 != report.Generation || affected == nil {
			continue
		}
		for _, version := range listExposedVersions(o) {
			if !isVersionInRanges(version, affected.RetainedVersions...) {
				c.checkMissingVersion(report, affected, o, version)
				if firstMissing == nil || o.EndedAt < firstMissing.EndedAt {
					firstMissing = o
				}
			}
		}
	}
	if !report.Consistent || firstMissing == nil {
		return
	}
	c.Counts["consistent promotion with missing writes"]++
	for _, attempt := range c.appendedAttempts {
		if uint32(attempt.generation)+1 == report.Generation && attempt.appendedAt > firstMissing.EndedAt && c.isRetained(report, attempt) {
			c.Failf("I12: the promotion retained entry=%v of %s, but lacks what the earlier %s exposed\nreport: %v",
				attempt.Entry, attempt.Operation, firstMissing, report)
		}
	}
}

// checkMissingVersion verifies that the promotion may lack version, which the response of o has exposed.
func (c *Cluster) checkMissingVersion(report *twinkvv1.PromotionReport, affected *twinkvv1.AffectedShard, o *Operation, version base.Version) {
	isRemoved := isVersionInRanges(version, affected.RemovedVersions)
	if isRemoved {
		c.Counts["exposed write removed by a consistent promotion"]++
	}
	if isRemoved && o.Response.StateID.GetMode() == base.ModeSync {
		c.Failf("I2: a consistent promotion removed version=%d of %s\nreport: %v", version, o, report)
	}
	hasLostDisk := len(affected.MissingMembers)+len(report.RolledBackNodes)+len(report.RestartedNodes) > 0
	if o.Response.BothSites && (isRemoved || !hasLostDisk && !affected.Unavailable) {
		c.Failf("I15: the promotion took back version=%d, which both sites held for %s\nreport: %v", version, o, report)
	}
}

// isRetained reports whether the entry of attempt is known to be in the promoted log, whether or not it was acknowledged.
func (c *Cluster) isRetained(report *twinkvv1.PromotionReport, attempt *Attempt) bool {
	shard, entry := attempt.Operation.Shard, attempt.Entry
	affected := FindAffectedShard(report.Shards, shard)
	if affected != nil && !isVersionInRanges(base.ComputeVersion(entry.Term, entry.Index), affected.RetainedVersions...) {
		return false
	}
	for scope, record := range c.Commits { // Order-independent: any match gives the same result.
		if scope.shard == shard && record.terms[entry.Index] == entry.Term {
			return true
		}
	}
	return false
}

// CheckConsistentPromotion is checkConsistency and CheckPromotion. It returns the lost writes that were not removed.
func (c *Cluster) CheckConsistentPromotion(report *twinkvv1.PromotionReport) []LostWrite {
	c.checkConsistency(report)
	return slices.DeleteFunc(c.CheckPromotion(report), func(write LostWrite) bool {
		return IsRemoved(report, write.Operation.Shard, write.Acknowledgment)
	})
}

// ResumeWrites ends the hold of a promotion.
func (c *Cluster) ResumeWrites() {
	request := &twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{WritesHeld: new(false)}}
	c.PollUntil("writes to resume", time.Minute, func() bool { return c.TryAdmin(request) == nil })
}

// StartUnevenReplication lets the secondary site complete some snapshots in async, and then cuts two of its nodes off
// from the primary site, so that only some shards go on.
func (c *Cluster) StartUnevenReplication(secondary base.SiteID) (heal func()) {
	c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	c.RunFor(4 * time.Second)
	return c.Network.Block(c.GetSite(secondary.GetOther()), c.GetSiteNodes(secondary)[:2])
}
