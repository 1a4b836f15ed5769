package checker

import (
	"slices"
	"strings"

	"github.com/puvela/twinkv/test/independent/record"
)

// collectReads enters what each get and scan returned, and what it omitted, into the keys.
func (c *checker) collectReads() {
	for _, read := range c.Reads {
		if read.Code != "" {
			continue
		}
		effects := c.resolveItems(read)
		for _, item := range read.Items {
			if effect, isValid := effects[item.Key]; isValid {
				key := c.keys[item.Key]
				key.observations = append(key.observations, observation{Interval: read.Interval, version: item.Version, effect: effect})
			}
		}
		for _, name := range c.listCoveredKeys(read) {
			key := c.keys[name]
			if _, isReturned := effects[name]; !isReturned && key.firstWriteStart <= read.End {
				key.observations = append(key.observations, observation{Interval: read.Interval, requireBothSites: read.RequireBothSites})
			}
		}
	}
	// A snapshot is no observation of the current state, but it can be the only evidence of an effect.
	for _, snapshot := range c.Snapshots {
		for _, read := range snapshot.Reads {
			c.resolveItems(read)
		}
	}
}

// resolveItems checks the keys and the values of read, and returns the effect of each valid item by key.
// That of a counter is nil, because its value names no write.
func (c *checker) resolveItems(read *record.Read) map[string]*effect {
	effects := make(map[string]*effect, len(read.Items))
	for index, item := range read.Items {
		isValid := item.Key == read.Key
		if read.PageCount > 0 {
			_, isRepeated := effects[item.Key]
			isInOrder := read.IsUnordered || index == 0 || read.Items[index-1].Key < item.Key
			isValid = strings.HasPrefix(item.Key, read.Key) && item.Key >= read.StartKey && !isRepeated && isInOrder
		}
		if c.fails(PromiseScans, isValid) {
			c.addExample(PromiseScans, "the read of %.80q at %s has key=%.80q at index=%d", read.Key, formatInterval(read.Interval), item.Key, index)
		}
		if c.fails(PromiseValues, c.isWrittenValue(item)) {
			c.addExample(PromiseValues, "the read at %s returned key=%.80q, version=%d with a value that no write has put there",
				formatInterval(read.Interval), item.Key, item.Version)
		} else if key := c.keys[item.Key]; item.Counter != nil {
			effects[item.Key], key.counterItems = nil, append(key.counterItems, item)
		} else {
			effect := c.addEffect(c.writesByID[item.WriteID], item.Version)
			effects[item.Key], effect.firstReadEnd = effect, min(effect.firstReadEnd, read.End)
			c.checkBothSitesRead(read, effect)
		}
	}
	return effects
}

func (c *checker) isWrittenValue(item record.Item) bool {
	key, source := c.keys[item.Key], c.writesByID[item.WriteID]
	switch {
	case key == nil || item.Version == 0:
		return false
	case key.isCounter || item.Counter != nil:
		return key.isCounter && item.Counter != nil
	case source == nil:
		return false
	}
	mutation := source.findMutation(item.Key)
	return mutation != nil && !mutation.Delete
}

// checkBothSitesRead checks that both sites held the returned effect, if read required that.
func (c *checker) checkBothSitesRead(read *record.Read, returned *effect) {
	if !read.RequireBothSites {
		return
	}
	sinceSent := record.Interval{Start: returned.write.Attempts[0].Start, End: read.End}
	separation := c.findEvent(record.EventSitesSeparated, func(event *record.Event) bool { return event.Contains(sinceSent) })
	if c.fails(PromiseBothSitesReads, separation == nil && !returned.isSingleSite(returned.write.Shard, read.End)) {
		c.addExample(PromiseBothSitesReads, "the read of %.80q at %s returned write=%d, version=%d, which was in one site",
			read.Key, formatInterval(read.Interval), returned.write.ID, returned.version)
	}
}

// listCoveredKeys returns the known keys that read returns if they are present.
func (c *checker) listCoveredKeys(read *record.Read) []string {
	start, found := slices.BinarySearch(c.sortedKeys, max(read.Key, read.StartKey))
	end := start
	if read.PageCount == 0 && found {
		end++
	}
	for read.PageCount > 0 && end < len(c.sortedKeys) && strings.HasPrefix(c.sortedKeys[end], read.Key) {
		end++
	}
	return c.sortedKeys[start:end]
}

// checkPages checks the tagged scans that have one page.
func (c *checker) checkPages() {
	for _, read := range c.Reads {
		if read.Code == "" && read.IsTagged && read.PageCount == 1 {
			c.checkAtomicity(read)
		}
	}
}

// checkAtomicity checks that read, a scan of one shard, shows all or none of each transaction.
func (c *checker) checkAtomicity(read *record.Read) {
	versions, highestVersion := map[string]uint64{}, uint64(0)
	for _, item := range read.Items {
		versions[item.Key], highestVersion = item.Version, max(highestVersion, item.Version)
	}
	for _, name := range c.listCoveredKeys(read) {
		key := c.keys[name]
		// A key that is absent may also have been deleted after the highest version.
		holds := key.canHaveVersionAt(versions[name], highestVersion+1, read.End) || versions[name] == 0 && key.isDeletedNextAfter(highestVersion, read.End)
		if c.fails(PromiseAtomicity, holds) {
			c.addExample(PromiseAtomicity, "the scan at %s returned %+v, which is not the state of key=%q at version=%d", formatInterval(read.Interval), read.Items, name, highestVersion)
		}
	}
}

// checkConditions checks that the conditions of every applied write held just before it.
func (c *checker) checkConditions() {
	for _, write := range c.writesByID {
		for _, effect := range write.effects {
			for _, condition := range write.Conditions {
				if c.fails(PromiseConditions, c.keys[condition.Key].canHaveVersionAt(condition.Version, effect.version, effect.end)) {
					c.addExample(PromiseConditions, "write=%d was applied with version=%d, when key=%q did not have version=%d", write.ID, effect.version, condition.Key, condition.Version)
				}
			}
		}
	}
}
