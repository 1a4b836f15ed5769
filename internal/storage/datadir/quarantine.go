package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/puvela/twinkv/internal/storage/disk"
)

// MakeQuarantinePath returns the path for a store that is quarantined at now.
func MakeQuarantinePath(dataDirectory string, now time.Time) string {
	return filepath.Join(dataDirectory, QuarantinePrefix+now.UTC().Format("20060102T150405.000Z"))
}

// ListQuarantineNames returns the quarantined stores in dataDirectory, the oldest first.
func ListQuarantineNames(dataDirectory string) []string {
	names, _ := fs.Glob(os.DirFS(dataDirectory), QuarantinePrefix+"*") // The pattern is valid.
	return names
}

// MoveStore durably renames a store within its data directory.
func MoveStore(sourcePath, targetPath string) error {
	if err := errors.Join(os.Rename(sourcePath, targetPath), disk.SyncPath(filepath.Dir(targetPath))); err != nil {
		return fmt.Errorf("move the store to %s: %w", targetPath, err)
	}
	return nil
}
