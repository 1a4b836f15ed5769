package reconcile

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/reapplier"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// This file joins the transactions that one restore or revert has left in different shards. They return together or not at
// all (journal/design/dropped-rewinds.md).

// rewindID is the same in all shards of a restore or a revert. A restore has only restoreID, or the zero value if that is unknown.
type rewindID struct {
	restoreID        command.JobID
	target, compared base.Epoch
	// prefix may be truncated.
	prefix string
}

func makeRewindID(end *command.RequestRecord) rewindID {
	if end.IsRestoreEnd() {
		return rewindID{restoreID: end.GetRestoreID()}
	}
	rewind := end.DecodeRevertEnd()
	return rewindID{target: rewind.First, compared: rewind.End, prefix: string(rewind.Prefix)}
}

func (id rewindID) isRestore() bool { return id.target == 0 }

func (id rewindID) matchesInstalled(installed kv.InstalledRewind) bool {
	if id.isRestore() {
		return installed.ID == id.restoreID || installed.ID == command.MakeResolvedRestoreID(id.restoreID)
	}
	return installed.Target == id.target && installed.ComparedEpoch == id.compared && bytes.HasPrefix(installed.Prefix, []byte(id.prefix))
}

// rewindMember is the transaction with the end of a restore or a revert in one shard. If it has several ends, it belongs to the first.
type rewindMember struct {
	id rewindID
	// ids has that of each end, in order.
	ids     []rewindID
	shard   base.ShardID
	version base.Version
	epoch   base.Epoch
	// shardCount is zero if the export lacks it.
	shardCount int
	// tagCount is that of the written keys, up to 2.
	tagCount int
	// isLegacy is set if the command had several entries, as below cluster version 5. Its shards were independent.
	isLegacy bool
	// isMerged is set if the transaction can also have commands of clients, like a unit of a removal.
	isMerged bool
	// lacksWrites is set if a later transaction has writes of the command, as in a removal of version.V5.
	lacksWrites bool
	// deferred is complete after the segment before the rewind.
	deferred deferredTransactions
}

// findRewindMember returns nil unless t has the end of a restore or a revert that may have several shards.
func findRewindMember(t *Transaction) (*rewindMember, error) {
	if t.IsCommand || t.Part.IsSet() {
		return nil, nil
	}
	member := &rewindMember{shard: t.Shard, version: t.Version, epoch: t.Epoch, isMerged: t.IsMerged}
	var ends, writeMarkers []command.RequestRecord
	var firstTag []byte
	for piece, err := range t.IteratePieces {
		if err != nil {
			return nil, err
		}
		for index := range piece.Writes {
			member.isMerged = member.isMerged || piece.Writes[index].Version != t.Version
			if tag := topology.GetRoutingKey(piece.Writes[index].Key); member.tagCount < 2 && !bytes.Equal(tag, firstTag) {
				member.tagCount, firstTag = member.tagCount+1, bytes.Clone(tag)
			}
		}
		for _, request := range piece.Requests {
			member.isMerged = member.isMerged || request.Result.Version != t.Version
			if isEnd := request.IsEndMarker(); isEnd && request.GetRewindShardCount() != 1 {
				ends = append(ends, request.GetOriginalEnd())
			} else if !isEnd && command.IsRewindRequestID(request.RequestID) {
				writeMarkers = append(writeMarkers, request)
			}
		}
	}
	if len(ends) == 0 {
		return nil, nil
	}
	slices.SortStableFunc(ends, compareEnds)
	first := ends[0]
	for index := range ends {
		member.ids = append(member.ids, makeRewindID(&ends[index]))
	}
	member.id, member.shardCount = makeRewindID(&first), first.GetRewindShardCount()
	for _, marker := range writeMarkers {
		member.isLegacy = member.isLegacy || marker.Result.Version < first.Result.Version && member.shardCount == 0
		if member.id == (rewindID{}) && marker.Result.Version == first.Result.Version {
			member.id.restoreID = command.ParseRewindJobRequestID(marker.RequestID)
		}
	}
	return member, nil
}

