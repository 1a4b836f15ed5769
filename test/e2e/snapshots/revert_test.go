package snapshots_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/test/e2e"
)

const confirmFlag = "--confirm=" + devcluster.ClusterName

func listCounts(report backup.RevertReport) []int64 {
	return []int64{report.Recreated.Count, report.Replaced.Count, report.Deleted.Count}
}

func TestRevertUndoesMassDelete(t *testing.T) {
	f := startFixture(t)
	runRevert := func(flags ...string) backup.RevertReport {
		return e2e.RunJSON[backup.RevertReport](f.Fixture, append([]string{"revert", "--prefix=a/"}, flags...)...)
	}
	f.writeKeys("a/", 500, "old")
	oldValues, asOf := f.readKeys(f.store, "a/"), formatAsOfFlag(f.createSnapshot().GetTime())
	f.writeKeys("a/", 490, "")
	f.writeKeys("a/", 20, "new")
	f.writeKeys("a/added", 3, "new")
	f.writeKeys("b/", 5, "new")
	newValues := f.readKeys(f.store, "")
	replaced, err := f.store.Get(f.Context, []byte("a/0"))
	require.NoError(t, err)

	f.RequireRefusal(2, "--confirm", "revert", "--prefix=a/", asOf)
	f.RequireRefusal(2, "the cluster's name is", "revert", "--prefix=a/", asOf, "--confirm=other")
	f.RequireRefusal(2, "are required", "revert", asOf, confirmFlag)
	f.RequireRefusal(1, "before the oldest snapshot", "revert", "--prefix=a/", "--as-of=2001-01-01T00:00:00Z", confirmFlag)
	require.Equal(t, []int64{470, 20, 3}, listCounts(runRevert(asOf, "--dry-run")))
	require.Equal(t, newValues, f.readKeys(f.store, ""))

	report := runRevert(asOf, confirmFlag)
	require.Equal(t, []int64{470, 20, 3}, listCounts(report))
	require.Equal(t, oldValues, f.readKeys(f.store, "a/"))
	require.Len(t, f.readKeys(f.store, "b/"), 5)
	reverted, err := f.store.Get(f.Context, []byte("a/0"))
	require.NoError(t, err)
	require.Greater(t, reverted.Version, replaced.Version)
	require.Regexp(t, `finished a revert of prefix="a/" .*: 493 keys`, f.RunCommand("history"))
	require.Equal(t, []int64{0, 0, 0}, listCounts(runRevert(asOf, confirmFlag)))

	runRevert(formatAsOfFlag(report.ComparedAt), confirmFlag)
	require.Equal(t, newValues, f.readKeys(f.store, ""))
}

func TestRevertKeepsConcurrentWrites(t *testing.T) {
	f := startFixture(t)
	f.writeKeys("{a}", 1500, strings.Repeat("v", 4<<10))
	expected, asOf := f.readKeys(f.store, ""), formatAsOfFlag(f.createSnapshot().GetTime())
	f.writeKeys("{a}", 1500, "")
	// The last key changes continuously, and the rate limit delays its revert by about 2 s.
	const contendedKey = "{a}999"
	var writer errgroup.Group
	stop := make(chan struct{}, 1)
	writer.Go(func() (err error) {
		var last client.WriteResult
		for err == nil && len(stop) == 0 {
			last, err = f.store.Put(f.Context, []byte(contendedKey), []byte("new"), client.IfVersion(last.Version))
		}
		return err
	})
	f.waitUntil(func() bool { return len(f.readKeys(f.store, contendedKey)) > 0 })
	f.RequireRefusal(1, `key="{a}999" during the revert; no key was changed`,
		"revert", "--prefix={a}", asOf, confirmFlag, "--rate-limit=1MiB")
	stop <- struct{}{}
	require.NoError(t, writer.Wait())
	require.Equal(t, map[string]string{contendedKey: "new"}, f.readKeys(f.store, ""))
	f.RunCommand("revert", "--prefix={a}", asOf, confirmFlag)
	require.Equal(t, expected, f.readKeys(f.store, ""))
}
