package exportfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/storage/atomicfile"
	"github.com/puvela/twinkv/internal/storage/disk"
)

const (
	// The path of a part is that of the export, partSuffix, and either firstPartName or the number of a large shard.
	partSuffix    = ".part-"
	firstPartName = "first"
	// joinNameFormat names the part to which a join appends the others, by its index among them and its own size.
	joinNameFormat = "join-%d-%d"
)

// Parts implements failover.ExportParts. Each part is a valid export by itself.
type Parts struct{}

// CreatePart needs the directory of the export, also if the promotion was started on another machine.
func (Parts) CreatePart(plan *failoverpb.Plan, shard base.ShardID) (failover.RemovalExport, error) {
	path := plan.Report.Removal.GetExportPath()
	return createRemovalFile(fmt.Sprint(path, partSuffix, shard), MakeOrigin(plan), version.DecodeStored(plan.Membership.GetTopology().GetClusterVersion()))
}

// HasPart is false again after JoinParts.
func (Parts) HasPart(plan *failoverpb.Plan, shard base.ShardID) (bool, error) {
	_, err := os.Stat(fmt.Sprint(plan.Report.Removal.GetExportPath(), partSuffix, shard))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// JoinParts deletes the parts once the export is durable. It does nothing if there is no part.
func (Parts) JoinParts(plan *failoverpb.Plan) error {
	path := plan.Report.Removal.GetExportPath()
	files, err := os.ReadDir(filepath.Dir(path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// This includes the temporary files of killed runs, whose names start with a dot.
	files = slices.DeleteFunc(files, func(file fs.DirEntry) bool {
		return !strings.HasPrefix(file.Name(), filepath.Base(path)+partSuffix) && !strings.HasPrefix(file.Name(), "."+filepath.Base(path))
	})
	if err != nil || len(files) == 0 {
		return err
	}
	if _, err = os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		partPaths := []string{path + partSuffix + firstPartName}
		for _, shard := range plan.Report.Removal.LargeShards {
			partPaths = append(partPaths, fmt.Sprint(path, partSuffix, shard))
		}
		err = joinFiles(path, partPaths, files)
	}
	if err != nil {
		return fmt.Errorf("join the parts of the export, which are on the machines that ran the promotion: %w", err)
	}
	for _, file := range files {
		err = errors.Join(err, os.RemoveAll(filepath.Join(filepath.Dir(path), file.Name())))
	}
	return err
}

// joinBase is the largest part. A join appends the others to it, so that it needs no space for a copy of that one.
type joinBase struct {
	index int
	size  int64
}

func (b joinBase) getPath(exportPath string) string {
	return exportPath + partSuffix + fmt.Sprintf(joinNameFormat, b.index, b.size)
}

// startJoin renames the largest of partPaths, unless files have the joinBase of an interrupted join.
func startJoin(exportPath string, partPaths []string, files []fs.DirEntry) (largest joinBase, err error) {
	for _, file := range files {
		var found joinBase
		name := strings.TrimPrefix(file.Name(), filepath.Base(exportPath)+partSuffix)
		if _, err := fmt.Sscanf(name, joinNameFormat, &found.index, &found.size); err == nil {
			return found, nil
		}
	}
	for index, path := range partPaths {
		info, err := os.Stat(path)
		if err != nil {
			return largest, err
		}
		if info.Size() > largest.size {
			largest = joinBase{index, info.Size()}
		}
	}
	if err := os.Rename(partPaths[largest.index], largest.getPath(exportPath)); err != nil {
		return largest, err
	}
	return largest, disk.SyncPath(filepath.Dir(exportPath))
}

// joinFiles never changes the bytes of a part. Every attempt writes the same bytes at the same offsets after them.
func joinFiles(exportPath string, partPaths []string, files []fs.DirEntry) error {
	largest, err := startJoin(exportPath, partPaths, files)
	if err != nil {
		return err
	}
	output, err := os.OpenFile(largest.getPath(exportPath), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer output.Close()
	if _, err := output.Seek(largest.size, io.SeekStart); err != nil {
		return err
	}
	for index, path := range partPaths {
		if index == largest.index {
			continue
		}
		input, err := os.Open(path)
		if err != nil {
			return err
		}
		_, err = io.Copy(output, input)
		if err := errors.Join(err, input.Close()); err != nil {
			return err
		}
	}
	return (&atomicfile.File{File: output}).CommitAs(exportPath, exportMode)
}
