package engine

import (
	"cmp"
	"math"
	"slices"
)

const (
	// Extents are cleaned for their space while garbage is more than maxGarbageShare of all extents, and then those of
	// which it is more than that share.
	maxGarbageShare         = 0.2
	maxLowSpaceGarbageShare = 0.02
	// maxDrainingGarbageShare applies during Conditions.IsDrainingBacklog, when the node is busiest.
	maxDrainingGarbageShare = 1.0 / 3
	// minYoungLogGarbageShare replaces that for a log segment within Conditions.LogRetention. Its keys and entry headers
	// count as garbage from the start, and more of its values are about to die.
	minYoungLogGarbageShare = 0.5
	// Extents with any garbage are cleaned as often as that takes cleanupCopyRate bytes per second. This bounds the time
	// for which a deleted value stays in a file.
	cleanupCopyRate = 512 << 10
	// A value file is small below 1/smallFileDivisor of the full size. Adjacent ones are combined once there are
	// maxSmallFileCount.
	smallFileDivisor  = 8
	maxSmallFileCount = 64
	// maxGroupCount is the number of value files that share one scan of the index.
	maxGroupCount = 16
	// maxDebtFileCount is the backlog, in full value files, from which cleaning runs without pauses.
	maxDebtFileCount = 8
)

// cleanPlan is one job of the cleaner.
type cleanPlan struct {
	// groups have only a start and an end. Each covers adjacent extents, and becomes one file.
	groups extentList
	// hasLogSegments is true for all groups or for none.
	hasLogSegments bool
	// dueSize is the size of all extents that are due, including those that a later job will take.
	dueSize int64
	debt    Debt
}

// extentTotals are sums over the extents that can be cleaned.
type extentTotals struct {
	size, garbageSize int64
	// fragmentedLiveSize is the live size of the value files that have any garbage.
	fragmentedLiveSize int64
	// logGroupCount is the number of groups with log segments that share one scan, which can cover the whole index.
	logGroupCount int
	// expiredLogSize is the size of the log segments that are older than their retention.
	expiredLogSize int64
	// hasOverdueLog is set if one of those is twice as old.
	hasOverdueLog                   bool
	logSegmentCount, smallFileCount int
}

// canClean reports whether no later flush and no skipped record can refer to e, and no earlier cleaning has just failed to read it.
func (p *planner) canClean(e *extent) bool {
	return !e.isInLog && !p.exclusion.keptExtents[e.start] &&
		(!e.file.isDamaged.Load() || timestamp(e.file.failedCopyAt.Load()).getAge(p.conditions.getTimestamp()) >= p.options.CleanupDelay)
}

// isSmallPair reports whether the extent at index and its successor are small value files that can be combined.
func (p *planner) isSmallPair(index int) bool {
	extents := p.version.extents
	isSmall := func(e *extent) bool {
		return !e.isLogSegment() && e.info.size < p.options.getValueFileSize()/smallFileDivisor && p.canClean(e)
	}
	return index >= 0 && index+1 < len(extents) && isSmall(&extents[index]) && isSmall(&extents[index+1]) &&
		extents[index].start.getSpace() == extents[index+1].start.getSpace() && extents[index].start.getSpace() != spaceTemporary
}

func (p *planner) sumExtents() (totals extentTotals) {
	var indexSize int64
	for _, t := range p.version.trees {
		indexSize += t.runs.sumTables().size
	}
	totals.logGroupCount = int(min(1+indexSize/p.options.getValueFileSize(), maxGroupCount))
	for index := range p.version.extents {
		e := &p.version.extents[index]
		if !p.canClean(e) {
			continue
		}
		totals.size += e.info.size
		totals.garbageSize += e.estimateGarbageSize()
		if p.isSmallPair(index) {
			totals.smallFileCount++
		}
		if e.isLogSegment() {
			totals.logSegmentCount++
			if age := p.getLogAge(e); age >= 1 {
				totals.expiredLogSize += e.info.size
				totals.hasOverdueLog = totals.hasOverdueLog || age >= 2
			}
		} else if e.garbageSince != 0 {
			totals.fragmentedLiveSize += e.estimateLiveSize()
		}
	}
	return totals
}

// getLogAge returns the age of a log segment as a multiple of its retention.
func (p *planner) getLogAge(e *extent) float64 {
	return float64(e.garbageSince.getAge(p.conditions.getTimestamp())) / float64(max(p.conditions.LogRetention, p.options.CleanupDelay))
}

