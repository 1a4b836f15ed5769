package engine

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/bufferpool"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/table"
)

// writeSize is the unit in which a new file reaches the device. A sync of the log waits for at most that much.
const writeSize = 128 << 10

// fileWriter appends to a new file. After an error it writes nothing, and its job fails.
type fileWriter struct {
	job  *job
	file *storedFile
	// info covers the data before buffer.
	info   fileInfo
	buffer []byte
}

func (j *job) createFile(fileType fileType) (*fileWriter, error) {
	var file *storedFile
	err := j.runWrite(func() (err error) {
		file, err = j.database.files.createFile(fileType)
		return err
	})
	if err != nil {
		return nil, err
	}
	j.unlistedFiles = append(j.unlistedFiles, file)
	return &fileWriter{job: j, file: file, info: fileInfo{fileType: fileType, number: file.number}}, nil
}

func (j *job) runWrite(write func() error) error {
	if j.waitsForSpace {
		return disk.RetryWhileFull(write)
	}
	return write()
}

func (w *fileWriter) getSize() int64 { return w.info.size + int64(len(w.buffer)) }

// AppendBytes implements table.Output.
func (w *fileWriter) AppendBytes(data []byte) (offset int64) {
	offset = w.getSize()
	if w.buffer = bufferpool.Append(w.buffer, data); len(w.buffer) >= writeSize {
		start := w.info.size
		w.writeBuffer()
		w.file.handle.StartWriteback(start, w.info.size)
	}
	return offset
}

// appendSection appends contents and their checksum. It may change the array of contents beyond their length.
func (w *fileWriter) appendSection(contents []byte) table.Section {
	contents = table.AppendChecksum(contents)
	return table.Section{Offset: uint32(w.AppendBytes(contents)), Size: uint32(len(contents))}
}

// appendSeparately is appendSection for a second copy. It starts a new sector, so that one bad sector cannot damage both.
func (w *fileWriter) appendSeparately(contents []byte) table.Section {
	w.AppendBytes(make([]byte, disk.SectorSize-w.getSize()%disk.SectorSize))
	return w.appendSection(contents)
}

func (w *fileWriter) writeBuffer() {
	if w.job.err == nil {
		err := w.job.runWrite(func() error {
			_, err := w.file.handle.WriteAt(w.buffer, w.info.size)
			return err
		})
		if err != nil {
			w.job.err = fmt.Errorf("write %s: %w", w.file.name, err)
		}
	}
	w.info.size, w.info.checksum = w.getSize(), table.UpdateChecksum(w.info.checksum, w.buffer)
	w.buffer = w.buffer[:0]
}

// finishFile makes the contents durable. Afterwards info describes the whole file.
func (w *fileWriter) finishFile() error {
	w.writeBuffer()
	bufferpool.Release(w.buffer)
	if w.buffer = nil; w.job.err != nil {
		return w.job.err
	}
	if err := w.file.handle.Sync(); err != nil {
		return fmt.Errorf("sync %s: %w", w.file.name, err)
	}
	return nil
}
