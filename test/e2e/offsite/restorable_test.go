package offsite

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/ops/backup"
)

func TestPathWithoutBackupIsRefused(t *testing.T) {
	startObjectServer(t)
	f := startFixture(t)
	f.writeKeys("a/", 4, 10)
	f.RunCommand("backup", bucketPath+"/chain/full")
	f.deleteKeys()
	for _, path := range []string{bucketPath + "/chain/mistyped", bucketPath + "/chain", t.TempDir()} {
		f.RequireRefusal(2, "no backup is at this path", "backup", "verify", bucketPath+"/chain/full", path)
		f.RequireRefusal(2, "no backup is at this path", "restore", bucketPath+"/chain/full", path)
	}
	require.Empty(t, f.readKeys())

	t.Chdir(t.TempDir())
	for _, path := range []string{"gs://bucket/path", "S3://bucket/path", "s3:/bucket/path", "s3:bucket"} {
		f.RequireRefusal(2, "unsupported scheme", "backup", path)
		f.RequireRefusal(1, "unsupported scheme", "backup", "run", path)
	}
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestEmptyDirectoryBesideBackupsBreaksNoChain(t *testing.T) {
	f, root := startFixture(t), t.TempDir()
	fullPath, emptyPath := filepath.Join(root, "full"), filepath.Join(root, "lost+found")
	f.RunCommand("backup", fullPath)
	f.RequireRefusal(2, "no such file", "backup", "verify", fullPath, emptyPath)
	require.NoError(t, os.Mkdir(emptyPath, 0o700))
	f.RunCommand("backup", "verify", fullPath, emptyPath)
	unmountedPath := filepath.Join(root, "incremental")
	require.NoError(t, os.Mkdir(unmountedPath, 0o700))
	f.RequireRefusal(2, "omit it, or quote", "backup", "verify", fullPath, unmountedPath)
	f.RunCommand("backup", "verify", root+"/*")
}

func TestPruneKeepsLastRestorableChain(t *testing.T) {
	f, root := startFixture(t), t.TempDir()
	f.writeKeys("a/", 20, 10)
	startChain := func() (path, shardPath string) {
		path = runJSON[backup.Listing](f, "backup", "run", root, "--full-interval=1ms").Path
		shardPaths, err := filepath.Glob(filepath.Join(path, "shard*"))
		require.NoError(t, err)
		return path, shardPaths[0]
	}
	expiredPath, _ := startChain()
	intactPath, _ := startChain()
	damagedPath, shardPath := startChain()
	require.NoError(t, os.Remove(shardPath))
	f.RequireRefusal(1, "take a full backup", "backup", t.TempDir(), "--incremental-from", damagedPath)
	next := runJSON[backup.Listing](f, "backup", "run", root)
	require.Empty(t, next.BasePath)
	require.NoError(t, os.Truncate(filepath.Join(next.Path, filepath.Base(shardPath)), 1))

	pruned := runJSON[[]backup.Listing](f, "backup", "prune", root, "--retain=1ms")
	require.Len(t, pruned, 1)
	require.Equal(t, expiredPath, pruned[0].Path)
	require.Equal(t, []backup.State{backup.StateComplete, backup.StateDamaged, backup.StateComplete}, f.listStates(root))
	f.RunCommand("backup", "verify", intactPath)
}

func TestLateUploadOfInterruptedBackupBreaksNoChain(t *testing.T) {
	server, f := startObjectServer(t), startFixture(t)
	f.writeKeys("a/", 20, 10)
	f.RunCommand("backup", bucketPath+"/chain/full")
	var process atomic.Pointer[os.Process]
	server.setInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method != http.MethodPut || !strings.Contains(request.URL.Path, "/shard") {
			next.ServeHTTP(writer, request)
			return
		}
		_ = process.Load().Signal(syscall.SIGTERM)
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	interrupted := exec.CommandContext(f.Context, f.Cluster.GetBinaryPath(), "backup", bucketPath+"/chain/next", "--config", f.Cluster.GetClientConfigPath())
	require.NoError(t, interrupted.Start())
	process.Store(interrupted.Process)
	require.Error(t, interrupted.Wait())
	server.interceptRequest.Store(nil)
	server.writeObject(t, strings.Replace(server.listObjects(t, "chain/full/shard")[0], "full", "next", 1), []byte("late"))
	f.RunCommand("backup", "verify", bucketPath+"/chain/*")
	f.RunCommand("backup", "prune", bucketPath+"/chain", "--retain=1h")
}
