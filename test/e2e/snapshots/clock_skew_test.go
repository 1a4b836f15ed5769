package snapshots_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

var clockSign = flag.Int("clock-sign", 1, "-1 negates the clock offsets of TestChainsStayPrefixesWithClockSkew")

const (
	// clockReadSource is the start of time.Now, after which the overlay adds clockOffsetSeconds to the wall clock.
	clockReadSource = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	// clockOffsetSource is the file that the overlay adds to the package time.
	clockOffsetSource = `package time

import "syscall"

var clockOffsetSeconds int64

func init() {
	text, _ := syscall.Getenv("CLOCK_OFFSET")
	offset, err := ParseDuration(text)
	if err != nil {
		panic(err)
	}
	clockOffsetSeconds = int64(offset / Second)
}
`
	// wrapperFormat takes the sign of the offsets. The fifth argument of a server is its name.
	wrapperFormat = `#!/bin/sh
case $5 in
east-1) offset=4 ;; east-2) offset=-4 ;; east-3) offset=-3 ;; east-4) offset=-2 ;; east-*) offset=1 ;;
west-1) offset=-5 ;; west-2) offset=5 ;; west-3) offset=2 ;; west-4) offset=-1 ;; west-*) offset=3 ;;
*) offset=0 ;;
esac
CLOCK_OFFSET=$((%d * offset))s exec "$0.bin" "$@"
`
)

// buildSkewedBinary returns a twinkv executable whose servers have wall clocks that are up to 10 s apart. The clock
// of east-1, the first coordinator of snapshots, is ahead if sign is 1, and behind if it is -1.
func buildSkewedBinary(t *testing.T, sign int) string {
	directory := t.TempDir()
	writeFile := func(name, content string) string {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o700))
		return path
	}
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", "{{.Dir}}", "time").Output()
	require.NoError(t, err)
	timeDirectory := strings.TrimSpace(string(output))
	source, err := os.ReadFile(filepath.Join(timeDirectory, "time.go"))
	require.NoError(t, err)
	before, after, isFound := strings.Cut(string(source), clockReadSource)
	require.True(t, isFound, "time.go does not contain clockReadSource=%q", clockReadSource)
	patchedSource := before + clockReadSource + "sec += clockOffsetSeconds\n" + after
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {
		filepath.Join(timeDirectory, "time.go"):   writeFile("time.go", patchedSource),
		filepath.Join(timeDirectory, "offset.go"): writeFile("offset.go", clockOffsetSource),
	}})
	require.NoError(t, err)
	wrapperPath := writeFile("twinkv", fmt.Sprintf(wrapperFormat, sign))
	// The overlay recompiles every package, which must not starve the servers of other tests.
	overlayPath := writeFile("overlay.json", string(overlay))
	output, err = exec.CommandContext(t.Context(), "nice", "go", "build", "-overlay", overlayPath,
		"-o", wrapperPath+".bin", "github.com/puvela/twinkv/cmd/twinkv").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return wrapperPath
}

// waitForCoordinatorSkew waits for a snapshot whose time is outside the call that created it, in the direction of sign.
func (f *fixture) waitForCoordinatorSkew(sign int) {
	for {
		startedAt, snapshotTime := time.Now(), f.createSnapshot().GetTime()
		if sign > 0 && time.Until(snapshotTime) > time.Second || sign < 0 && startedAt.Sub(snapshotTime) > time.Second {
			return
		}
	}
}

// checkReadsAsOf reads at each second of the last 10 by the coordinator's clock. A time without a snapshot is refused.
func (f *fixture) checkReadsAsOf() {
	newestTime := f.createSnapshot().GetTime()
	for age := time.Duration(0); age < 10*time.Second; age += time.Second {
		view, err := f.store.SelectSnapshot(f.Context, "", newestTime.Add(-age).Format(time.RFC3339Nano))
		if err != nil && age > 0 {
			require.Regexp(f.T, "before the oldest snapshot|no snapshot was taken within", err.Error())
			continue
		}
		require.NoError(f.T, err)
		f.requirePrefixes(f.readKeys(view, "chain/"), [chainCount]int64{})
	}
}

