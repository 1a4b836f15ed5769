package filestore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// partSize bounds the memory of an upload. With the protocol's 10,000 parts, a file can have 78 GiB.
	partSize = 8 << 20
	// maxAttemptCount bounds the attempts of a conditional write that conflicts with others.
	maxAttemptCount = 10
	// cleanupTimeout bounds a ListFiles or RemoveFiles after the directory's context has ended. cleanupRetryTimeout then replaces
	// the retry timeout, so that an outage does not delay the exit after a signal.
	cleanupTimeout      = 30 * time.Second
	cleanupRetryTimeout = 2 * time.Second
)

// bucketDirectory implements Directory.
type bucketDirectory struct {
	context context.Context
	client  minio.Core
	// prefix is empty, or ends with a slash.
	bucket, prefix string
}

// openBucket takes the server and the credentials from the variables and the file that the AWS tools use. It sends nothing.
func openBucket(ctx context.Context, location string) (*bucketDirectory, error) {
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(location, objectScheme), "/")
	if prefix = path.Clean("/" + prefix)[1:]; prefix != "" {
		prefix += "/"
	}
	text := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	endpoint, err := url.Parse(text)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("%s needs AWS_ENDPOINT_URL of the form https://HOST[:PORT], and has %.100q", location, text)
	}
	secrets := credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
	if value, err := secrets.GetWithContext(nil); err != nil || value.AccessKeyID == "" {
		return nil, fmt.Errorf("%s needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE", location)
	}
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, fmt.Errorf("%s: %w", location, err)
	}
	transport, err := getTransport()
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: secrets, Secure: endpoint.Scheme == "https", Region: chooseRegion(endpoint), Transport: stallGuard{transport},
		MaxRetries: 1, // repeatRequest replaces the library's attempts.
	})
	if err != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL=%.100q: %w", text, err)
	}
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack.")) // The library's default would change the host of an AWS endpoint.
	if isAccelerated(endpoint) {
		client.SetS3TransferAccelerate(endpoint.Host)
	}
	return &bucketDirectory{context: ctx, client: minio.Core{Client: client}, bucket: bucket, prefix: prefix}, nil
}

// chooseRegion never returns an empty region, for which the library would ask the server for the bucket's location. The region of
// an AWS endpoint takes precedence, because the library sends its requests to the host of the region.
func chooseRegion(endpoint *url.URL) string {
	hostRegion := s3utils.GetRegionFromURL(*endpoint)
	if isAccelerated(endpoint) {
		hostRegion = ""
	}
	return cmp.Or(hostRegion, os.Getenv("AWS_REGION"), "us-east-1")
}

// isAccelerated reports whether endpoint is that of AWS's transfer acceleration, whose name the library parses as a region.
func isAccelerated(endpoint *url.URL) bool {
	return strings.TrimSuffix(s3utils.GetRegionFromURL(*endpoint), ".dualstack") == "accelerate"
}

func (d *bucketDirectory) GetPath() string {
	return strings.TrimSuffix(objectScheme+d.bucket+"/"+d.prefix, "/")
}

func (*bucketDirectory) Close() error { return nil }

func (d *bucketDirectory) classifyError(name string, err error) error {
	switch {
	case err == nil:
		return nil
	case findErrorResponse(err).Code == minio.NoSuchKey:
		return fmt.Errorf("%s/%s: %w", d.GetPath(), name, fs.ErrNotExist)
	default:
		return fmt.Errorf("%w: %s/%s: %w", ErrUnavailable, d.GetPath(), name, err)
	}
}

func findErrorResponse(err error) minio.ErrorResponse {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response
}

func isConditionFailure(err error) bool {
	status := findErrorResponse(err).StatusCode
	return status == http.StatusPreconditionFailed || status == http.StatusConflict
}

// iterateEntries repeats a failed list from its start, because a page has its objects before its subdirectories.
func (d *bucketDirectory) iterateEntries(yield func(Entry, error) bool) {
	visitedKeys := map[string]bool{}
	err := repeatRequest(d.context, func() error {
		for object := range d.client.ListObjectsIter(d.context, d.bucket, minio.ListObjectsOptions{Prefix: d.prefix}) {
			if object.Err != nil {
				return object.Err
			}
			name, isDirectory := strings.CutSuffix(strings.TrimPrefix(object.Key, d.prefix), "/")
			if name != "" && !visitedKeys[object.Key] && !yield(Entry{Name: name, IsDirectory: isDirectory, ModifiedAt: object.LastModified}, nil) {
				return nil
			}
			visitedKeys[object.Key] = true
		}
		return d.context.Err() // The library can end the list silently.
	})
	if err != nil {
		yield(Entry{}, d.classifyError("", err))
	}
}

// runCleanupStep runs an idempotent step that the cleanup after an interruption needs. If d.context ends before step succeeds,
// step runs again on a copy of d with the cleanup's timeouts.
func (d *bucketDirectory) runCleanupStep(step func(*bucketDirectory) error) error {
	if d.context.Err() == nil {
		if err := step(d); err == nil || d.context.Err() == nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(d.context), cleanupTimeout)
	defer cancel()
	uncanceled := *d
	uncanceled.context = WithRetryTimeout(ctx, cleanupRetryTimeout)
	return step(&uncanceled)
}

func (d *bucketDirectory) ListFiles() (names []string, err error) {
	err = d.runCleanupStep(func(d *bucketDirectory) (err error) {
		names, err = d.listObjects()
		return err
	})
	return names, err
}

