package backup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/storage/disk"
)

// OpenPath is Open for a directory of the file system.
func OpenPath(path string) (*Backup, error) {
	directory, err := disk.OpenDirectoryReadOnly(path)
	if errors.Is(err, disk.ErrLocked) { // Create is running.
		return nil, fmt.Errorf("%w: %w", ErrUnfinished, err)
	} else if err != nil {
		return nil, err
	}
	return Open(path, directory)
}

// CloseAll closes backups, which are only read.
func CloseAll(backups []*Backup) {
	for _, backup := range backups {
		_ = backup.Close()
	}
}

// State says what the manifests tell about a backup. Only Verify reads its other files.
type State string

// The states of a Listing.
const (
	// StateComplete is a full backup, or an incremental one whose earlier backups are all listed.
	StateComplete    State = "complete"
	StateMissingBase State = "missing-base"
	// StateUnfinished is a backup that is running, or was killed.
	StateUnfinished State = "unfinished"
	StateUnreadable State = "unreadable"
)

// Listing describes one directory.
type Listing struct {
	Path  string `json:"path"`
	State State  `json:"state"`
	// Error is the cause of StateUnreadable.
	Error string `json:"error,omitempty"`
	// BasePath is that of the listed backup that an incremental one continues.
	BasePath string `json:"base_path,omitempty"`
	// Summary is nil without a valid manifest.
	*Summary
}

// List describes the backups at the roots and up to maxDepth directories below them, oldest first.
func List(roots []string, maxDepth int) ([]Listing, error) {
	listings := []Listing{}
	for _, root := range roots {
		if err := collectListings(&listings, root, maxDepth); err != nil {
			return nil, err
		}
	}
	getSummary := func(listing Listing) *Summary { return cmp.Or(listing.Summary, &Summary{}) }
	slices.SortStableFunc(listings, func(a, b Listing) int { return getSummary(a).StartedAt.Compare(getSummary(b).StartedAt) })
	// A clock may have stepped back between two backups of a chain, so one pass in this order may not suffice.
	completePaths := map[string]string{}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for index := range listings {
			listing := &listings[index]
			if listing.State != StateMissingBase {
				continue
			}
			if listing.BaseSnapshot != "" {
				listing.BasePath = completePaths[listing.BaseSnapshot]
			}
			if listing.BaseSnapshot == "" || listing.BasePath != "" {
				listing.State, completePaths[listing.Snapshot], hasChanged = StateComplete, listing.Path, true
			}
		}
	}
	return listings, nil
}

func isBackupFileName(name string) bool {
	return strings.HasPrefix(name, manifestName) || strings.HasPrefix(name, shardFilePrefix) || name == unfinishedName
}

func collectListings(listings *[]Listing, path string, maxDepth int) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return !entry.IsDir() && isBackupFileName(entry.Name()) }) {
		*listings = append(*listings, describeBackup(path))
		return nil
	}
	for index := 0; index < len(entries) && maxDepth > 0; index++ {
		child := filepath.Join(path, entries[index].Name())
		if info, err := os.Stat(child); err != nil || !info.IsDir() { // Stat follows symbolic links.
			continue
		}
		if err := collectListings(listings, child, maxDepth-1); err != nil {
			*listings = append(*listings, Listing{Path: child, State: StateUnreadable, Error: err.Error()})
		}
	}
	return nil
}

// describeBackup returns StateMissingBase for every valid manifest.
func describeBackup(path string) Listing {
	backup, err := OpenPath(path)
	if errors.Is(err, ErrUnfinished) {
		return Listing{Path: path, State: StateUnfinished}
	} else if err != nil {
		return Listing{Path: path, State: StateUnreadable, Error: err.Error()}
	}
	defer backup.Close()
	return Listing{Path: path, State: StateMissingBase, Summary: new(backup.Summary)}
}

// FindBasePaths returns the earlier backups that an incremental backup needs, from the directories beside it.
func (b *Backup) FindBasePaths() (paths []string, err error) {
	if b.BaseSnapshot == "" {
		return nil, nil
	}
	listings, err := List([]string{filepath.Join(b.path, "..")}, 1)
	for snapshot := b.BaseSnapshot; snapshot != "" && err == nil && len(paths) <= len(listings); {
		index := slices.IndexFunc(listings, func(listing Listing) bool { return listing.State == StateComplete && listing.Snapshot == snapshot })
		if index < 0 {
			return nil, fmt.Errorf("%w: %s is incremental, and no complete chain up to snapshot=%s is beside it",
				ErrBrokenChain, b.path, snapshot)
		}
		paths, snapshot = append(paths, listings[index].Path), listings[index].BaseSnapshot
	}
	return paths, err
}
