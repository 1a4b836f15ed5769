package runbook

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/link"
)

var nextCommandPattern = regexp.MustCompile(`(?m)^(?:Next|Or): .*\n  (.*)$`)

// losePrimaryWithUnevenLag kills the primary site in async, while only some shards replicate. A plain promotion is then
// inconsistent, and a consistent one removes writes. The load stops first, so no export can have a conflict.
func losePrimaryWithUnevenLag(t *testing.T) *fixture {
	f := newFixture(t, primaryLossPage, 8)
	shard := f.findShard()
	f.RunCommand("maintenance", "start")
	asyncSince := time.Now()
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return status.SecondarySnapshotAgeMs != nil && *status.SecondarySnapshotAgeMs < (time.Since(asyncSince)-time.Second).Milliseconds()
	})
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{Nodes: []string{shard.SecondaryVoter, shard.Learner}}))
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.GetUnreplicatedWriteCount() > 50 })
	f.load.Stop()
	require.NoError(t, f.Cluster.KillProcesses(f.Context, east))
	f.variables = append(f.variables, "OLD_DATA_DIRECTORIES=("+f.listDataDirectories(east)+")")
	return f
}

func (f *fixture) startOldPrimary() {
	require.NoError(f.T, f.Cluster.HealLink(f.Context))
	require.NoError(f.T, f.Cluster.StartProcesses(f.Context, east))
}

func (f *fixture) requireFailbackWithoutLoss() {
	require.Regexp(f.T, `(?s)Mode +sync,.*Primary +east:.*Last promotion`, f.RunCommand("status"))
	f.load.VerifyHistory()
	f.RunCommand("put", "key", "value")
}

// The operator types only the first command, and pastes each later one into a shell that has no TWINKV_CONFIG.
func TestPrintedCommandsLeadToFailback(t *testing.T) {
	for name, middleSteps := range map[string][]string{
		"consistent": {"dr promote --consistent --hold-writes", "dr reconcile --config", "dr reconcile apply /", "dr resume-writes"},
		"plain":      {"dr promote --config", "dr reconcile --config", "dr reconcile apply"},
	} {
		t.Run(name, func(t *testing.T) {
			f := losePrimaryWithUnevenLag(t)
			_, stderr := f.runScript(`cp "$CONFIG" "it's a client.toml"; twinkv dr coverage --config "it's a client.toml"`,
				"CONFIG=$TWINKV_CONFIG", "unset TWINKV_CONFIG")
			pasteCommands := func(prefixes ...string) {
				for _, prefix := range prefixes {
					_, stderr = f.runScript(findPrintedCommand(t, stderr, "twinkv "+prefix))
				}
			}
			pasteCommands("dr fence", "dr promote --dry-run")
			pasteCommands(middleSteps...)
			f.startOldPrimary()
			pasteCommands("dr rejoin", "verify", "status")
			f.requireFailbackWithoutLoss()
		})
	}
}

func findPrintedCommand(t *testing.T, stderr, prefix string) string {
	for _, match := range nextCommandPattern.FindAllStringSubmatch(stderr, -1) {
		if strings.HasPrefix(match[1], prefix) {
			return match[1]
		}
	}
	require.FailNow(t, "no printed command starts with prefix", "prefix=%q, stderr=%s", prefix, stderr)
	return ""
}
