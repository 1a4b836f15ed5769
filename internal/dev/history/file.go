package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// A history file is one checksummed zstd stream of length-prefixed blocks: a header with fileMagic, the
// Dataset and the record count, then blocks of records.
const (
	fileMagic    = "twinkv history 1"
	maxBlockSize = chunkRecordCount * 128
)

// Write encodes the history.
func (h *History) Write(output io.Writer) error {
	encoder, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return err
	}
	block := codec.AppendUint64([]byte(fileMagic), h.Dataset.RunID)
	block = codec.AppendUvarint(block, h.Dataset.ValueSize)
	block = codec.AppendBool(block, h.Dataset.Compressible)
	block = codec.AppendUvarint(block, h.GetRecordCount())
	if h.Dataset.MaxValueSize > 0 || h.Dataset.RecordTTL > 0 {
		block = codec.AppendUvarint(block, h.Dataset.MaxValueSize)
	}
	if h.Dataset.RecordTTL > 0 {
		block = codec.AppendUvarint(block, h.Dataset.RecordTTL)
	}
	_, err = encoder.Write(codec.AppendBytes(nil, block))
	for chunkIndex := 0; chunkIndex < len(h.chunks) && err == nil; chunkIndex++ {
		block = block[:0]
		for index := range h.chunks[chunkIndex] {
			block = appendRecord(block, &h.chunks[chunkIndex][index])
		}
		_, err = encoder.Write(codec.AppendBytes(nil, block))
	}
	return errors.Join(err, encoder.Close())
}

// ReadFile decodes the history file at path.
func ReadFile(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	history, err := Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s is not an intact history file: %w", path, err)
	}
	return history, nil
}

// Read decodes what Write wrote.
func Read(input io.Reader) (*History, error) {
	decoder, err := zstd.NewReader(input, zstd.WithDecoderMaxWindow(64<<20))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return readBlocks(bufio.NewReader(decoder))
}

func readBlocks(input *bufio.Reader) (*History, error) {
	header, err := readBlock(input)
	if err != nil {
		return nil, err
	}
	if magic := header.ReadFixed(len(fileMagic)); string(magic) != fileMagic {
		return nil, fmt.Errorf("format is %q, expected %q", magic, fileMagic)
	}
	dataset := Dataset{RunID: header.ReadUint64(), ValueSize: int(header.ReadUvarint()), Compressible: header.ReadBool()}
	expectedCount := header.ReadUvarint()
	if header.GetRemaining() > 0 {
		dataset.MaxValueSize = int(header.ReadUvarint())
	}
	if header.GetRemaining() > 0 {
		dataset.RecordTTL = time.Duration(header.ReadBounded(uint64(command.MaxTTL)))
	}
	if header.Finish() != nil || dataset.ValueSize < MinValueSize || dataset.GetMaxValueSize() > command.MaxValueSize {
		return nil, fmt.Errorf("header: %w", codec.ErrMalformed)
	}
	history := &History{Dataset: dataset}
	for {
		block, err := readBlock(input)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		for block.GetRemaining() > 0 {
			history.Append(readRecord(&block))
		}
		if err := block.GetError(); err != nil {
			return nil, fmt.Errorf("record %d: %w", history.GetRecordCount(), err)
		}
	}
	if count := history.GetRecordCount(); uint64(count) != expectedCount {
		return nil, fmt.Errorf("found %d records, expected %d", count, expectedCount)
	}
	return history, nil
}

func readBlock(input *bufio.Reader) (codec.Reader, error) {
	size, err := binary.ReadUvarint(input)
	if err != nil {
		return codec.Reader{}, err
	}
	if size > maxBlockSize {
		return codec.Reader{}, fmt.Errorf("block size %d exceeds %d", size, maxBlockSize)
	}
	block := make([]byte, size)
	_, err = io.ReadFull(input, block)
	return codec.MakeReader(block), err
}

func appendRecord(buffer []byte, record *Record) []byte {
	for _, field := range [...]uint64{
		uint64(record.Key), uint64(record.Write), uint64(record.Call), uint64(record.Return - record.Call),
		uint64(record.Version), uint64(record.Expected), uint64(record.StateID), uint64(record.Generation),
	} {
		buffer = codec.AppendUvarint(buffer, field)
	}
	buffer = append(buffer, byte(record.Kind), byte(record.Outcome))
	return codec.AppendBool(codec.AppendBool(buffer, record.Conditional), record.BothSites)
}

func readRecord(reader *codec.Reader) Record {
	record := Record{
		Key: KeyID(reader.ReadUvarint()), Write: WriteID(reader.ReadUvarint()),
		Call: time.Duration(reader.ReadUvarint()), Return: time.Duration(reader.ReadUvarint()),
		Version: base.Version(reader.ReadUvarint()), Expected: base.Version(reader.ReadUvarint()),
		StateID: base.StateID(reader.ReadUvarint()), Generation: base.Generation(reader.ReadUvarint()),
		Kind: Kind(reader.ReadUint8()), Outcome: Outcome(reader.ReadUint8()),
		Conditional: reader.ReadBool(), BothSites: reader.ReadBool(),
	}
	record.Return += record.Call
	if record.Key.GetClass() >= classCount || record.Kind >= kindCount || record.Outcome >= outcomeCount ||
		record.Call < 0 || record.Return < record.Call {
		reader.Fail()
	}
	return record
}
