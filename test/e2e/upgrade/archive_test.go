package upgrade

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
)

func TestArchiveOfVersion2ServesCatchUp(t *testing.T) {
	c := startMixedCluster(t, version.Negotiated, 4)
	require.NoError(t, c.Cluster.CutLink(c.Context, link.Cut{}))
	c.WaitForMode("async")
	marker := []byte("archived.")
	_, err := c.ConnectClient().Put(c.Context, marker, bytes.Repeat(marker, 100))
	require.NoError(t, err)
	writeRound(t, c.Fixture, 1)
	checkpointLoad := []string{"bench", "--workload=unique-records", "--rate=1500", "--value-size=8000", "--duration=4s", "--verify=values"}
	c.runOldCommand(checkpointLoad...)

	require.NoError(t, c.oldRelease.TerminateProcesses(c.Context, devcluster.SiteEast, devcluster.SiteWest))
	for _, name := range []string{"east-1", "east-2"} {
		require.Regexp(t, `"archive_bytes": ?\d{7}`, c.RunCommand("inspect", c.getNodePath(name), "--verify", "--output=json"))
	}
	require.NoError(t, c.newRelease.StartProcesses(c.Context, devcluster.SiteEast, devcluster.SiteWest))
	require.Eventually(t, func() bool { return c.TryCommand("dr", "confirm-no-promotion", "dev").ExitCode == 0 }, time.Minute, 100*time.Millisecond)
	c.WaitForStatus(func(status *twinkvv1.Status) bool { return status.Mode == "async" && status.UnavailableShardCount == 0 })
	writeRound(t, c.Fixture, lastRound)
	c.RunCommand(checkpointLoad...) // Each archive now has records of both versions.
	require.NoError(t, c.Cluster.HealLink(c.Context))
	c.WaitUntilSettled()

	segmentPaths, err := filepath.Glob(filepath.Join(c.getNodePath("west-*"), "store", "wal", "*.wal"))
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(segmentPaths, func(path string) bool {
		data, _ := os.ReadFile(path) // The node may have renamed a segment without values.
		return bytes.Contains(data, bytes.Repeat(marker, 2))
	}), "the secondary site has pulled an image instead of the archived entry")
	c.RunCommand("verify")
	requireNoQuarantine(t, c.Fixture)
	require.Equal(t, computeContents(lastRound), scanValues(t, c.Fixture))
}
