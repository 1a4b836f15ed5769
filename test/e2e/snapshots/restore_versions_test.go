package snapshots_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/link"
)

// backUpKeys returns the directory of a new full backup.
func (f *fixture) backUpKeys() string {
	path := f.T.TempDir()
	f.RunCommand("backup", path)
	return path
}

// issueVersion writes key, and returns its new version.
func (f *fixture) issueVersion(key string) uint64 {
	f.putWithTTL(key, 0)
	item, err := f.store.Get(f.Context, []byte(key))
	require.NoError(f.T, err)
	return item.Version
}

func (f *fixture) cutLinkUntilAsync() {
	require.NoError(f.T, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
}

func TestVersionsIncreaseAfterDroppedRestoreInPlace(t *testing.T) {
	source, target := startSmallFixture(t, 2), startSmallFixture(t, 2)
	source.putWithTTL("rates/eur", 0)
	path := source.backUpKeys()
	source.cutLinkUntilAsync()
	source.RunCommand("restore", path, "--prefix=rates/", "--overwrite")
	droppedVersion := source.issueVersion("lease")
	promoteWest(source.Fixture)
	promotedVersion := source.issueVersion("lease")
	require.Greater(t, promotedVersion, droppedVersion)

	source.RunCommand("restore", path, "--prefix=rates/", "--overwrite")
	lostVersion := source.issueVersion("lease")
	target.putWithTTL("other", 0) // The restore then raises the versions in steps.
	target.RunCommand("restore", path, "--prefix=rates/")
	require.Greater(t, target.issueVersion("lease"), lostVersion)
}

func TestRestoreRaisesVersionsOfUsedClusterOnlyInBothSites(t *testing.T) {
	source, target := startSmallFixture(t, 2), startSmallFixture(t, 2)
	source.putWithTTL("rates/eur", 0)
	path := source.backUpKeys()
	target.cutLinkUntilAsync()
	target.sendPayments(target.store, "payment rates/usd")
	target.RequireRefusal(1, "--allow-async", "restore", path, "--overwrite", "--delete-extra-keys")
	require.Equal(t, []string{replayed}, target.sendPayments(target.store, "payment rates/usd"))
	droppedVersion := target.issueVersion("lease")
	promoteWest(target.Fixture)
	require.Greater(t, target.issueVersion("lease"), droppedVersion)
	target.RunCommand("restore", path, "--overwrite") // No other site can be promoted.

	source.cutLinkUntilAsync()
	lostVersion := target.issueVersion("lease")
	path = target.backUpKeys()
	source.RunCommand("restore", path, "--overwrite", "--allow-async")
	require.Greater(t, source.issueVersion("lease"), lostVersion)
	source.RunCommand("restore", path, "--overwrite") // The versions are high enough.
}
