package dr

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/failover/reconcile"
)

func TestExportIsSyncedWithoutAccessToItsDirectory(t *testing.T) {
	const nobodyUserID = 65534
	directory := t.TempDir()
	file, err := os.Create(filepath.Join(directory, "dropped.jsonl"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, os.Chmod(directory, 0))
	defer func() { require.NoError(t, os.Chmod(directory, 0o700)) }()
	if os.Geteuid() == 0 { // Root ignores the mode. The file system user belongs to the thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		require.NoError(t, unix.Setfsuid(nobodyUserID))
		defer func() { require.NoError(t, unix.Setfsuid(0)) }()
	}
	command := &cobra.Command{}
	command.SetOut(file)
	require.NoError(t, syncExport(command, &reconcile.Summary{}))
}
