package backup

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/ops/filestore"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/disk"
)

const (
	contentFull      = adminpb.CopyContent_COPY_CONTENT_FULL
	contentKeys      = adminpb.CopyContent_COPY_CONTENT_KEYS
	contentRevisions = adminpb.CopyContent_COPY_CONTENT_REVISIONS
)

// makeSnapshot spaces the snapshots two seconds apart.
func makeSnapshot(epoch int) base.Snapshot {
	return base.Snapshot{Cluster: 1, Generation: 1, Epoch: base.Epoch(epoch), UnixMilli: int64(epoch) * 2000}
}

// writeLayer writes a backup of one shard at epoch. A baseEpoch of zero makes it a full backup.
func writeLayer(t require.TestingT, baseEpoch, epoch int, summary *adminpb.CopySummary, items ...*adminpb.Item) *Backup {
	directory := disk.NewMemory(rand.New(rand.NewPCG(1, 1)))
	keys := slices.DeleteFunc(slices.Clone(items), func(item *adminpb.Item) bool { return item.Request != nil })
	entry, err := writeShardFile(wrapMemory(directory), nil, 0, makeReceiver(
		&adminpb.CopyShardResponse{Page: encodePage(t, keys)},
		&adminpb.CopyShardResponse{Page: encodePage(t, items[len(keys):])},
		&adminpb.CopyShardResponse{Summary: summary}))
	require.NoError(t, err)
	m := &manifest{Shards: []shardEntry{entry}, Summary: Summary{
		FormatVersion: FormatVersion, ShardCount: 1, Totals: entry.Totals,
		Snapshot: makeSnapshot(epoch).String(), BaseSnapshot: makeSnapshot(baseEpoch).String(),
	}}
	if summary.Content == contentRevisions {
		for earlier := baseEpoch + 1; earlier < epoch; earlier++ {
			m.EarlierSnapshots = append(m.EarlierSnapshots, makeSnapshot(earlier).String())
		}
	} else if baseEpoch > 0 {
		m.ScannedShardCount = 1
	}
	require.NoError(t, writeManifest(wrapMemory(directory), m))
	backup, err := Open(filestore.WrapLocal(fmt.Sprint("backup-", epoch), directory), nil)
	require.NoError(t, err)
	return backup
}

// shardModel has one write and one request ID in each epoch, at the index of that epoch.
type shardModel []*adminpb.Item

func (m shardModel) computeState(epoch int) map[string]*adminpb.Item {
	state := map[string]*adminpb.Item{}
	for _, write := range m[:epoch] {
		state[string(write.Key)] = write
	}
	maps.DeleteFunc(state, func(_ string, item *adminpb.Item) bool { return item.Version == 0 })
	return state
}

func (m shardModel) exportItems(content adminpb.CopyContent, baseEpoch, epoch int) (items []*adminpb.Item) {
	if content == contentFull {
		baseEpoch = 0
	}
	for _, write := range m.computeState(epoch) {
		item := &adminpb.Item{Key: write.Key, Value: write.Value, Version: write.Version}
		if int(write.Epoch) < baseEpoch {
			item.Kind, item.Value = adminpb.ItemKind_ITEM_KIND_UNCHANGED, nil
		}
		items = append(items, item)
	}
	if content == contentRevisions {
		items = slices.Clone(m[baseEpoch:epoch])
	}
	slices.SortStableFunc(items, func(a, b *adminpb.Item) int { return bytes.Compare(a.Key, b.Key) })
	for _, write := range m[baseEpoch:epoch] {
		request := &adminpb.Request{Id: fmt.Append(nil, write.Epoch), Version: write.Epoch, Period: uint32(write.Epoch)}
		items = append(items, &adminpb.Item{Epoch: write.Epoch, Request: request})
	}
	return items
}

