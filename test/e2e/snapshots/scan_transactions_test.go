package snapshots_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/ops/retry"
)

const scannedTagCount = 8

// recordLog has the keys of the acknowledged transactions.
type recordLog struct {
	mutex sync.Mutex
	keys  []string
}

func (l *recordLog) listKeys() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.keys)
}

// commitRecords creates a random key in each of two tags, and adds one to the counts of both, until ctx ends.
func (l *recordLog) commitRecords(ctx context.Context, store *client.Client) error {
	for ctx.Err() == nil {
		transaction, keys := &client.Transaction{}, []string{}
		for _, tag := range []int{0, 1 + rand.IntN(scannedTagCount-1)} {
			keys = append(keys, fmt.Sprintf("s/{%d}/%016x", tag, rand.Uint64()))
			transaction.Writes = append(transaction.Writes,
				client.Write{Key: []byte(keys[len(keys)-1])}, client.Write{Key: fmt.Appendf(nil, "s/{%d}/count", tag), Add: &client.Addition{Amount: 1}})
		}
		if _, err := store.Commit(context.WithoutCancel(ctx), transaction); err != nil && !retry.IsTransient(err) {
			return err
		} else if err == nil {
			l.mutex.Lock()
			l.keys = append(l.keys, keys...)
			l.mutex.Unlock()
		}
	}
	return nil
}

// An acknowledged transaction's intents remain for a moment, so the newest keys exist only as those.
func TestRandomScansIncludeAcknowledgedTransactions(t *testing.T) {
	f, records := startFixture(t), &recordLog{}
	ctx, cancel := context.WithCancel(f.Context)
	defer cancel()
	writers, ctx := errgroup.WithContext(ctx)
	for range 8 {
		writers.Go(func() error { return records.commitRecords(ctx, f.store) })
	}
	for scanCount := 0; ctx.Err() == nil && (scanCount < 200 || len(records.listKeys()) < 6000); scanCount++ {
		options := client.ScanOptions{
			Prefix: []byte([]string{"s/", "s/{0}", "s/{1}"}[rand.IntN(3)]), Limit: []int{0, 0, 200}[rand.IntN(3)],
			Start: fmt.Appendf(nil, "s/{0}/%x", rand.IntN(16)),
		}
		expectedKeys, actualKeys, counts := records.listKeys(), []string{}, map[string]int{}
		for page, err := range f.store.ScanPages(f.Context, options) {
			require.NoError(t, err)
			for _, item := range page.Items {
				actualKeys = append(actualKeys, string(item.Key))
				if tag, isCount := strings.CutSuffix(string(item.Key), "/count"); isCount {
					counts[tag], err = strconv.Atoi(string(item.Value))
					require.NoError(t, err)
				}
			}
		}
		require.True(t, slices.IsSorted(actualKeys) && len(slices.Compact(slices.Clone(actualKeys))) == len(actualKeys))
		for _, key := range expectedKeys {
			_, isFound := slices.BinarySearch(actualKeys, key)
			if isExpected := strings.HasPrefix(key, string(options.Prefix)) && key >= string(options.Start); isFound != isExpected {
				t.Fatalf("key=%s: isFound=%t with prefix=%s start=%s limit=%d", key, isFound, options.Prefix, options.Start, options.Limit)
			}
			if tag := key[:len("s/{0}")]; counts[tag] > 0 {
				counts[tag]--
			} else if _, hasCount := counts[tag]; hasCount {
				t.Fatalf("the count of tag=%s lacks an acknowledged addition", tag)
			}
		}
	}
	cancel()
	require.NoError(t, writers.Wait())
}
