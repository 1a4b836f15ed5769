package runbook

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/test/e2e"
)

var repeatsSections = flag.Bool("repeat-sections", false, "run each section of a runbook twice")

var (
	headingPattern = regexp.MustCompile(`(?m)^#+ `)
	scriptPattern  = regexp.MustCompile("(?s)```sh\n(.*?)```")
)

// fixture is a cluster under load, with an operator's shell and one runbook.
type fixture struct {
	*e2e.Fixture
	load *e2e.Load
	// scripts holds the commands of each section, and variables the assignments that precede them.
	scripts   map[string]string
	variables []string
	directory string
}

// readScripts returns the shell commands of a page by heading.
func readScripts(t *testing.T, page string) map[string]string {
	content, err := os.ReadFile(filepath.Join("..", "..", "..", "docs", "operating", page))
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
	f := &fixture{scripts: readScripts(t, page), directory: t.TempDir()}
	f.Fixture = e2e.Start(t, devcluster.Options{
		NodeCount: nodeCount, ShardCount: 32, ControllersPerSite: 1, Settings: topology.Settings{RecoverAfter: time.Second},
	})
	f.variables = []string{"CLUSTER_NAME=" + devcluster.ClusterName, "OLD_PRIMARY=" + devcluster.SiteEast}
	f.load = f.StartLoad(200)
	time.Sleep(time.Second)
	return f
}

// runSection runs the commands under heading in bash, after the assignments, and returns their stdout.
func (f *fixture) runSection(heading string, assignments ...string) string {
	f.T.Helper()
	require.Contains(f.T, f.scripts, heading)
	stdout, _ := f.runScript(f.scripts[heading], assignments...)
	if *repeatsSections {
		f.runScript(f.scripts[heading])
	}
	return stdout
}

// runScript runs script in bash, after the assignments, which also apply to later scripts.
func (f *fixture) runScript(script string, assignments ...string) (stdout, stderr string) {
	f.T.Helper()
	f.variables = append(f.variables, assignments...)
	shell := exec.CommandContext(f.Context, "bash", "-euc", strings.Join(f.variables, "\n")+"\n"+script)
	var diagnostics strings.Builder
	shell.Dir, shell.Stderr, shell.WaitDelay = f.directory, &diagnostics, time.Second
	shell.Env = append(os.Environ(), "TWINKV_CONFIG="+f.Cluster.GetClientConfigPath(),
		"PATH="+filepath.Dir(devtest.GetBinaryPath(f.T))+string(filepath.ListSeparator)+os.Getenv("PATH"))
	output, err := shell.Output()
	require.NoError(f.T, err, "%s: %s", script, &diagnostics)
	return string(output), diagnostics.String()
}

func (f *fixture) readFile(name string) []byte {
	content, err := os.ReadFile(filepath.Join(f.directory, name))
	require.NoError(f.T, err)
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
	require.NoError(f.T, json.Unmarshal(f.readFile(name), &decoded))
	return decoded
}

func (f *fixture) fetchPromotionReport() report {
	return e2e.RunJSON[report](f.Fixture, "dr", "report")
}

// findShard returns the placement of shard 0.
func (f *fixture) findShard() (placement struct {
	Leader         string `json:"leader"`
	PrimaryVoter   string `json:"primary_voter"`
	SecondaryVoter string `json:"secondary_voter"`
	Learner        string `json:"learner"`
},
) {
	shards := e2e.RunJSON[[]json.RawMessage](f.Fixture, "shard", "list")
	require.NoError(f.T, json.Unmarshal(shards[0], &placement))
	return placement
}

// listDataDirectories returns the targets' data directories as shell words.
func (f *fixture) listDataDirectories(targets ...string) string {
	processes, err := f.Cluster.ListProcesses(targets...)
	require.NoError(f.T, err)
	var words []string
	for _, process := range processes {
		words = append(words, "'"+process.DataDirectory+"'")
	}
	return strings.Join(words, " ")
}
