// Package filestore gives backups one interface to local directories and to S3-compatible object storage. A path of the form
// s3://BUCKET/PATH names the objects below PATH, one with another scheme is refused, and any other names a local directory.
//
// Guarantees:
//   - A file that Directory.CommitFile has written is complete, and so is each file whose WriteFile had returned before.
//   - Of concurrent calls of Directory.ClaimDirectory, at most one succeeds. Concurrent calls of AppendToFile are serialized.
//     Object storage must support conditional writes for both.
//   - The error for an absent file matches fs.ErrNotExist. Any other failure of object storage matches ErrUnavailable.
//   - A request to object storage that stalls, is throttled or loses its response is repeated: see WithRetryTimeout.
package filestore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// ErrUnavailable reports a failed request to object storage, which says nothing about the state of a file.
var ErrUnavailable = errors.New("object storage")

// Entry is a file or a subdirectory.
type Entry struct {
	Name        string
	IsDirectory bool
	// ModifiedAt is zero for a subdirectory.
	ModifiedAt time.Time
}

// Directory is a set of files. It is safe for concurrent use on different files.
type Directory interface {
	GetPath() string
	// ListFiles returns the names in order.
	ListFiles() ([]string, error)
	// OpenFile returns the content from offset on.
	OpenFile(name string, offset int64) (io.ReadCloser, error)
	// WriteFile creates or replaces a file. After an error, the file may have any content.
	WriteFile(name string, content io.Reader) error
	// ClaimDirectory durably creates a marker file, unless another writer has done so.
	ClaimDirectory(markerName string) error
	// CommitFile atomically and durably creates a file.
	CommitFile(name string, content []byte) error
	// AppendToFile durably adds the result of makeSuffix to a file, which may be absent. It may call makeSuffix again,
	// also with content that has an earlier result.
	AppendToFile(name string, makeSuffix func(content []byte) ([]byte, error)) error
	// RemoveFiles durably deletes files in any order, even if the context of the Directory has ended.
	RemoveFiles(names ...string) error
	Close() error
}

const objectScheme = "s3://"

// IsObjectPath reports whether location is in object storage.
func IsObjectPath(location string) bool { return strings.HasPrefix(location, objectScheme) }

// schemePattern also matches a URL that filepath.Clean has shortened, and a mistyped objectScheme.
var schemePattern = regexp.MustCompile(`^(?i:[a-z][a-z0-9+.-]*:/|s3:)`)

// checkLocalPath keeps a copy that is meant for another machine out of a local directory.
func checkLocalPath(location string) error {
	if schemePattern.MatchString(location) {
		return fmt.Errorf("path=%.200q has an unsupported scheme, expected %sBUCKET/PATH or a local directory", location, objectScheme)
	}
	return nil
}

// JoinPath is filepath.Join for both kinds of paths.
func JoinPath(location, name string) string {
	if rest, isObject := strings.CutPrefix(location, objectScheme); isObject {
		return objectScheme + path.Join(rest, name)
	}
	return filepath.Join(location, name)
}

// OpenForReading fails with disk.ErrLocked while a local directory is open for writing. Calls of the result end with ctx.
func OpenForReading(ctx context.Context, location string) (Directory, error) {
	if IsObjectPath(location) {
		return openBucket(ctx, location)
	}
	return openLocalForReading(location)
}

// OpenForWriting creates a local directory, and fails with disk.ErrLocked while that is open. Close removes it again if it is still empty.
func OpenForWriting(ctx context.Context, location string) (Directory, error) {
	if IsObjectPath(location) {
		return openBucket(ctx, location)
	}
	return openLocalForWriting(location)
}

// IterateEntries yields the entries at location, and stops after an error. A path in object storage exists only while it has one.
func IterateEntries(ctx context.Context, location string) iter.Seq2[Entry, error] {
	if !IsObjectPath(location) {
		return iterateLocalEntries(location)
	}
	return func(yield func(Entry, error) bool) {
		if directory, err := openBucket(ctx, location); err != nil {
			yield(Entry{}, err)
		} else {
			directory.iterateEntries(yield)
		}
	}
}

// ReadFile returns the whole content of a file.
func ReadFile(directory Directory, name string) ([]byte, error) {
	file, err := directory.OpenFile(name, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// FileReader is an io.ReaderAt for mostly consecutive reads, which share one OpenFile. It is not safe for concurrent use.
type FileReader struct {
	Directory Directory
	Name      string

	stream io.ReadCloser
	offset int64
}

// ReadAt implements io.ReaderAt.
func (r *FileReader) ReadAt(buffer []byte, offset int64) (size int, err error) {
	if r.stream == nil || offset != r.offset {
		r.Close()
		if r.stream, err = r.Directory.OpenFile(r.Name, offset); err != nil {
			return 0, err
		}
	}
	size, err = io.ReadFull(r.stream, buffer)
	if r.offset = offset + int64(size); errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, ErrUnavailable) {
		return size, io.EOF
	}
	return size, err
}

// Close releases the open file, if there is one.
func (r *FileReader) Close() {
	if r.stream != nil {
		_ = r.stream.Close() // It has only been read.
	}
	r.stream = nil
}
