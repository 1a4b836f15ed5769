package kv

import "github.com/puvela/twinkv/internal/storage/schema"

// largeHeaders replaces Batch.knownRecords for the records above maxCachedSize. A record in the write buffer has its whole body,
// which each lookup copies, and a small command can name its key thousands of times.
type largeHeaders map[string]schema.Value

// readHeaderAndSize is readHeader. It also reports whether the value exceeds maxCachedSize.
func (b *Batch) readHeaderAndSize(handle *shardHandle, key []byte) (header schema.Value, isLarge bool, _ error) {
	b.key = handle.appendDataKey(b.key[:0], key)
	if header, isCached := b.largeHeaders[string(b.key)]; isCached {
		if _, isChanged := b.findKnownRecord(b.key); !isChanged {
			return header, true, nil
		}
	}
	record, err := b.cacheRecord()
	if err != nil || !record.Exists() {
		return schema.Value{}, false, err
	}
	if header, err = schema.DecodeHeader(b.key, record); err == nil && len(record) > maxCachedSize {
		if b.largeHeaders == nil {
			b.largeHeaders = largeHeaders{}
		}
		b.largeHeaders[string(b.key)] = header
	}
	return header, record.GetValueSize() > maxCachedSize, err
}
