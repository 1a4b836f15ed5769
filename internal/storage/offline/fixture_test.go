package offline_test

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/cli"
	"github.com/puvela/twinkv/internal/controller"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/statedir"
)

var fixtureVersion = flag.String("write-fixtures", "", "version suffix of the new fixtures in testdata, such as v2")

const (
	fixtureShardCount     = 4
	fixtureControllerName = "east-controller-1"
	fixtureControllerID   = 5
	fixtureNodeID         = 1
)

// makeFixtureWrites returns the writes that a fixture holds in its applied state (round 0), and those that it
// holds only in its write-ahead log (round 1).
func makeFixtureWrites(round int) (writes []client.Write) {
	for index := 60 * round; index < 60*round+100; index++ {
		value := strings.Repeat(fmt.Sprintf("value %d of round %d;", index, round), index%30)
		writes = append(writes, client.Write{Key: fmt.Appendf(nil, "key\x00\xff%d", index), Value: []byte(value), Delete: index%7 == round})
	}
	return writes
}

// computeFixtureContents returns the keys and values after both rounds.
func computeFixtureContents() map[string]string {
	contents := map[string]string{}
	for _, write := range append(makeFixtureWrites(0), makeFixtureWrites(1)...) {
		if contents[string(write.Key)] = string(write.Value); write.Delete {
			delete(contents, string(write.Key))
		}
	}
	return contents
}

func startFixtureCluster(t *testing.T) (*devcluster.Cluster, *client.Client) {
	cluster := devtest.StartCluster(t, devcluster.Options{ShardCount: fixtureShardCount, CacheSize: 8 << 20})
	options, err := client.LoadOptions(cluster.GetClientConfigPath())
	require.NoError(t, err)
	target, err := client.Connect(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(target.Close)
	return cluster, target
}

// TestWriteFixtures records a backup and the data directories of a storage node and a controller. Earlier
// fixtures must stay in testdata.
func TestWriteFixtures(t *testing.T) {
	if *fixtureVersion == "" {
		t.Skip("-write-fixtures is not set")
	}
	cluster, target := startFixtureCluster(t)
	commit := func(write client.Write) {
		_, err := target.Commit(t.Context(), &client.Transaction{Writes: []client.Write{write}})
		require.NoError(t, err)
	}
	for _, write := range makeFixtureWrites(0) {
		commit(write)
	}
	// These writes cause a checkpoint. Their zeros take no space in the archive.
	for range 24 {
		commit(client.Write{Key: []byte("padding"), Value: make([]byte, client.MaxValueSize)})
	}
	commit(client.Write{Key: []byte("padding"), Delete: true})
	time.Sleep(time.Second)
	for _, write := range makeFixtureWrites(1) {
		commit(write)
	}
	result := devtest.RunCommand(t, cluster, "settings", "set", "--repair-after", "7m")
	require.Zero(t, result.ExitCode, result.Stderr)
	backupPath := t.TempDir()
	result = devtest.RunCommand(t, cluster, "backup", backupPath)
	require.Zero(t, result.ExitCode, result.Stderr)
	writeFixture(t, "backup", backupPath)
	time.Sleep(time.Second) // The replicas that are off the commit path receive entries lazily.
	require.NoError(t, cluster.KillProcesses(t.Context(), "all"))
	for kind, name := range map[string]string{"store": "east-1", "controller": fixtureControllerName} {
		processes, err := cluster.ListProcesses(name)
		require.NoError(t, err)
		writeFixture(t, kind, processes[0].DataDirectory)
	}
}

func writeFixture(t *testing.T, kind, directory string) {
	file, err := os.OpenFile(fmt.Sprintf("testdata/%s-%s.zip", kind, *fixtureVersion), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), file.Close()))
}

