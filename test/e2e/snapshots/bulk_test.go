package snapshots_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/ops/bulk"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/test/e2e"
)

const bulkKeyCount = 5000

func makeBulkLines() string {
	var lines strings.Builder
	for index := range bulkKeyCount {
		fmt.Fprintf(&lines, `{"key":"k%05d","value":"<%d>\n"}`+"\n", index, index)
	}
	return lines.String()
}

func writeInputFile(tb testing.TB, text string) string {
	path := filepath.Join(tb.TempDir(), "input.jsonl")
	require.NoError(tb, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestImportAndExport(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 16, ControllersPerSite: 1})
	runExport := func(arguments ...string) string {
		return regexp.MustCompile(`,"version":\d+`).ReplaceAllString(f.RunCommand(append([]string{"export"}, arguments...)...), "")
	}
	runImport := func(text string, flags ...string) bulk.Summary {
		return e2e.RunJSON[bulk.Summary](f, append([]string{"import", writeInputFile(t, text)}, flags...)...)
	}
	const binaryLine = `{"key_base64":"/wA=","value_base64":"AP8="}` + "\n"
	lines := makeBulkLines() + `{"key":"large","value":"` + strings.Repeat(`\u0000`, client.MaxValueSize) + "\"}\n" + binaryLine
	f.RequireRefusal(2, fmt.Sprint("line ", bulkKeyCount+3), "import", writeInputFile(t, lines+"{"))
	require.Empty(t, runExport())

	require.Equal(t, bulkKeyCount+2, runImport("\ufeff"+strings.ReplaceAll(lines, "\n", "\r\n\r\n")).WrittenCount)
	require.Zero(t, strings.Compare(lines, runExport()), "the export differs from the import")
	require.JSONEq(t, binaryLine, runExport("--start=m", "--live"))
	require.Equal(t, bulkKeyCount+2, runImport(f.RunCommand("export", "--unordered")).UnchangedCount)
	require.Equal(t, bulkKeyCount, runImport(f.RunCommand("scan", "k", "-o", "json")).UnchangedCount)

	const first, last = `{"key":"k00000","value":"first"}` + "\n", `{"key":"k00000","value":"last"}` + "\n"
	f.RequireRefusal(5, `line 2: key="k00000" has a different value`, "import", writeInputFile(t, binaryLine+last))
	require.Contains(t, runExport("k00000"), "<0>")
	require.Equal(t, 2, runImport(first+last, "--overwrite").WrittenCount)
	require.JSONEq(t, last, runExport("k00000"))
}

// requireOrderedScan calls injectFault after the second page.
func (f *fixture) requireOrderedScan(view *client.Client, injectFault func() error) {
	options, keyCount := client.ScanOptions{Limit: 700}, 0
	for pageCount := 0; pageCount == 0 || options.Cursor != nil; pageCount++ {
		if pageCount == 2 {
			require.NoError(f.T, injectFault())
		}
		var page client.ScanPage
		require.NoError(f.T, retry.RunAttempts(f.Context, time.Minute, func() (isRetryable bool, err error) {
			page, err = view.Scan(f.Context, options)
			return retry.IsTransient(err), err
		}))
		for _, item := range page.Items {
			require.Equal(f.T, fmt.Sprintf("k%05d", keyCount), string(item.Key))
			keyCount++
		}
		options.Cursor = page.Cursor
	}
	require.Equal(f.T, bulkKeyCount, keyCount)
}

func TestScansStayOrderedThroughFaults(t *testing.T) {
	f := startFixture(t)
	f.RunCommand("import", writeInputFile(t, makeBulkLines()))
	snapshot := f.createSnapshot()
	f.waitForSecondarySnapshot(snapshot)
	f.requireOrderedScan(f.store, func() error { return f.Cluster.PauseProcesses(f.Context, "east-1") })
	f.requireOrderedScan(f.store.WithBothSites(), func() error { return f.Cluster.ResumeProcesses(f.Context, "east-1") })
	f.WaitUntilSettled()
	f.requireOrderedScan(f.store, func() error { return f.Cluster.KillProcesses(f.Context, "east-3") })
	f.RunCommand("import", writeInputFile(t, `{"key":"later","value":""}`))
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	f.requireOrderedScan(f.store.WithSnapshot(snapshot), func() error { return f.Cluster.KillProcesses(f.Context, "west-1") })
}
