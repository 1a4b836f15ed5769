package security

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/net/security"
)

// withdrawalDelay exceeds the documented time after which no connection to a withdrawn certificate is open.
const withdrawalDelay = 4 * time.Second

func TestWithdrawnNodeReceivesNoNewValues(t *testing.T) {
	t.Parallel()
	const withdrawnName, value = "west-1", "written-after-withdrawal"
	cluster := devtest.StartCluster(t, devcluster.Options{TLS: true, ControllersPerSite: 1})
	file, err := cluster.LoadConfig()
	require.NoError(t, err)
	require.NoError(t, os.Remove(security.LocateFiles(file.Security.CertificateDirectory, withdrawnName).Certificate))
	for _, step := range []string{"rotate-ca", "rotate", "retire-ca"} {
		require.Zero(t, devtest.RunCommand(t, nil, "cert", step, "--config", cluster.GetClusterConfigPath()).ExitCode)
		time.Sleep(reloadDelay)
	}
	time.Sleep(withdrawalDelay)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = cluster.WaitForStatus(ctx, func(status *twinkvv1.Status) bool {
		isUnexpected := func(node *twinkvv1.NodeStatus) bool { return (node.Health == "up") == (node.Name == withdrawnName) }
		return !status.Stale && !slices.ContainsFunc(status.Nodes, isUnexpected)
	})
	require.NoError(t, err)

	options, err := client.LoadOptions(cluster.GetClientConfigPath())
	require.NoError(t, err)
	writer, err := client.Connect(ctx, options)
	require.NoError(t, err)
	defer writer.Close()
	for index := range 32 {
		_, err := writer.Put(ctx, fmt.Append(nil, "key", index), []byte(value))
		require.NoError(t, err)
	}
	countValues := func(name string) (count int) {
		paths, err := filepath.Glob(filepath.Join(cluster.GetDirectory(), "data", name, "store", "wal", "*.wal"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			count += bytes.Count(content, []byte(value))
		}
		return count
	}
	require.NotZero(t, countValues("east-1"))
	require.Zero(t, countValues(withdrawnName))
}
