package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A and B confirm snapshots that no entry and no other process reflects. A forgets them, and is elected by S.
func TestRolledBackVoterSkipsForgottenEpochs(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, b, _, _ *Process) {
		pair := []*Process{a, b}
		heal := c.Network.Block(pair, c.SelectProcesses(func(p *Process) bool { return !slices.Contains(pair, p) }))
		backup := a.CopyDisk()
		c.RunFor(2500 * time.Millisecond)
		published := a.GetNode().GetSnapshotCatalog().GetNewest()
		b.CutPower()
		a.RestoreDisk(backup)
		c.RunFor(2 * maxRetransmissionTime) // A delayed frame would be a witness.
		heal()
		a.Start()
		c.WaitUntil("a leader", 5*time.Second, func() bool { return c.FindLeader(0) != nil })
		require.Empty(t, a.Quarantined, "no witness must expose the rollback")
		require.GreaterOrEqual(t, c.FindLeader(0).GetGroup(0).GetEpoch(), published.Epoch, "a write would change the snapshot")
	})
}
