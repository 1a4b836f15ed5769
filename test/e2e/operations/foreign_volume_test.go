package operations

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

// hashFiles returns the hash of each file below directory, by path.
func hashFiles(t *testing.T, directory string) map[string]uint64 {
	hashes := map[string]uint64{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && !entry.IsDir() {
			data, err = os.ReadFile(path)
		}
		hashes[path] = xxhash.Sum64(data)
		return err
	}))
	return hashes
}

// Both clusters have the same name, and so have their processes.
func TestForeignVolumeStaysIdentical(t *testing.T) {
	options := devcluster.Options{NodeCount: 4, ShardCount: 16, TLS: true, HasArbiter: true}
	startCluster := func() *e2e.Fixture {
		f := e2e.Start(t, options)
		f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.SyncProvable && status.PromotionReady })
		return f
	}
	foreign := startCluster()
	foreign.WaitForLogText("west-controller-1", "joined the controller group")
	f := startCluster()
	require.NoError(t, foreign.Cluster.KillProcesses(f.Context, "east", "west", config.ArbiterName))

	startOnVolume := func(name, ownerName string, waitForRefusal func()) {
		directory, volume := f.FindServer(name).DataDirectory, foreign.FindServer(ownerName).DataDirectory
		require.NoError(t, f.Cluster.UnmountDisk(f.Context, name))
		require.NoError(t, os.CopyFS(directory, os.DirFS(volume)))
		expected := hashFiles(t, directory)
		_ = f.Cluster.StartProcesses(f.Context, name) // A refusal is an error of the start.
		waitForRefusal()
		require.Equal(t, expected, hashFiles(t, directory), "%s on the volume of %s", name, ownerName)
		require.NoError(t, f.Cluster.MountDisk(f.Context, name))
	}
	requireExit := func(name, ownerName, cause string) {
		startOnVolume(name, ownerName, func() { f.WaitForLogText(name, cause) })
	}
	startOnVolume(config.ArbiterName, config.ArbiterName, func() {
		f.WaitForStatus(func(status *twinkvv1.Status) bool { return strings.Contains(status.String(), "belongs to cluster ID") })
	})
	requireExit(config.ArbiterName, "west-1", "it contains store")
	requireExit("west-controller-1", "west-controller-1", "belongs to another cluster")
	requireExit("west-1", "west-1", "belongs to another cluster")
	requireExit("west-1", config.ArbiterName, "it contains arbiter.state")

	// The first release wrote no owner file.
	ownerPaths, err := filepath.Glob(filepath.Join(foreign.FindServer("west-2").DataDirectory, "store", "owner.*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(ownerPaths[0]))
	requireExit("west-1", "west-2", "its log has id=")
}
