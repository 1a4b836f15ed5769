package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"math"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// A shard file is the concatenation of the frames of its adminpb.FilePages.

const shardFilePrefix = "shard-"

func makeShardFileName(shard int) string { return fmt.Sprintf("%s%06d.zst", shardFilePrefix, shard) }

// A decoder allocates more than a small shard holds, so it is reused. With a concurrency of 1 it starts no goroutine.
// Its constructor fails only for invalid options.
var decoderPool = sync.Pool{New: func() any {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(adminpb.CompressionWindowSize))
	return decoder
}}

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
	return shardEntry{
		Version: summary.Version, Content: summary.Content,
		OldestRequestPeriod: summary.OldestRequestPeriod, NewestRequestPeriod: summary.NewestRequestPeriod,
		FirstPartialEpoch: base.Epoch(summary.FirstPartialEpoch), LastPartialEpoch: base.Epoch(summary.LastPartialEpoch),
	}
}

// writeShardFile durably stores the responses of receive.
func writeShardFile(directory disk.FS, shard int, receive receiveFunc) (entry shardEntry, err error) {
	response, err := receive()
	if err != nil {
		return entry, err
	}
	if response.Page == nil && response.Summary != nil {
		return makeShardEntry(response.Summary), nil
	}
	file, err := directory.CreateFile(makeShardFileName(shard))
	if err != nil {
		return entry, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	digest := &fileDigest{hash: sha256.New()}
	output := io.MultiWriter(io.NewOffsetWriter(file, 0), digest)
	var requestOffset int64
	for {
		page := response.Page
		if _, err := output.Write(page.GetFrame()); err != nil {
			return entry, err
		}
		digest.add(Totals{KeyCount: page.GetKeyCount(), RequestCount: page.GetRequestCount(), DataSize: page.GetDataBytes()})
		if page.GetKeyCount() > 0 {
			requestOffset = digest.FileSize
		}
		if response.Summary != nil {
			break
		}
		if response, err = receive(); err != nil {
			return entry, err
		}
	}
	entry = makeShardEntry(response.Summary)
	entry.SHA256, entry.Totals = digest.formatChecksum(), digest.Totals
	entry.RequestOffset = requestOffset
	return entry, file.Sync()
}

// readShardFile visits the items of a file until visit returns false, and then compares the file with expected.
func readShardFile(directory disk.FS, name string, expected shardEntry, visit func(*adminpb.Item) bool) error {
	digest := &fileDigest{hash: sha256.New()}
	if isComplete, err := decodeItems(directory, name, 0, digest, visit); !isComplete {
		return err
	}
	if digest.formatChecksum() != expected.SHA256 || digest.Totals != expected.Totals {
		return fmt.Errorf("found sha256=%s and %d keys, expected sha256=%.64s and %d keys",
			digest.formatChecksum(), digest.KeyCount, expected.SHA256, expected.KeyCount)
	}
	return nil
}

// readShardRequests visits the request IDs of a file without reading its keys. Only the checksums of their frames and
// their number protect them, so readShardFile must check the file before they are imported.
func readShardRequests(directory disk.FS, name string, expected shardEntry, visit func(*adminpb.Item) bool) error {
	digest := &fileDigest{hash: sha256.New()}
	if isComplete, err := decodeItems(directory, name, expected.RequestOffset, digest, visit); !isComplete {
		return err
	}
	if digest.RequestCount != expected.RequestCount {
		return fmt.Errorf("found %d request IDs, expected %d", digest.RequestCount, expected.RequestCount)
	}
	return nil
}

// decodeItems adds the file from offset on to digest. It reports whether visit has accepted every item.
func decodeItems(
	directory disk.FS, name string, offset int64, digest *fileDigest, visit func(*adminpb.Item) bool,
) (isComplete bool, err error) {
	file, err := directory.OpenFile(name)
	if err != nil {
		return false, err
	}
	defer file.Close()
	decoder := decoderPool.Get().(*zstd.Decoder)
	defer decoderPool.Put(decoder)
	if err := decoder.Reset(io.TeeReader(io.NewSectionReader(file, offset, math.MaxInt64), digest)); err != nil {
		return false, err
	}
	for reader := (&itemReader{source: decoder}); ; {
		item, err := reader.readItem()
		if errors.Is(err, io.EOF) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		digest.addItem(item)
		if !visit(item) {
			return false, nil
		}
	}
}
