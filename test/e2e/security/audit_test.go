package security

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

func TestPromotionRecordsTheCertificate(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{TLS: true, ControllersPerSite: 1})
	f.RunWithClusterFile("cert", "issue", "alice", "--role", "operator")
	require.NoError(t, f.Cluster.KillProcesses(t.Context(), "east"))
	f.RunWithClusterFile("cert", "issue", "writer", "--role", "write")
	f.RequireRefusal(1, "twinkv: permission denied", "dr", "fence", "--confirm-primary-fenced", "dev", "--no-evidence", "--identity", "writer")
	for _, arguments := range [][]string{{"dr", "fence", "--confirm-primary-fenced", "dev", "--no-evidence"}, {"dr", "promote"}} {
		f.RunCommand(append(arguments, "--identity", "alice", "--operator", "bob")...)
	}
	require.Contains(t, f.TryCommand("history").Stdout, "bob (certificate alice) promoted site west")
	for _, step := range []string{"fence", "activate"} {
		require.Contains(t, f.Cluster.ReadLogTail("west-1", 1000), `"step":"`+step+`","certificate":"alice"`)
	}
}
