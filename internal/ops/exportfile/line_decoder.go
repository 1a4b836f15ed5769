package exportfile

import (
	"bufio"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"
)

const (
	// A lineDecoder reads lines until it has firstBatchSize bytes, and then twice as many each time, up to maxDecodedSize.
	firstBatchSize = 2 << 10
	maxDecodedSize = 8 << 20
	batchSize      = 1 << 20
	// minWorkerLineCount is the least work that repays the start of a goroutine.
	minWorkerLineCount = 64
)

// lineDecoder decodes the lines of an export ahead, on all cores. No goroutine outlasts a call.
type lineDecoder struct {
	scanner    *bufio.Scanner
	shardCount int
	// lastSize is that of the last token with its line end.
	lastSize int
	// pending is the rest of batch, whose elements refer to text.
	batch, pending []*decodedLine
	text           []byte
	nextBatchSize  int
}

type decodedLine struct {
	line
	err error
	// contents is the result of line.decodeContents.
	contents lineContents
	// The line is text[start:end], and takes size bytes of the input.
	start, end, size int
}

func newLineDecoder(input *io.SectionReader, shardCount int) *lineDecoder {
	d := &lineDecoder{scanner: bufio.NewScanner(input), shardCount: shardCount, nextBatchSize: firstBatchSize}
	d.scanner.Buffer(make([]byte, min(input.Size(), batchSize/64)+1), maxLineSize)
	d.scanner.Split(func(data []byte, isAtEnd bool) (size int, token []byte, err error) {
		d.lastSize, token, err = bufio.ScanLines(data, isAtEnd)
		return d.lastSize, token, err
	})
	return d
}

// decodeNext returns a nil line at the end of the input, and with an error. size is the input that it has consumed.
// The next call may overwrite the line.
func (d *lineDecoder) decodeNext() (_ *decodedLine, size int, _ error) {
	if len(d.pending) == 0 {
		if d.decodeBatch(); len(d.pending) == 0 {
			return nil, 0, d.scanner.Err()
		}
	}
	next := d.pending[0]
	if d.pending = d.pending[1:]; next.err != nil {
		return nil, next.size, next.err
	}
	return next, next.size, nil
}

func (d *lineDecoder) decodeBatch() {
	reusable := d.batch
	d.batch, d.text = d.batch[:0], d.text[:0]
	for len(d.text)+lineOverhead*len(d.batch) < d.nextBatchSize && d.scanner.Scan() {
		if len(d.batch) == len(reusable) {
			reusable = append(reusable, &decodedLine{})
		}
		next, start := reusable[len(d.batch)], len(d.text)
		d.batch, d.text = reusable[:len(d.batch)+1], append(d.text, d.scanner.Bytes()...)
		next.start, next.end, next.size = start, len(d.text), d.lastSize
	}
	var workers sync.WaitGroup
	chunkSize := max(len(d.batch)/runtime.GOMAXPROCS(0), minWorkerLineCount)
	for lines := range slices.Chunk(d.batch[min(chunkSize, len(d.batch)):], chunkSize) {
		workers.Go(func() { d.decodeLines(lines) })
	}
	d.decodeLines(d.batch[:min(chunkSize, len(d.batch))])
	workers.Wait()
	d.nextBatchSize = min(2*d.nextBatchSize, maxDecodedSize)
	d.pending = d.batch
}

func (d *lineDecoder) decodeLines(lines []*decodedLine) {
	for _, next := range lines {
		next.line = line{}
		next.err = json.Unmarshal(d.text[next.start:next.end], &next.line, json.RejectUnknownMembers(true))
		if next.err == nil {
			next.contents = next.decodeContents(d.shardCount)
		}
	}
}
