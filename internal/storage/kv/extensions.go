package kv

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// extensions are the replicated fields of a shard that exist from version.V5 on. Its record and the header of its image
// hold them, so damage cannot remove them separately. Copies share the fields, which must therefore be immutable.
type extensions struct {
	jobs *staging.Table
}

// Each field that is set is encoded after its tag, so the zero value has no bytes. The encoding precedes that of
// HistoryBounds, which cannot start with one of these tags.
const (
	jobsTag = 3*uint64(base.MaxEpoch) + iota
)

func (e *extensions) appendExtensions(buffer []byte) []byte {
	if e.jobs != nil {
		buffer = e.jobs.AppendTo(codec.AppendUvarint(buffer, jobsTag))
	}
	return buffer
}

func readExtensions(reader *codec.Reader) (e extensions) {
	if skipTag(reader, jobsTag) {
		e.jobs = staging.ReadTable(reader)
	}
	return e
}

// skipTag reads the next varint if that is tag.
func skipTag(reader *codec.Reader, tag uint64) (isSkipped bool) {
	if lookahead := *reader; lookahead.ReadUvarint() == tag {
		*reader, isSkipped = lookahead, true
	}
	return isSkipped
}
