package security

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

func TestRestoreRevokesNamesOfBackup(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{TLS: true, NodeCount: 4, ShardCount: 2, ControllersPerSite: 1}
	source, target := e2e.Start(t, options), e2e.Start(t, options)
	full, incremental := filepath.Join(t.TempDir(), "full"), filepath.Join(t.TempDir(), "incremental")
	source.RunCommand("put", "key", "value")
	source.RunCommand("backup", full)
	source.RunCommand("cert", "revoke", "former")
	source.RunCommand("backup", incremental, "--incremental-from", full)

	target.RunWithClusterFile("cert", "issue", "former", "--role=operator")
	target.RequireRefusal(2, "that of the caller's certificate", "restore", full, incremental, "--identity=former")
	require.NotZero(t, target.TryCommand("get", "key").ExitCode)
	require.Equal(t, []any{"former"}, e2e.RunJSON[map[string]any](target, "restore", full, incremental)["revoked_names"])
	require.Contains(t, target.RunCommand("get", "key"), "value")
	require.NotZero(t, target.TryCommand("get", "key", "--identity=former").ExitCode)
}