// compareEnds takes those of one transaction. A restore can also have the end of a revert, and a resolution gives all ends one version.
func compareEnds(a, b command.RequestRecord) int {
	return cmp.Or(cmp.Compare(a.Result.Version, b.Result.Version), cmp.Compare(makeRewindID(&a).compared, makeRewindID(&b).compared))
}

// markIncompleteMembers takes the members of a shard that precede t.
func markIncompleteMembers(members []*rewindMember, t *Transaction) {
	for _, request := range t.listRewindRequests() {
		for _, member := range members {
			member.lacksWrites = member.lacksWrites || !request.IsEndMarker() && request.Result.Version == member.version
		}
	}
}

// droppedRewind is a restore or a revert of several shards, of which some member has a write.
type droppedRewind struct {
	id             rewindID
	members        []*rewindMember
	membersByShard map[base.ShardID]*rewindMember
	// shardCount is the number of shards that the command has changed, or an upper bound.
	shardCount int
	// installedShards already have the command, for example because the promotion has retained it there.
	installedShards map[base.ShardID]bool
	// boundaries has those that differ from the default of getBoundary.
	boundaries map[base.ShardID]rewindBoundary
}

// isComplete reports whether all shards have r once its members are back.
func (r *droppedRewind) isComplete() bool {
	count := len(r.installedShards)
	for _, member := range r.members {
		if !r.installedShards[member.shard] && !member.lacksWrites {
			count++
		}
	}
	return count >= r.shardCount
}

// getEpoch returns the highest one of a member.
func (r *droppedRewind) getEpoch() (epoch base.Epoch) {
	for _, member := range r.members {
		epoch = max(epoch, member.epoch)
	}
	return epoch
}

// compareRewinds orders by the log of a common shard. All of those agree, because each command locks all its shards at once.
func compareRewinds(a, b *droppedRewind) int {
	for _, member := range a.members {
		if other := b.membersByShard[member.shard]; other != nil {
			return cmp.Compare(member.version, other.version)
		}
	}
	return cmp.Compare(a.getEpoch(), b.getEpoch())
}

// inferShardCount returns the number of shards of a command whose export lacks it.
func (r *droppedRewind) inferShardCount(clusterShardCount int) int {
	_, hasOneTag := topology.FindTag([]byte(r.id.prefix))
	for _, member := range r.members {
		hasOneTag = hasOneTag || r.id.isRestore() && len(r.members) == 1 && member.tagCount == 1
	}
	if hasOneTag {
		return 1
	}
	return clusterShardCount
}

// completeMarkers gives the end of r in t what only other shards may tell, so that the shard records it.
func (r *droppedRewind) completeMarkers(t *Transaction) {
	t.modifyPieces(func(piece *command.Reapplication) {
		piece.Requests = slices.Clone(piece.Requests)
		for index := range piece.Requests {
			request := &piece.Requests[index]
			if !request.IsEndMarker() {
				continue
			}
			id := makeRewindID(new(request.GetOriginalEnd()))
			if id == (rewindID{}) && r.id.isRestore() {
				id, request.Fingerprint = r.id, uint64(r.id.restoreID)
			}
			if id == r.id {
				request.SetRewindShardCount(r.shardCount)
			}
		}
	})
}

// rewindSequence is in the order of execution. It divides all transactions into segments: segment N precedes element N, and
// the last one follows all elements. A member is in the segment after its rewind.
type rewindSequence []*droppedRewind

