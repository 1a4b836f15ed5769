package security

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/ops/failoverclient"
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

func TestAuditLogNamesVerifiedCertificateOfFalseOperator(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{TLS: true, ControllersPerSite: 1})
	require.NoError(t, f.Cluster.KillProcesses(t.Context(), "east"))
	options, err := client.LoadOptions(f.Cluster.GetClientConfigPath())
	require.NoError(t, err)
	coordinator := failoverclient.NewCoordinator(t.Context(), rpc.Endpoints{Addresses: options.Endpoints, TLS: options.GetTLSConfig}, "")
	coordinator.Operator = "alice (certificate alice)"
	_, err = promotion.FencePrimary(coordinator, promotion.FenceOptions{ClusterName: devcluster.ClusterName})
	require.NoError(t, err)
	_, err = promotion.PromoteSecondary(coordinator, promotion.PromoteOptions{})
	require.NoError(t, err)
	var history string
	require.Eventually(t, func() bool {
		history = f.TryCommand("history").Stdout
		return strings.Contains(history, "promoted site west")
	}, time.Minute, 200*time.Millisecond)
	for _, action := range []string{"fenced", "promoted"} {
		require.Contains(t, history, "(as stated by certificate operator) "+action)
	}
}
