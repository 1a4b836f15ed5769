package recovery

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/test/sim"
)

// canRegenerateExport reports whether the shards must still store the writes that the last promotion removed.
func (s *scenario) canRegenerateExport() bool {
	p := s.promotion
	return p != nil && p.report.Removal.ExportPath != "" && slices.Contains(s.unacceptedPromotions, p) && !p.mayBeReleased && len(p.salvagedShards) == 0
}

// regenerateRemovalExport deletes the export of a consistent promotion, and requires the same content from the cluster.
func (s *scenario) regenerateRemovalExport() {
	removal := &s.promotion.report.Removal
	expected := s.listExportedItems(removal.ExportPath)
	if err := os.Remove(removal.ExportPath); err != nil {
		s.Failf("delete the export: %v", err)
	}
	s.RunFor(s.DrawDuration(0, 3*time.Second))
	result := s.runWithFaults("dr", "reconcile", "removed")
	if result.exitCode != 0 {
		s.Failf("I18: the deleted file was the only copy of the removed writes: %s", result)
	}
	s.requireSuccess(result, removal)
	if actual := s.listExportedItems(removal.ExportPath); !slices.Equal(actual, expected) {
		s.Failf("I18: the new export of the removed writes has %v, expected %v", actual, expected)
	}
	s.counts["regenerated export"]++
}

// listExportedItems returns the writes and the request IDs of an export in a fixed order. One line can have both.
func (s *scenario) listExportedItems(path string) (items []string) {
	for _, line := range s.readExportLines([]string{path}) {
		if line.Key != "" {
			items = append(items, fmt.Sprintf("%v: %s=%q@%d", line.unitID, line.Key, line.Value, line.Version))
		}
		if line.RequestID != "" {
			items = append(items, fmt.Sprintf("%v: request %q@%d", line.unitID, line.RequestID, line.Version))
		}
	}
	slices.Sort(items)
	return items
}

// observeApply follows a run of `dr reconcile apply` with the given units. One that has put back every removed write releases them.
func (s *scenario) observeApply(units map[unitID]*unit) {
	p := s.promotion
	isRemovedConflict := func(id unitID) bool {
		return p.hasConflict[id] && containsVersion(id.Transaction, p.report.findShard(id.Shard).RemovedVersions)
	}
	if p.report.Removal.ExportPath == "" || p.mayBeReleased || slices.ContainsFunc(listUnitIDs(units), isRemovedConflict) {
		return
	}
	p.mayBeReleased = true
	if len(p.salvagedShards) == 0 && !p.hasAttemptConflict && !slices.Contains(slices.Collect(maps.Values(p.hasConflict)), true) && s.DrawChance(0.5) {
		generation := s.GetTopology().Generation
		s.waitForRelease(func(stored base.Generation) bool { return stored == generation })
	}
}

// waitForRelease waits until no replica stores the removed writes of a generation that satisfies isReleased.
func (s *scenario) waitForRelease(isReleased func(base.Generation) bool) {
	listStored := func() (stored []string) {
		s.visitReplicas(func(p *sim.Process, shard base.ShardID) {
			state, _ := p.GetNode().GetStore().GetRemovalState(shard)
			for _, set := range state.ListSets() {
				if isReleased(set.Generation) {
					stored = append(stored, fmt.Sprintf("%+v of shard=%d on %s", set, shard, p))
				}
			}
		})
		return stored
	}
	if len(listStored()) > 0 {
		s.counts["release of removed writes"]++
	}
	for deadline := s.GetTime() + time.Minute; len(listStored()) > 0; s.RunFor(100 * time.Millisecond) {
		if s.GetTime() > deadline {
			s.Failf("liveness: the removed writes %v are still stored, with missing_writes=%v", listStored(), s.GetSummary().GetMissingWrites())
		}
	}
}