func (m shardModel) checkChain(t *rapid.T, selected *chain, prefix string) {
	epoch := int(selected.snapshot.Epoch)
	expected, actual := map[string]string{}, map[string]string{}
	for key, item := range m.computeState(epoch) {
		if strings.HasPrefix(key, prefix) {
			expected[key] = string(item.Value)
		}
	}
	totals, err := selected.visitKeys(0, []byte(prefix), func(item *adminpb.Item) error {
		actual[string(item.Key)] = string(item.Value)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Len(t, expected, int(totals.KeyCount))
	requests, err := selected.listRequests(0)
	require.NoError(t, err)
	oldestEpoch := uint64(selected.getNewest().Shards[0].OldestRequestPeriod)
	require.Len(t, requests, max(0, epoch-int(oldestEpoch)))
	require.Len(t, requests, int(totals.RequestCount))
	for _, request := range requests {
		require.True(t, uint64(request.Result.Version) >= oldestEpoch && int(request.Result.Version) < epoch)
	}
}

func TestChainRestoresEveryCoveredSnapshot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var model shardModel
		for epoch := range uint64(24) {
			key := rapid.SampledFrom([]string{"a", "ab", "ac", "b", "c"}).Draw(t, "key")
			write := &adminpb.Item{Key: []byte(key), Epoch: epoch, Kind: adminpb.ItemKind_ITEM_KIND_ABSENT}
			if rapid.IntRange(0, 2).Draw(t, "operation") < 2 {
				write.Kind, write.Value, write.Version = adminpb.ItemKind_ITEM_KIND_VALUE, fmt.Append(nil, epoch), epoch+1
			}
			model = append(model, write)
		}
		var backups []*Backup
		isCovered, content := map[int]bool{}, contentFull
		for baseEpoch := 0; baseEpoch < 18; {
			epoch := baseEpoch + rapid.IntRange(3, 6).Draw(t, "epochCount")
			summary := &adminpb.CopySummary{Content: content, OldestRequestPeriod: uint32(max(0, epoch-8)), NewestRequestPeriod: uint32(epoch - 1)}
			backups = append(backups, writeLayer(t, baseEpoch, epoch, summary, model.exportItems(content, baseEpoch, epoch)...))
			for covered := baseEpoch + 1; covered <= epoch; covered++ {
				isCovered[covered] = covered == epoch || content == contentRevisions
			}
			baseEpoch = epoch
			content = rapid.SampledFrom([]adminpb.CopyContent{contentRevisions, contentKeys, contentFull}).Draw(t, "content")
		}
		whole, err := makeChain(rapid.Permutation(backups).Draw(t, "order"))
		require.NoError(t, err)
		prefix := rapid.SampledFrom([]string{"", "a"}).Draw(t, "prefix")
		for epoch := range len(model) + 1 {
			selected, err := whole.selectTime(makeSnapshot(epoch).GetTime().Add(500 * time.Millisecond))
			if !isCovered[epoch] {
				require.ErrorIs(t, err, ErrTimeNotCovered)
				continue
			}
			require.NoError(t, err)
			require.Equal(t, makeSnapshot(epoch), selected.snapshot)
			model.checkChain(t, selected, prefix)
		}
	})
}

func TestBrokenChainsAreRefused(t *testing.T) {
	revisions := &adminpb.CopySummary{Content: contentRevisions}
	full, second, third := writeLayer(t, 0, 1, &adminpb.CopySummary{}), writeLayer(t, 1, 2, revisions), writeLayer(t, 2, 3, revisions)
	otherCluster, otherGeneration := writeLayer(t, 1, 2, revisions), writeLayer(t, 1, 2, revisions)
	otherCluster.ClusterID, otherGeneration.Generation = "other", 2
	firstFormat := &Backup{manifest: &manifest{Summary: Summary{FormatVersion: 1, ShardCount: 1}}}
	for name, backups := range map[string][]*Backup{
		"no full backup":        {second, third},
		"missing link":          {full, third},
		"branch without a base": {full, second, writeLayer(t, 3, 4, revisions), writeLayer(t, 2, 5, revisions)},
		"two full backups":      {full, writeLayer(t, 0, 2, &adminpb.CopySummary{})},
		"other cluster":         {full, otherCluster},
		"other generation":      {full, otherGeneration},
		"format version 1":      {firstFormat, firstFormat},
	} {
		_, err := makeChain(backups)
		require.ErrorIs(t, err, ErrBrokenChain, name)
	}
}

