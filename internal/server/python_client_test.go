package server_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/server/servertest"
)

// pythonCommitScript takes a URL and a number of values of 1 MB. It prints the code of the transaction's error.
// The server then decides on the size, as it does on the memory for a request.
const pythonCommitScript = `
import sys, twinkv_client
twinkv_client._MAX_DOCUMENT_SIZE = 1 << 30
from twinkv_client import Client, Transaction, TwinkvError
transaction = Transaction()
for index in range(int(sys.argv[2])):
    transaction.put(f"key-{index}", bytes(1_000_000))
try:
    Client([sys.argv[1]], retry_timeout=0, call_timeout=60).commit(transaction)
except TwinkvError as error:
    print(error.code)
`

// The server answers 413 and closes the connection without reading the body. The client is still sending.
func TestPythonClientReadsRefusalOfOversizedRequest(t *testing.T) {
	t.Parallel()
	python, node := devtest.FindProgram(t, "python3"), servertest.Start(t).Nodes[0]
	commitValues := func(valueCount string) (code string) {
		process := exec.CommandContext(t.Context(), python, "-B", "-c", pythonCommitScript, "http://"+node.Addresses.HTTP, valueCount)
		process.Dir = "../../clients/python"
		output, err := process.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return strings.TrimSpace(string(output))
	}
	require.Equal(t, "limit_exceeded", commitValues("5"))
	require.Equal(t, "limit_exceeded", commitValues("64")) // The body exceeds the socket buffers.
}

// A forced recovery ends while the first get of the token waits. It may have dropped the rejection of another call with the request ID.
func TestKnownIssuePythonCommitTakesFirstTokenAfterRecovery(t *testing.T) {
	t.Parallel()
	const script = `
import threading
from http.server import ThreadingHTTPServer
from test_retries import SlowGetHandler, commit_in_python
with ThreadingHTTPServer(("127.0.0.1", 0), SlowGetHandler) as server:
    server.requests, server.responses, server.recovery_token = [], ["200"], 100_000_001
    threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
    print(*commit_in_python(f"http://127.0.0.1:{server.server_port}", 60, 0, 1, False, 0, False, "id"))
    server.shutdown()
`
	python := exec.CommandContext(t.Context(), devtest.FindProgram(t, "python3"), "-B", "-c", script)
	python.Env = append(os.Environ(), "PYTHONPATH=../../clients/python:../../clients/test")
	output, err := python.CombinedOutput()
	require.NoError(t, err, "%s", output)
	result := strings.TrimSpace(string(output))
	require.Contains(t, []string{"ok", "not-applied"}, result)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, "not-applied", result) })
}

// listWriteResultsInPython returns the result of a write at a server below an intermediate, first with the revocation lists of issuers,
// a Python dictionary, and then with another list of the intermediate appended. The statement appendList prints that list to file.
func listWriteResultsInPython(t *testing.T, issuers, appendList string) (firstResult, appendedListResult string) {
	script := `
from drivers import start_driver
from test_endpoints import TrustTest
fixture = TrustTest()
def print_write_result(url: str) -> None:
    with start_driver("python", [url], str(fixture.directory)) as run_command:
        print(run_command("add")[0])
def run_authority(arguments: str) -> str:
    return fixture.run_openssl("ca -config ca.conf -cert intermediate.crt -keyfile intermediate.key " + arguments)
try:
    fixture.setUp()
    server = fixture.start_server(fixture.directory / "chained")
    fixture.write_authority_file(` + issuers + `)
    print_write_result(server.url)
    with open(fixture.directory / "ca.crt", "a") as file:
        ` + appendList + `
    print_write_result(server.url)
finally:
    fixture.doCleanups()
`
	devtest.FindProgram(t, "openssl")
	python := exec.CommandContext(t.Context(), devtest.FindProgram(t, "python3"), "-B", "-c", script)
	python.Env = append(os.Environ(), "PYTHONPATH=../../clients/python:../../clients/test")
	var stderr strings.Builder
	python.Stderr = &stderr
	output, err := python.Output()
	require.NoError(t, err, stderr.String())
	firstResult, appendedListResult, _ = strings.Cut(strings.TrimSpace(string(output)), "\n")
	require.Contains(t, []string{"ok applied", "connection_failed not-applied"}, appendedListResult)
	return firstResult, appendedListResult
}

// Neither list revokes a certificate.
func TestKnownIssuePythonClientRefusesSecondRevocationList(t *testing.T) {
	t.Parallel()
	firstResult, appendedListResult := listWriteResultsInPython(t, `{"intermediate": []}`, `file.write(run_authority("-gencrl"))`)
	require.Equal(t, "ok applied", firstResult)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, "ok applied", appendedListResult) })
}

// The appended list has a higher number and the same thisUpdate, and revokes the server.
func TestKnownIssuePythonClientIgnoresRevocationListOfSameSecond(t *testing.T) {
	t.Parallel()
	firstResult, appendedListResult := listWriteResultsInPython(t, `{"root": [], "intermediate": []}`,
		`run_authority("-revoke chained.crt"); file.write(run_authority("-gencrl -crl_lastupdate 20200101000000Z"))`)
	require.Equal(t, "ok applied", firstResult)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, "connection_failed not-applied", appendedListResult) })
}
