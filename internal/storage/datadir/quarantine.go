package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/storage/disk"
)

// rollbackFile is an empty file in a store that its node has found to be rolled back. The peers forget their witnesses of a
// store once the node has a new one.
const rollbackFile = "rolled-back"

// MarkRolledBack durably records that the store at storePath lacks writes which its node had acknowledged.
func MarkRolledBack(storePath string) error {
	if err := errors.Join(os.WriteFile(filepath.Join(storePath, rollbackFile), nil, 0o600), disk.SyncPath(storePath)); err != nil {
		return fmt.Errorf("record the rollback of the store: %w", err)
	}
	return nil
}

// IsMarkedRolledBack reports whether MarkRolledBack has been called for the store at storePath.
func IsMarkedRolledBack(storePath string) (bool, error) {
	_, err := os.Stat(filepath.Join(storePath, rollbackFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// MakeQuarantinePath returns the path for a store that is quarantined at now.
func MakeQuarantinePath(dataDirectory string, now time.Time) string {
	return filepath.Join(dataDirectory, QuarantinePrefix+now.UTC().Format("20060102T150405.000Z"))
}

// ListQuarantineNames returns the quarantined stores in dataDirectory, the oldest first.
func ListQuarantineNames(dataDirectory string) (names []string, _ error) {
	entries, err := os.ReadDir(dataDirectory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), QuarantinePrefix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// MoveStore durably renames a store within its data directory.
func MoveStore(sourcePath, targetPath string) error {
	if err := errors.Join(os.Rename(sourcePath, targetPath), disk.SyncPath(filepath.Dir(targetPath))); err != nil {
		return fmt.Errorf("move the store to %s: %w", targetPath, err)
	}
	return nil
}