func TestChainFollowsNewestBranch(t *testing.T) {
	revisions := &adminpb.CopySummary{Content: contentRevisions}
	full, third, fifth := writeLayer(t, 0, 1, &adminpb.CopySummary{}), writeLayer(t, 1, 3, revisions), writeLayer(t, 3, 5, revisions)
	selected, err := makeChain([]*Backup{fifth, writeLayer(t, 1, 2, revisions), full, writeLayer(t, 2, 4, revisions), third, third})
	require.NoError(t, err)
	require.Equal(t, []*Backup{full, third, fifth}, selected.backups)
}

func TestVerifyReadsOmittedBranch(t *testing.T) {
	revisions := &adminpb.CopySummary{Content: contentRevisions}
	branch := writeLayer(t, 1, 2, revisions, &adminpb.Item{Key: []byte("key"), Version: 1, Epoch: 2})
	backups := []*Backup{writeLayer(t, 0, 1, &adminpb.CopySummary{}), branch, writeLayer(t, 1, 3, revisions)}
	_, err := Verify(t.Context(), backups, Options{Concurrency: 1})
	require.NoError(t, err)
	require.NoError(t, branch.directory.RemoveFiles(makeShardFileName(0, false)))
	_, err = Verify(t.Context(), backups, Options{Concurrency: 1})
	require.ErrorIs(t, err, ErrDamaged)
}

func TestUnchangedKeyMustBeInTheBase(t *testing.T) {
	unchanged := &adminpb.Item{Key: []byte("key"), Version: 2, Kind: adminpb.ItemKind_ITEM_KIND_UNCHANGED}
	whole, err := makeChain([]*Backup{
		writeLayer(t, 0, 1, &adminpb.CopySummary{}, &adminpb.Item{Key: unchanged.Key, Version: 1}),
		writeLayer(t, 1, 2, &adminpb.CopySummary{Content: contentKeys}, unchanged),
	})
	require.NoError(t, err)
	_, err = whole.visitKeys(0, nil, func(*adminpb.Item) error { return nil })
	require.ErrorIs(t, err, ErrDamaged)
	laterCopy := writeLayer(t, 2, 3, &adminpb.CopySummary{Content: contentFull})
	for _, backups := range [][]*Backup{whole.backups, append(whole.backups, laterCopy)} {
		_, err = Verify(t.Context(), backups, testOptions)
		require.ErrorIs(t, err, ErrDamaged)
	}
}

func TestPartialSnapshotDoesNotHideDamage(t *testing.T) {
	summary := &adminpb.CopySummary{Content: contentFull, FirstPartialEpoch: 1, LastPartialEpoch: 1}
	backup := writeLayer(t, 0, 1, summary, &adminpb.Item{Key: []byte("key"), Version: 1})
	_, err := Verify(t.Context(), []*Backup{backup}, testOptions)
	require.ErrorIs(t, err, ErrPartialTransactions)

	require.NoError(t, backup.directory.RemoveFiles(makeShardFileName(0, false)))
	_, err = Verify(t.Context(), []*Backup{backup}, testOptions)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestSnapshotWithinReapplicationIsRefused(t *testing.T) {
	backups := []*Backup{
		writeLayer(t, 0, 1, &adminpb.CopySummary{Content: contentFull}),
		writeLayer(t, 1, 5, &adminpb.CopySummary{Content: contentRevisions, FirstPartialEpoch: 3, LastPartialEpoch: 4}),
	}
	for epoch, expected := range map[int]error{2: nil, 3: ErrPartialTransactions, 4: ErrPartialTransactions, 5: nil} {
		selected := &chain{backups: backups, snapshot: makeSnapshot(epoch)}
		require.ErrorIs(t, selected.checkRewinds(0, nil), expected, "epoch=%d", epoch)
	}
}
