// Package statedir opens the engine in the state directory of a store, whichever release has written it.
package statedir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/legacy"
)

// ownedEngine closes its directory, and its base, with itself.
type ownedEngine struct {
	engine.Engine
	closeInputs func() error
}

func (e ownedEngine) Close() error { return errors.Join(e.Engine.Close(), e.closeInputs()) }

// OpenEngine opens or creates the engine of the store at storePath, whose log is in logDirectory. It sets options.Kinds.
// Without options.ReadOnly, the state of cluster version 1 or 2 needs ConvertStore first.
func OpenEngine(storePath string, logDirectory disk.FS, options engine.Options) (engine.Engine, error) {
	return openDirectory(filepath.Join(storePath, datadir.StateDirectory), logDirectory, options)
}

// isLegacyDirectory reports whether the state in path is a Pebble database. A database beside files of the engine is not
// the state: an earlier binary creates an empty one before it refuses the store's log.
func isLegacyDirectory(path string) (bool, error) {
	entries, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	hasFile := func(pattern string) bool {
		return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
			isMatch, _ := filepath.Match(pattern, entry.Name()) // The pattern is valid.
			return isMatch
		})
	}
	return hasFile(legacy.ManifestPattern) && !slices.ContainsFunc([]string{engine.ManifestName, "*.keys"}, hasFile), nil
}

func openDirectory(path string, logDirectory disk.FS, options engine.Options) (engine.Engine, error) {
	options.Kinds = kv.ListEngineKinds()
	isLegacy, err := isLegacyDirectory(path)
	if err != nil {
		return nil, err
	}
	open := disk.OpenBufferedDirectory
	if options.ReadOnly {
		open = disk.OpenDirectoryReadOnly
	} else if isLegacy {
		return nil, fmt.Errorf("%s has the format of cluster version 1 or 2, which can only be read", path)
	}
	directory, err := open(path)
	if err != nil {
		return nil, err
	}
	if isLegacy {
		base, err := legacy.OpenDatabase(path)
		if err != nil {
			return nil, errors.Join(err, directory.Close())
		}
		closeInputs := func() error { return errors.Join(base.Close(), directory.Close()) }
		return ownedEngine{engine.NewOverlayEngine(base, options.Kinds), closeInputs}, nil
	}
	if !options.ReadOnly {
		if err := legacy.RemoveEmptyDatabase(path); err != nil {
			return nil, errors.Join(err, directory.Close())
		}
	}
	opened, err := engine.Open(directory, logDirectory, options)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), directory.Close())
	}
	return ownedEngine{opened, directory.Close}, nil
}