func (d *bucketDirectory) listObjects() (names []string, _ error) {
	for entry, err := range d.iterateEntries {
		if err != nil {
			return nil, err
		}
		if !entry.IsDirectory {
			names = append(names, entry.Name)
		}
	}
	slices.Sort(names)
	return names, nil
}

func (d *bucketDirectory) OpenFile(name string, offset int64) (io.ReadCloser, error) {
	file, err := d.startDownload(name, offset)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (d *bucketDirectory) startDownload(name string, offset int64) (*download, error) {
	file := &download{directory: d, name: name, offset: offset}
	return file, d.classifyError(name, repeatRequest(d.context, file.sendRequest))
}

// download continues after a broken or stalled connection, because a restore can leave one idle for minutes.
type download struct {
	directory *bucketDirectory
	name      string
	offset    int64
	// body has the object with etag, from offset on. It is nil after a failure.
	body io.ReadCloser
	etag string
}

func (f *download) sendRequest() error {
	var options minio.GetObjectOptions
	if f.offset > 0 {
		_ = options.SetRange(f.offset, 0) // It fails only for an invalid range.
	}
	if f.etag != "" {
		_ = options.SetMatchETag(f.etag) // It fails only for an empty one.
	}
	d := f.directory
	body, info, _, err := d.client.GetObject(d.context, d.bucket, d.prefix+f.name, options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable { // The object ends before offset.
		body, err = http.NoBody, nil
	}
	if err == nil {
		f.body, f.etag = body, info.ETag
	}
	return err
}

func (f *download) Read(buffer []byte) (size int, _ error) {
	var end error
	err := repeatRequest(f.directory.context, func() (err error) {
		if f.body == nil {
			if err := f.sendRequest(); err != nil {
				return err
			}
		}
		size, err = f.body.Read(buffer)
		f.offset += int64(size)
		if errors.Is(err, io.EOF) {
			end, err = io.EOF, nil
		} else if err != nil {
			_ = f.Close() // It has only been read.
		}
		if size > 0 {
			return nil
		}
		return err
	})
	return size, cmp.Or(f.directory.classifyError(f.name, err), end)
}

func (f *download) Close() error {
	body := f.body
	if f.body = nil; body == nil {
		return nil
	}
	return body.Close()
}

// WriteFile needs one request for a file of less than partSize.
func (d *bucketDirectory) WriteFile(name string, content io.Reader) error {
	var part bytes.Buffer
	if _, err := io.CopyN(&part, content, partSize); errors.Is(err, io.EOF) {
		return d.putObject(name, part.Bytes(), minio.PutObjectOptions{})
	} else if err != nil {
		return err
	}
	return d.uploadInParts(name, &part, content)
}

func (d *bucketDirectory) putObject(name string, content []byte, options minio.PutObjectOptions) error {
	options.DisableMultipart, options.SendContentMd5 = true, true
	return d.classifyError(name, repeatRequest(d.context, func() error {
		_, err := d.client.Client.PutObject(d.context, d.bucket, d.prefix+name, bytes.NewReader(content), int64(len(content)), options)
		return err
	}))
}

// ClaimDirectory stores a random ID in the marker, by which it recognizes an attempt whose response was lost.
func (d *bucketDirectory) ClaimDirectory(markerName string) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	writerID := []byte(rand.Text())
	err := d.putObject(markerName, writerID, options)
	if !isConditionFailure(err) {
		return err
	}
	if content, err := ReadFile(d, markerName); bytes.Equal(content, writerID) || errors.Is(err, ErrUnavailable) {
		return err
	}
	return fmt.Errorf("%s/%s: %w", d.GetPath(), markerName, fs.ErrExist)
}

func (d *bucketDirectory) CommitFile(name string, content []byte) error {
	return d.putObject(name, content, minio.PutObjectOptions{})
}

func (d *bucketDirectory) AppendToFile(name string, makeSuffix func([]byte) ([]byte, error)) (err error) {
	for range maxAttemptCount {
		if err = d.tryAppend(name, makeSuffix); !isConditionFailure(err) {
			break
		}
	}
	return err
}

func (d *bucketDirectory) tryAppend(name string, makeSuffix func([]byte) ([]byte, error)) error {
	var content []byte
	var options minio.PutObjectOptions
	switch file, err := d.startDownload(name, 0); {
	case errors.Is(err, fs.ErrNotExist):
		options.SetMatchETagExcept("*")
	case err != nil:
		return err
	default:
		defer file.Close()
		if content, err = io.ReadAll(file); err != nil {
			return err
		}
		options.SetMatchETag(file.etag)
	}
	suffix, err := makeSuffix(content)
	if err != nil {
		return err
	}
	return d.putObject(name, append(content, suffix...), options)
}

func (d *bucketDirectory) RemoveFiles(names ...string) error {
	return d.runCleanupStep(func(d *bucketDirectory) error { return d.removeObjects(names) })
}

func (d *bucketDirectory) removeObjects(names []string) error {
	objects := func(yield func(minio.ObjectInfo) bool) {
		for index := 0; index < len(names) && yield(minio.ObjectInfo{Key: d.prefix + names[index]}); index++ {
		}
	}
	return d.classifyError("", repeatRequest(d.context, func() error {
		results, err := d.client.RemoveObjectsWithIter(d.context, d.bucket, objects, minio.RemoveObjectsOptions{})
		if err != nil {
			return err
		}
		for result := range results {
			if result.Err != nil {
				return fmt.Errorf("delete %s: %w", path.Base(result.ObjectName), result.Err)
			}
		}
		return d.context.Err()
	}))
}
