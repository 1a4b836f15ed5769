package reconcile

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/reapplier"
)

// exportOutline is what a run knows about the exports of one shard before it changes any.
type exportOutline struct {
	shard base.ShardID
	// needsProgress is set if a transaction is large, or concerns an earlier release or promotion. Only then are progress,
	// and otherProgress for the exports of the other of the last two promotions, read from the shard.
	needsProgress           bool
	progress, otherProgress reapplier.Progress
	reverts                 revertIndex
	rewindMembers           []*rewindMember
	conditions              missingConditions
	// isOnlyUncommitted is set if promotion.mayRepeatEarlierExport is, and the report does not list the shard.
	isOnlyUncommitted bool
	// laterRemovedVersion is, for the export of the promotion before the last, the last version that the last one has removed.
	laterRemovedVersion base.Version
	// hasParts is set if an export has a part of a multi-tag transaction.
	hasParts bool
	// hasDivergedEntries is set if a transaction has LastDiverged.
	hasDivergedEntries bool
	// The remaining fields change during the run. lastRemovedVersion and lastEpoch are the highest of the transactions so far.
	lastRemovedVersion base.Version
	lastEpoch          base.Epoch
	group              *shardGroup
}

// exportOutlines is indexed by shard. The element of a shard without a transaction is nil.
type exportOutlines []*exportOutline

// outlineExports reads all transactions once, and changes no key.
func outlineExports(transactions TransactionSequence, reapplier *reapplier.Reapplier, promoted *promotion) (exportOutlines, error) {
	outlines, generation := make(exportOutlines, len(promoted.affectedShards)), promoted.endedGeneration
	for next, err := range transactions {
		if err != nil {
			return nil, err
		}
		if next.CompleteEpoch != 0 {
			continue
		}
		if generation = next.Generation; outlines[next.Shard] == nil {
			outlines[next.Shard] = &exportOutline{shard: next.Shard}
		}
		if err := outlines[next.Shard].addTransaction(next, promoted); err != nil {
			return nil, err
		}
	}
	otherGeneration := promoted.endedGeneration
	if generation == otherGeneration {
		otherGeneration--
	}
	return outlines, outlines.readProgress(reapplier, generation, otherGeneration)
}

// NeedsOutline reports whether a run must see t before it changes any shard. Of the other transactions of an export it needs only the first,
// and of its parts likewise.
func (t *Transaction) NeedsOutline() bool {
	return t.Pieces != nil || t.LacksConditions || t.ComparedAt != 0 || t.HasRewindRequest() || !t.IsCommand && !t.IsRejection
}

// MakeOutline returns t without its contents.
func (t *Transaction) MakeOutline() *Transaction {
	outline := *t
	outline.Writes, outline.Requests, outline.Pieces, outline.RewindRequests = nil, nil, nil, nil
	return &outline
}

func (o *exportOutline) addTransaction(t *Transaction, promoted *promotion) error {
	o.hasDivergedEntries = o.hasDivergedEntries || t.LastDiverged != 0
	if o.hasParts = o.hasParts || t.Part.IsSet(); t.withheldReason == ReasonShardUnavailable {
		return nil
	}
	if t.Part.IsSet() {
		o.needsProgress = o.needsProgress || t.After != 0
		return nil
	}
	markIncompleteMembers(o.rewindMembers, t)
	if member, err := findRewindMember(t); err != nil {
		return err
	} else if member != nil && !t.isRetained {
		o.rewindMembers, o.needsProgress = append(o.rewindMembers, member), true
	}
	isEarlierExport := t.Generation != promoted.endedGeneration
	o.isOnlyUncommitted = promoted.mayRepeatEarlierExport && !isEarlierExport && promoted.affectedShards[t.Shard] == nil
	o.needsProgress = o.needsProgress || isEarlierExport || o.isOnlyUncommitted
	if isEarlierExport {
		o.laterRemovedVersion = base.Version(promoted.affectedShards[t.Shard].GetRemovedVersions().GetLast())
	}
	if t.isRetained || t.withheldReason != "" && t.withheldReason != ReasonLaterPromotion {
		return nil
	}
	if t.withheldReason == "" {
		o.conditions.addTransaction(t, isEarlierExport)
	}
	o.needsProgress = o.needsProgress || o.conditions.lastVersion != 0 || !t.fitsOneCommand()
	err := o.reverts.addTransaction(t)
	o.needsProgress = o.needsProgress || len(o.reverts.ranges) > 0
	return err
}

// listRewinds returns the restores and reverts of several shards.
func (outlines exportOutlines) listRewinds(reapplier *reapplier.Reapplier, promoted *promotion) (rewindSequence, error) {
	var members []*rewindMember
	for _, outline := range outlines {
		if outline != nil {
			members = append(members, outline.rewindMembers...)
		}
	}
	return joinRewinds(members).readInstallations(reapplier, listAvailableShards(promoted.affectedShards), len(outlines))
}

func (outlines exportOutlines) readProgress(reapplier *reapplier.Reapplier, generation, otherGeneration base.Generation) error {
	var shards []base.ShardID
	for _, outline := range outlines {
		if outline != nil && outline.needsProgress {
			shards = append(shards, outline.shard)
		}
	}
	results, err := reapplier.ReadProgress(shards, generation)
	for index, progress := range results {
		outlines[shards[index]].progress = progress
	}
	if err != nil || otherGeneration == 0 {
		return err
	}
	results, err = reapplier.ReadProgress(shards, otherGeneration)
	for index, progress := range results {
		outlines[shards[index]].otherProgress = progress
	}
	return err
}
