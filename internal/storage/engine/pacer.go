package engine

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	// After each tableWriteSize bytes, a writer pauses for up to maxPauseRatio times as long as it has worked.
	// So it takes a quarter of a processor, and at most about 100 MB/s of the disk.
	maxPauseRatio = 3
	minPause      = 500 * time.Microsecond
	maxPause      = 10 * time.Millisecond
	// The pauses shrink to nothing as level 0 grows from pacedSublevelCount to unpacedSublevelCount sublevels.
	pacedSublevelCount   = compactedSublevelCount * 3 / 2
	unpacedSublevelCount = compactedSublevelCount * 3
	// backlogInterval is the pause before each measurement of that depth.
	backlogInterval = time.Second
	// Above maxPacedRate bytes of changes per second, flushes and compactions need their full speed. The rate covers the
	// destination of a repair, and the burst covers the archive writes of one checkpoint.
	maxPacedRate    = 32 << 20
	maxPacedBurst   = 96 << 20
	unpacedDuration = 3 * time.Second
)

// writePacer spreads the writes of flushes and compactions over time while the load allows it, so that the
// node waits behind them neither for the disk nor for a processor (journal/aged-store.md). It is safe for concurrent use.
type writePacer struct {
	changes *rate.Limiter
	// overloadedAt is when the changes last exceeded maxPacedRate, outran a flush, or stalled.
	overloadedAt atomic.Pointer[time.Time]
	// sublevelCount is the depth of level 0, which grows while compactions are behind.
	sublevelCount atomic.Int64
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

// getPauseRatio returns the pause of a writer as a multiple of the time that it has worked. It is zero for full speed.
func (p *writePacer) getPauseRatio() float64 {
	if at := p.overloadedAt.Load(); at != nil && time.Since(*at) <= unpacedDuration {
		return 0
	}
	slack := float64(unpacedSublevelCount-p.sublevelCount.Load()) / (unpacedSublevelCount - pacedSublevelCount)
	return maxPauseRatio * min(max(slack, 0), 1)
}

// pacedWriter writes one file.
type pacedWriter struct {
	file  vfs.File
	pacer *writePacer
	size  int64
	// resumedAt is the end of the previous Write, or the creation of the file.
	resumedAt time.Time
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	size, err := w.file.Write(data)
	w.size += int64(size)
	if ratio := w.pacer.getPauseRatio(); ratio > 0 && err == nil && size >= tableWriteSize {
		pause := time.Duration(ratio * float64(time.Since(w.resumedAt)))
		// Start the writeback now. Pebble would collect up to 1.5 MiB, and a sync of the log would wait for all of it.
		_, err = w.file.SyncTo(w.size)
		time.Sleep(min(max(pause, minPause), maxPause))
	}
	w.resumedAt = time.Now()
	return size, err
}
