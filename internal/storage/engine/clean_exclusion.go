package engine

// cleanExclusion is what the cleaner must leave alone while blocks of keys are unreadable. The records of such a block are
// unknown, and so is which records of older runs they hide. The device may read the block again, so all their bodies stay.
type cleanExclusion struct {
	// skippedKeys are the keys of each run that the cleaner does not scan.
	skippedKeys map[*run]RangeSet
	// keptExtents has the start of each extent that a skipped record may refer to.
	keptExtents map[address]bool
}

func (p *planner) computeCleanExclusion() cleanExclusion {
	exclusion := cleanExclusion{map[*run]RangeSet{}, map[address]bool{}}
	for _, t := range p.version.trees {
		_, intactCount := t.runs.listDamagedRanges()
		var skipped RangeSet
		for index := intactCount; index < len(t.runs); index++ {
			damaged, _ := t.runs[:index+1].listDamagedRanges()
			skipped = skipped.AddRanges(damaged...)
			exclusion.addRun(t.runs[index], skipped, p.version.extents)
		}
	}
	return exclusion
}

func (e cleanExclusion) addRun(r *run, skipped RangeSet, extents extentList) {
	e.skippedKeys[r] = skipped
	for _, t := range r.tables {
		if len(t.references) == 0 || len(skipped.selectOverlapping(KeyRange{t.index.GetBoundary(0), t.index.GetEnd()})) == 0 {
			continue
		}
		for _, total := range t.references {
			if index := extents.findExtent(total.start); index >= 0 {
				e.keptExtents[extents[index].start] = true
			}
		}
	}
}
