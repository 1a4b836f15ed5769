package snapshots_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devcluster"
)

func TestRevertFinishesWhenRepeatedAfterPromotion(t *testing.T) {
	const payment = "payment a/{1} z/{1}"
	f := startSmallFixture(t, 2)
	f.sendPayments(f.store, "opening a/{1} z/{1}")
	f.writeKeys("m/{1}", 96, strings.Repeat("v", 64<<10))
	snapshotTime := f.createSnapshot().GetTime()
	expected, asOf := f.readKeys(f.store, ""), formatAsOfFlag(snapshotTime)
	f.writeKeys("every-shard/", 20, "new")
	f.sendPayments(f.store, payment)
	f.writeKeys("m/{1}", 96, "")
	f.revertOneShard(snapshotTime)
	f.waitForSecondarySnapshot(f.createSnapshot())
	f.cutLinkUntilAsync()
	droppedAsOf := formatAsOfFlag(f.createSnapshot().GetTime())
	promoteWest(f.Fixture)
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteWest))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, devcluster.SiteWest))
	f.WaitForMode("async")
	f.putWithTTL("later", 0)

	f.RequireRefusal(1, "before the oldest snapshot", "revert", "--all-keys", droppedAsOf, confirmFlag)
	f.RunCommand("revert", "--all-keys", asOf, confirmFlag)
	require.Equal(t, expected, f.readKeys(f.store, ""))
	require.Equal(t, []string{executed, replayed}, f.sendPayments(f.store, payment, payment))
}
