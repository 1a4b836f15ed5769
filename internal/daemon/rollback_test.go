package daemon

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
)

func TestQuarantinedStoreRecordsItsRollback(t *testing.T) {
	for cause, expected := range map[error]bool{node.ErrRolledBack: true, node.ErrRebuildRequired: false} {
		p, results := newTestProcess(t), []error{cause, context.Canceled}
		require.NoError(t, p.runWithRebuild(t.Context(), node.ErrRebuildRequired,
			func(_ context.Context, _ *loop.Loop, storePath string, _ disk.FS) (result error) {
				assert.NoError(t, os.MkdirAll(filepath.Join(storePath, datadir.StateDirectory), 0o700))
				result, results = results[0], results[1:]
				return result
			}))
		names, listError := datadir.ListQuarantineNames(p.Self.DataDirectory)
		require.NoError(t, listError)
		sources := p.findQuarantinedStores(names)
		require.Len(t, sources, 1)
		require.Equal(t, expected, sources[0].IsRolledBack)
	}
}
