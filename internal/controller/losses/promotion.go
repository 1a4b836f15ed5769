package losses

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses/lossespb"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// maxExportCount bounds the exports of one entry. The least useful ones are dropped.
const maxExportCount = 32

// Verdict is what the report of a promotion, with its amendments, says about missing writes.
type Verdict struct {
	// Revision is at least 1, and rises with each change after which further writes may be missing.
	Revision             uint32
	MayHaveDroppedWrites bool
	// RemovalPath is the export of a consistent promotion that has removed writes, or "".
	RemovalPath string
	// RemovalChecksum and RemovedWriteCount are the checksum and the key count of its twinkvv1.Removal.
	RemovalChecksum, RemovedWriteCount uint64
	// IsRemovedWriteCountPartial is set if RemovedWriteCount is only a lower bound.
	IsRemovedWriteCountPartial bool
	// FirstRemovedAt and LastRemovedAt are its snapshot time and the time of its last command. Each may be nil.
	FirstRemovedAt, LastRemovedAt *timestamppb.Timestamp
}

// getPromotion returns the entry of the promotion that started generation. If l has none, its verdict is unknown.
func (l Ledger) getPromotion(generation uint32) *lossespb.Entry {
	key := &lossespb.Entry{Generation: generation, Cause: lossespb.Cause_CAUSE_PROMOTION}
	if entry := l.findEntry(key); entry != nil {
		return entry
	}
	return key
}

// AddPromotion records the promotion of the audit event, without a verdict.
func (l Ledger) AddPromotion(event *twinkvv1.AuditEvent) Ledger {
	entry := proto.CloneOf(l.getPromotion(event.Generation))
	entry.Time, entry.StateId, entry.CurrentStores = event.Time, event.StateId, event.CurrentStores
	return l.putEntry(entry).addUnknownPromotions(event.Generation)
}

// addUnknownPromotions gives each generation from 2 through last an entry.
func (l Ledger) addUnknownPromotions(last uint32) Ledger {
	for generation := uint32(2); generation <= last; generation++ {
		l = l.putEntry(l.getPromotion(generation))
	}
	return l
}

// SetVerdict updates the promotion that started generation. It ignores what an earlier call has superseded.
func (l Ledger) SetVerdict(generation uint32, verdict Verdict) Ledger {
	entry := l.getPromotion(generation)
	addsRemoval := verdict.RemovalPath != "" && entry.Removed.GetExportPath() == ""
	if verdict.IsRemovedWriteCountPartial && !addsRemoval && entry.Removed != nil && !entry.Removed.IsWriteCountPartial {
		entry = proto.CloneOf(entry) // An earlier release has recorded the removal.
		entry.Removed.IsWriteCountPartial = true
		l = l.putEntry(entry)
	}
	if verdict.Revision <= entry.Revision && !addsRemoval && (entry.MayHaveDroppedWrites || !verdict.MayHaveDroppedWrites) {
		return l
	}
	entry = proto.CloneOf(entry)
	entry.Revision, entry.Acceptance = max(entry.Revision, verdict.Revision), nil
	entry.MayHaveDroppedWrites = entry.MayHaveDroppedWrites || verdict.MayHaveDroppedWrites
	if addsRemoval {
		entry.Removed = &lossespb.RemovedWrites{
			ExportPath: verdict.RemovalPath, Checksum: verdict.RemovalChecksum, WriteCount: verdict.RemovedWriteCount, Result: entry.Removed.GetResult(),
			FirstRemovedAt: verdict.FirstRemovedAt, LastRemovedAt: verdict.LastRemovedAt,
			IsWriteCountPartial: verdict.IsRemovedWriteCountPartial, ExportedSize: entry.Removed.GetExportedSize(),
		}
	}
	return l.putEntry(entry)
}

// AddReturnedStore records that a store from before the promotion that started generation has returned with fingerprint.
func (l Ledger) AddReturnedStore(generation uint32, fingerprint offline.Fingerprint) Ledger {
	entry := l.getPromotion(generation)
	if fingerprint == 0 || slices.Contains(entry.ReturnedFingerprints, uint64(fingerprint)) {
		return l
	}
	entry = proto.CloneOf(entry)
	isSameStore := func(other uint64) bool { return offline.Fingerprint(other).GetStore() == fingerprint.GetStore() }
	entry.ReturnedFingerprints = append(slices.DeleteFunc(entry.ReturnedFingerprints, isSameStore), uint64(fingerprint))
	return l.putEntry(entry)
}

