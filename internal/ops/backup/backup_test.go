package backup

import (
	"bytes"
	"io"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/ops/filestore"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/disk"
)

var testOptions = Options{Concurrency: 2}

func encodePage(t require.TestingT, items []*adminpb.Item) *adminpb.FilePage {
	encoder := adminpb.AcquirePageEncoder()
	defer adminpb.ReleasePageEncoder(encoder)
	for _, item := range items {
		require.NoError(t, encoder.AddItem(item))
	}
	return encoder.TakePage()
}

func makeReceiver(responses ...*adminpb.CopyShardResponse) receiveFunc {
	return func() (response *adminpb.CopyShardResponse, err error) {
		if len(responses) == 0 {
			return nil, io.EOF
		}
		response, responses = responses[0], responses[1:]
		return response, nil
	}
}

func wrapMemory(files disk.FS) filestore.Directory { return filestore.WrapLocal("backup", files) }

// buildBackup writes an empty shard, and one with three items in separate responses.
func buildBackup(t require.TestingT) (*disk.Memory, *manifest, []*adminpb.Item) {
	var items []*adminpb.Item
	for index := range 3 {
		items = append(items, &adminpb.Item{Key: []byte(strconv.Itoa(index)), Value: bytes.Repeat([]byte{0xff}, 100*index), Version: 7})
	}
	directory := disk.NewMemory(rand.New(rand.NewPCG(1, 1)))
	m := &manifest{Summary: Summary{FormatVersion: FormatVersion, ShardCount: 2, Snapshot: makeSnapshot(1).String()}}
	summary := &adminpb.CopySummary{Version: 9}
	for shard, responses := range [][]*adminpb.CopyShardResponse{
		{{Summary: summary}}, {{Page: encodePage(t, items[:1])}, {Page: encodePage(t, items[1:]), Summary: summary}},
	} {
		entry, err := writeShardFile(wrapMemory(directory), nil, shard, makeReceiver(responses...))
		require.NoError(t, err)
		m.Shards = append(m.Shards, entry)
	}
	m.Totals = m.computeTotals()
	require.NoError(t, writeManifest(wrapMemory(directory), m))
	return directory, m, items
}

func verifyDirectory(t *testing.T, directory disk.FS) (*Summary, error) {
	backup, err := Open(wrapMemory(directory), nil)
	if err != nil {
		return nil, err
	}
	return Verify(t.Context(), []*Backup{backup}, testOptions)
}

func TestBackupSurvivesPowerLoss(t *testing.T) {
	directory, m, expected := buildBackup(t)
	directory.Crash()
	summary, err := verifyDirectory(t, directory)
	require.NoError(t, err)
	require.Equal(t, []int64{3, 303}, []int64{summary.KeyCount, summary.DataSize})
	for item, err := range (&Backup{directory: wrapMemory(directory), manifest: m}).iterateItems(1) {
		require.NoError(t, err)
		require.True(t, proto.Equal(expected[0], item))
		expected = expected[1:]
	}
	require.Empty(t, expected)
}

func TestVerifyDetectsDamage(t *testing.T) {
	original, m, _ := buildBackup(t)
	name := makeShardFileName(1, false)
	data, err := disk.ReadFile(original, name)
	require.NoError(t, err)
	damages := []func(*disk.Memory) error{
		func(d *disk.Memory) error { return d.RemoveFile(name) },
		func(d *disk.Memory) error { return d.RemoveFile(manifestName) },
		func(d *disk.Memory) error { return disk.ReplaceFile(d, manifestName, []byte("{")) },
		func(d *disk.Memory) error {
			return writeManifest(wrapMemory(d), &manifest{Summary: m.Summary, Shards: m.Shards[:1]})
		},
		func(d *disk.Memory) error {
			return writeManifest(wrapMemory(d), &manifest{Summary: m.Summary, Shards: make([]shardEntry, 2)})
		},
		func(d *disk.Memory) error { return disk.ReplaceFile(d, name, append(bytes.Clone(data), 0)) },
	}
	manifestData, err := disk.ReadFile(original, manifestName)
	require.NoError(t, err)
	damages = append(damages, func(d *disk.Memory) error {
		return disk.ReplaceFile(d, manifestName, bytes.Replace(manifestData, []byte(`"version": 9`), []byte(`"version": 8`), 1))
	})
	for offset := range data {
		damages = append(damages,
			func(d *disk.Memory) error { return disk.ReplaceFile(d, name, data[:offset]) },
			func(d *disk.Memory) error {
				d.FlipBit(name, int64(offset*8+offset%8))
				return nil
			})
	}
	for index, damage := range damages {
		directory := original.Clone()
		require.NoError(t, damage(directory))
		_, err := verifyDirectory(t, directory)
		require.ErrorIs(t, err, ErrDamaged, "damage=%d", index)
	}
}

func TestVerifyRefusesNewerFormat(t *testing.T) {
	directory, m, _ := buildBackup(t)
	m.FormatVersion = revocationFormatVersion + 1
	require.NoError(t, writeManifest(wrapMemory(directory), m))
	_, err := verifyDirectory(t, directory)
	require.ErrorContains(t, err, "format_version=9")
}

func TestOnlyPartialEpochsRaiseFormatVersion(t *testing.T) {
	for epoch, expected := range map[base.Epoch]int{0: 3, 7: 4} {
		directory, m, _ := buildBackup(t)
		m.Shards[1].FirstPartialEpoch, m.Shards[1].LastPartialEpoch = epoch, epoch
		require.NoError(t, writeManifest(wrapMemory(directory), m))
		stored, err := readManifest(wrapMemory(directory))
		require.NoError(t, err)
		require.Equal(t, expected, stored.FormatVersion)
	}
}

func TestHeartbeatsOfEmptyShardWriteNoFile(t *testing.T) {
	directory, m, _ := buildBackup(t)
	heartbeat, last := &adminpb.CopyShardResponse{}, &adminpb.CopyShardResponse{Summary: &adminpb.CopySummary{Version: 9}}
	entry, err := writeShardFile(wrapMemory(directory), nil, 0, makeReceiver(heartbeat, heartbeat, last))
	require.NoError(t, err)
	require.Equal(t, m.Shards[0], entry)
	_, err = disk.ReadFile(directory, makeShardFileName(0, false))
	require.Error(t, err)
}