// isExtentDue also reports whether the reason is one that grows with the rate of writes.
func (p *planner) isExtentDue(index int, totals *extentTotals) (isDue, isUrgent bool) {
	e := &p.version.extents[index]
	if !p.canClean(e) {
		return false, false
	}
	maxShare, minGarbageSize := maxGarbageShare, p.options.getValueFileSize()
	if p.conditions.IsSpaceLow {
		maxShare, minGarbageSize = maxLowSpaceGarbageShare, 1
	} else if p.conditions.IsDrainingBacklog {
		maxShare = maxDrainingGarbageShare
	}
	lacksSpace := totals.garbageSize >= max(minGarbageSize, int64(maxShare*float64(totals.size)))
	if e.isLogSegment() {
		if !p.conditions.IsSpaceLow {
			maxShare = minYoungLogGarbageShare
		}
		isUrgent = totals.logSegmentCount > p.options.MaxLogSegmentCount ||
			p.getLogAge(e) >= 1 && (totals.expiredLogSize >= int64(totals.logGroupCount)*p.options.getValueFileSize() || totals.hasOverdueLog)
	} else {
		isDue = p.isCleanupDue(e.garbageSince, totals.fragmentedLiveSize, cleanupCopyRate) ||
			totals.smallFileCount >= maxSmallFileCount && (p.isSmallPair(index-1) || p.isSmallPair(index))
	}
	isUrgent = isUrgent || lacksSpace && float64(e.estimateGarbageSize()) > maxShare*float64(e.info.size)
	return isDue || isUrgent || e.file.isDamaged.Load(), isUrgent
}

// extentGroup is a candidate for cleanPlan.groups.
type extentGroup struct {
	start, end              address
	size, liveSize, logSize int64
	lastIndex               int
	isDamaged               bool
}

// planCleaning sets p.exclusion, which the cleaning must respect.
func (p *planner) planCleaning() (plan cleanPlan) {
	p.exclusion = p.computeCleanExclusion()
	totals, fileSize := p.sumExtents(), p.options.getValueFileSize()
	var groups []extentGroup
	var urgentSize int64
	for index := range p.version.extents {
		isDue, isUrgent := p.isExtentDue(index, &totals)
		if size := p.version.extents[index].info.size; isUrgent {
			urgentSize += size
		}
		if isDue {
			plan.dueSize += p.version.extents[index].info.size
			groups = p.addToGroups(groups, index)
		}
	}
	groups = slices.DeleteFunc(groups, func(g extentGroup) bool { return g.liveSize > p.getMaxOutputSize() })
	if len(groups) == 0 {
		return plan
	}
	plan.groups, plan.hasLogSegments = p.selectGroups(groups, totals.logGroupCount)
	plan.debt = minDebt + Debt(urgentSize)/Debt(maxDebtFileCount*fileSize+totals.size/8)
	if p.conditions.IsSpaceLow || totals.logSegmentCount/2 >= p.options.MaxLogSegmentCount {
		plan.debt = MaxDebt
	}
	return plan
}

func (p *planner) getMaxOutputSize() int64 {
	return cmp.Or(p.conditions.MaxCleanOutputSize, math.MaxInt64)
}

// addToGroups leaves a damaged file in a group of its own, so that a failure to read it delays no other.
func (p *planner) addToGroups(groups []extentGroup, index int) []extentGroup {
	e, fileSize := &p.version.extents[index], p.options.getValueFileSize()
	if p.conditions.IsSpaceLow {
		fileSize = min(fileSize/4, p.getMaxOutputSize()) // The output needs its space before the inputs are removed.
	}
	added := extentGroup{start: e.start, end: e.end, size: e.info.size, liveSize: e.estimateLiveSize(), lastIndex: index, isDamaged: e.file.isDamaged.Load()}
	if e.isLogSegment() {
		added.logSize = e.info.size
	}
	if len(groups) > 0 {
		last := &groups[len(groups)-1]
		isAdjacent := last.lastIndex == index-1 && last.start.getSpace() == e.start.getSpace()
		if isAdjacent && !last.isDamaged && !added.isDamaged && last.liveSize+added.liveSize <= fileSize && last.logSize < fileSize {
			*last = extentGroup{last.start, e.end, last.size + added.size, last.liveSize + added.liveSize, last.logSize + added.logSize, index, false}
			return groups
		}
	}
	return append(groups, added)
}

// selectGroups takes a damaged file first, and otherwise the groups that free the most space for their copying.
func (p *planner) selectGroups(groups []extentGroup, logGroupCount int) (selected extentList, hasLogSegments bool) {
	computeCost := func(g extentGroup) float64 {
		if g.isDamaged {
			return -1
		}
		return float64(g.liveSize) / float64(g.size)
	}
	slices.SortStableFunc(groups, func(a, b extentGroup) int { return cmp.Compare(computeCost(a), computeCost(b)) })
	maxCount, hasLogSegments := maxGroupCount, groups[0].logSize > 0
	if groups[0].isDamaged || p.conditions.IsSpaceLow {
		maxCount = 1
	} else if hasLogSegments {
		maxCount = logGroupCount
	}
	for _, g := range groups {
		if g.logSize > 0 == hasLogSegments && len(selected) < maxCount {
			selected = append(selected, extent{start: g.start, end: g.end})
		}
	}
	slices.SortFunc(selected, func(a, b extent) int { return cmp.Compare(a.start, b.start) })
	return selected, hasLogSegments
}
