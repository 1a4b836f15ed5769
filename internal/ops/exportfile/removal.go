package exportfile

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/storage/atomicfile"
)

const (
	exportMode    = 0o600
	removalPrefix = "twinkv-removed-"
	removalSuffix = ".jsonl"
	// incompleteSuffix keeps an export that lacks some writes from being taken for the whole one.
	incompleteSuffix = ".incomplete"
)

// WriteRemoval implements that method of promotion.RemovalExport.
func (w *Writer) WriteRemoval(shard base.ShardID, removed *command.Reapplication) error {
	var lines []line
	indexesByVersion := map[base.Version]int{}
	for index := range removed.Writes {
		write := &removed.Writes[index]
		if lines = append(lines, makeLine(write)); !write.IsCondition {
			indexesByVersion[write.Version] = index
		}
	}
	for _, request := range removed.Requests {
		index, hasWrite := indexesByVersion[request.Result.Version]
		if !hasWrite { // Later writes have replaced all of its values.
			index, lines = len(lines), append(lines, line{Version: request.Result.Version})
		}
		delete(indexesByVersion, request.Result.Version)
		lines[index].setRequest(request.RequestID, request.Fingerprint, request.Result.Counters)
	}
	if len(lines) == 0 { // The shard must still pass this position before it accepts its dropped writes.
		lines = append(lines, line{Version: removed.Version})
	}
	for index := range lines { // A history without epochs has no conditions.
		lines[index].ListsConditions, lines[index].Epoch = removed.Epoch != 0 || len(removed.Writes) == 0, removed.Epoch
	}
	return w.addLines(shard, removed.Version, lines...)
}

// Directory is where a command stores an export of removed writes. It implements promotion.ExportLocation.
type Directory string

// CreateRemovalExport is a promotion.PromoteOptions.CreateExport.
func (d Directory) CreateRemovalExport(name string, cluster *topology.Topology) (promotion.RemovalExport, error) {
	return d.createRemovalFile(removalPrefix+name+removalSuffix, Origin{formatClusterID(uint64(cluster.ClusterID)), cluster.Generation})
}

// CreateRemovalCopy is a promotion.RemovedWritesOptions.CreateExport.
func (d Directory) CreateRemovalCopy(cluster base.ClusterID, generation base.Generation) (promotion.RemovalExport, error) {
	origin := Origin{formatClusterID(uint64(cluster)), generation - 1}
	return d.createRemovalFile(fmt.Sprint(removalPrefix, origin.ClusterID, "-", origin.Generation, removalSuffix), origin)
}

// HasExport looks only at the path in the report.
func (Directory) HasExport(plan *failoverpb.Plan) bool {
	_, err := os.Stat(plan.Report.Removal.GetExportPath())
	return err == nil
}

// RecreateExport uses the file name in the report. The empty Directory is that of the report if this machine has it, and
// otherwise the working directory.
func (d Directory) RecreateExport(plan *failoverpb.Plan) (promotion.RemovalExport, error) {
	directory, name := filepath.Split(plan.Report.Removal.GetExportPath())
	if _, err := os.Stat(directory); err == nil && d == "" {
		d = Directory(directory)
	}
	return d.createRemovalFile(name, MakeOrigin(plan))
}

func (d Directory) createRemovalFile(name string, origin Origin) (promotion.RemovalExport, error) {
	path, err := filepath.Abs(filepath.Join(string(d), name))
	if err != nil {
		return nil, err
	}
	file, err := atomicfile.Create(path)
	if err != nil {
		return nil, err
	}
	return &removalFile{writer: NewWriter(file, origin), file: file, path: path, offsets: map[base.ShardID]int64{}}, nil
}

// removalFile implements promotion.RemovalExport.
type removalFile struct {
	writer *Writer
	file   *atomicfile.File
	path   string
	// offsets has the position of the first line of each shard.
	offsets map[base.ShardID]int64
}

func (f *removalFile) WriteRemoval(shard base.ShardID, removed *command.Reapplication) (err error) {
	if _, isStarted := f.offsets[shard]; !isStarted {
		if err = f.writer.Flush(); err == nil {
			f.offsets[shard], err = f.file.Seek(0, io.SeekCurrent)
		}
	}
	return cmp.Or(err, f.writer.WriteRemoval(shard, removed))
}

func (f *removalFile) DiscardShard(shard base.ShardID) error {
	offset, isStarted := f.offsets[shard]
	if err := f.writer.Flush(); err != nil || !isStarted {
		return err
	}
	delete(f.offsets, shard)
	_, err := f.file.Seek(offset, io.SeekStart)
	return cmp.Or(err, f.file.Truncate(offset))
}

func (f *removalFile) GetPath() string { return f.path }

func (f *removalFile) Commit(isComplete bool) (string, error) {
	if err := f.writer.Flush(); err != nil {
		return "", err
	}
	if isComplete {
		return f.path, f.file.Commit(exportMode)
	}
	return f.path + incompleteSuffix, f.file.CommitAs(f.path+incompleteSuffix, exportMode)
}

func (f *removalFile) Close() { f.file.Discard() }
