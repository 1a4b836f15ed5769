package disk

import "sync/atomic"

// ReadMonitor detects a read that stays in flight, without a clock or a lock. The zero value is ready for use.
type ReadMonitor struct {
	// pendingCounts[generation%2] includes the reads that have started since the last StartGeneration that returned true.
	pendingCounts [2]atomic.Int32
	generation    atomic.Uint32
}

// MonitorFile returns file with a ReadAt that m tracks.
func (m *ReadMonitor) MonitorFile(file File) File { return &monitoredFile{File: file, monitor: m} }

// StartGeneration returns false while a read is in flight that had started before the last call that returned true.
// Calls must not overlap.
func (m *ReadMonitor) StartGeneration() bool {
	next := m.generation.Load() + 1
	if m.pendingCounts[next%2].Load() > 0 {
		return false
	}
	m.generation.Store(next)
	return true
}

type monitoredFile struct {
	File
	monitor *ReadMonitor
}

func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	pendingCount := &f.monitor.pendingCounts[f.monitor.generation.Load()%2]
	pendingCount.Add(1)
	defer pendingCount.Add(-1)
	return f.File.ReadAt(buffer, offset)
}
