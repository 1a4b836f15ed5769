package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
)

var (
	// ErrBrokenChain reports backups that are not one full backup and its consecutive incremental backups.
	ErrBrokenChain = errors.New("the backups do not form a chain")
	// ErrTimeNotCovered reports a time whose snapshot is in none of the backups.
	ErrTimeNotCovered = errors.New("the backups do not cover the time")
)

// chain is a full backup followed by its incremental backups, read at one snapshot of the last.
type chain struct {
	backups []*Backup
	// snapshot is zero in format version 1.
	snapshot base.Snapshot
}

// makeChain orders backups, of which there is at least one, and selects their newest snapshot.
func makeChain(backups []*Backup) (*chain, error) {
	c := &chain{backups: omitBranches(slices.SortedStableFunc(slices.Values(backups), func(a, b *Backup) int {
		return cmp.Compare(a.getSnapshot().Epoch, b.getSnapshot().Epoch)
	}))}
	for index, next := range c.backups[1:] {
		previous := c.backups[index]
		if err := previous.checkSuccessor(&next.Summary); err != nil {
			return nil, fmt.Errorf("%w, as in %s", err, next.path)
		}
		if next.BaseSnapshot == "" {
			return nil, fmt.Errorf("%w: %s is a full backup, expected an incremental backup of %s",
				ErrBrokenChain, next.path, previous.path)
		}
		if next.BaseSnapshot != previous.Snapshot {
			return nil, fmt.Errorf("%w: %s continues snapshot=%s, but the backup before it, %s, has snapshot=%s",
				ErrBrokenChain, next.path, next.BaseSnapshot, previous.path, previous.Snapshot)
		}
	}
	if first := c.backups[0]; first.BaseSnapshot != "" {
		return nil, fmt.Errorf("%w: %s is incremental, and the backup with snapshot=%s is missing",
			ErrBrokenChain, first.path, first.BaseSnapshot)
	}
	c.snapshot = c.getNewest().getSnapshot()
	return c, nil
}

// omitBranches drops the incremental backups that continue one of sorted, and that the last does not need. Two overlapping
// runs continue the same backup, and the later snapshot covers the times of both.
func omitBranches(sorted []*Backup) (kept []*Backup) {
	neededSnapshot := sorted[len(sorted)-1].Snapshot
	for index, backup := range slices.Backward(sorted) {
		hasBase := slices.ContainsFunc(sorted[:index], func(earlier *Backup) bool {
			return backup.BaseSnapshot != "" && earlier.Snapshot == backup.BaseSnapshot
		})
		if backup.Snapshot == neededSnapshot {
			neededSnapshot = backup.BaseSnapshot
		} else if hasBase {
			continue
		}
		kept = append(kept, backup)
	}
	slices.Reverse(kept)
	return kept
}

func (c *chain) getNewest() *Backup { return c.backups[len(c.backups)-1] }

// selectTime returns the part of c that holds the last snapshot at or before asOf.
func (c *chain) selectTime(asOf time.Time) (*chain, error) {
	// maxGap is how much older than asOf the snapshot may be. Unless the backups also have the snapshot after it, a
	// larger gap than one interval would silently omit writes.
	maxGap := timing.SnapshotInterval
	for index, backup := range slices.Backward(c.backups) {
		for _, snapshot := range slices.Backward(backup.snapshots) {
			switch gap := asOf.Sub(snapshot.GetTime()); {
			case gap > maxGap:
				return nil, fmt.Errorf("%w: the last snapshot before as-of time=%s is of %s",
					ErrTimeNotCovered, asOf.Format(time.RFC3339Nano), snapshot.GetTime().Format(time.RFC3339Nano))
			case gap >= 0:
				return &chain{backups: c.backups[:index+1], snapshot: snapshot}, nil
			}
			maxGap = client.MaxSnapshotGap
		}
		if backup.ScannedShardCount > 0 {
			maxGap = timing.SnapshotInterval
		}
	}
	return nil, fmt.Errorf("%w: they have no snapshot at or before as-of time=%s",
		ErrTimeNotCovered, asOf.Format(time.RFC3339Nano))
}

// makeSummary describes c as a full backup of its snapshot, without totals.
func (c *chain) makeSummary() Summary {
	newest := c.getNewest()
	summary := Summary{
		FormatVersion: newest.FormatVersion, ClusterID: newest.ClusterID, Generation: newest.Generation,
		StartedAt: newest.StartedAt, FinishedAt: newest.FinishedAt, ShardCount: newest.ShardCount,
	}
	if !c.snapshot.IsZero() {
		summary.Snapshot, summary.SnapshotTime = c.snapshot.String(), c.snapshot.GetTime()
	}
	return summary
}
