package exportfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/ops/agefile"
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
		lines[index].Command, lines[index].Unconditional, lines[index].Merged = removed.IsCommand, removed.IsUnconditional, removed.IsMerged
		lines[index].Part = makePart(removed.Part)
	}
	return w.addLines(shard, removed.Version, lines...)
}

// Directory is where a command stores an export of removed writes. It implements promotion.ExportLocation.
type Directory struct {
	Path string
	// Recipients encrypt the file, whose name then ends with agefile.Suffix.
	Recipients agefile.Recipients
}

func (d Directory) makeFileName(stem string) string {
	if len(d.Recipients) > 0 {
		return removalPrefix + stem + removalSuffix + agefile.Suffix
	}
	return removalPrefix + stem + removalSuffix
}

// CreateRemovalExport is a promotion.PromoteOptions.CreateExport.
func (d Directory) CreateRemovalExport(name string, cluster *topology.Topology) (promotion.RemovalExport, error) {
	return d.createRemovalFile(d.makeFileName(name), Origin{formatClusterID(uint64(cluster.ClusterID)), cluster.Generation})
}

// CreateRemovalCopy is a promotion.RemovedWritesOptions.CreateExport.
func (d Directory) CreateRemovalCopy(cluster base.ClusterID, generation base.Generation) (promotion.RemovalExport, error) {
	origin := Origin{formatClusterID(uint64(cluster)), generation - 1}
	return d.createRemovalFile(d.makeFileName(fmt.Sprint(origin.ClusterID, "-", origin.Generation)), origin)
}

// HasExport looks only at the path in the report.
func (Directory) HasExport(plan *failoverpb.Plan) bool {
	_, err := os.Stat(plan.Report.Removal.GetExportPath())
	return err == nil
}

// RecreateExport uses the file name in the report. An empty Path is that of the report if this machine has it, and
// otherwise the working directory.
func (d Directory) RecreateExport(plan *failoverpb.Plan) (promotion.RemovalExport, error) {
	directory, name := filepath.Split(plan.Report.Removal.GetExportPath())
	if _, err := os.Stat(directory); err == nil && d.Path == "" {
		d.Path = directory
	}
	if strings.HasSuffix(name, agefile.Suffix) && len(d.Recipients) == 0 {
		return nil, fmt.Errorf("the export %s was encrypted, so this run needs --encrypt-to too", name)
	}
	return d.createRemovalFile(name, MakeOrigin(plan))
}

func (d Directory) createRemovalFile(name string, origin Origin) (promotion.RemovalExport, error) {
	path, err := filepath.Abs(filepath.Join(d.Path, name))
	if err != nil {
		return nil, err
	}
	file, err := atomicfile.Create(path)
	if err != nil {
		return nil, err
	}
	f := &removalFile{file: file, path: path}
	if f.output, err = d.Recipients.NewWriter(file); err == nil {
		f.spool, err = newSpool(filepath.Dir(path))
	}
	if err != nil {
		file.Discard()
		return nil, err
	}
	f.writer = NewWriter(f.spool, origin)
	return f, nil
}

// removalFile implements promotion.RemovalExport.
type removalFile struct {
	// writer passes the lines of spooledShard to spool, and those reach output with the first line of another shard.
	writer       *Writer
	spool        *spool
	spooledShard base.ShardID
	output       io.WriteCloser
	file         *atomicfile.File
	path         string
}

func (f *removalFile) WriteRemoval(shard base.ShardID, removed *command.Reapplication) error {
	if shard != f.spooledShard {
		if err := f.moveSpool(f.output); err != nil {
			return err
		}
		f.spooledShard = shard
	}
	return f.writer.WriteRemoval(shard, removed)
}

func (f *removalFile) moveSpool(destination io.Writer) error {
	if err := f.writer.Flush(); err != nil {
		return err
	}
	return f.spool.moveTo(destination)
}

func (f *removalFile) DiscardShard(shard base.ShardID) error {
	if shard != f.spooledShard {
		return nil
	}
	return f.moveSpool(io.Discard)
}

func (f *removalFile) GetPath() string { return f.path }

func (f *removalFile) Commit(isComplete bool) (string, error) {
	if err := errors.Join(f.moveSpool(f.output), f.output.Close()); err != nil {
		return "", err
	}
	if isComplete {
		return f.path, f.file.Commit(exportMode)
	}
	return f.path + incompleteSuffix, f.file.CommitAs(f.path+incompleteSuffix, exportMode)
}

func (f *removalFile) Close() {
	_ = f.spool.file.Close() // Its content is no longer needed.
	f.file.Discard()
}
