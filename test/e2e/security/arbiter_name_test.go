package security

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

func TestArbiterCertificateIsReplaced(t *testing.T) {
	t.Parallel()
	const newName = "arbiter-2"
	f := e2e.Start(t, devcluster.Options{TLS: true, HasArbiter: true, NodeCount: 4, ShardCount: 2, ControllersPerSite: 1})
	restartArbiter := func(name, configText, nextName string) {
		require.NoError(t, f.Cluster.KillProcesses(f.Context, name))
		f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.ArbiterHealth == controlpb.HealthDown })
		require.NoError(t, os.WriteFile(f.Cluster.GetClusterConfigPath(), []byte(configText), 0o600))
		f.RunWithClusterFile("cert", "create")
		require.NoError(t, f.Cluster.StartProcesses(f.Context, nextName))
	}
	content, err := os.ReadFile(f.Cluster.GetClusterConfigPath())
	require.NoError(t, err)
	f.WaitForStatus((*twinkvv1.Status).GetSyncProvable)
	f.RequireRefusal(2, "--arbiter-name", "cert", "revoke", config.ArbiterName)
	f.RequireRefusal(2, `has a certificate with name="arbiter"`, "settings", "set", "--arbiter-name", newName)

	restartArbiter(config.ArbiterName, strings.Replace(string(content), "[arbiter]\n", "[arbiter]\nname = '"+newName+"'\n", 1), newName)
	f.RequireRefusal(2, `has a certificate with name="arbiter-2"`, "settings", "set", "--arbiter-name", "arbiter2")
	f.RunCommand("settings", "set", "--arbiter-name", newName)
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return status.ArbiterHealth == controlpb.HealthUp && status.SyncProvable
	})
	f.RunCommand("cert", "revoke", config.ArbiterName)
	f.RequireRefusal(2, "is a member", "cert", "revoke", newName)
	f.RequireRefusal(2, "is revoked", "settings", "set", "--arbiter-name", config.ArbiterName)

	restartArbiter(newName, string(content), config.ArbiterName)
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return slices.ContainsFunc(status.Alarms, func(alarm *twinkvv1.Alarm) bool { return strings.Contains(alarm.Detail, "is revoked") })
	})

	// A stopped arbiter must not delay the revocation of its name.
	require.NoError(t, f.Cluster.KillProcesses(f.Context, config.ArbiterName))
	f.RunCommand("settings", "set", "--arbiter-name", "arbiter-3")
}
