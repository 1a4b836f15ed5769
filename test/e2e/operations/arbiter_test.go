package operations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/server/arbiterrpc"
	"github.com/puvela/twinkv/test/e2e"
)

// The procedures of docs/operating/arbiter.md, under TLS.
func TestArbiterProcedures(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{
		NodeCount: 4, ShardCount: 16, TLS: true, HasArbiter: true,
		Settings: topology.Settings{AsyncAfter: 2 * time.Second, RecoverAfter: time.Second},
	})
	ctx, file := t.Context(), f.LoadConfig()
	address := file.Arbiter.Addresses.GRPC
	f.WaitForStatus((*twinkvv1.Status).GetSyncProvable)

	files := security.LocateFiles(file.Security.CertificateDirectory, config.ArbiterName)
	require.Contains(t, f.TryCommand("status", "--cert", files.Certificate, "--key", files.Key).Stderr, "role=arbiter")
	asNode, err := rpc.LoadEndpoints(file.GetClient(), security.LocateFiles(file.Security.CertificateDirectory, "east-1"))
	require.NoError(t, err)
	_, err = arbiterrpc.SendRequest(ctx, asNode, address, &arbiterpb.Request{Fence: true})
	require.ErrorContains(t, err, "requires role=operator")

	f.RequireRefusal(2, `async_policy="never"`, "settings", "set", "--async-policy", "never")
	f.RequireRefusal(2, "expected host:port", "settings", "set", "--arbiter-address", "127.0.0.1")
	f.RunCommand("settings", "set", "--arbiter-address", "none")
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.ArbiterHealth == "" && !status.SyncProvable })
	f.RunCommand("settings", "set", "--arbiter-address", address)
	f.WaitForStatus((*twinkvv1.Status).GetSyncProvable)

	require.NoError(t, f.Cluster.WipeProcesses(ctx, config.ArbiterName))
	require.NoError(t, f.Cluster.CutLink(ctx, link.Cut{}))
	require.Contains(t, f.WaitForStatus((*twinkvv1.Status).GetAsyncBlocked).Advice, "force-async")
	f.RunCommand("dr", "force-async", "--confirm-no-promotion", devcluster.ClusterName)
	f.RunCommand("put", "key", "written in async")
	require.NoError(t, f.Cluster.HealLink(ctx))
	require.NoError(t, f.Cluster.StartProcesses(ctx, config.ArbiterName))
	f.WaitForStatus((*twinkvv1.Status).GetSyncProvable)

	require.NoError(t, f.Cluster.WipeProcesses(ctx, devcluster.SiteEast))
	output := f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	require.Contains(t, output, "fenced at "+address)
	report := e2e.RunJSON[struct{ Verdict, Basis, Assumption string }](f, "dr", "promote")
	require.Equal(t, "no-data-loss", report.Verdict)
	require.Equal(t, "proven", report.Basis)
	require.Contains(t, report.Assumption, "force-async")
	require.Contains(t, f.RunCommand("get", "key"), "written in async")
}
