package security

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
)

func TestPromotionRecordsTheCertificate(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{TLS: true, ControllersPerSite: 1})
	require.Zero(t, devtest.RunCommand(t, nil, "cert", "issue", "alice", "--role", "operator", "--config", cluster.GetClusterConfigPath()).ExitCode)
	require.NoError(t, cluster.KillProcesses(t.Context(), "east"))
	require.Zero(t, devtest.RunCommand(t, nil, "cert", "issue", "writer", "--role", "write", "--config", cluster.GetClusterConfigPath()).ExitCode)
	refused := devtest.RunCommand(t, cluster, "dr", "fence", "--confirm-primary-fenced", "dev", "--no-evidence", "--identity", "writer")
	require.Equal(t, 1, refused.ExitCode)
	require.Contains(t, refused.Stderr, "twinkv: permission denied")
	for _, arguments := range [][]string{{"dr", "fence", "--confirm-primary-fenced", "dev", "--no-evidence"}, {"dr", "promote"}} {
		result := devtest.RunCommand(t, cluster, append(arguments, "--identity", "alice", "--operator", "bob")...)
		require.Zero(t, result.ExitCode, result.Stderr)
	}
	require.Contains(t, devtest.RunCommand(t, cluster, "history").Stdout, "bob (certificate alice) promoted site west")
	for _, step := range []string{"fence", "activate"} {
		require.Contains(t, cluster.ReadLogTail("west-1", 1000), `"step":"`+step+`","certificate":"alice"`)
	}
}
