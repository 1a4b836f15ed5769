package losses

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses/lossespb"
)

// exportedWrites describes the export of the old disks, or that of the removed writes. Every count and time of a promotion covers both.
type exportedWrites struct {
	// writeCount is that of the file, which can have retained writes, and writes of the other export.
	writeCount uint64
	// result is nil until an apply has processed the file.
	result *twinkvv1.AppliedExport
	// firstTime precedes the writes, and lastTime is the start of their last second. Each is nil if it is unknown.
	firstTime, lastTime *timestamppb.Timestamp
}

func listExportedWrites(entry *lossespb.Entry) (list []exportedWrites) {
	removed := entry.Removed
	if export := findBestExport(entry); export != nil {
		description := export.Description
		firstTime := cmp.Or(description.FirstDroppedAt, removed.GetFirstRemovedAt()) // The promotion has retained all writes before its snapshot.
		list = append(list, exportedWrites{description.WriteCount, export.Result, firstTime, description.LastDroppedAt})
	}
	if removed != nil {
		writeCount := cmp.Or(removed.Result.GetWriteCount(), removed.ExportedSize.GetKeyCount(), removed.WriteCount)
		list = append(list, exportedWrites{writeCount, removed.Result, removed.FirstRemovedAt, removed.LastRemovedAt})
	}
	return list
}

// countDroppedWrites returns the size of the file until an apply has reported the outcomes.
func (w exportedWrites) countDroppedWrites() uint64 {
	if w.result == nil || w.result.DroppedWriteCount == nil {
		return w.writeCount
	}
	return *w.result.DroppedWriteCount
}

// describeWrites sets the counts and the times of described. Only the size of the exports is known before that of the old disks.
func describeWrites(entry *lossespb.Entry, described *twinkvv1.MissingWrites) {
	exports := listExportedWrites(entry)
	described.RemovalSize = entry.Removed.GetExportedSize()
	areCountsKnown := !entry.Removed.GetIsWriteCountPartial() || described.RemovalSize != nil || entry.Removed.Result != nil
	if areCountsKnown {
		for _, export := range exports {
			described.ExportedWriteCount = new(described.GetExportedWriteCount() + export.writeCount)
		}
	}
	if entry.Cause != lossespb.Cause_CAUSE_PROMOTION || entry.Revision == 0 || entry.MayHaveDroppedWrites && findBestExport(entry) == nil {
		return
	}
	if areCountsKnown {
		described.Writes = countWrites(entry, exports)
	}
	described.FirstDroppedAt, described.LastDroppedAt = computePeriod(exports)
}

func countWrites(entry *lossespb.Entry, exports []exportedWrites) *twinkvv1.WriteCounts {
	progress := computeProgress(entry)
	counts := &twinkvv1.WriteCounts{Provisional: progress.LacksExport() || progress == StateExported}
	for _, export := range exports {
		droppedCount := export.countDroppedWrites()
		if counts.Dropped += droppedCount; export.result != nil {
			counts.Restored += droppedCount - min(droppedCount, export.result.UnlistedWriteCount)
		}
	}
	// The work list can also have conflicts of an export that this one has replaced.
	counts.Restored -= min(counts.Restored, entry.WorkList.GetOpenWriteCount()+entry.WorkList.GetDiscardedWriteCount())
	missingCount := counts.Dropped - counts.Restored
	if counts.Discarded = min(missingCount, entry.WorkList.GetDiscardedWriteCount()); entry.Acceptance != nil {
		counts.Discarded = missingCount
	}
	counts.Open = missingCount - counts.Discarded
	return counts
}

// computePeriod returns twinkvv1.MissingWrites.FirstDroppedAt and LastDroppedAt.
func computePeriod(exports []exportedWrites) (first, last *timestamppb.Timestamp) {
	isFirstKnown, isLastKnown := true, true
	for _, export := range exports {
		if export.countDroppedWrites() == 0 {
			continue
		}
		isFirstKnown, isLastKnown = isFirstKnown && export.firstTime != nil, isLastKnown && export.lastTime != nil
		if first == nil || export.firstTime.AsTime().Before(first.AsTime()) {
			first = export.firstTime
		}
		last = &timestamppb.Timestamp{Seconds: max(last.GetSeconds(), export.lastTime.GetSeconds()), Nanos: int32(time.Second - time.Millisecond)}
	}
	if !isFirstKnown {
		first = nil
	}
	if !isLastKnown {
		last = nil
	}
	return first, last
}
