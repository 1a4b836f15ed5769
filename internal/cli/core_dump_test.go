package cli

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestServersDisableCoreDumpsBeforeReadingFiles(t *testing.T) {
	for _, name := range []string{"node", "controller", "arbiter", "proxy"} {
		RunCommand(t.Context(), []string{name, "--config", filepath.Join(t.TempDir(), "absent.toml")}, nil, io.Discard, io.Discard)
		isDumpable, err := unix.PrctlRetInt(unix.PR_GET_DUMPABLE, 0, 0, 0, 0)
		require.NoError(t, err)
		require.NoError(t, unix.Prctl(unix.PR_SET_DUMPABLE, 1, 0, 0, 0))
		require.Zero(t, isDumpable, "command=%s", name)
	}
}
