package security

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/test/e2e"
)

// withdrawalDelay exceeds the documented time after which no connection to a withdrawn certificate is open.
const withdrawalDelay = 4 * time.Second

func TestWithdrawnNodeReceivesNoNewValues(t *testing.T) {
	t.Parallel()
	const withdrawnName, value = "west-1", "written-after-withdrawal"
	f := e2e.Start(t, devcluster.Options{TLS: true, ControllersPerSite: 1})
	file := f.LoadConfig()
	require.NoError(t, os.Remove(security.LocateFiles(file.Security.CertificateDirectory, withdrawnName).Certificate))
	for _, step := range []string{"rotate-ca", "rotate", "retire-ca"} {
		f.RunWithClusterFile("cert", step)
		time.Sleep(reloadDelay)
	}
	time.Sleep(withdrawalDelay)
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		isUnexpected := func(node *twinkvv1.NodeStatus) bool { return (node.Health == "up") == (node.Name == withdrawnName) }
		return !status.Stale && !slices.ContainsFunc(status.Nodes, isUnexpected)
	})

	writer := f.ConnectClient()
	for index := range 32 {
		_, err := writer.Put(f.Context, fmt.Append(nil, "key", index), []byte(value))
		require.NoError(t, err)
	}
	countValues := func(name string) (count int) {
		paths, err := filepath.Glob(filepath.Join(f.Cluster.GetDirectory(), "data", name, "store", "wal", "*.wal"))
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
