package backup_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/ops/backup"
)

func readAllKeys(t *testing.T, source *client.Client) map[string]string {
	values := map[string]string{}
	for item, err := range source.ScanAll(t.Context(), nil) {
		require.NoError(t, err)
		values[string(item.Key)] = string(item.Value)
	}
	return values
}

// writeStaticKeys fills one shard with several pages, between the two keys that incrementPair writes.
func writeStaticKeys(t *testing.T, target *client.Client) map[string]string {
	values := map[string]string{"empty": "", "\x00\xff": "binary"}
	for index := range 3 {
		values["{ledger}large"+strconv.Itoa(index)] = strings.Repeat(strconv.Itoa(index), client.MaxValueSize)
	}
	for index := range 1500 {
		values["key"+strconv.Itoa(index)], values["{ledger}key"+strconv.Itoa(index)] = strconv.Itoa(index), "entry"
	}
	var operations []client.Operation
	for key, value := range values {
		operations = append(operations, client.Operation{Transaction: client.NewPut([]byte(key), []byte(value))})
	}
	results, err := target.RunBatch(t.Context(), operations)
	require.NoError(t, err)
	for _, result := range results {
		require.NoError(t, result.Err)
	}
	return values
}

// incrementPair writes a counter to the first and the last key of a shard, in one transaction, until ctx ends.
func incrementPair(ctx context.Context, t *testing.T, target *client.Client, acknowledged *atomic.Int64) {
	for ctx.Err() == nil {
		value := fmt.Append(nil, acknowledged.Load()+1)
		writes := []client.Write{{Key: []byte("{ledger}a"), Value: value}, {Key: []byte("{ledger}z"), Value: value}}
		if _, err := target.Commit(t.Context(), &client.Transaction{Writes: writes}); !assert.NoError(t, err) {
			return
		}
		acknowledged.Add(1)
	}
}

func TestBackupUnderLoadRestoresIntoOtherCluster(t *testing.T) {
	source := devtest.StartCluster(t, devcluster.Options{NodeCount: 6, ShardCount: 24, TLS: true})
	sourceClient := devtest.ConnectClient(t, source)
	expected := writeStaticKeys(t, sourceClient)
	ctx, stopWriter := context.WithCancel(t.Context())
	var acknowledged atomic.Int64
	var writer sync.WaitGroup
	writer.Go(func() { incrementPair(ctx, t, sourceClient, &acknowledged) })
	defer writer.Wait()
	defer stopWriter()
	require.Eventually(t, func() bool { return acknowledged.Load() > 10 }, time.Minute, 10*time.Millisecond)

	// The backup has to find the new leaders of the killed node's shards.
	require.NoError(t, source.KillProcesses(t.Context(), "east-1"))
	path, countBefore := filepath.Join(t.TempDir(), "backup"), acknowledged.Load()
	result := devtest.RunCommand(t, source, "backup", path, "--output=json", "--rate-limit=50MiB")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, "copied 24 of 24 shards")
	var summary backup.Summary
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &summary))
	require.EqualValues(t, len(expected)+2, summary.KeyCount)
	require.Contains(t, devtest.RunCommand(t, source, "backup", path).Stderr, "not empty")
	stopWriter()
	writer.Wait()
	require.NoError(t, source.Stop())
	require.Zero(t, devtest.RunCommand(t, nil, "backup", "verify", path).ExitCode)

	target := devtest.StartCluster(t, devcluster.Options{NodeCount: 4, ShardCount: 7})
	targetClient := devtest.ConnectClient(t, target)
	damagedPath := t.TempDir()
	require.NoError(t, os.CopyFS(damagedPath, os.DirFS(path)))
	require.NoError(t, os.Truncate(filepath.Join(damagedPath, "shard-000023.zst"), 20))
	require.Contains(t, devtest.RunCommand(t, target, "restore", damagedPath).Stderr, "damaged")
	require.Empty(t, readAllKeys(t, targetClient))

	result = devtest.RunCommand(t, target, "restore", path)
	require.Zero(t, result.ExitCode, result.Stderr)
	restored := readAllKeys(t, targetClient)
	count, err := strconv.ParseInt(restored["{ledger}a"], 10, 64)
	require.NoError(t, err)
	require.GreaterOrEqual(t, count, countBefore)
	expected["{ledger}a"], expected["{ledger}z"] = restored["{ledger}a"], restored["{ledger}a"]
	require.Len(t, restored, len(expected))
	for key, value := range expected {
		actual, found := restored[key]
		require.True(t, found && actual == value, "key=%q", key)
	}

	require.Contains(t, devtest.RunCommand(t, target, "restore", path).Stderr, "--overwrite")
	require.Zero(t, devtest.RunCommand(t, target, "restore", path, "--overwrite").ExitCode)
}
