package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devcluster"
)

// Proxy has the addresses of a running `twinkv proxy`.
type Proxy struct {
	GRPCAddress string      `json:"grpc_address"`
	HTTPAddress string      `json:"http_address"`
	Process     *os.Process `json:"-"`
}

// StartProxy starts a proxy with further arguments. It must exit successfully on SIGTERM when the test ends.
func (f *Fixture) StartProxy(arguments ...string) (proxy Proxy) {
	f.T.Helper()
	log, err := os.Create(filepath.Join(f.T.TempDir(), "proxy.log"))
	require.NoError(f.T, err)
	defer log.Close()
	command := exec.Command(f.Cluster.GetBinaryPath(), "proxy", "--config", f.Cluster.GetClientConfigPath(),
		"--grpc-address", "127.0.0.1:0", "--http-address", "127.0.0.1:0")
	command.Args, command.Stderr = append(command.Args, arguments...), log
	require.NoError(f.T, command.Start())
	f.T.Cleanup(func() {
		require.NoError(f.T, command.Process.Signal(syscall.SIGTERM))
		require.NoError(f.T, command.Wait())
	})
	require.NoError(f.T, devcluster.WaitForLogText(f.Context, log.Name(), "\n"))
	line, err := os.ReadFile(log.Name())
	require.NoError(f.T, err)
	require.NoError(f.T, json.Unmarshal(line, &proxy), "%s", line)
	proxy.Process = command.Process
	return proxy
}
