package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/puvela/twinkv/test/independent/record"
)

// key is the history of one key.
type key struct {
	name            string
	shard           uint32
	firstWriteStart int64
	// effects are sorted by version once checkKey has run.
	effects      []*effect
	observations []observation
	// isCounter is set if a write adds to the key. counterItems are then the results of its reads.
	isCounter    bool
	counterItems []record.Item
	// unseenPutStarts and unseenDeleteStarts belong to writes that may have been applied with an unknown version.
	unseenPutStarts, unseenDeleteStarts []int64
	// usedDeleteCount unseen deletes have explained an absence, the last one an absence that ended at lastDeleteUse.
	usedDeleteCount int
	lastDeleteUse   int64
}

// observation says that the key had version at some instant of the Interval. Zero means absent.
type observation struct {
	record.Interval
	version uint64
	// effect is nil until checkKey has found it, unless the response named it.
	effect *effect
	// isWrite is set if the effect itself happened in the Interval.
	isWrite bool
	// requireBothSites is set if the observed state must survive a promotion.
	requireBothSites bool
}

func (c *checker) addKey(name string, shard uint32) *key {
	if c.keys[name] == nil {
		c.keys[name] = &key{name: name, shard: shard, firstWriteStart: math.MaxInt64}
	}
	return c.keys[name]
}

func (k *key) isDelete(e *effect) bool { return e.write != nil && e.write.findMutation(k.name).Delete }

// findEffectIndex returns the index of the first effect with at least version.
func (k *key) findEffectIndex(version uint64) int {
	return sort.Search(len(k.effects), func(index int) bool { return k.effects[index].version >= version })
}

// canHaveVersionAt reports whether the key can have had version (zero for absent) just before position, a
// version of its shard that was assigned by deadline.
func (k *key) canHaveVersionAt(version, position uint64, deadline int64) bool {
	for _, previous := range slices.Backward(k.effects[:k.findEffectIndex(position)]) {
		switch {
		case !previous.isInHistoryOf(position):
		case k.isDelete(previous):
			return version == 0
		case version == 0:
			return len(k.unseenDeleteStarts) > 0 && k.unseenDeleteStarts[0] <= deadline
		default:
			return version == previous.version
		}
	}
	return version == 0
}

// isDeletedNextAfter reports whether a delete above version had started by deadline.
func (k *key) isDeletedNextAfter(version uint64, deadline int64) bool {
	for _, next := range k.effects[k.findEffectIndex(version+1):] {
		if k.isDelete(next) {
			return next.write.start <= deadline || next.droppedBy != nil
		}
	}
	return false
}

// checkKey checks that the order of versions agrees with real time: what starts after an observation has
// ended does not see an earlier version, unless a promotion in between has dropped the later one.
func (c *checker) checkKey(k *key) {
	slices.Sort(k.unseenDeleteStarts)
	slices.Sort(k.unseenPutStarts)
	slices.SortFunc(k.effects, compareEffects)
	c.resolveVersions(k)
	for index, effect := range k.effects {
		if index > 0 && c.fails(PromiseVersions, k.effects[index-1].version != effect.version) {
			c.addExample(PromiseVersions, "key=%.80q has version=%d from write=%d and from write=%d", k.name, effect.version, k.effects[index-1].write.ID, effect.write.ID)
		}
		if effect.write != nil {
			k.observations = append(k.observations, observation{
				Interval: record.Interval{Start: effect.write.start, End: effect.end}, version: effect.version, effect: effect, isWrite: true,
			})
		}
	}
	slices.SortFunc(k.observations, func(a, b observation) int { return cmp.Compare(a.End, b.End) })
	// The nil promotion holds the observations that no promotion invalidates.
	bounds := map[*promotion][]*observation{}
	for index := range k.observations {
		current := &k.observations[index]
		bound := findLowerBound(bounds, current)
		if current.version == 0 && !k.resolveAbsence(current, bound.version) {
			promise := PromiseLinearizable
			if current.requireBothSites {
				promise = PromiseBothSitesReads
			}
			c.fails(promise, false)
			c.addExample(promise, "key=%.80q, shard=%d was absent at %s, after version=%d at %s",
				k.name, k.shard, formatInterval(current.Interval), bound.version, formatInterval(bound.Interval))
			continue
		}
		if c.fails(PromiseLinearizable, current.version > bound.version || current.version == bound.version && !current.isWrite) {
			c.addExample(PromiseLinearizable, "key=%.80q, shard=%d had version=%d at %s (is_write=%t), after version=%d at %s",
				k.name, k.shard, current.version, formatInterval(current.Interval), current.isWrite, bound.version, formatInterval(bound.Interval))
		}
		var invalidatedBy *promotion
		if current.effect != nil && current.effect.droppedBy != nil {
			invalidatedBy = current.effect.droppedBy
			if c.fails(PromiseReport, !invalidatedBy.mustHideDropped(current.Interval)) {
				c.addExample(PromiseReport, "key=%.80q, shard=%d had version=%d at %s, which the report calls dropped", k.name, k.shard, current.version, formatInterval(current.Interval))
			}
		}
		if list := bounds[invalidatedBy]; len(list) == 0 || current.version > list[len(list)-1].version {
			bounds[invalidatedBy] = append(list, current)
		}
	}
}

