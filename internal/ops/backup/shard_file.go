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

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// A shard file is a Zstandard stream of adminpb.Item messages, each preceded by its length as a varint.
const compressionWindowSize = 1 << 20

func makeShardFileName(shard int) string { return fmt.Sprintf("shard-%06d.zst", shard) }

// fileDigest computes the shardEntry of a file from its bytes and its items.
type fileDigest struct {
	hash hash.Hash
	Totals
}

func (d *fileDigest) Write(data []byte) (int, error) {
	d.FileSize += int64(len(data))
	return d.hash.Write(data)
}

func (d *fileDigest) addItem(item *adminpb.Item) {
	if item.Request != nil {
		d.RequestCount++
		return
	}
	d.KeyCount++
	d.DataSize += int64(len(item.Key) + len(item.Value))
}

func (d *fileDigest) makeEntry(index, version uint64) shardEntry {
	return shardEntry{Index: index, Version: version, SHA256: hex.EncodeToString(d.hash.Sum(nil)), Totals: d.Totals}
}

// writeShardFile durably stores the responses of receive, which ends with io.EOF.
func writeShardFile(directory disk.FS, shard int, receive func() (*adminpb.CopyShardResponse, error)) (entry shardEntry, err error) {
	response, err := receive()
	if err != nil {
		return entry, err
	}
	index, version := response.Index, response.Version
	if len(response.Items) == 0 {
		return shardEntry{Index: index, Version: version}, nil
	}
	file, err := directory.CreateFile(makeShardFileName(shard))
	if err != nil {
		return entry, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	digest := &fileDigest{hash: sha256.New()}
	encoder, err := zstd.NewWriter(io.MultiWriter(io.NewOffsetWriter(file, 0), digest),
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(compressionWindowSize))
	for ; err == nil; response, err = receive() {
		for _, item := range response.Items {
			digest.addItem(item)
			if _, err := protodelim.MarshalTo(encoder, item); err != nil {
				return entry, err
			}
		}
	}
	if !errors.Is(err, io.EOF) {
		return entry, err
	}
	if err := encoder.Close(); err != nil {
		return entry, err
	}
	return digest.makeEntry(index, version), file.Sync()
}

// readShardFile visits the items of a shard, and then compares the file with expected.
func readShardFile(directory disk.FS, shard int, expected shardEntry, visit func(*adminpb.Item) error) error {
	if expected.KeyCount == 0 && expected.RequestCount == 0 {
		return nil
	}
	name := makeShardFileName(shard)
	file, err := directory.OpenFile(name)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	defer file.Close()
	digest := &fileDigest{hash: sha256.New()}
	decoder, err := zstd.NewReader(io.TeeReader(io.NewSectionReader(file, 0, math.MaxInt64), digest),
		zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(compressionWindowSize))
	if err != nil {
		return err
	}
	defer decoder.Close()
	for reader := bufio.NewReader(decoder); ; {
		item := &adminpb.Item{}
		if err := (protodelim.UnmarshalOptions{MaxSize: command.MaxRequestSize}).UnmarshalFrom(reader, item); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("%w: %s: %w", ErrDamaged, name, err)
		}
		digest.addItem(item)
		if err := visit(item); err != nil {
			return err
		}
	}
	if actual := digest.makeEntry(expected.Index, expected.Version); actual != expected {
		return fmt.Errorf("%w: %s has sha256=%s and %d keys, expected sha256=%s and %d keys",
			ErrDamaged, name, actual.SHA256, actual.KeyCount, expected.SHA256, expected.KeyCount)
	}
	return nil
}
