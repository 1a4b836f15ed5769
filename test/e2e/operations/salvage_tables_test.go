package operations

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

var (
	salvageKeyCount  = flag.Int("salvage-keys", 20_000, "number of keys in TestSalvageCombinesDamagedFiles")
	salvageValueSize = flag.Int("salvage-value-bytes", 1000, "size of those values")
)

func makeSalvageItem(index int) (key, value []byte) {
	var seed [32]byte
	key, value = fmt.Appendf(nil, "key-%08d", index), make([]byte, *salvageValueSize)
	copy(seed[:], key)
	_, _ = rand.NewChaCha8(seed).Read(value) // It never fails.
	return key, value
}

func visitSalvageItems(t *testing.T, visit func(key, value []byte) error) {
	var group errgroup.Group
	group.SetLimit(64)
	for index := range *salvageKeyCount {
		group.Go(func() error { return visit(makeSalvageItem(index)) })
	}
	require.NoError(t, group.Wait())
}

// damageItems changes a byte of every hundredth value from the index first up to end, on a stopped node.
func damageItems(t *testing.T, f *e2e.Fixture, name string, first, end int) {
	isSelected, damagedCount := map[[8]byte]bool{}, 0
	for index := first; index < end; index += 100 {
		_, value := makeSalvageItem(index)
		isSelected[[8]byte(value)] = true
	}
	_, err := f.Cluster.CorruptFiles(f.Context, name, devcluster.FileSelection{Pattern: "store/*/*"}, func(content []byte) {
		for offset := range len(content) - 8 {
			if isSelected[[8]byte(content[offset:])] {
				content[offset] ^= 0xff
				damagedCount++
			}
		}
	})
	require.NoError(t, err)
	require.Positive(t, damagedCount)
}

func putSalvageItems(t *testing.T, f *e2e.Fixture, store *client.Client) {
	visitSalvageItems(t, func(key, value []byte) error {
		_, err := store.Put(f.Context, key, value)
		return err
	})
}

// The sites lose different parts of the shard, so no replica is intact and no key is lost.
func TestSalvageCombinesDamagedFiles(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 1, CacheSize: 8 << 20})
	store := f.ConnectClient()
	putSalvageItems(t, f, store)
	// The log then releases the segments of the items, so a restart does not replay them.
	writeLargeValues(t, f)
	f.RunCommand("verify") // Every replica is current afterwards.
	names, part := []string{"east-1", "east-2", "west-1", "west-2"}, *salvageKeyCount/10
	require.NoError(t, f.Cluster.KillProcesses(f.Context, names...))
	for index, name := range names {
		first := index / 2 * 4 * part
		damageItems(t, f, name, first, first+3*part)
	}
	require.NoError(t, f.Cluster.StartProcesses(f.Context, names...))

	report := waitForSalvageReport(t, f)
	require.Empty(t, report.Shards[0].Lost)
	startedAt := time.Now()
	f.RunCommand("salvage", "--confirm-loss", report.Token)
	t.Logf("the salvage took %s", time.Since(startedAt))
	waitForEqualReplicas(t, f)
	requireSalvageItems(t, f, store)
}

func requireSalvageItems(t *testing.T, f *e2e.Fixture, store *client.Client) {
	visitSalvageItems(t, func(key, value []byte) error {
		item, err := store.Get(f.Context, key)
		if err == nil && string(item.Value) != string(value) {
			return fmt.Errorf("key=%s has another value", key)
		}
		return err
	})
}
