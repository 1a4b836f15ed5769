package engine

import (
	"slices"
	"time"
)

const (
	// All runs of a tree are merged once hidden records are this share of it. With separated values it is lower, because
	// their space is freed only after such a merge.
	maxHiddenShare          = 0.5
	maxSeparatedHiddenShare = 0.2
	// maxDrainedHiddenShare applies to a backlog that is being drained, whose other records are about to be hidden too.
	maxDrainedHiddenShare = 0.9
	// Even without much garbage, a tree is merged as often as that takes cleanupMergeRate bytes per second. This bounds
	// the time for which a deleted key stays in a file.
	cleanupMergeRate = 256 << 10
	// expiryRateFactor applies to a Kind with an expiry test, whose garbage is unknown until a merge finds it.
	expiryRateFactor = 4
	// Such a Kind is merged at least minExpiryMergeCount times in Conditions.ExpiryAge. The rate alone would never make it
	// due while it grows faster than that rate.
	minExpiryMergeCount = 5
	// lowSpaceRateFactor speeds up the removal of all garbage while disk space is low.
	lowSpaceRateFactor = 32
)

// mergePlan names consecutive runs of one tree.
type mergePlan struct {
	kindIndex int
	inputIDs  []runID
	totals    runTotals
	// outputID and tier are those of the output.
	outputID runID
	tier     int
	// isFull is set if the inputs were all runs of the tree at plannedAt.
	isFull    bool
	plannedAt timestamp
	debt      Debt
}

// planner decides on background work. It is a function of its fields.
type planner struct {
	options    *Options
	version    *version
	conditions Conditions
	// running are the merges in progress. An element may be nil.
	running   []*mergePlan
	exclusion cleanExclusion
}

// isCleanupDue reports whether garbage from since has waited as long as rewriting size bytes at rate takes.
func (p *planner) isCleanupDue(since timestamp, size, rate int64) bool {
	delay := max(p.options.CleanupDelay, time.Duration(size/rate)*time.Second)
	if p.conditions.IsSpaceLow {
		delay /= lowSpaceRateFactor
	}
	return since != 0 && since.getAge(p.conditions.getTimestamp()) >= delay
}

// isExpiryDue reports whether enough records have expired in a tree whose last full merge began at since.
func (p *planner) isExpiryDue(kind *Kind, since timestamp) bool {
	age := p.conditions.ExpiryAge
	if kind.HasLongExpiry {
		age = max(age, p.conditions.LongExpiryAge)
	}
	delay := max(p.options.CleanupDelay, age/minExpiryMergeCount)
	return age != 0 && since != 0 && since.getAge(p.conditions.getTimestamp()) >= delay
}

// planMerge returns the most urgent merge that work may run, or nil. totalSize covers the inputs of all that are due.
func (p *planner) planMerge(work Work) (best *mergePlan, totalSize int64) {
	for kindIndex := range p.version.trees {
		var plan *mergePlan
		if work == WorkLongMerge {
			plan = p.planFullMerge(kindIndex)
		}
		if plan == nil {
			plan = p.planTierMerge(kindIndex)
		}
		if plan == nil {
			continue
		}
		if totalSize += plan.totals.size; best == nil || plan.debt > best.debt {
			best = plan
		}
	}
	return best, totalSize
}

func (p *planner) isMerging(r *run) bool {
	return slices.ContainsFunc(p.running, func(plan *mergePlan) bool {
		return plan != nil && (plan.outputID == r.id || slices.Contains(plan.inputIDs, r.id))
	})
}

// planTierMerge takes the newest Kind.MergeWidth or more consecutive runs of one tier. It leaves out a run with
// unreadable keys, and all older ones, until a newer run has deleted those keys.
func (p *planner) planTierMerge(kindIndex int) *mergePlan {
	width, runs := p.options.Kinds[kindIndex].MergeWidth, p.version.trees[kindIndex].runs
	_, intactCount := runs.listDamagedRanges()
	for start := 0; start < intactCount; {
		end := start
		for end < intactCount && runs[end].tier <= runs[start].tier && !p.isMerging(runs[end]) {
			end++
		}
		if count := end - start; count >= width {
			plan := p.makeMergePlan(kindIndex, runs[start:end])
			plan.tier, plan.debt = runs[start].tier+1, minDebt+Debt(count-width)/Debt(width/2)
			return plan
		}
		start = max(end, start+1)
	}
	return nil
}

// planFullMerge takes all runs of a tree, which alone removes every tombstone, hidden record and expired record.
func (p *planner) planFullMerge(kindIndex int) *mergePlan {
	kind, t := &p.options.Kinds[kindIndex], &p.version.trees[kindIndex]
	if damaged, _ := t.runs.listDamagedRanges(); len(t.runs) == 0 || len(damaged) > 0 || slices.ContainsFunc(t.runs, p.isMerging) {
		return nil
	}
	totals, maxShare, rate := t.runs.sumTables(), maxHiddenShare, int64(cleanupMergeRate)
	if kind.Separation != SeparateNothing {
		maxShare = maxSeparatedHiddenShare
	}
	isBacklog := kind.Separation == SeparateTemporary
	if isBacklog && p.conditions.IsDrainingBacklog && !p.conditions.IsSpaceLow {
		maxShare = maxDrainedHiddenShare
	}
	if kind.MakeExpiryTest != nil {
		rate *= expiryRateFactor
	}
	excess := float64(totals.hiddenCount)/float64(max(totals.recordCount, 1))/maxShare - 1
	var debt Debt
	switch {
	case excess >= 0 && isBacklog && len(t.runs) > 1 && !p.conditions.IsSpaceLow:
		debt = minDebt
	// The number of runs keeps a small tree, whose keys every flush overwrites, from being merged after each one.
	case excess >= 0 && (len(t.runs) > kind.MergeWidth/2 || p.conditions.IsSpaceLow && len(t.runs) > 1):
		debt = minDebt + Debt(excess)
	case totals.hasDamagedFile || p.isCleanupDue(t.garbageSince, totals.size, rate) || kind.MakeExpiryTest != nil && p.isExpiryDue(kind, t.garbageSince):
		debt = minDebt
	default:
		return nil
	}
	plan := p.makeMergePlan(kindIndex, t.runs)
	plan.tier, plan.debt = max(t.runs[len(t.runs)-1].tier, 1), debt
	return plan
}

func (p *planner) makeMergePlan(kindIndex int, inputs runList) *mergePlan {
	plan := &mergePlan{
		kindIndex: kindIndex, totals: inputs.sumTables(), plannedAt: p.conditions.getTimestamp(),
		isFull: len(inputs) == len(p.version.trees[kindIndex].runs),
	}
	for _, input := range inputs {
		plan.inputIDs = append(plan.inputIDs, input.id)
	}
	return plan
}

// computeRunningDebt returns the debt of a merge in progress. It reaches MaxDebt once a quarter as many new records have
// arrived in the tree as the merge has to read, so that merging keeps up with any rate of writes that it can.
func (p *planner) computeRunningDebt(plan *mergePlan) Debt {
	runs := p.version.trees[plan.kindIndex].runs
	newerCount := slices.IndexFunc(runs, func(r *run) bool { return r.id == plan.outputID || r.id == plan.inputIDs[0] })
	return max(plan.debt, 4*Debt(runs[:max(newerCount, 0)].sumTables().recordCount)/Debt(max(plan.totals.recordCount, 1)))
}