// joinRewinds takes the members of each shard in the order of their versions. It omits the commands that change no key.
// The result lacks installedShards and shardCount.
func joinRewinds(members []*rewindMember) (rewinds rewindSequence) {
	addMember := func(member *rewindMember, isMatch func(*droppedRewind) bool) {
		index := slices.IndexFunc(rewinds, isMatch)
		if index < 0 {
			index, rewinds = len(rewinds), append(rewinds, &droppedRewind{id: member.id, membersByShard: map[base.ShardID]*rewindMember{}})
		}
		if r := rewinds[index]; r.membersByShard[member.shard] == nil {
			r.members, r.membersByShard[member.shard] = append(r.members, member), member
		}
	}
	for _, member := range members {
		if member.id != (rewindID{}) {
			addMember(member, func(r *droppedRewind) bool { return r.id == member.id })
		}
	}
	for _, member := range members { // The export of a removal names a restore only in a shard that it has written.
		isMatch := func(r *droppedRewind) bool {
			return r.id.isRestore() && r.membersByShard[member.shard] == nil && (member.epoch == 0 || r.getEpoch() == 0 || r.getEpoch() == member.epoch)
		}
		if member.id == (rewindID{}) && slices.ContainsFunc(rewinds, isMatch) {
			addMember(member, isMatch)
		}
	}
	rewinds = slices.DeleteFunc(rewinds, func(r *droppedRewind) bool {
		hasWrite, isLegacy := false, false
		for _, member := range r.members {
			hasWrite, isLegacy = hasWrite || member.tagCount > 0, isLegacy || member.isLegacy
		}
		return !hasWrite || isLegacy
	})
	slices.SortStableFunc(rewinds, compareRewinds)
	return rewinds.joinMergedRewinds()
}

// maxJobTableSize exceeds the encoding of a staging.Table, and expectedJobTableSize is that of a few jobs.
const (
	maxJobTableSize      = 128 * (command.MaxKeySize + command.MaxJobDescriptorSize + 1<<10)
	expectedJobTableSize = 4 << 10
)

// readInstallations sets installedShards and shardCount from the available shards, and returns the rewinds of several shards.
func (rewinds rewindSequence) readInstallations(leaders *reapplier.Reapplier, shards []base.ShardID, clusterShardCount int) (rewindSequence, error) {
	if len(rewinds) == 0 {
		return nil, nil
	}
	reads := make([]reapplier.Read, len(shards))
	for index, shard := range shards {
		reads[index] = makeWorkRead(shard, []byte(kv.JobTableKey), nil, 1, maxJobTableSize)
		reads[index].ExpectedSize = expectedJobTableSize
	}
	pages, err := leaders.ReadPages(reads)
	if err != nil {
		return nil, fmt.Errorf("read the installed restores and reverts: %w", err)
	}
	installedByShard := make([][]kv.InstalledRewind, len(shards))
	for index, page := range pages {
		if len(page.Items) == 0 {
			return nil, fmt.Errorf("%w: the leader of shard=%d has an earlier release; %s", version.ErrUnsupported, shards[index], version.UpgradeAdvice)
		}
		reader := codec.MakeReader(page.Items[0].Value)
		if installedByShard[index] = kv.ListInstalledRewinds(staging.ReadTable(&reader)); reader.Finish() != nil {
			return nil, fmt.Errorf("the jobs of shard=%d: %w", shards[index], reader.Finish())
		}
	}
	for _, r := range rewinds {
		r.installedShards = map[base.ShardID]bool{}
		for index, installed := range installedByShard {
			if match := slices.IndexFunc(installed, r.id.matchesInstalled); match >= 0 {
				r.installedShards[shards[index]], r.shardCount = true, max(r.shardCount, installed[match].ShardCount)
			}
		}
		for _, member := range r.members {
			r.shardCount = max(r.shardCount, member.shardCount)
		}
		r.shardCount = cmp.Or(r.shardCount, r.inferShardCount(clusterShardCount))
	}
	return slices.DeleteFunc(rewinds, func(r *droppedRewind) bool { return r.shardCount == 1 }), nil
}

// refreshInstallations follows the return of an earlier element, one of whose members may include that at index.
func (rewinds rewindSequence) refreshInstallations(index int, leaders *reapplier.Reapplier, shards []base.ShardID) error {
	if index == 0 {
		return nil
	}
	_, err := rewindSequence{rewinds[index]}.readInstallations(leaders, shards, rewinds[index].shardCount)
	return err
}

// findRewind returns the element that has the transaction with version as its member, or nil.
func (rewinds rewindSequence) findRewind(shard base.ShardID, version base.Version) *droppedRewind {
	for _, r := range rewinds {
		if member := r.membersByShard[shard]; member != nil && member.version == version {
			return r
		}
	}
	return nil
}
