package engine

import "golang.org/x/sync/errgroup"

// backgroundWriter overlaps the system calls for a file with the compression of its next blocks, while the engine needs
// its full speed. Pebble's own writer goroutine holds only one block, so each call would stop a flush.
// One goroutine at a time may use it.
type backgroundWriter struct {
	output *pacedWriter
	// pending has at most one running write, which owns output and buffer. It keeps its first error.
	pending errgroup.Group
	buffer  []byte
	// writebackLength is the argument of the SyncTo that follows the next write, or zero.
	writebackLength int64
}

// Write may leave its error to a later Write, or to waitForWrite.
func (w *backgroundWriter) Write(data []byte) (int, error) {
	if err := w.waitForWrite(); err != nil {
		return 0, err
	}
	writebackLength := w.writebackLength
	w.writebackLength = 0
	if w.output.pacer.getPauseRatio() > 0 {
		return w.writeOutput(data, writebackLength)
	}
	w.buffer = append(w.buffer[:0], data...)
	w.pending.Go(func() error {
		_, err := w.writeOutput(w.buffer, writebackLength)
		return err
	})
	return len(data), nil
}

func (w *backgroundWriter) writeOutput(data []byte, writebackLength int64) (int, error) {
	size, err := w.output.Write(data)
	if err == nil && writebackLength > 0 {
		_, err = w.output.file.SyncTo(min(writebackLength, w.output.size))
	}
	return size, err
}

// waitForWrite must precede every other use of the file.
func (w *backgroundWriter) waitForWrite() error { return w.pending.Wait() }
