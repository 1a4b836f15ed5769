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
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/storage/atomicfile"
)

const (
	// The path of a part is that of the export, partSuffix, and either firstPartName or the number of a large shard.
	partSuffix    = ".part-"
	firstPartName = "first"
)

// Parts implements failover.ExportParts. Each part is a valid export by itself.
type Parts struct{}

// CreatePart needs the directory of the export, also if the promotion was started on another machine.
func (Parts) CreatePart(plan *failoverpb.Plan, shard base.ShardID) (failover.RemovalExport, error) {
	path := plan.Report.Removal.GetExportPath()
	return createRemovalFile(fmt.Sprint(path, partSuffix, shard), MakeOrigin(plan))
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
		err = concatenateFiles(path, partPaths)
	}
	if err != nil {
		return fmt.Errorf("join the parts of the export, which are on the machines that ran the promotion: %w", err)
	}
	for _, file := range files {
		err = errors.Join(err, os.Remove(filepath.Join(filepath.Dir(path), file.Name())))
	}
	return err
}

func concatenateFiles(outputPath string, inputPaths []string) error {
	output, err := atomicfile.Create(outputPath)
	if err != nil {
		return err
	}
	defer output.Discard()
	for _, path := range inputPaths {
		input, err := os.Open(path)
		if err != nil {
			return err
		}
		_, err = io.Copy(output.File, input)
		if err := errors.Join(err, input.Close()); err != nil {
			return err
		}
	}
	return output.Commit(exportMode)
}
