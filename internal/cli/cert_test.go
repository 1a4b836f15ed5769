package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
)

func TestCertActionSucceedsBesideUnreadableCertificate(t *testing.T) {
	directory := t.TempDir()
	configPath := filepath.Join(directory, "cluster.toml")
	require.NoError(t, os.WriteFile(configPath, []byte(`name = "test"
sites = ["east", "west"]
primary_site = "east"
shard_count = 1
node = [
  {id = 1, name = "east-1", site = "east", host = "127.0.0.1"}, {id = 2, name = "east-2", site = "east", host = "127.0.0.2"},
  {id = 3, name = "west-1", site = "west", host = "127.0.0.3"}, {id = 4, name = "west-2", site = "west", host = "127.0.0.4"},
]
controller = [{id = 5, name = "east-c", site = "east", host = "127.0.0.5"}, {id = 6, name = "west-c", site = "west", host = "127.0.0.6"}]
storage.data_directory = "data"
security.certificate_directory = "certs"
`), 0o600))
	requireExitCode := func(expected int, arguments string) string {
		var stderr strings.Builder
		code := RunCommand(t.Context(), append(strings.Fields(arguments), "--config", configPath), nil, io.Discard, &stderr)
		require.Equal(t, expected, code, "%s: %s", arguments, &stderr)
		return stderr.String()
	}
	requireExitCode(cmdutil.ExitSuccess, "cert create")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "certs", "empty.crt"), nil, 0o600))

	require.Contains(t, requireExitCode(cmdutil.ExitOutputFailed, "cert issue ledger --role read"), "empty.crt")
	require.FileExists(t, filepath.Join(directory, "certs", "ledger.crt"))
	require.Contains(t, requireExitCode(cmdutil.ExitOutputFailed, "cert rotate-ca"), "the command succeeded")
	require.Contains(t, requireExitCode(cmdutil.ExitFailure, "cert list"), "empty.crt")
}
