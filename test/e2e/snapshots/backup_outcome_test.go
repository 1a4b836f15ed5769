package snapshots_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreSucceedsWithoutLastAuditEvent(t *testing.T) {
	const keyCount = 112 // The rate limit delays the last key by 3 s.
	f := startSmallFixture(t, 1)
	f.writeKeys("k", keyCount, strings.Repeat("v", 64<<10))
	path := f.backUpKeys()
	f.writeKeys("k", keyCount, "")
	_, waitForExit := startCommand(f.Fixture, "restore", path, "--rate-limit=1MiB", "--retry-timeout=3s", "--dial-timeout=2s")
	f.waitUntil(func() bool { return len(f.readKeys(f.store, "k0")) > 0 })
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east-controller-1"))
	require.NoError(t, waitForExit())
	require.Len(t, f.readKeys(f.store, ""), keyCount)
}

func TestBackupRefusesParentOfOtherBackups(t *testing.T) {
	f, root := startSmallFixture(t, 1), t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(root, "volume", "lost+found"), 0o700))
	f.RunCommand("backup", filepath.Join(root, "volume"))
	f.RequireRefusal(1, `not empty: it holds "volume"`, "backup", root)
}

func TestVerifyDetectsDamagedRestoreRecord(t *testing.T) {
	f := startSmallFixture(t, 1)
	path := f.backUpKeys()
	require.NoError(t, os.WriteFile(filepath.Join(path, "restores"), []byte("x"), 0o600))
	f.RequireRefusal(1, "not a 32-bit number", "backup", "verify", path)
}
