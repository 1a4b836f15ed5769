package disk

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTransportErrorsCountAsDeviceOutage(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "table"), nil, 0o600))
	for errno, isOutage := range map[syscall.Errno]bool{
		syscall.EIO: true, syscall.ENOLINK: true, syscall.ETIMEDOUT: true, syscall.EREMOTEIO: true, syscall.ENOENT: false, syscall.EINVAL: false,
	} {
		err := &fs.PathError{Op: "read", Err: errno}
		require.Equal(t, isOutage, isDeviceUnavailable(directory, func(string) (int, error) { return 0, err }), "errno=%v", errno)
		if isOutage {
			require.ErrorIs(t, ClassifyReadError(err), ErrReadFailed)
		}
	}
}
