package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/storage/disk"
)

// The recovery of a log deletes a segment that the manifest does not list, and erases a torn batch.
func TestRefusedDiskIsNotRecovered(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, b, _, _ *Process) {
		c.StartClients(3, time.Millisecond)
		for _, pair := range [][]*Process{{a, b}, c.GetControllers()[:2]} {
			owner, other := pair[0], pair[1]
			c.RunFor(100 * time.Millisecond)
			other.Kill()
			owner.CutPower()
			require.NoError(t, disk.ReplaceFile(owner.Storage.Log, "99999999.wal", []byte("unlisted")))
			c.checkDiskRefusal(other, owner)
		}
	})
}
