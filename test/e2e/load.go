package e2e

import (
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/workload"
)

// Load is the mixed workload, with a recorded history.
type Load struct {
	*workload.Run
	fixture *Fixture
	pool    *workload.Pool
}

// StartLoad starts rate operations per second.
func (f *Fixture) StartLoad(rate int) *Load {
	f.T.Helper()
	return f.StartInterfaceLoad(rate, workload.InterfaceGo)
}

// StartInterfaceLoad is StartLoad with the arguments of workload.Pool.SelectInterface.
func (f *Fixture) StartInterfaceLoad(rate int, interfaceName string, proxyAddresses ...string) *Load {
	f.T.Helper()
	endpoints, err := f.Cluster.LoadEndpoints()
	require.NoError(f.T, err)
	spec, err := workload.LoadSpec("mixed")
	require.NoError(f.T, err)
	pool, err := workload.Connect(f.Context, endpoints, 0)
	require.NoError(f.T, err)
	f.T.Cleanup(pool.Close)
	require.NoError(f.T, pool.SelectInterface(interfaceName, proxyAddresses))
	run, err := workload.Start(f.Context, pool.Clients, workload.Options{Spec: spec, Rate: rate})
	require.NoError(f.T, err)
	return &Load{Run: run, fixture: f, pool: pool}
}

// VerifyHistory stops the load, and requires correct answers and the loss of no write but those with possiblyMissing.
func (l *Load) VerifyHistory(possiblyMissing ...base.StateID) (*workload.Report, *workload.Verification) {
	f := l.fixture
	f.T.Helper()
	report, recorded := l.Stop()
	require.Positive(f.T, report.WriteCount)
	verification := workload.Verify(f.Context, l.pool.Clients[0], recorded, workload.VerifyOptions{PossiblyMissingStateIDs: possiblyMissing})
	require.NoError(f.T, verification.GetError())
	return report, verification
}