func (l Ledger) checkPromotion(generation uint32) error {
	if l.findEntry(l.getPromotion(generation)) == nil {
		return fmt.Errorf("generation=%d: no promotion has started it", generation)
	}
	return nil
}

// AddExport records an export. One with new lines withdraws an acceptance, because its writes can be put back after all.
func (l Ledger) AddExport(description *twinkvv1.RecordExportRequest) (Ledger, error) {
	if err := l.checkPromotion(description.Generation); err != nil {
		return l, err
	}
	l = l.SetVerdict(description.Generation, Verdict{Revision: description.Revision, MayHaveDroppedWrites: description.MayHaveDroppedWrites})
	entry := proto.CloneOf(l.getPromotion(description.Generation))
	added, hasNewLines := &lossespb.Export{Description: description}, description.Checksum != 0
	for _, export := range entry.Exports {
		if proto.Equal(export.Description, description) {
			return l, nil
		}
		if export.Description.Checksum == description.Checksum {
			added.Result, hasNewLines = export.Result, false
		}
	}
	if hasNewLines {
		entry.Acceptance = nil
	}
	appendExport(entry, added)
	return l.putEntry(entry), nil
}

// SetRemovalSize records a complete export of the writes that the promotion to generation has removed.
func (l Ledger) SetRemovalSize(generation uint32, size *twinkvv1.RemovalSize) (Ledger, error) {
	if err := l.checkPromotion(generation); err != nil {
		return l, err
	}
	entry := proto.CloneOf(l.getPromotion(generation))
	entry.Removed = cmp.Or(entry.Removed, &lossespb.RemovedWrites{}) // The export can precede the verdict.
	entry.Removed.ExportedSize = size
	return l.putEntry(entry), nil
}

func appendExport(entry *lossespb.Entry, export *lossespb.Export) {
	if len(entry.Exports) == maxExportCount {
		index := slices.Index(entry.Exports, slices.MinFunc(entry.Exports, makeExportOrder(entry)))
		entry.Exports = slices.Delete(entry.Exports, index, index+1)
	}
	entry.Exports = append(entry.Exports, export)
}

// AddApply records a finished apply. It counts for an export whose lines are one of the files, or all of them together.
func (l Ledger) AddApply(run *twinkvv1.RecordApplyRequest, active *lossespb.ActiveState) (Ledger, error) {
	if err := l.checkPromotion(run.Generation); err != nil {
		return l, err
	}
	entry := proto.CloneOf(l.getPromotion(run.Generation))
	entry.LastApply = active
	var totalChecksum uint64
	for _, checksum := range run.Checksums {
		totalChecksum += checksum
	}
	isWholeRun := entry.Removed == nil || run.Removed != nil
	for _, export := range entry.Exports {
		if checksum := export.Description.Checksum; checksum != totalChecksum && !slices.Contains(run.Checksums, checksum) {
			continue
		}
		if export.Result = updateResult(export.Result, cmp.Or(run.Dropped, &twinkvv1.AppliedExport{})); isWholeRun {
			entry.ListedCount = 0 // The run has listed each conflict again that the shards had lost.
		}
	}
	if run.Removed != nil {
		entry.Removed = cmp.Or(entry.Removed, &lossespb.RemovedWrites{}) // The run can precede the verdict.
		entry.Removed.Result = updateResult(entry.Removed.Result, run.Removed)
	}
	return l.putEntry(entry).SetWorkLists(run.WorkLists, active)
}

// updateResult adds no unlisted conflict to a result without one. Only a later recovery withdraws that.
func updateResult(previous, latest *twinkvv1.AppliedExport) *twinkvv1.AppliedExport {
	if previous != nil && previous.UnlistedCount == 0 && latest.UnlistedCount > 0 {
		return previous
	}
	return latest
}
