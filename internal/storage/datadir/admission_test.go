package datadir

import (
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

func TestListAdmissionsReturnsEachRecordOnce(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, StoreDirectory), 0o700))
	expected := []Admission{{1, 1, base.MakeStoreID(3, 2)}, {math.MaxUint64, 12, base.MakeStoreID(3, 11)}}
	for _, admission := range append(expected, expected...) {
		require.NoError(t, RecordAdmission(directory, admission))
	}
	admissions, err := ListAdmissions(directory)
	require.NoError(t, err)
	require.Equal(t, expected, admissions)

	absent := filepath.Join(directory, "absent")
	require.ErrorIs(t, RecordAdmission(absent, expected[0]), fs.ErrNotExist)
	_, err = ListAdmissions(absent)
	require.ErrorIs(t, err, fs.ErrNotExist)
}
