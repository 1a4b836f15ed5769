package operations

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/test/e2e"
)

type salvageReport struct {
	Token  string
	Shards []struct{ Lost []string }
}

// writeLargeValues returns the values of the keys "0", "1" and so on.
func writeLargeValues(t *testing.T, f *e2e.Fixture) []string {
	store := f.ConnectClient()
	values := make([]string, 160) // The log has then released the segments of the first half.
	for index := range values {
		values[index] = strings.Repeat(rand.Text(), 10_000)
		key := fmt.Append(nil, index)
		_, err := store.Put(f.Context, key, []byte(values[index]), client.WithRequestID(key))
		require.NoError(t, err)
	}
	return values
}

// damageValue changes a byte of value on a stopped node. One flipped bit in the log would be corrected.
func damageValue(t *testing.T, f *e2e.Fixture, name, value string) {
	selection, isDamaged := devcluster.FileSelection{Pattern: "store/*/*"}, false
	_, err := f.Cluster.CorruptFiles(f.Context, name, selection, func(content []byte) {
		if offset := bytes.Index(content, []byte(value[:16])); offset >= 0 {
			content[offset] ^= 0xff
			isDamaged = true
		}
	})
	require.NoError(t, err)
	require.True(t, isDamaged)
}

func waitForSalvageReport(t *testing.T, f *e2e.Fixture) salvageReport {
	var report salvageReport
	for ; report.Token == ""; time.Sleep(200 * time.Millisecond) {
		require.NoError(t, f.Context.Err())
		require.NotZero(t, f.TryCommand("verify").ExitCode) // It finds the damage sooner than the scrub.
		report = e2e.RunJSON[salvageReport](f, "salvage")
	}
	return report
}

func waitForEqualReplicas(t *testing.T, f *e2e.Fixture) {
	for ; f.TryCommand("verify", "--apply-timeout", "1s").ExitCode != 0; time.Sleep(200 * time.Millisecond) {
		require.NoError(t, f.Context.Err())
	}
}

func TestInspectReadsKeyOfDamagedReplica(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 1, CacheSize: 8 << 20})
	values := writeLargeValues(t, f)
	f.RunCommand("verify") // Every replica is current afterwards.
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east-2"))
	damageValue(t, f, "east-2", values[0])
	inspect := []string{"inspect", f.FindServer("east-2").DataDirectory, "--shard", "0", "-o", "json"}
	f.RequireRefusal(2, "double quotes", append(inspect, "--read-key", "39")...)
	result := f.TryCommand(append(inspect, "--read-key", `"0"`, "--read-key", `"39"`, "--read-key", `"absent"`)...)
	var reports []offline.Report
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &reports))
	found := reports[0].Replicas[0].Values
	require.Len(t, found, 3, "%s", result.Stdout)
	require.NotEmpty(t, found[0].Error)
	require.Equal(t, values[39], string(found[1].Value))
	require.Equal(t, offline.ValueReport{Key: `"absent"`}, found[2])
}

func TestSalvageOfShardWithoutIntactReplica(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 1, CacheSize: 8 << 20})
	store, values := f.ConnectClient(), writeLargeValues(t, f)
	names := []string{"east-1", "east-2", "west-1", "west-2"}
	require.NoError(t, f.Cluster.KillProcesses(f.Context, names...))
	for index, name := range names {
		damageValue(t, f, name, values[0])
		for otherIndex := range names { // Each node alone can read one of the next values.
			if otherIndex != index {
				damageValue(t, f, name, values[1+otherIndex])
			}
		}
	}
	require.NoError(t, f.Cluster.StartProcesses(f.Context, names...))

	report := waitForSalvageReport(t, f)
	lost := report.Shards[0].Lost
	require.Equal(t, []string{`key "0"`}, lost)
	f.RequireRefusal(1, "does not match", "salvage", "--confirm-loss", "0123")
	f.RunCommand("salvage", "--confirm-loss", report.Token)
	require.Contains(t, f.RunCommand("history"), "salvage: confirmed the loss of 1 ")

	waitForEqualReplicas(t, f)
	_, err := store.Put(f.Context, []byte("0"), []byte(values[0]), client.WithRequestID([]byte("0")))
	require.Equal(t, client.CodePartlyReverted, client.GetCode(err))
	_, err = store.Put(f.Context, []byte("1"), []byte(values[1]), client.WithRequestID([]byte("1")))
	require.NoError(t, err)
	for index, expected := range values {
		item, err := store.Get(f.Context, fmt.Append(nil, index))
		if slices.Contains(lost, fmt.Sprintf(`key "%d"`, index)) {
			require.Equal(t, client.CodeNotFound, client.GetCode(err))
			continue
		}
		require.NoError(t, err)
		require.Equal(t, expected, string(item.Value))
	}
}
