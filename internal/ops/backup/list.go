package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/ops/agefile"
	"github.com/puvela/twinkv/internal/ops/filestore"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// OpenPath is Open for a local directory or a path in object storage. The reads of the result end with ctx.
func OpenPath(ctx context.Context, path string, identities agefile.Identities) (*Backup, error) {
	directory, err := filestore.OpenForReading(ctx, path)
	if errors.Is(err, disk.ErrLocked) { // Create is running.
		return nil, fmt.Errorf("%w: %w", ErrUnfinished, err)
	} else if err != nil {
		return nil, err
	}
	return Open(directory, identities)
}

// CloseAll closes backups, which are only read.
func CloseAll(backups []*Backup) {
	for _, backup := range backups {
		_ = backup.Close()
	}
}

// State says what the manifests and the names of the files tell about a backup. Only Verify reads its other files.
type State string

// The states of a Listing.
const (
	// StateComplete is a restorable full backup, or a restorable incremental one whose earlier backups are all listed.
	StateComplete State = "complete"
	// StatePartial is StateComplete, except that its snapshot has only part of a change. A later backup may continue it.
	StatePartial     State = "partial"
	StateMissingBase State = "missing-base"
	// StateDamaged is a backup that lacks a file.
	StateDamaged State = "damaged"
	// StateUnfinished is a backup that is running, or was killed.
	StateUnfinished State = "unfinished"
	StateUnreadable State = "unreadable"
)

// isIntact reports whether the backup and its bases have all their files.
func (s State) isIntact() bool { return s == StateComplete || s == StatePartial }

// Listing describes one directory.
type Listing struct {
	Path  string `json:"path"`
	State State  `json:"state"`
	// Error is the cause of StatePartial, StateDamaged and StateUnreadable.
	Error string `json:"error,omitempty"`
	// BasePath is that of the listed backup that an incremental one continues.
	BasePath string `json:"base_path,omitempty"`
	// Summary is nil without a valid manifest.
	*Summary
}

// List describes the backups at the roots and up to maxDepth directories below them, oldest first.
func List(ctx context.Context, roots []string, maxDepth int) ([]Listing, error) {
	listings := []Listing{}
	for _, root := range roots {
		if err := collectListings(ctx, &listings, root, maxDepth); err != nil {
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
				if listing.Error != "" {
					listing.State = StatePartial
				}
			}
		}
	}
	return listings, nil
}

func isBackupFileName(name string) bool {
	return strings.HasPrefix(name, manifestName) || strings.HasPrefix(name, shardFilePrefix) || name == unfinishedName
}

// ListChildren returns the subdirectories of path, or isBackup and none.
func ListChildren(ctx context.Context, path string) (children []string, isBackup bool, _ error) {
	for entry, err := range filestore.IterateEntries(ctx, path) {
		switch {
		case err != nil:
			return nil, false, err
		case entry.IsDirectory:
			children = append(children, filestore.JoinPath(path, entry.Name))
		case isBackupFileName(entry.Name):
			return nil, true, nil
		}
	}
	return children, false, nil
}

func collectListings(ctx context.Context, listings *[]Listing, path string, maxDepth int) error {
	children, isBackup, err := ListChildren(ctx, path)
	if isBackup {
		*listings = append(*listings, describeBackup(ctx, path))
	}
	for index := 0; index < len(children) && maxDepth > 0; index++ {
		if err := collectListings(ctx, listings, children[index], maxDepth-1); err != nil {
			*listings = append(*listings, Listing{Path: children[index], State: StateUnreadable, Error: err.Error()})
		}
	}
	return cmp.Or(err, ctx.Err())
}

// describeBackup returns StateMissingBase for every backup with its files, and the Error of StatePartial.
func describeBackup(ctx context.Context, path string) Listing {
	backup, err := OpenPath(ctx, path, nil)
	if errors.Is(err, ErrUnfinished) {
		return Listing{Path: path, State: StateUnfinished}
	} else if err != nil {
		return Listing{Path: path, State: StateUnreadable, Error: err.Error()}
	}
	defer backup.Close()
	listing := Listing{Path: path, State: StateMissingBase, Summary: new(backup.Summary)}
	if err := backup.CheckFiles(); errors.Is(err, ErrDamaged) {
		listing.State, listing.Error = StateDamaged, err.Error()
	} else if err != nil {
		return Listing{Path: path, State: StateUnreadable, Error: err.Error()}
	} else if err := backup.checkWholeSnapshot(backup.getSnapshot().Epoch); err != nil {
		listing.Error = err.Error()
	}
	return listing
}

// FindBasePaths returns the earlier backups that an incremental backup needs, from the directories beside it.
func (b *Backup) FindBasePaths(ctx context.Context) (paths []string, err error) {
	if b.BaseSnapshot == "" {
		return nil, nil
	}
	listings, err := List(ctx, []string{filestore.JoinPath(b.path, "..")}, 1)
	for snapshot := b.BaseSnapshot; snapshot != "" && err == nil && len(paths) <= len(listings); {
		index := slices.IndexFunc(listings, func(listing Listing) bool { return listing.State.isIntact() && listing.Snapshot == snapshot })
		if index < 0 {
			return nil, fmt.Errorf("%w: %s is incremental, and no complete chain up to snapshot=%s is beside it",
				ErrBrokenChain, b.path, snapshot)
		}
		paths, snapshot = append(paths, listings[index].Path), listings[index].BaseSnapshot
	}
	return paths, err
}
