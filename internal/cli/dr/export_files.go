package dr

import (
	"io"
	"math"
	"os"

	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/ops/agefile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
)

// exportFile is an open export. content is its plaintext.
type exportFile struct {
	file    *os.File
	content io.ReaderAt
}

// addExportFiles opens paths, and adds them to index. The caller closes the results, even after an error.
func addExportFiles(index *exportfile.Index, paths []string, identities agefile.Identities) (files []exportFile, _ error) {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return files, err
		}
		content, err := identities.OpenSection(file, 0)
		if files = append(files, exportFile{file, content}); err != nil {
			return files, err
		}
		if err := index.AddFile(path, content); err != nil {
			return files, err
		}
	}
	return files, nil
}

func closeExportFiles(files []exportFile) {
	for _, export := range files {
		_ = export.file.Close() // It has only been read.
	}
}

func (f exportFile) computeChecksum() (uint64, error) {
	var checksum losses.Checksum
	_, err := io.Copy(&checksum, io.NewSectionReader(f.content, 0, math.MaxInt64))
	return checksum.GetSum(), err
}