// findLowerBound returns the observation with the highest version that ended before current started and
// still binds it. Each list of bounds ascends in both end time and version.
func findLowerBound(bounds map[*promotion][]*observation, current *observation) *observation {
	highest := &observation{}
	for promotion, list := range bounds {
		if promotion != nil && promotion.mayHideDropped(current.Interval) {
			continue
		}
		if count := sort.Search(len(list), func(index int) bool { return list[index].End >= current.Start }); count > 0 && list[count-1].version > highest.version {
			highest = list[count-1]
		}
	}
	return highest
}

// resolveVersions finds the effect of each failed condition. A version without one needs a put with an unknown outcome.
func (c *checker) resolveVersions(k *key) {
	unseenCount := 0
	for index := range k.observations {
		current := &k.observations[index]
		if current.version == 0 || current.effect != nil {
			continue
		}
		position := k.findEffectIndex(current.version)
		if position == len(k.effects) || k.effects[position].version != current.version {
			created := &effect{version: current.version, end: math.MaxInt64, firstReadEnd: math.MaxInt64}
			c.applyReport(created, k.shard)
			k.effects = slices.Insert(k.effects, position, created)
			unseenCount++
		}
		current.effect = k.effects[position]
		isExplained := !k.isDelete(current.effect)
		if current.effect.write == nil {
			isExplained = unseenCount <= len(k.unseenPutStarts) && k.unseenPutStarts[0] <= current.End
		}
		if c.fails(PromiseConditions, isExplained) {
			c.addExample(PromiseConditions, "a condition on key=%q failed at %s with version=%d, which no put can have", k.name, formatInterval(current.Interval), current.version)
		}
	}
}

// resolveAbsence gives current the lowest position, from lowerBound on, at which the key can have been
// absent, and reports whether there is one.
func (k *key) resolveAbsence(current *observation, lowerBound uint64) bool {
	if lowerBound == 0 {
		return true
	}
	var deletion *effect
	for _, candidate := range k.effects[k.findEffectIndex(lowerBound):] {
		isInvisible := candidate.droppedBy != nil && candidate.droppedBy.mustHideDropped(current.Interval) ||
			current.requireBothSites && candidate.isSingleSite(k.shard, current.End)
		if k.isDelete(candidate) && !isInvisible && (candidate.write.start <= current.End || candidate.droppedBy == nil) {
			deletion = candidate
			break
		}
	}
	isDeleted := deletion != nil && deletion.write.start <= current.End
	// One unseen delete can explain two absences, unless a put started after the first of them had ended.
	previous := k.effects[k.findEffectIndex(lowerBound)]
	isShared := k.usedDeleteCount > 0 && (previous.write == nil || previous.write.start <= k.lastDeleteUse)
	if isShared || k.usedDeleteCount < len(k.unseenDeleteStarts) && k.unseenDeleteStarts[k.usedDeleteCount] <= current.End {
		if !isDeleted && !isShared {
			k.usedDeleteCount, k.lastDeleteUse = k.usedDeleteCount+1, current.End
		}
		// The position is unknown, so the observation must not raise any bound.
		current.version, current.effect = lowerBound, previous
		return true
	}
	if isDeleted {
		current.version, current.effect = deletion.version, deletion
	}
	return isDeleted
}
