package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/storage/disk"
)

// FuzzVerify replaces one file of a backup. No shard file but the original may pass.
func FuzzVerify(f *testing.F) {
	original, _, _ := buildBackup(f)
	contents := map[bool][]byte{}
	names := map[bool]string{true: manifestName, false: makeShardFileName(1, false)}
	for _, isManifest := range []bool{true, false} {
		var err error
		contents[isManifest], err = disk.ReadFile(original, names[isManifest])
		require.NoError(f, err)
		f.Add(isManifest, contents[isManifest])
	}
	f.Fuzz(func(t *testing.T, isManifest bool, data []byte) {
		directory := original.Clone()
		require.NoError(t, disk.ReplaceFile(directory, names[isManifest], data))
		_, err := verifyDirectory(t, directory)
		if bytes.Equal(data, contents[isManifest]) {
			require.NoError(t, err)
		} else if !isManifest {
			require.ErrorIs(t, err, ErrDamaged)
		}
	})
}
