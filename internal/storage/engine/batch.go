package engine

import "github.com/puvela/twinkv/internal/core/invariants"

// batch implements WriteBatch.
type batch struct {
	ChangeList
	database   *database
	deferred   []DeferredRecord
	lists      bufferedLists
	beforeWait WaitHook
}

func (d *database) NewWriteBatch() WriteBatch { return &batch{database: d} }

func (b *batch) Set(key, header, body []byte) { b.SetLogged(key, header, body, Origin{}) }

func (b *batch) SetLogged(key, header, body []byte, origin Origin) {
	if b.database.getKind(key).Separation == SeparateNothing || len(body) <= b.database.options.MaxInlineSize {
		b.setInline(key, header, body)
		return
	}
	invariants.Assert(len(header) <= maxHeaderSize, "the header of a separated value exceeds maxHeaderSize")
	start := len(b.data)
	b.data = appendBuffered(append(b.data, key...), header, body, origin)
	b.addChange(start, len(key), false)
}

func (b *batch) DeleteRange(start, end []byte) {
	for index := range b.database.options.Kinds {
		if part := b.database.options.Kinds[index].getRange().intersectRange(KeyRange{start, end}); !part.isEmpty() {
			offset := len(b.data)
			b.data = append(append(b.data, part.Start...), part.End...)
			b.addChange(offset, len(part.Start), true)
		}
	}
}

func (b *batch) DeferRecord(record DeferredRecord) { b.deferred = append(b.deferred, record) }

func (b *batch) SetWaitHook(beforeWait WaitHook) { b.beforeWait = beforeWait }

func (b *batch) Commit() error {
	d := b.database
	err := d.getFailure()
	if err == nil {
		b.computeHashes() // Other commits do not wait for this part.
		d.buffer.commitBatch(b)
	}
	b.Reset()
	b.deferred, b.lists = b.deferred[:0], nil
	if err == nil && !d.options.ReadOnly && d.buffer.isOverflowing() {
		b.beforeWait.Call()
		d.stallLog.Do(func() { d.options.Logger.Warn("storage engine stalls writes", "reason", "the write buffer is full") })
		err = d.runFlushUntil(func() bool { return !d.buffer.isOverflowing() })
	}
	return err
}
