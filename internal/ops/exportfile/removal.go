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
	"github.com/puvela/twinkv/internal/storage/disk"
)

const (
	exportMode    = 0o600
	removalPrefix = "twinkv-removed-"
	removalSuffix = ".jsonl"
	// incompleteSuffix keeps an export that lacks some writes from being taken for the whole one.
	incompleteSuffix = ".incomplete"
	writebackSize    = 8 << 20
)

// WriteRemoval adds the next of the kv.RemovalPage.Pieces of shard.
func (w *Writer) WriteRemoval(shard base.ShardID, removed *command.Reapplication) error {
	return w.EncodePieces(shard, []*command.Reapplication{removed})()
}

// EncodePieces implements that method of promotion.RemovalExport.
func (w *Writer) EncodePieces(shard base.ShardID, pieces []*command.Reapplication) (appendPieces func() error) {
	encoder := lineEncoder{origin: w.origin}
	var lines []line
	for _, piece := range pieces {
		lines = appendRemovalLines(lines[:0], piece)
		for index := range lines {
			encoder.addLine(shard, piece.Version, &lines[index])
		}
	}
	return func() error { return w.addLines(&encoder) }
}

// appendRemovalLines takes empty lines, whose memory it reuses. The result aliases removed.
func appendRemovalLines(lines []line, removed *command.Reapplication) []line {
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
		lines[index].setRequest(request.RequestID, request.Fingerprint, request.Result.Counters, request.PastEpochs)
	}
	if len(lines) == 0 { // The shard must still pass this position before it accepts its dropped writes.
		lines = append(lines, line{Version: removed.Version})
	}
	for index := range lines { // A history without epochs has no conditions.
		lines[index].ListsConditions, lines[index].Epoch = removed.Epoch != 0 || len(removed.Writes) == 0, removed.Epoch
		lines[index].Command, lines[index].Unconditional, lines[index].Merged = removed.IsCommand, removed.IsUnconditional, removed.IsMerged
		lines[index].Part, lines[index].Resolved = makePart(removed.Part), removed.WasResolution
		if removed.WasResolution {
			lines[index].OriginalGeneration, lines[index].OriginalTransaction = removed.OriginalGeneration, removed.OriginalVersion
			lines[index].OriginalSequence = removed.OriginalSequence
		}
	}
	return lines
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
	output, err := d.Recipients.NewWriter(&writebackFile{file: file.File})
	if err != nil {
		file.Discard()
		return nil, err
	}
	return &removalFile{Writer: NewWriter(output, origin), output: output, file: file, path: path}, nil
}

// removalFile implements promotion.RemovalExport.
type removalFile struct {
	*Writer
	output io.WriteCloser
	file   *atomicfile.File
	path   string
}

func (f *removalFile) GetPath() string { return f.path }

func (f *removalFile) Commit(isComplete bool) (string, error) {
	if err := errors.Join(f.Flush(), f.output.Close()); err != nil {
		return "", err
	}
	if isComplete {
		return f.path, f.file.Commit(exportMode)
	}
	return f.path + incompleteSuffix, f.file.CommitAs(f.path+incompleteSuffix, exportMode)
}

func (f *removalFile) Close() { f.file.Discard() }

// writebackFile keeps the disk busy while the export grows, so that little remains for its sync.
type writebackFile struct {
	file *os.File
	// The writeback of the first startedSize bytes has started.
	size, startedSize int64
}

func (f *writebackFile) Write(data []byte) (int, error) {
	size, err := f.file.Write(data)
	if f.size += int64(size); f.size-f.startedSize >= writebackSize {
		disk.StartWriteback(f.file, f.startedSize, f.size)
		f.startedSize = f.size
	}
	return size, err
}
