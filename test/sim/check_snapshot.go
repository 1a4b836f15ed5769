package sim

import (
	"bytes"
	"cmp"
	"fmt"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// snapshotRecord is what clients have observed about the epochs of one generation.
type snapshotRecord struct {
	// exposed is the write with the highest epoch that a response has acknowledged or read.
	exposed    *Attempt
	inversions []epochInversion
	// pages has the first result of a scan of each shard at each epoch.
	pages  map[snapshotShard]string
	points pointRecord
}

// epochInversion is a write that has a lower epoch than a write that was exposed earlier.
type epochInversion struct{ earlier, later *Attempt }

type snapshotShard struct {
	epoch base.Epoch
	shard base.ShardID
}

func (c *Cluster) getSnapshotRecord(generation base.Generation) *snapshotRecord {
	if c.snapshots[generation] == nil {
		c.snapshots[generation] = &snapshotRecord{pages: map[snapshotShard]string{}}
	}
	return c.snapshots[generation]
}

// checkEpochOrder runs for each successful response. If the write has a lower epoch than one that was exposed before it
// was submitted, then no epoch between the two may become a snapshot.
func (a *Attempt) checkEpochOrder() {
	c := a.run.cluster
	record, exposed := c.getSnapshotRecord(a.Response.Generation), []*Attempt{a}
	for _, item := range a.Response.Page.Items {
		exposed = append(exposed, c.findWriter(a.Operation.Shard, item.Version))
	}
	for _, writer := range exposed {
		if writer != nil && writer.Entry.Index != 0 && (record.exposed == nil || writer.epoch > record.exposed.epoch) {
			record.exposed = writer
		}
	}
	if a.Entry.Index == 0 || a.predecessor == nil || a.epoch >= a.predecessor.epoch || c.precedesForcedRecovery(a.predecessor) {
		return
	}
	record.inversions = append(record.inversions, epochInversion{earlier: a.predecessor, later: a})
	c.Counts["write below the epoch of an earlier one"]++
	for _, p := range c.GetNodes() {
		if p.GetNode() != nil {
			c.checkSnapshotOrder(p.GetNode().GetSnapshotCatalog().FindByEpoch(a.predecessor.epoch))
		}
	}
}

// precedesForcedRecovery reports whether the shard of attempt has since been recovered by force. That may drop the write,
// and the snapshots before it cannot be read any more.
func (c *Cluster) precedesForcedRecovery(attempt *Attempt) bool {
	for scope := range c.Commits {
		if scope.shard == attempt.Operation.Shard && scope.recoveryNumber > attempt.Entry.Term.GetRecoveryNumber() {
			return true
		}
	}
	return false
}

func (c *Cluster) checkSnapshotOrder(snapshot base.Snapshot) {
	for _, inversion := range c.getSnapshotRecord(snapshot.Generation).inversions {
		if inversion.later.epoch < snapshot.Epoch && snapshot.Epoch <= inversion.earlier.epoch {
			c.Failf("I12: epoch=%d is a snapshot, and it has %s, but lacks the earlier %s",
				snapshot.Epoch, inversion.later.Operation, inversion.earlier.Operation)
		}
	}
}

// checkSnapshotPage verifies a scan of a whole shard at a snapshot, which a replica in recoveryNumber has answered. The
// page must be the result of exactly the writes below the snapshot's epoch, on every replica and at every time.
func (c *Cluster) checkSnapshotPage(snapshot base.Snapshot, shard base.ShardID, recoveryNumber uint32, items []command.Item) {
	c.checkSnapshotOrder(snapshot)
	record, key, text := c.getSnapshotRecord(snapshot.Generation), snapshotShard{snapshot.Epoch, shard}, ""
	var versions [KeyCount]base.Version
	for _, item := range items {
		text += fmt.Sprintf(" %s=%.8q@%d", item.Key, item.Value, item.Version)
		versions[getKeyIndex(item.Key)] = item.Version
		if writer := c.findWriter(shard, item.Version); writer != nil && writer.epoch >= snapshot.Epoch {
			c.Failf("I12: the snapshot of epoch=%d has a write of epoch=%d: %s", snapshot.Epoch, writer.epoch, writer.Operation)
		}
	}
	if first, found := record.pages[key]; found && first != text {
		c.Failf("I12: shard=%d at epoch=%d was read as%s, and as%s", shard, snapshot.Epoch, first, text)
	}
	record.pages[key] = text
	required, deleted := c.computeVersionBounds(snapshot.Epoch, shard, recoveryNumber)
	for index, version := range versions {
		if cmp.Or(version, deleted[index]) < required[index] {
			c.Failf("I12: shard=%d at epoch=%d lacks the acknowledged version=%d of key index=%d:%s",
				shard, snapshot.Epoch, required[index], index, text)
		}
	}
}

// computeVersionBounds returns, for each key and among the entries below epoch, the highest version of a write that was
// acknowledged in recoveryNumber, and that of any deletion.
func (c *Cluster) computeVersionBounds(epoch base.Epoch, shard base.ShardID, recoveryNumber uint32) (required, deleted [KeyCount]base.Version) {
	prefix := c.GetKeyPrefix(shard)
	for _, attempt := range c.appendedAttempts {
		if attempt.Operation.Shard != shard || attempt.epoch >= epoch {
			continue
		}
		version := base.ComputeVersion(attempt.Entry.Term, attempt.Entry.Index)
		isApplied := attempt.Response != nil && attempt.Response.Result.Status == command.StatusApplied &&
			attempt.Response.Result.Version == version
		for _, write := range attempt.Operation.Command.Writes {
			if !bytes.HasPrefix(write.Key, prefix) { // The snapshot client does not read the keys of the expiry client.
				continue
			}
			index := getKeyIndex(write.Key)
			if isApplied && attempt.Entry.Term.GetRecoveryNumber() == recoveryNumber {
				required[index] = max(required[index], version)
			}
			if write.Delete {
				deleted[index] = max(deleted[index], version)
			}
		}
	}
	return required, deleted
}

// checkFloor verifies that a consistent promotion removed nothing that a response with BothSites had reflected (I15).
func (c *Cluster) checkFloor(report *twinkvv1.PromotionReport) {
	for _, operation := range c.Operations {
		removed := FindAffectedShard(report.Shards, operation.Shard).GetRemovedVersions()
		for _, attempt := range operation.Attempts {
			response := attempt.Response
			if removed == nil || response == nil || !response.BothSites || uint32(response.Generation)+1 != report.Generation {
				continue
			}
			// The entry of a failed condition or of a replayed retry follows all that its result reflects.
			newest := base.ComputeVersion(attempt.Entry.Term, attempt.Entry.Index)
			for _, item := range response.Page.Items {
				newest = max(newest, item.Version)
			}
			if removed.First <= uint64(newest) && uint64(newest) <= removed.Last {
				c.Failf("I15: a consistent promotion removed version=%d, which both sites held for %s\nreport: %v", newest, operation, report)
			}
		}
	}
}
