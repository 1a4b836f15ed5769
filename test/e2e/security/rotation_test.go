package security

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/test/e2e"
)

// reloadDelay exceeds the time after which every process uses changed files for new connections.
const reloadDelay = 1200 * time.Millisecond

func TestAuthorityRotatesUnderLoadWithoutRestart(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{TLS: true, ControllersPerSite: 1})
	file := f.LoadConfig()
	f.RunWithClusterFile("cert", "issue", "leaked", "--role", "write")
	leakedFiles := security.LocateFiles(file.Security.CertificateDirectory, "leaked")
	leaked, err := security.LoadClient(leakedFiles)
	require.NoError(t, err)
	leakedConnection := openIdleHTTPConnection(t, file.Nodes[0].Addresses.HTTP, leaked.GetConfigSource())

	writer := f.ConnectClient()
	loadCtx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	var load errgroup.Group
	load.Go(func() error {
		for i := 0; loadCtx.Err() == nil; i++ {
			result, err := writer.Put(t.Context(), fmt.Append(nil, "key", i), nil)
			if err != nil || result.StateID != 1 {
				return fmt.Errorf("write %d: state ID=%d: %w", i, result.StateID, err)
			}
			time.Sleep(5 * time.Millisecond)
		}
		return nil
	})

	f.RunWithClusterFile("cert", "rotate-ca")
	require.Contains(t, f.TryCommand("cert", "retire-ca", "--config", f.Cluster.GetClusterConfigPath()).Stderr, "rotate or delete them first")
	require.NoError(t, os.Remove(leakedFiles.Certificate))
	time.Sleep(reloadDelay)
	f.RunWithClusterFile("cert", "rotate")
	time.Sleep(reloadDelay)
	f.RunWithClusterFile("cert", "retire-ca")

	require.NoError(t, leakedConnection.SetReadDeadline(time.Now().Add(30*time.Second)))
	_, err = leakedConnection.Read(make([]byte, 1))
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the open connection of a retired authority must be closed")
	time.Sleep(3 * time.Second) // Every process has now replaced its connections.
	stopLoad()
	require.NoError(t, load.Wait())
	f.RunCommand("put", "after", "rotation")
	require.Error(t, callHTTP(t.Context(), leaked.GetConfigSource(), http.MethodGet, file.Nodes[0].Addresses.HTTP+"/healthz", ""))
}

// openIdleHTTPConnection completes one request, after which the server's idle timeout is minutes.
func openIdleHTTPConnection(t *testing.T, address string, source security.ConfigSource) net.Conn {
	conn, err := tls.Dial("tcp", address, source.MakeConfig(address))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = io.WriteString(conn, "HEAD /healthz HTTP/1.1\r\nHost: twinkv\r\n\r\n")
	require.NoError(t, err)
	_, err = conn.Read(make([]byte, 4096))
	require.NoError(t, err)
	return conn
}

func TestPlaintextToAnotherHostIsRefusedBeforeDialing(t *testing.T) {
	require.ErrorContains(t, rpc.Endpoints{Addresses: []string{"192.0.2.1:7400"}}.Validate(), "is not a loopback address")
	require.NoError(t, rpc.Endpoints{Addresses: []string{"192.0.2.1:7400"}, AllowPlaintext: true}.Validate())
}
