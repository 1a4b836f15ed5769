package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/servertest"
)

func TestKeyValueOutputAndExitCodes(t *testing.T) {
	t.Setenv(cmdutil.ConfigVariable, "")
	node := servertest.Start(t).Nodes[0]
	checkCommand := func(line, stdin string, expectedCode int, expectedPattern string) {
		t.Helper()
		var stdout, stderr strings.Builder
		arguments := strings.Split(strings.ReplaceAll(line, "NODE", "--endpoints="+node.Addresses.GRPC), " ")
		code := RunCommand(t.Context(), arguments, strings.NewReader(stdin), &stdout, &stderr)
		require.Equal(t, expectedCode, code, "%s: %s", line, stderr.String())
		require.Regexp(t, expectedPattern, stdout.String()+"|"+stderr.String(), line)
	}
	checkCommand("NODE put {t}a one", "", cmdutil.ExitSuccess, `^VERSION +SHARD +STATE ID +MODE +BOTH SITES\n1000001 +\d+ +1 +sync +true\n\|$`)
	checkCommand("NODE put {t}b --value-file -", "\x1b[2J\t", cmdutil.ExitSuccess, "sync")
	checkCommand("NODE get {t}b --raw", "", cmdutil.ExitSuccess, "^\x1b\\[2J\t\\|$")
	checkCommand("NODE scan {t}", "", cmdutil.ExitSuccess, `^KEY +VERSION +VALUE\n\{t\}a +1000001 +one\n\{t\}b +1000002 +"\\x1b\[2J\\t"\n\|$`)
	checkCommand("NODE scan {t} --limit 1", "", cmdutil.ExitSuccess, `one\n\|More keys may follow: continue with --cursor=\S+\n$`)
	checkCommand("NODE get absent", "", cmdutil.ExitNotFound, `^\|twinkv: key="absent": not_found`)
	checkCommand("NODE del {t}a --if-version 7", "", cmdutil.ExitConditionFailed, `^\|.*current version=1000001`)
	checkCommand("NODE batch", `{"operations": [{"get": {"key": "absent"}}, {"get": {"key": "{t}a"}}]}`, cmdutil.ExitSuccess, `0 +not_found.*\n1 +found +1000001 +one`)
	checkCommand("NODE batch", `{"operations": [{"delete": {"key": "{t}a", "if_absent": true}}]}`, cmdutil.ExitConditionFailed, `\|twinkv: operations\[0\]`)

	checkCommand("NODE put {c}a \u009b2J\x7f\u00a9", "", cmdutil.ExitSuccess, "sync")
	checkCommand("NODE get {c}a -o json", "", cmdutil.ExitSuccess, `"\\u009b2J\\u007f\x{a9}"`)
	checkCommand("NODE scan {c} -o json", "", cmdutil.ExitSuccess, `"\\u009b2J\\u007f\x{a9}"`)
	checkCommand("NODE put a --value-file \x1b[2J", "", cmdutil.ExitUsage, `open \\x1b\[2J`)

	checkCommand("NODE txn", `{"write": []}`, cmdutil.ExitUsage, `"/write": unknown`)
	checkCommand("NODE put a", "", cmdutil.ExitUsage, "accepts 2 arg")
	checkCommand("NODE put a b --request-id=", "", cmdutil.ExitUsage, "--request-id")
	checkCommand("NODE get a --identity=", "", cmdutil.ExitUsage, "--identity: must not be empty")
	checkCommand("get a --endpoints=", "", cmdutil.ExitUsage, "--endpoints: must not be empty")
	checkCommand("NODE scan {t} --cursor= --config=", "", cmdutil.ExitSuccess, "one")
	checkCommand("NODE get a --dial-timeout=-1s", "", cmdutil.ExitUsage, "--dial-timeout=-1s: must be positive")
	checkCommand("backup verify absent --rate-limit=1,5MiB", "", cmdutil.ExitUsage, "--rate-limit=1,5MiB: must not contain a comma")
	checkCommand("NODE get a -o yaml", "", cmdutil.ExitUsage, `"yaml".*expected table or json`)
	checkCommand("dev upp", "", cmdutil.ExitUsage, `unknown command "upp"`)
	checkCommand("get a", "", cmdutil.ExitUsage, cmdutil.ConfigVariable)
	checkCommand("get a --dial-timeout 200ms --endpoints "+node.Addresses.Stream, "", cmdutil.ExitUnreachable, node.Addresses.Stream)

	clientPath := filepath.Join(t.TempDir(), "client.toml")
	require.NoError(t, os.WriteFile(clientPath, []byte(`endpoints = ["`+node.Addresses.GRPC+`"]`), 0o600))
	checkCommand("config check --name east-1 "+clientPath, "", cmdutil.ExitUsage, "is a client file")

	node.RefuseAll(command.CodeOverloaded)
	checkCommand("NODE put a b", "", cmdutil.ExitFailure, `overloaded \(not-applied\)`)
	node.RefuseAll(command.CodeTimeout)
	checkCommand("NODE put a b --request-id first", "", cmdutil.ExitOutcomeUnknown, `outcome-unknown, request ID "first"`)
}
