package checker

import "github.com/puvela/twinkv/test/independent/record"

// snapshotState is what the reads of one snapshot returned.
type snapshotState struct {
	*record.Snapshot
	// versions has zero for a key that was absent.
	versions map[*key]uint64
	// lastSent is the latest start of a write that the snapshot has.
	lastSent int64
}

// checkSnapshots checks that each snapshot is one state, and closed under real-time order.
func (c *checker) checkSnapshots() {
	for _, snapshot := range c.Snapshots {
		state := &snapshotState{Snapshot: snapshot, versions: map[*key]uint64{}}
		for _, read := range snapshot.Reads {
			c.checkSecondaryAvailability(snapshot, read)
			if read.Code == "" {
				c.addSnapshotRead(state, read)
			}
		}
		if len(state.versions) > 0 {
			c.result.Figures["snapshots/"+snapshot.Source]++
		}
		for key, version := range state.versions {
			if missing := state.findMissingEffect(key, version); c.fails(PromiseSnapshots, missing == nil) {
				c.addExample(PromiseSnapshots, "the %s snapshot=%s of %s has key=%q at version=%d, but needs version=%d",
					snapshot.Source, snapshot.Token, formatInterval(snapshot.Interval), key.name, version, missing.version)
			}
		}
	}
}

func (c *checker) addSnapshotRead(state *snapshotState, read *record.Read) {
	if read.IsTagged {
		c.checkAtomicity(read)
	}
	versions := map[string]uint64{}
	for _, item := range read.Items {
		versions[item.Key] = item.Version
		if item.Counter != nil || !c.isWrittenValue(item) {
			continue
		}
		source := c.writesByID[item.WriteID]
		effect := c.addEffect(source, item.Version)
		state.lastSent = max(state.lastSent, source.start)
		isDropped := effect.droppedBy != nil && effect.droppedBy.restoration == nil && read.Start > effect.droppedBy.End
		if c.fails(PromiseSnapshots, source.start <= state.End && !isDropped) {
			c.addExample(PromiseSnapshots, "snapshot=%s of %s has the later or dropped write=%d", state.Token, formatInterval(state.Interval), source.ID)
		}
		if state.Source == record.SourceSecondary && c.fails(PromiseSecondarySnapshot, !effect.isSingleSite(source.Shard, state.End)) {
			c.addExample(PromiseSecondarySnapshot, "secondary_snapshot=%s has write=%d, which that site lacked", state.Token, source.ID)
		}
	}
	for _, name := range c.listCoveredKeys(read) {
		previous, isRepeated := state.versions[c.keys[name]]
		if isRepeated && c.fails(PromiseSnapshots, previous == versions[name]) {
			c.addExample(PromiseSnapshots, "snapshot=%s had key=%q at version=%d, and at %s at version=%d",
				state.Token, name, previous, formatInterval(read.Interval), versions[name])
		}
		state.versions[c.keys[name]] = versions[name]
	}
}

// findMissingEffect returns an effect that the snapshot needs, but lacks if k has version in it, or nil.
func (s *snapshotState) findMissingEffect(k *key, version uint64) (missing *effect) {
	if version == 0 && len(k.unseenDeleteStarts) > 0 && k.unseenDeleteStarts[0] <= s.End {
		return nil
	}
	for _, effect := range k.effects[k.findEffectIndex(version+1):] {
		switch {
		case effect.write == nil:
		case effect.write.start > s.End && effect.droppedBy == nil:
			return missing // All higher versions were assigned after the snapshot.
		case version == 0 && k.isDelete(effect) && effect.write.start <= s.End:
			missing = nil
		case s.needsEffect(effect):
			missing = effect
		}
	}
	return missing
}

func (s *snapshotState) needsEffect(e *effect) bool {
	if e.droppedBy != nil && e.droppedBy.mayHideDropped(record.Interval{Start: s.lastSent, End: s.End}) {
		return false
	}
	return e.getExposureTime() < s.lastSent || s.Source == record.SourceCreated && e.end < s.Start
}

// checkSecondaryAvailability checks that an intact secondary site serves the snapshot that the status names.
func (c *checker) checkSecondaryAvailability(snapshot *record.Snapshot, read *record.Read) {
	if snapshot.Source != record.SourceSecondary {
		return
	}
	span := record.Interval{Start: snapshot.Start, End: read.End}
	event := c.findEvent(record.EventSecondaryIntact, func(event *record.Event) bool { return event.Contains(span) })
	// With a third voter, the site has no voter that could answer a read which requires both sites.
	if event != nil && !read.RequireBothSites && c.fails(PromiseSecondarySnapshot, read.Code == "" || read.Code == record.CodeOverloaded) {
		c.addExample(PromiseSecondarySnapshot, "the read of %q in secondary_snapshot=%s at %s failed with code=%s",
			read.Key, snapshot.Token, formatInterval(read.Interval), read.Code)
	}
}