// runFixtures runs check on a copy of every version of a fixture.
func runFixtures(t *testing.T, kind string, check func(t *testing.T, path string)) {
	names, err := filepath.Glob("testdata/" + kind + "-*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, names)
	for _, name := range names {
		t.Run(filepath.Base(name), func(t *testing.T) { check(t, extractFixture(t, name)) })
	}
}

func extractFixture(t *testing.T, name string) string {
	archive, err := zip.OpenReader(name)
	require.NoError(t, err)
	defer archive.Close()
	path := t.TempDir()
	require.NoError(t, os.CopyFS(path, archive))
	return path
}

// lastFrameNetwork keeps the last frame that a machine sent.
type lastFrameNetwork struct{ frame []byte }

func (n *lastFrameNetwork) SetPeer(topology.Node) {}

func (n *lastFrameNetwork) SendFrame(_ base.NodeID, _ env.Lane, frame []byte) {
	n.frame = slices.Clone(frame)
}

func openLogDirectory(t *testing.T, path string) disk.FS {
	directory, err := disk.OpenDirectory(filepath.Join(path, datadir.StoreDirectory, datadir.LogDirectory))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	return directory
}

func TestStoreFixturesHoldEveryKey(t *testing.T) {
	runFixtures(t, "store", func(t *testing.T, path string) {
		var report *offline.Report
		sources, err := offline.FindSources([]string{path})
		require.NoError(t, err)
		require.Len(t, sources, 1)
		actual := map[string]string{}
		collectKeys := func(_ base.ShardID, image *kv.Image) error {
			for items, err := range image.IteratePages(nil) {
				require.NoError(t, err)
				for _, item := range items {
					actual[string(item.Key)] = string(item.Value)
				}
			}
			return nil
		}
		require.NoError(t, offline.VisitStore(sources[0], func(store *offline.Store) error {
			report, err = store.Inspect(offline.InspectOptions{Verify: true, VisitImage: collectKeys})
			require.NoError(t, err)
			require.Len(t, report.Replicas, fixtureShardCount)
			for _, replica := range report.Replicas {
				require.Greater(t, replica.FlushedIndex, base.LogIndex(10), "the applied state must hold keys")
				require.Greater(t, replica.LastIndex, replica.FlushedIndex, "the log must hold keys")
				require.Greater(t, replica.Contents.RequestCount, replica.Contents.KeyCount)
			}
			return nil
		}))
		require.Equal(t, computeFixtureContents(), actual)

		log := openLogDirectory(t, path)
		storePath := filepath.Join(path, datadir.StoreDirectory)
		require.NoError(t, statedir.ConvertStore(t.Context(), storePath, log, engine.Options{Logger: slog.New(slog.DiscardHandler)}))
		database, err := statedir.OpenEngine(storePath, log, engine.Options{})
		require.NoError(t, err)
		defer database.Close()
		machineLoop, err := loop.New(t.Context(), &lastFrameNetwork{})
		require.NoError(t, err)
		machine, err := node.Open(machineLoop, log, database,
			node.Options{Options: agent.Options{Self: topology.Node{ID: report.NodeID}}})
		require.NoError(t, err)
		defer machine.Close()
		for _, replica := range report.Replicas {
			require.Equal(t, replica.LastIndex, machine.GetGroup(replica.Shard).GetLastID().Index)
		}
	})
}

func TestControllerFixturesHoldClusterState(t *testing.T) {
	runFixtures(t, "controller", func(t *testing.T, path string) {
		network := &lastFrameNetwork{}
		machineLoop, err := loop.New(t.Context(), network)
		require.NoError(t, err)
		machine, err := controller.New(machineLoop, openLogDirectory(t, path), controller.Options{
			Self: topology.Node{ID: fixtureControllerID}, Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		defer machine.Close()
		request, err := anypb.New(&twinkvv1.GetHistoryRequest{})
		require.NoError(t, err)
		machine.ReceiveFrame(env.LaneControl, wire.EncodeFrame(&wire.Header{Kind: wire.KindControl, From: base.MakeStoreID(fixtureNodeID, 1)},
			controlpb.Marshal(&controlpb.Envelope{AdminRequest: &controlpb.AdminRequest{Request: request, AllowStale: true}})))

		header, payload, err := wire.DecodeFrame(network.frame)
		require.NoError(t, err)
		require.Equal(t, base.InitialStateID, header.StateID)
		envelope, history := &controlpb.Envelope{}, &twinkvv1.GetHistoryResponse{}
		require.NoError(t, proto.Unmarshal(payload, envelope))
		require.NoError(t, envelope.AdminResponse.Response.UnmarshalTo(history))
		require.Contains(t, history.Events[len(history.Events)-1].Detail, "repair_after")
	})
}

func TestBackupFixturesRestoreEveryKey(t *testing.T) {
	runFixtures(t, "backup", func(t *testing.T, path string) {
		cluster, target := startFixtureCluster(t)
		result := devtest.RunCommand(t, cluster, "restore", path)
		require.Zero(t, result.ExitCode, result.Stderr)
		actual := map[string]string{}
		for item, err := range target.ScanAll(t.Context(), nil) {
			require.NoError(t, err)
			actual[string(item.Key)] = string(item.Value)
		}
		require.Equal(t, computeFixtureContents(), actual)
	})
}

func TestInspectCommand(t *testing.T) {
	path := extractFixture(t, "testdata/store-v1.zip")
	runInspect := func(arguments ...string) (string, int) {
		var output strings.Builder
		code := cli.RunCommand(t.Context(), append([]string{"inspect"}, arguments...), nil, &output, &output)
		return output.String(), code
	}
	output, code := runInspect(path, "--verify", "--shard=2", "--output=json")
	require.Zero(t, code, output)
	var reports []offline.Report
	require.NoError(t, json.Unmarshal([]byte(output), &reports))
	require.Len(t, reports[0].Replicas, 1)
	output, _ = runInspect(path, "--keys", "--shard=2")
	require.EqualValues(t, reports[0].Replicas[0].Contents.KeyCount, strings.Count(output, `"key\x00\xff`))

	output, code = runInspect(t.TempDir())
	require.Equal(t, 2, code, output)

	state := filepath.Join(path, datadir.StoreDirectory, datadir.StateDirectory)
	blobNames, err := fs.Glob(os.DirFS(state), "*.blob")
	require.NoError(t, err)
	for _, name := range blobNames {
		require.NoError(t, os.Truncate(filepath.Join(state, name), 10))
	}
	output, code = runInspect(path, "--verify")
	require.Equal(t, 1, code, output)
	require.Contains(t, output, "corrupt")
}
