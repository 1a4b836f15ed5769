package runbook

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/dev/workload"
)

var (
	headingPattern = regexp.MustCompile(`(?m)^#+ `)
	scriptPattern  = regexp.MustCompile("(?s)```sh\n(.*?)```")
)

// fixture is a cluster under load, with an operator's shell and one runbook.
type fixture struct {
	t       *testing.T
	ctx     context.Context
	cluster *devcluster.Cluster
	pool    *workload.Pool
	load    *workload.Run
	// scripts holds the commands of each section, and variables the assignments that precede them.
	scripts   map[string]string
	variables []string
	directory string
}

// readScripts returns the shell commands of a page by heading.
func readScripts(t *testing.T, page string) map[string]string {
	content, err := os.ReadFile(filepath.Join("..", "..", "docs", "operating", page))
	require.NoError(t, err)
	scripts := map[string]string{}
	for _, section := range headingPattern.Split(string(content), -1) {
		heading, _, _ := strings.Cut(section, "\n")
		for _, match := range scriptPattern.FindAllStringSubmatch(section, -1) {
			scripts[heading] += match[1]
		}
	}
	return scripts
}

func newFixture(t *testing.T, page string, nodeCount int) *fixture {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{
		NodeCount: nodeCount, ShardCount: 32, ControllersPerSite: 1, Settings: topology.Settings{RecoverAfter: time.Second},
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, cluster: cluster, scripts: readScripts(t, page), directory: t.TempDir()}
	f.variables = []string{"CLUSTER_NAME=" + devcluster.ClusterName, "OLD_PRIMARY=" + devcluster.SiteEast}
	endpoints, err := cluster.LoadEndpoints()
	require.NoError(t, err)
	f.pool, err = workload.Connect(ctx, endpoints, 0)
	require.NoError(t, err)
	t.Cleanup(f.pool.Close)
	spec, err := workload.LoadSpec("mixed")
	require.NoError(t, err)
	f.load, err = workload.Start(ctx, f.pool.Clients, workload.Options{Spec: spec, Rate: 200})
	require.NoError(t, err)
	time.Sleep(time.Second)
	return f
}

// runSection runs the commands under heading in bash, after the assignments, and returns their stdout.
func (f *fixture) runSection(heading string, assignments ...string) string {
	f.t.Helper()
	require.Contains(f.t, f.scripts, heading)
	f.variables = append(f.variables, assignments...)
	shell := exec.CommandContext(f.ctx, "bash", "-euc", strings.Join(f.variables, "\n")+"\n"+f.scripts[heading])
	var stderr strings.Builder
	shell.Dir, shell.Stderr, shell.WaitDelay = f.directory, &stderr, time.Second
	shell.Env = append(os.Environ(), "TWINKV_CONFIG="+f.cluster.GetClientConfigPath(),
		"PATH="+filepath.Dir(devtest.GetBinaryPath(f.t))+string(filepath.ListSeparator)+os.Getenv("PATH"))
	stdout, err := shell.Output()
	require.NoError(f.t, err, "%s: %s", heading, &stderr)
	return string(stdout)
}

func (f *fixture) readFile(name string) []byte {
	content, err := os.ReadFile(filepath.Join(f.directory, name))
	require.NoError(f.t, err)
	return content
}

type report struct {
	Verdict          string         `json:"verdict"`
	LastStateID      base.StateID   `json:"last_state_id"`
	LastMode         string         `json:"last_mode"`
	PossiblyMissing  []base.StateID `json:"possibly_missing_state_ids"`
	Evidence         string         `json:"evidence"`
	UnavailableCount int            `json:"unavailable_shard_count"`
	Shards           []struct{}     `json:"shards"`
}

func (f *fixture) readReport(name string) (decoded report) {
	require.NoError(f.t, json.Unmarshal(f.readFile(name), &decoded))
	return decoded
}

func (f *fixture) requireRefusal(exitCode int, cause string, arguments ...string) {
	f.t.Helper()
	result := devtest.RunCommand(f.t, f.cluster, arguments...)
	require.Equal(f.t, exitCode, result.ExitCode, result.Stderr)
	require.Contains(f.t, result.Stderr, cause)
}

func (f *fixture) waitForStatus(accept func(*twinkvv1.Status) bool) *twinkvv1.Status {
	status, err := f.cluster.WaitForStatus(f.ctx, accept)
	require.NoError(f.t, err)
	return status
}

// findShard returns the placement of shard 0.
func (f *fixture) findShard() (placement struct {
	Leader         string `json:"leader"`
	PrimaryVoter   string `json:"primary_voter"`
	SecondaryVoter string `json:"secondary_voter"`
	Learner        string `json:"learner"`
},
) {
	var shards []json.RawMessage
	result := devtest.RunCommand(f.t, f.cluster, "shard", "list", "--output", "json")
	require.NoError(f.t, json.Unmarshal([]byte(result.Stdout), &shards), result.Stderr)
	require.NoError(f.t, json.Unmarshal(shards[0], &placement))
	return placement
}

// listDataDirectories returns the targets' data directories as shell words.
func (f *fixture) listDataDirectories(targets ...string) string {
	processes, err := f.cluster.ListProcesses(targets...)
	require.NoError(f.t, err)
	var words []string
	for _, process := range processes {
		words = append(words, "'"+process.DataDirectory+"'")
	}
	return strings.Join(words, " ")
}

// verifyLoad stops the load, and requires correct answers and the loss of no write but those with possiblyMissing.
func (f *fixture) verifyLoad(possiblyMissing ...base.StateID) *workload.Verification {
	measured, recorded := f.load.Stop()
	require.Positive(f.t, measured.WriteCount)
	verification := workload.Verify(f.ctx, f.pool.Clients[0], recorded, workload.VerifyOptions{PossiblyMissingStateIDs: possiblyMissing})
	require.NoError(f.t, verification.GetError())
	return verification
}
