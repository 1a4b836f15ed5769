package engine

import (
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// pacingDelay precedes each write of tableWriteSize, which limits a file to about 100 MB/s.
	pacingDelay = 500 * time.Microsecond
	// Above maxPacedRate bytes of changes per second, flushes and compactions need their full speed.
	maxPacedRate    = 12 << 20
	maxPacedBurst   = 32 << 20
	unpacedDuration = 3 * time.Second
)

// writePacer spreads the writes of flushes and compactions over time while the load allows it, so that the
// log's syncs do not queue behind them on the disk (journal/write-path.md). It is safe for concurrent use.
type writePacer struct {
	changes *rate.Limiter
	// overloadedAt is when the changes last exceeded maxPacedRate, or stalled.
	overloadedAt atomic.Pointer[time.Time]
}

func newWritePacer() *writePacer {
	return &writePacer{changes: rate.NewLimiter(maxPacedRate, maxPacedBurst)}
}

// recordChanges counts bytes that enter a memtable.
func (p *writePacer) recordChanges(size int) {
	if !p.changes.AllowN(time.Now(), size) {
		p.recordOverload()
	}
}

func (p *writePacer) recordOverload() { p.overloadedAt.Store(new(time.Now())) }

type pacedWriter struct {
	target io.Writer
	pacer  *writePacer
}

func (w pacedWriter) Write(data []byte) (int, error) {
	if at := w.pacer.overloadedAt.Load(); len(data) >= tableWriteSize && (at == nil || time.Since(*at) > unpacedDuration) {
		time.Sleep(pacingDelay)
	}
	return w.target.Write(data)
}
