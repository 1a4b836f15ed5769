package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/servertest"
)

func TestKeyValueOutputAndExitCodes(t *testing.T) {
	t.Setenv(configVariable, "")
	node := servertest.Start(t).Nodes[0]
	checkCommand := func(line, stdin string, expectedCode int, expectedPattern string) {
		t.Helper()
		var stdout, stderr strings.Builder
		arguments := strings.Split(strings.ReplaceAll(line, "NODE", "--endpoints="+node.Addresses.GRPC), " ")
		code := RunCommand(t.Context(), arguments, strings.NewReader(stdin), &stdout, &stderr)
		require.Equal(t, expectedCode, code, "%s: %s", line, stderr.String())
		require.Regexp(t, expectedPattern, stdout.String()+"|"+stderr.String(), line)
	}
	checkCommand("NODE put {t}a one", "", exitSuccess, `^VERSION +SHARD +STATE ID +MODE +BOTH SITES\n1000001 +\d+ +1 +sync +true\n\|$`)
	checkCommand("NODE put {t}b --value-file -", "\x1b[2J\t", exitSuccess, "sync")
	checkCommand("NODE get {t}b --raw", "", exitSuccess, "^\x1b\\[2J\t\\|$")
	checkCommand("NODE scan {t}", "", exitSuccess, `^KEY +VERSION +VALUE\n\{t\}a +1000001 +one\n\{t\}b +1000002 +"\\x1b\[2J\\t"\n\|$`)
	checkCommand("NODE scan {t} --limit 1", "", exitSuccess, `one\n\|More keys may follow: continue with --cursor=\S+\n$`)
	checkCommand("NODE get absent", "", exitNotFound, `^\|twinkv: key="absent": not_found`)
	checkCommand("NODE del {t}a --if-version 7", "", exitConditionFailed, `^\|.*current version=1000001`)
	checkCommand("NODE batch", `{"operations": [{"get": {"key": "absent"}}, {"get": {"key": "{t}a"}}]}`, exitSuccess, `0 +not_found.*\n1 +found +1000001 +one`)
	checkCommand("NODE batch", `{"operations": [{"delete": {"key": "{t}a", "if_absent": true}}]}`, exitConditionFailed, `\|twinkv: operations\[0\]`)

	checkCommand("NODE put {c}a \u009b2J\x7f\u00a9", "", exitSuccess, "sync")
	checkCommand("NODE get {c}a -o json", "", exitSuccess, `"\\u009b2J\\u007f\x{a9}"`)
	checkCommand("NODE scan {c} -o json", "", exitSuccess, `"\\u009b2J\\u007f\x{a9}"`)
	checkCommand("NODE put a --value-file \x1b[2J", "", exitUsage, `open \\x1b\[2J`)

	checkCommand("NODE txn", `{"write": []}`, exitUsage, `"/write": unknown`)
	checkCommand("NODE put a", "", exitUsage, "accepts 2 arg")
	checkCommand("NODE put a b --request-id=", "", exitUsage, "--request-id")
	checkCommand("NODE get a --identity=", "", exitUsage, "--identity: must not be empty")
	checkCommand("get a --endpoints=", "", exitUsage, "--endpoints: must not be empty")
	checkCommand("NODE scan {t} --cursor= --config=", "", exitSuccess, "one")
	checkCommand("NODE get a --dial-timeout=-1s", "", exitUsage, "--dial-timeout=-1s: must be positive")
	checkCommand("backup verify absent --rate-limit=1,5MiB", "", exitUsage, "--rate-limit=1,5MiB: must not contain a comma")
	checkCommand("NODE get a -o yaml", "", exitUsage, `"yaml".*expected table or json`)
	checkCommand("dev upp", "", exitUsage, `unknown command "upp"`)
	checkCommand("get a", "", exitUsage, configVariable)
	checkCommand("get a --dial-timeout 200ms --endpoints "+node.Addresses.Stream, "", exitUnreachable, node.Addresses.Stream)

	clientPath := filepath.Join(t.TempDir(), "client.toml")
	require.NoError(t, os.WriteFile(clientPath, []byte(`endpoints = ["`+node.Addresses.GRPC+`"]`), 0o600))
	checkCommand("config check --name east-1 "+clientPath, "", exitUsage, "is a client file")

	node.RefuseAll(command.CodeOverloaded)
	checkCommand("NODE put a b", "", exitFailure, `overloaded \(not-applied\)`)
	node.RefuseAll(command.CodeTimeout)
	checkCommand("NODE put a b --request-id first", "", exitOutcomeUnknown, `outcome-unknown, request ID "first"`)
}
