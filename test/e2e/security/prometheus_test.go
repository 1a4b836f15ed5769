package security

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/test/e2e"
)

func TestPrometheusScrapesWithDocumentedConfiguration(t *testing.T) {
	t.Parallel()
	program := devtest.FindProgram(t, "prometheus")
	f := e2e.Start(t, devcluster.Options{TLS: true, ControllersPerSite: 1})
	f.RunWithClusterFile("cert", "issue", "prometheus", "--role=monitor")
	file := f.LoadConfig()
	var targets []string
	for _, node := range file.Nodes {
		targets = append(targets, node.Addresses.HTTP)
	}
	manual, err := os.ReadFile("../../../docs/operating/monitoring.md")
	require.NoError(t, err)
	rulePath, err := filepath.Abs("../../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	configuration := strings.NewReplacer(
		"deploy/prometheus/alerts.yml", rulePath, "/etc/prometheus/twinkv", file.Security.CertificateDirectory,
		"HOST:PORT", `"`+strings.Join(targets, `", "`)+`"`, "scrape_interval: 15s", "scrape_interval: 3s",
	).Replace(regexp.MustCompile("(?s)(rule_files:.*?)```").FindStringSubmatch(string(manual))[1])

	addresses, releaseAddresses, err := devcluster.ReserveAddresses(1)
	t.Cleanup(releaseAddresses)
	require.NoError(t, err)
	address := addresses[0].String()
	process := exec.CommandContext(t.Context(), program, "--config.file=prometheus.yml", "--log.level=error", "--web.listen-address="+address)
	process.Dir, process.Stderr, process.SysProcAttr = t.TempDir(), t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	process.Args = append(process.Args, "--storage.tsdb.path="+process.Dir)
	require.NoError(t, os.WriteFile(filepath.Join(process.Dir, "prometheus.yml"), []byte(configuration), 0o600))
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })

	countElements := func(t require.TestingT, path, field string) int {
		response, err := http.Get("http://" + address + "/api/v1/" + path)
		require.NoError(t, err)
		defer response.Body.Close()
		var body struct{ Data map[string]any }
		require.NoError(t, json.NewDecoder(response.Body).Decode(&body))
		elements, _ := body.Data[field].([]any)
		return len(elements)
	}
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		assert.Equal(collector, len(targets), countElements(collector, "query?query="+url.QueryEscape("up == 1"), "result"))
		assert.Positive(collector, countElements(collector, "query?query="+url.QueryEscape("twinkv_cluster_mode == 1"), "result"))
		assert.Positive(collector, countElements(collector, "rules", "groups"))
	}, time.Minute, 500*time.Millisecond)
}
