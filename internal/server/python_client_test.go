package server_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devtest"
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
