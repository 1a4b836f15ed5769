package security_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/net/security"
)

// pythonGetScript takes a URL, and the files of the authority, the certificate and the key. It prints a value or an error code.
const pythonGetScript = `
import ssl, sys
from twinkv_client import Client, TwinkvError
context = ssl.create_default_context(cafile=sys.argv[2])
context.load_cert_chain(sys.argv[3], sys.argv[4])
try:
    print(Client([sys.argv[1]], ssl_context=context, retry_timeout=0, call_timeout=60).get("key").value.decode())
except TwinkvError as error:
    print(error.code)
`

// The Python and Java clients check the authority and the host of a certificate, but not its role.
func TestKnownIssuePythonClientAcceptsArbiterAsNode(t *testing.T) {
	t.Parallel()
	python := devtest.FindProgram(t, "python3")
	cluster, authority := createCluster(t)
	directory := cluster.Security.CertificateDirectory
	getFromRole := func(role security.Role) string {
		require.NoError(t, authority.IssueCertificate(string(role), role, []string{"127.0.0.1"}, time.Now().Add(time.Hour)))
		credentials, err := security.LoadServer(security.LocateFiles(directory, string(role)), role, cluster.Name, nil, discardLogger)
		require.NoError(t, err)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("ETag", `"1"`)
			_, _ = io.WriteString(writer, "value")
		}))
		server.Listener = credentials.WrapListener(server.Listener)
		server.Start()
		defer server.Close()
		files := security.LocateFiles(directory, config.DefaultIdentity)
		process := exec.CommandContext(t.Context(), python, "-B", "-c", pythonGetScript,
			"https://"+server.Listener.Addr().String(), files.Authority, files.Certificate, files.Key)
		process.Dir = "../../../clients/python"
		output, err := process.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return strings.TrimSpace(string(output))
	}
	require.Equal(t, "value", getFromRole(security.RoleNode))
	result := getFromRole(security.RoleArbiter)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, "value", result) })
}
