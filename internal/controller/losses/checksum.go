package losses

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
)

// Checksum identifies the lines of an export. It is the sum of their hashes, so it does not depend on their order, and
// the checksums of the parts of a file add up to that of the file.
type Checksum struct {
	sum uint64
	// line has the bytes after the last newline. hasLine is set if there are any.
	line    xxhash.Digest
	hasLine bool
}

// Write never fails.
func (c *Checksum) Write(data []byte) (int, error) {
	for part := range bytes.Lines(data) {
		text, isLineEnd := bytes.CutSuffix(part, []byte{'\n'})
		if !c.hasLine {
			c.line.Reset()
		}
		_, _ = c.line.Write(text) // It never fails.
		c.hasLine = c.hasLine || len(text) > 0
		if isLineEnd {
			c.sum, c.hasLine = c.GetSum(), false
		}
	}
	return len(data), nil
}

// GetSum returns zero for an empty export. A missing last newline does not change it.
func (c *Checksum) GetSum() uint64 {
	if c.hasLine {
		return c.sum + c.line.Sum64()
	}
	return c.sum
}
