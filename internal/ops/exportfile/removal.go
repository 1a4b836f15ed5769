package exportfile

import (
	"path/filepath"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/storage/atomicfile"
)

// WriteRemoval implements that method of failover.RemovalExport.
func (w *Writer) WriteRemoval(shard base.ShardID, removed *command.Reapplication) error {
	var lines []line
	indexesByVersion := map[base.Version]int{}
	for index := range removed.Writes {
		lines, indexesByVersion[removed.Writes[index].Version] = append(lines, makeLine(&removed.Writes[index])), index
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
	return w.addLines(shard, removed.Version, lines...)
}

// Directory is where a consistent promotion stores its export.
type Directory string

// CreateRemovalExport is a failover.PromoteOptions.CreateExport.
func (d Directory) CreateRemovalExport(name string, cluster *topology.Topology) (failover.RemovalExport, error) {
	path, err := filepath.Abs(filepath.Join(string(d), "twinkv-removed-"+name+".jsonl"))
	if err != nil {
		return nil, err
	}
	file, err := atomicfile.Create(path)
	if err != nil {
		return nil, err
	}
	origin := Origin{formatClusterID(uint64(cluster.ClusterID)), cluster.Generation}
	return &removalFile{Writer: NewWriter(file, origin), file: file, path: path}, nil
}

type removalFile struct {
	*Writer
	file *atomicfile.File
	path string
}

func (f *removalFile) Commit() (string, error) {
	if err := f.Flush(); err != nil {
		return "", err
	}
	return f.path, f.file.Commit(0o600)
}

func (f *removalFile) Close() { f.file.Discard() }
