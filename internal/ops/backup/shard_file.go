package backup

import (
	"cmp"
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
	"github.com/puvela/twinkv/internal/ops/agefile"
	"github.com/puvela/twinkv/internal/ops/filestore"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// A shard file is the concatenation of the frames of its adminpb.FilePages, or the encryption of that.
const shardFilePrefix = "shard-"

// maxSkippedSize is the offset up to which decrypting the start of a file is faster than the further requests of a seek.
const maxSkippedSize = 1 << 20

func makeShardFileName(shard int, isEncrypted bool) string {
	name := fmt.Sprintf("%s%06d.zst", shardFilePrefix, shard)
	if isEncrypted {
		return name + agefile.Suffix
	}
	return name
}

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

// pageReader returns the frames of an export.
type pageReader struct {
	receive receiveFunc
	// response has the page of which frame is unread.
	response *adminpb.CopyShardResponse
	frame    []byte
	// totals has the size of the frames as its FileSize.
	totals        Totals
	requestOffset int64
	// err is that of receive.
	err error
}

func (r *pageReader) receivePage() {
	if r.response, r.err = r.receive(); errors.Is(r.err, io.EOF) {
		r.err = errors.New("the export has ended without its summary")
	}
	page := r.response.GetPage()
	r.frame = page.GetFrame()
	r.totals.add(Totals{KeyCount: page.GetKeyCount(), RequestCount: page.GetRequestCount(), DataSize: page.GetDataBytes(), FileSize: int64(len(r.frame))})
	if page.GetKeyCount() > 0 {
		r.requestOffset = r.totals.FileSize
	}
}

func (r *pageReader) Read(buffer []byte) (int, error) {
	for len(r.frame) == 0 && r.err == nil {
		if r.response.Summary != nil {
			return 0, io.EOF
		}
		r.receivePage()
	}
	size := copy(buffer, r.frame)
	r.frame = r.frame[size:]
	return size, r.err
}

// writeShardFile durably stores the responses of receive. The checksum and the size are those of the stored bytes, so they
// tell nothing about an encrypted content.
func writeShardFile(directory filestore.Directory, recipients agefile.Recipients, shard int, receive receiveFunc) (shardEntry, error) {
	pages := &pageReader{receive: receive}
	for pages.response.GetPage() == nil && pages.response.GetSummary() == nil { // A heartbeat has neither.
		if pages.receivePage(); pages.err != nil {
			return shardEntry{}, pages.err
		}
	}
	if pages.response.Page == nil {
		return makeShardEntry(pages.response.Summary), nil
	}
	content, err := recipients.EncryptReader(pages)
	if err != nil {
		return shardEntry{}, err
	}
	digest := &fileDigest{hash: sha256.New()}
	err = directory.WriteFile(makeShardFileName(shard, len(recipients) > 0), io.TeeReader(content, digest))
	if err := cmp.Or(pages.err, err); err != nil {
		return shardEntry{}, err
	}
	entry := makeShardEntry(pages.response.Summary)
	entry.SHA256, entry.Totals, entry.RequestOffset = digest.formatChecksum(), pages.totals, pages.requestOffset
	entry.FileSize = digest.FileSize
	return entry, nil
}

// shardFile reads the file of one shard.
type shardFile struct {
	directory   filestore.Directory
	name        string
	expected    shardEntry
	isEncrypted bool
	identities  agefile.Identities
}

// openContent returns the frames of stored, which is the whole file.
func (f shardFile) openContent(stored io.Reader) (io.Reader, error) {
	if f.isEncrypted {
		return f.identities.Decrypt(stored)
	}
	return stored, nil
}

// checkStoredBytes compares the file with its checksum, which needs no identity.
func (f shardFile) checkStoredBytes() error {
	stored, err := f.directory.OpenFile(f.name, 0)
	if err != nil {
		return err
	}
	defer stored.Close()
	digest := &fileDigest{hash: sha256.New()}
	if _, err := io.Copy(digest, stored); err != nil {
		return err
	}
	if digest.formatChecksum() != f.expected.SHA256 {
		return fmt.Errorf("found sha256=%s, expected %.64s", digest.formatChecksum(), f.expected.SHA256)
	}
	return nil
}

// readItems visits the items until visit returns false, and then compares the file with f.expected.
func (f shardFile) readItems(visit func(*adminpb.Item) bool) error {
	stored, err := f.directory.OpenFile(f.name, 0)
	if err != nil {
		return err
	}
	defer stored.Close()
	digest := &fileDigest{hash: sha256.New()}
	content, err := f.openContent(io.TeeReader(stored, digest))
	if errors.Is(err, agefile.ErrWrongKey) && len(f.identities) > 0 { // A damaged header has the same effect.
		return cmp.Or(f.checkStoredBytes(), err)
	} else if err != nil {
		return err
	}
	if isComplete, err := decodeItems(content, &digest.Totals, visit); !isComplete {
		return err
	}
	if digest.formatChecksum() != f.expected.SHA256 || digest.Totals != f.expected.Totals {
		return fmt.Errorf("found sha256=%s and %d keys, expected sha256=%.64s and %d keys",
			digest.formatChecksum(), digest.KeyCount, f.expected.SHA256, f.expected.KeyCount)
	}
	return nil
}

// readRequests visits the request IDs without decoding the keys. Only the checksums of their frames and their number protect
// them, so readItems must check the file before they are imported.
func (f shardFile) readRequests(visit func(*adminpb.Item) bool) error {
	stored := &filestore.FileReader{Directory: f.directory, Name: f.name}
	defer stored.Close()
	content, err := f.seekContent(stored, f.expected.RequestOffset)
	if errors.Is(err, agefile.ErrWrongKey) && len(f.identities) > 0 {
		return cmp.Or(f.checkStoredBytes(), err)
	} else if err != nil {
		return err
	}
	var totals Totals
	if isComplete, err := decodeItems(content, &totals, visit); !isComplete {
		return err
	}
	if totals.RequestCount != f.expected.RequestCount {
		return fmt.Errorf("found %d request IDs, expected %d", totals.RequestCount, f.expected.RequestCount)
	}
	return nil
}

// seekContent returns the frames from offset on.
func (f shardFile) seekContent(stored io.ReaderAt, offset int64) (io.Reader, error) {
	if !f.isEncrypted {
		return io.NewSectionReader(stored, offset, math.MaxInt64), nil
	}
	if offset > maxSkippedSize {
		content, err := f.identities.DecryptAt(stored, f.expected.FileSize)
		return io.NewSectionReader(content, offset, math.MaxInt64), err
	}
	content, err := f.identities.Decrypt(io.NewSectionReader(stored, 0, math.MaxInt64))
	if err == nil {
		_, err = io.CopyN(io.Discard, content, offset)
	}
	return content, err
}

// decodeItems adds the items of content to totals. It reports whether visit has accepted every item.
func decodeItems(content io.Reader, totals *Totals, visit func(*adminpb.Item) bool) (isComplete bool, err error) {
	decoder := decoderPool.Get().(*zstd.Decoder)
	defer decoderPool.Put(decoder)
	if err := decoder.Reset(content); err != nil {
		return false, err
	}
	for reader := (&itemReader{source: decoder}); ; {
		item, err := reader.readItem()
		if errors.Is(err, io.EOF) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		totals.addItem(item)
		if !visit(item) {
			return false, nil
		}
	}
}
