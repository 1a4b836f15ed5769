package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	operationsFileName = "operations.jsonl.zst"
	eventsFileName     = "events.jsonl"
	stateIDFileName    = "highest-state-id"
)

// Line is one line of the operations file. Exactly one field is set.
type Line struct {
	Write    *Write       `json:"write,omitempty"`
	Read     *Read        `json:"read,omitempty"`
	Snapshot *Snapshot    `json:"snapshot,omitempty"`
	Status   *Status      `json:"status,omitempty"`
	Ledger   *LedgerEvent `json:"ledger,omitempty"`

	Expiry         *Expiry         `json:"expiry,omitempty"`
	TokenWrite     *TokenWrite     `json:"token_write,omitempty"`
	FeedBatch      *FeedBatch      `json:"feed_batch,omitempty"`
	FeedCheckpoint *FeedCheckpoint `json:"feed_checkpoint,omitempty"`
}

// Writer creates the operations file of a record. It is safe for concurrent use.
type Writer struct {
	mutex      sync.Mutex
	file       *os.File
	compressor *zstd.Encoder
	err        error
}

// CreateWriter fails if directory already holds an operations file.
func CreateWriter(directory string) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, operationsFileName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	return &Writer{file: file, compressor: compressor}, err
}

// AppendLine writes line. Close returns the first error.
func (w *Writer) AppendLine(line Line) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.compressor).Encode(line)
	}
}

// Close completes the file.
func (w *Writer) Close() error { return errors.Join(w.err, w.compressor.Close(), w.file.Close()) }

// AppendEvent adds event to the record in directory. Several processes may do that.
func AppendEvent(directory string, event Event) error {
	file, err := os.OpenFile(filepath.Join(directory, eventsFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(event), file.Close())
}

// SaveHighestStateID publishes the highest state ID that the recorder's clients have received.
func SaveHighestStateID(directory string, stateID uint64) error {
	path := filepath.Join(directory, stateIDFileName)
	if err := os.WriteFile(path+".new", strconv.AppendUint(nil, stateID, 10), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// LoadHighestStateID returns the argument of the last SaveHighestStateID.
func LoadHighestStateID(directory string) (uint64, error) {
	text, err := os.ReadFile(filepath.Join(directory, stateIDFileName))
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(string(text), 10, 64)
}

// LoadRecord reads the record in directory. The events file is optional.
func LoadRecord(directory string) (*Record, error) {
	operationsFile, err := os.Open(filepath.Join(directory, operationsFileName))
	if err != nil {
		return nil, err
	}
	defer operationsFile.Close()
	decompressor, err := zstd.NewReader(operationsFile)
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	result := &Record{}
	if err := decodeLines(decompressor, result.addLine); err != nil {
		return nil, fmt.Errorf("%s: %w", operationsFile.Name(), err)
	}
	eventsFile, err := os.Open(filepath.Join(directory, eventsFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return result, nil
	} else if err != nil {
		return nil, err
	}
	defer eventsFile.Close()
	if err := decodeLines(eventsFile, func(event *Event) { result.Events = append(result.Events, event) }); err != nil {
		return nil, fmt.Errorf("%s: %w", eventsFile.Name(), err)
	}
	return result, nil
}

func (r *Record) addLine(line *Line) {
	switch {
	case line.Write != nil:
		r.Writes = append(r.Writes, line.Write)
	case line.Read != nil:
		r.Reads = append(r.Reads, line.Read)
	case line.Snapshot != nil:
		r.Snapshots = append(r.Snapshots, line.Snapshot)
	case line.Status != nil:
		r.Statuses = append(r.Statuses, line.Status)
	case line.Ledger != nil:
		r.Ledgers.AddEvent(line.Ledger)
	case line.Expiry != nil:
		r.Expiries = append(r.Expiries, line.Expiry)
	case line.TokenWrite != nil:
		r.TokenWrites = append(r.TokenWrites, line.TokenWrite)
	case line.FeedBatch != nil:
		r.FeedBatches = append(r.FeedBatches, line.FeedBatch)
	case line.FeedCheckpoint != nil:
		r.FeedCheckpoints = append(r.FeedCheckpoints, line.FeedCheckpoint)
	}
}

func decodeLines[T any](reader io.Reader, consume func(*T)) error {
	for decoder := json.NewDecoder(bufio.NewReader(reader)); ; {
		value := new(T)
		if err := decoder.Decode(value); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		consume(value)
	}
}
