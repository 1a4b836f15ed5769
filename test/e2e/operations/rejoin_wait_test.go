package operations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

// The runbooks start a site and run the command at once, before any process of that site has reported.
func TestRejoinWaitsForSiteThatIsNotReachableYet(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{ShardCount: 8, Settings: topology.Settings{RecoverAfter: time.Second}})
	require.NoError(t, f.Cluster.CutLink(t.Context(), link.Cut{}))
	f.WaitForMode("async")

	healErrors := make(chan error, 1)
	time.AfterFunc(time.Second, func() { healErrors <- f.Cluster.HealLink(t.Context()) })
	require.Contains(t, f.RunCommand("dr", "rejoin"), "; finished")
	require.NoError(t, <-healErrors)
}
