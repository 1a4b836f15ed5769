package watermark

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

func TestRecordAppliesOnlyToItsDiskAndBoot(t *testing.T) {
	const diskID = 7
	path := filepath.Join(t.TempDir(), "watermark")
	requireWitness := func(diskID uint64, expected base.Witness, isExpectedVerified bool) {
		t.Helper()
		record, err := Map(path)
		require.NoError(t, err)
		witness, isVerified := record.GetWitness(diskID)
		require.Equal(t, expected, witness)
		require.Equal(t, isExpectedVerified, isVerified)
	}
	record, err := Map(path)
	require.NoError(t, err)
	record.BeginIncarnation(diskID, base.Witness{Incarnation: 3, Sequence: 10}, false)
	requireWitness(diskID, base.Witness{Incarnation: 3, Sequence: 10}, false)

	record.SetSequence(11)
	record.MarkVerified()
	requireWitness(diskID, base.Witness{Incarnation: 3, Sequence: 11}, true)
	requireWitness(diskID+2, base.Witness{}, false)

	record.bootHash.Add(1)
	requireWitness(diskID, base.Witness{}, false)
}
