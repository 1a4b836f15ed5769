package watermark

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// MapShared is Map for a Record with two names in directory. It continues the Record of name, or else that of alias, so a
// process finds its predecessor's Record if either name is unchanged.
func MapShared(directory, name, alias string) (*Record, error) {
	path, aliasPath := filepath.Join(directory, name+FileSuffix), filepath.Join(directory, alias+FileSuffix)
	if err := os.Link(aliasPath, path); err != nil && !errors.Is(err, fs.ErrExist) && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	record, err := Map(path)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(removeOtherNames(path), os.RemoveAll(aliasPath)); err != nil {
		return nil, err
	}
	return record, os.Link(path, aliasPath)
}

// removeOtherNames keeps a second process, which takes over a former name of path, from writing to the same Record.
func removeOtherNames(path string) error {
	own, statError := os.Lstat(path)
	entries, listError := os.ReadDir(filepath.Dir(path))
	if err := errors.Join(statError, listError); err != nil {
		return err
	}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), FileSuffix) || entry.Name() == filepath.Base(path) {
			continue
		}
		// The file of another process may have disappeared since the listing.
		if other, err := entry.Info(); err == nil && os.SameFile(own, other) {
			if err := os.Remove(filepath.Join(filepath.Dir(path), entry.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}
