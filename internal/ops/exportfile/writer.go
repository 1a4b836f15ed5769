// Package exportfile reads and writes the JSON Lines that hold the writes which a promotion dropped or removed.
package exportfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/server/jsonapi"
	"github.com/puvela/twinkv/internal/storage/atomicfile"
)

// Origin names the generation that acknowledged the writes of an export.
type Origin struct {
	ClusterID  string          `json:"cluster_id"`
	Generation base.Generation `json:"generation"`
}

func formatClusterID(id uint64) string { return fmt.Sprintf("%016x", id) }

// MakeOrigin returns the generation that plan ended.
func MakeOrigin(plan *failoverpb.Plan) Origin {
	return Origin{formatClusterID(plan.Membership.ClusterId), base.Generation(plan.Membership.Generation - 1)}
}

// line has a write unless it lacks a key, and a request ID if it has one. Version is that of both.
type line struct {
	jsonapi.Key
	jsonapi.Value
	Delete          bool         `json:"delete"`
	Version         base.Version `json:"version"`
	Shard           base.ShardID `json:"shard"`
	RequestID       *string      `json:"request_id,omitempty"`
	BinaryRequestID []byte       `json:"request_id_base64,omitempty"`
	Fingerprint     uint64       `json:"request_fingerprint,omitzero,string"`
	Counters        []int64      `json:"request_counters,omitempty"`
	Time            time.Time    `json:"time,omitzero"`
	Committed       bool         `json:"committed"`
	// Add is the amount that produced the value, for an operator who resolves a conflict.
	Add *int64 `json:"add,omitempty"`
	// A transaction is LineCount consecutive lines with the same Shard and Transaction.
	Transaction base.Version `json:"transaction"`
	LineCount   int          `json:"line_count"`
	Origin
}

// makeLine returns a line that shares no memory with write.
func makeLine(write *command.ExportedWrite) line {
	result := line{Delete: write.Delete, Version: write.Version}
	result.Key.Text, result.Key.Binary = jsonapi.EncodeBytes(bytes.Clone(write.Key))
	if !write.Delete {
		result.Value.Text, result.Value.Binary = jsonapi.EncodeBytes(bytes.Clone(write.Value))
	}
	return result
}

func (l *line) setRequest(requestID []byte, fingerprint uint64, counters command.Counters) {
	if len(requestID) > 0 {
		l.RequestID, l.BinaryRequestID = jsonapi.EncodeBytes(bytes.Clone(requestID))
		l.Fingerprint, l.Counters = fingerprint, counters.ListValues()
	}
}

// Writer encodes an export.
type Writer struct {
	output *bufio.Writer
	origin Origin
	// pending are the lines of transaction in shard, whose number is not known yet.
	pending     []line
	shard       base.ShardID
	transaction base.Version
}

// NewWriter returns a Writer on which the caller must call Flush.
func NewWriter(output io.Writer, origin Origin) *Writer {
	return &Writer{output: bufio.NewWriterSize(output, 1<<20), origin: origin}
}

// WriteDropped adds a write from reconcile.ExportWrites.
func (w *Writer) WriteDropped(write *reconcile.Write) error {
	next := makeLine(&write.ExportedWrite)
	next.Time, next.Committed = write.Time, write.Committed
	next.setRequest(write.RequestID, write.Fingerprint, write.Counters)
	if write.Addition != nil {
		next.Add = new(write.Addition.Amount)
	}
	return w.addLines(write.Shard, write.Transaction, next)
}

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

func (w *Writer) addLines(shard base.ShardID, transaction base.Version, lines ...line) (err error) {
	if shard != w.shard || transaction != w.transaction {
		err = w.encodePending()
	}
	w.shard, w.transaction, w.pending = shard, transaction, append(w.pending, lines...)
	return err
}

func (w *Writer) encodePending() error {
	encoder := json.NewEncoder(w.output)
	encoder.SetEscapeHTML(false)
	for _, next := range w.pending {
		next.Shard, next.Transaction, next.LineCount, next.Origin = w.shard, w.transaction, len(w.pending), w.origin
		if err := encoder.Encode(next); err != nil {
			return err
		}
	}
	w.pending = w.pending[:0]
	return nil
}

// Flush ends the last transaction, and writes all buffered lines.
func (w *Writer) Flush() error { return cmp.Or(w.encodePending(), w.output.Flush()) }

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
