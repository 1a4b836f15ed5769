package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
)

// Corruption changes the content of a file, which is not empty.
type Corruption func(content []byte)

// FlipRandomBits flips count bits, each drawn independently.
func FlipRandomBits(random *rand.Rand, count int) Corruption {
	return func(content []byte) {
		for range count {
			content[random.IntN(len(content))] ^= 1 << random.IntN(8)
		}
	}
}

// FlipBitPairs flips two adjacent bits every meanSpacing bytes. The log would correct a single bit.
func FlipBitPairs(random *rand.Rand, meanSpacing int) Corruption {
	return func(content []byte) {
		for offset := random.IntN(2 * meanSpacing); offset < len(content); offset += 1 + random.IntN(2*meanSpacing) {
			content[offset] ^= 3 << random.IntN(7)
		}
	}
}

// FlipBitAt flips one bit at offsetPercent of the size, which is below 100.
func FlipBitAt(offsetPercent int) Corruption {
	return func(content []byte) { content[len(content)*offsetPercent/100] ^= 1 }
}

// FileSelection selects among the files of a data directory that are not empty. The zero value selects all.
type FileSelection struct {
	// Pattern is a glob for the path relative to the data directory.
	Pattern       string
	IsLargestOnly bool
}

func (s FileSelection) listPaths(directory string) (paths []string, err error) {
	sizes := map[string]int64{}
	err = fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		if isMatch, err := path.Match(s.Pattern, name); s.Pattern != "" && !isMatch {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			filePath := filepath.Join(directory, name)
			paths, sizes[filePath] = append(paths, filePath), info.Size()
		}
		return err
	})
	if s.IsLargestOnly && len(paths) > 0 {
		paths = []string{slices.MaxFunc(paths, func(a, b string) int { return cmp.Compare(sizes[a], sizes[b]) })}
	}
	return paths, err
}

// CorruptFiles kills name, applies corrupt to each selected file of its data directory, and returns their paths.
func (c *Cluster) CorruptFiles(ctx context.Context, name string, selection FileSelection, corrupt Corruption) (paths []string, err error) {
	if _, err := path.Match(selection.Pattern, ""); err != nil {
		return nil, fmt.Errorf("%w: pattern=%q: %w", ErrInvalidArgument, selection.Pattern, err)
	}
	if _, err := c.FindServer(name); err != nil {
		return nil, err
	}
	err = c.applyWhileStopped(ctx, []string{name}, func(directory string) (err error) {
		if paths, err = selection.listPaths(directory); err != nil {
			return err
		}
		for _, filePath := range paths {
			content, err := os.ReadFile(filePath)
			if err != nil {
				return err
			}
			corrupt(content)
			if err := os.WriteFile(filePath, content, 0o600); err != nil {
				return err
			}
		}
		return nil
	})
	return paths, err
}
