package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/base"
)

func TestWatermarkCoversCopiesOfDataDirectory(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir())
	const diskID = 7
	var sequence base.LogSequence
	// runProcess returns the sequence that the process finds, and leaves the next unused one.
	runProcess := func(dataDirectory, address string) base.LogSequence {
		p := &Process{Cluster: &config.Cluster{}, Self: &config.Node{DataDirectory: dataDirectory}}
		p.Self.Addresses.Peer = address
		record, err := p.mapWatermark()
		require.NoError(t, err)
		found, _ := record.GetWitness(diskID)
		sequence++
		record.BeginIncarnation(diskID, base.Witness{Sequence: sequence}, true)
		return found.Sequence
	}
	require.Zero(t, runProcess("original", "first:1"))
	require.EqualValues(t, 1, runProcess("copy", "first:1"))
	require.EqualValues(t, 2, runProcess("original", "first:1"), "the original must learn of the copy's writes")
	require.EqualValues(t, 3, runProcess("original", "second:1"), "new addresses must keep the proof")
	require.Zero(t, runProcess("copy", "first:1"), "a concurrent process must have its own watermark")
}

func TestLocationIDDiffersOnlyForCopy(t *testing.T) {
	p, original := &Process{Self: &config.Node{}}, t.TempDir()
	computeID := func(path string) uint64 {
		id, err := p.computeLocationID(path)
		require.NoError(t, err)
		return id
	}
	originalID := computeID(original)
	require.NoError(t, os.WriteFile(filepath.Join(original, "segment"), nil, 0o600))
	require.Equal(t, originalID, computeID(original))
	require.NotEqual(t, originalID, computeID(t.TempDir()))
}
