package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// ownerPrefix starts the name of an empty file in a store. The rest of the name identifies the Owner, so that
// the file is created atomically and has no contents that could be damaged.
const ownerPrefix = "owner."

// Owner is the process that a store belongs to.
type Owner struct {
	ClusterName  string
	IsController bool
	NodeID       uint16
}

// GetFileName returns the name of the file that marks a store as the owner's.
func (o Owner) GetFileName() string {
	return fmt.Sprintf("%s%s.%s-%d", ownerPrefix, o.ClusterName, describeRole(o.IsController), o.NodeID)
}

func describeRole(isController bool) string {
	if isController {
		return "controller"
	}
	return "node"
}

// CheckStore fails if the store at storePath belongs to another process. It changes nothing.
func (o Owner) CheckStore(storePath string) error {
	entries, err := os.ReadDir(storePath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	isMarked, hasState := false, false
	for _, entry := range entries {
		name := entry.Name()
		if strings.HasPrefix(name, ownerPrefix) && name != o.GetFileName() {
			return fmt.Errorf("%s belongs to another process: it has the file %s, expected %s", storePath, name, o.GetFileName())
		}
		isMarked, hasState = isMarked || name == o.GetFileName(), hasState || name == StateDirectory
	}
	if isMarked {
		return nil
	}
	// An earlier release wrote no such file. The role shows in the layout, and the log has the node ID.
	logFiles, err := os.ReadDir(filepath.Join(storePath, LogDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(logFiles) > 0 && hasState == o.IsController {
		return fmt.Errorf("%s belongs to another process: it has the layout of a %s, expected that of a %s",
			storePath, describeRole(!o.IsController), describeRole(o.IsController))
	}
	return nil
}

// MarkStore creates the owner's file.
func (o Owner) MarkStore(storePath string) error {
	return os.WriteFile(filepath.Join(storePath, o.GetFileName()), nil, 0o600)
}

// CheckAbsent fails if directory has the entry name, which only a process of another role creates.
func CheckAbsent(directory, name string) error {
	switch _, err := os.Lstat(filepath.Join(directory, name)); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	default:
		return fmt.Errorf("%s belongs to another process: it contains %s", directory, name)
	}
}