func (f *fixture) requirePrefixes(values map[string]string, minSteps [chainCount]int64) {
	for chain, minStep := range minSteps {
		require.GreaterOrEqual(f.T, f.requirePrefix(values, chain), minStep)
	}
}

func (f *backupFixture) checkSnapshotsAndBackups() {
	for range 3 {
		minSteps := f.advanceChains()
		f.requirePrefixes(f.readKeys(f.store.WithSnapshot(f.createSnapshot()), "chain/"), minSteps)
	}
	f.checkNewBackups()
	f.checkReadsAsOf()
}

// checkCoordinatorFailure kills east-1. The time of an earlier snapshot must still select that snapshot, in a read and
// in a restore, although the next coordinator's clock differs.
func (f *backupFixture) checkCoordinatorFailure() {
	expected := f.createSnapshot()
	require.NoError(f.T, f.Cluster.KillProcesses(f.Context, "east-1"))
	for !f.createSnapshot().GetTime().After(expected.GetTime()) {
		time.Sleep(100 * time.Millisecond)
	}
	minSteps := f.advanceChains()
	f.takeBackup()
	found, err := f.store.FindSnapshot(f.Context, expected.GetTime())
	require.NoError(f.T, err)
	require.Equal(f.T, expected, found)
	require.Equal(f.T, f.readKeys(f.store.WithSnapshot(expected), "chain/"),
		f.restoreKeys("--prefix=chain/", formatAsOfFlag(expected.GetTime())))
	f.requirePrefixes(f.restoreKeys("--prefix=chain/"), minSteps)
}

func (f *fixture) waitForSecondarySnapshot(snapshot client.Snapshot) {
	expected, err := base.ParseSnapshot(snapshot.String())
	require.NoError(f.T, err)
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		complete, _ := base.ParseSnapshot(status.SecondarySnapshot)
		return complete.Epoch >= expected.Epoch
	})
}

// checkConsistentPromotion promotes the secondary site, which must have minSteps. The primary site must be down.
func (f *fixture) checkConsistentPromotion(minSteps [chainCount]int64) {
	f.RunWithClusterFile("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	report := e2e.RunJSON[map[string]any](f.Fixture, "dr", "promote", "--consistent",
		"--export-directory", f.T.TempDir(), "--config", f.Cluster.GetClusterConfigPath())
	f.T.Logf("removal=%v", report["removal"])
	require.Equal(f.T, true, report["consistent"])
	f.requirePrefixes(f.readKeys(f.store, "chain/"), minSteps)
}

func TestChainsStayPrefixesWithClockSkew(t *testing.T) {
	if testing.Short() {
		t.Skip("-short excludes tests that start a cluster")
	}
	sign := *clockSign
	f := startFixtureWithBinary(t, buildSkewedBinary(t, sign)).startRestoreTarget()
	if *loadRate > 0 {
		f.Context, f.target.Context = t.Context(), t.Context() // Only -timeout bounds such a run.
		defer f.StartLoad(*loadRate).Stop()
	}
	stopChains := f.startChains()
	defer stopChains()
	f.waitForCoordinatorSkew(sign)
	f.checkSnapshotsAndBackups()

	f.checkCoordinatorFailure()
	f.waitForCoordinatorSkew(-sign)
	f.checkSnapshotsAndBackups()
	require.NoError(t, f.Cluster.StartProcesses(f.Context, "east-1"))
	f.WaitUntilSettled()

	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	asyncSteps, asyncSnapshot := f.advanceChains(), f.createSnapshot()
	f.checkSnapshotsAndBackups()

	f.enterSyncRecover()
	f.checkSnapshotsAndBackups()
	f.waitForSecondarySnapshot(asyncSnapshot)
	require.Equal(t, "sync-recover", f.WaitForStatus(func(*twinkvv1.Status) bool { return true }).Mode)
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	stopChains()
	f.checkConsistentPromotion(asyncSteps)
}
