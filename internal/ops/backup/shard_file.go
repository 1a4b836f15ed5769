package backup

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"math"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// A shard file is a Zstandard stream of adminpb.Item messages, each preceded by its length as a varint.
const compressionWindowSize = 1 << 20

func makeShardFileName(shard int) string { return fmt.Sprintf("shard-%06d.zst", shard) }

// An encoder or a decoder allocates more than a small shard holds, so they are reused. With a concurrency of 1 they
// start no goroutine. Their constructors fail only for invalid options.
var (
	encoderPool = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(compressionWindowSize))
		return encoder
	}}
	decoderPool = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(compressionWindowSize))
		return decoder
	}}
)

// fileDigest computes the checksum and the totals of a file from its bytes and its items.
type fileDigest struct {
	hash hash.Hash
	Totals
}

func (d *fileDigest) Write(data []byte) (int, error) {
	d.FileSize += int64(len(data))
	return d.hash.Write(data)
}

func (d *fileDigest) formatChecksum() string { return hex.EncodeToString(d.hash.Sum(nil)) }

// receiveFunc returns the next response of an export. The last one has the summary.
type receiveFunc func() (*adminpb.CopyShardResponse, error)

func makeShardEntry(summary *adminpb.CopySummary) shardEntry {
	return shardEntry{Version: summary.Version, Content: summary.Content, OldestRequestEpoch: summary.OldestRequestEpoch}
}

// writeShardFile durably stores the responses of receive.
func writeShardFile(directory disk.FS, shard int, receive receiveFunc) (entry shardEntry, err error) {
	response, err := receive()
	if err != nil {
		return entry, err
	}
	if len(response.Items) == 0 && response.Summary != nil {
		return makeShardEntry(response.Summary), nil
	}
	file, err := directory.CreateFile(makeShardFileName(shard))
	if err != nil {
		return entry, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	digest, encoder := &fileDigest{hash: sha256.New()}, encoderPool.Get().(*zstd.Encoder)
	defer encoderPool.Put(encoder)
	encoder.Reset(io.MultiWriter(io.NewOffsetWriter(file, 0), digest))
	var keyVersion uint64
	for {
		for _, item := range response.Items {
			digest.addItem(item)
			keyVersion = max(keyVersion, item.Version)
			if _, err := protodelim.MarshalTo(encoder, item); err != nil {
				return entry, err
			}
		}
		if response.Summary != nil {
			break
		}
		if response, err = receive(); err != nil {
			return entry, err
		}
	}
	if err := encoder.Close(); err != nil {
		return entry, err
	}
	entry = makeShardEntry(response.Summary)
	entry.KeyVersion, entry.SHA256, entry.Totals = keyVersion, digest.formatChecksum(), digest.Totals
	return entry, file.Sync()
}

// readShardFile visits the items of a file until visit returns false, and then compares the file with expected.
func readShardFile(directory disk.FS, name string, expected shardEntry, visit func(*adminpb.Item) bool) error {
	file, err := directory.OpenFile(name)
	if err != nil {
		return err
	}
	defer file.Close()
	digest, decoder := &fileDigest{hash: sha256.New()}, decoderPool.Get().(*zstd.Decoder)
	defer decoderPool.Put(decoder)
	if err := decoder.Reset(io.TeeReader(io.NewSectionReader(file, 0, math.MaxInt64), digest)); err != nil {
		return err
	}
	for reader := bufio.NewReader(decoder); ; {
		item := &adminpb.Item{}
		err := protodelim.UnmarshalOptions{MaxSize: command.MaxRequestSize}.UnmarshalFrom(reader, item)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		digest.addItem(item)
		if !visit(item) {
			return nil
		}
	}
	if digest.formatChecksum() != expected.SHA256 || digest.Totals != expected.Totals {
		return fmt.Errorf("found sha256=%s and %d keys, expected sha256=%.64s and %d keys",
			digest.formatChecksum(), digest.KeyCount, expected.SHA256, expected.KeyCount)
	}
	return nil
}
