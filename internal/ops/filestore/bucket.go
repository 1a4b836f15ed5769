package filestore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// partSize bounds the memory of an upload. With the protocol's 10,000 parts, a file can have 78 GiB.
	partSize = 8 << 20
	// maxAttemptCount bounds the attempts of a download without progress, and of a conditional write.
	maxAttemptCount = 10
	// stallTimeout bounds each write of a request and each read of a download. The transfer then continues on another connection.
	stallTimeout = 30 * time.Second
	// removalTimeout bounds RemoveFiles.
	removalTimeout = 5 * time.Minute
	// maxIdleConnectionCount keeps a connection for each file in progress.
	maxIdleConnectionCount = 256
)

// getTransport returns the connections that all buckets share.
var getTransport = sync.OnceValues(func() (*http.Transport, error) {
	transport, err := minio.DefaultTransport(true)
	if err == nil {
		transport.MaxIdleConnsPerHost = maxIdleConnectionCount
		addWriteTimeout(transport)
	}
	return transport, err
})

// addWriteTimeout covers the time before transport.ResponseHeaderTimeout, which starts once a request has been written.
func addWriteTimeout(transport *http.Transport) {
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return writeTimeoutConnection{connection}, nil
	}
}

type writeTimeoutConnection struct{ net.Conn }

func (c writeTimeoutConnection) Write(buffer []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(buffer)
}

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
	transport, err := getTransport()
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: secrets, Secure: endpoint.Scheme == "https", Region: chooseRegion(endpoint), Transport: transport,
	})
	if err != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL=%.100q: %w", text, err)
	}
	return &bucketDirectory{context: ctx, client: minio.Core{Client: client}, bucket: bucket, prefix: prefix}, nil
}

// chooseRegion never returns an empty region, for which the library would ask the server for the bucket's location.
func chooseRegion(endpoint *url.URL) string {
	return cmp.Or(os.Getenv("AWS_REGION"), s3utils.GetRegionFromURL(*endpoint), "us-east-1")
}

func (d *bucketDirectory) GetPath() string {
	return strings.TrimSuffix(objectScheme+d.bucket+"/"+d.prefix, "/")
}

func (*bucketDirectory) Close() error { return nil }

func (d *bucketDirectory) classifyError(name string, err error) error {
	switch {
	case err == nil:
		return nil
	case minio.ToErrorResponse(err).Code == minio.NoSuchKey:
		return fmt.Errorf("%s/%s: %w", d.GetPath(), name, fs.ErrNotExist)
	default:
		return fmt.Errorf("%w: %s/%s: %w", ErrUnavailable, d.GetPath(), name, err)
	}
}

func isConditionFailure(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.StatusCode == http.StatusPreconditionFailed || response.StatusCode == http.StatusConflict
}

func (d *bucketDirectory) iterateEntries(yield func(Entry, error) bool) {
	for object := range d.client.ListObjectsIter(d.context, d.bucket, minio.ListObjectsOptions{Prefix: d.prefix}) {
		if object.Err != nil {
			yield(Entry{}, d.classifyError("", object.Err))
			return
		}
		name, isDirectory := strings.CutSuffix(strings.TrimPrefix(object.Key, d.prefix), "/")
		if name != "" && !yield(Entry{Name: name, IsDirectory: isDirectory, ModifiedAt: object.LastModified}, nil) {
			return
		}
	}
	if err := d.context.Err(); err != nil { // The library can end the list silently.
		yield(Entry{}, d.classifyError("", err))
	}
}

func (d *bucketDirectory) ListFiles() (names []string, _ error) {
	uncanceled := *d // The cleanup after an interruption needs the list.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(d.context), removalTimeout)
	defer cancel()
	uncanceled.context = ctx
	for entry, err := range uncanceled.iterateEntries {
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
	file := &download{directory: d, name: name, offset: offset}
	if err := file.sendRequest(); err != nil {
		return nil, err
	}
	return file, nil
}

// download continues after a broken or stalled connection, because a restore can leave one idle for minutes.
type download struct {
	directory *bucketDirectory
	name      string
	offset    int64
	// body has the object with etag, from offset on.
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
	return d.classifyError(f.name, err)
}

func (f *download) Read(buffer []byte) (int, error) {
	for attemptCount := 1; ; attemptCount++ {
		size, err := f.readBody(buffer)
		f.offset += int64(size)
		switch {
		case errors.Is(err, io.EOF):
			return size, io.EOF
		case err == nil || size > 0: // The next call gets any error again.
			return size, nil
		case attemptCount == maxAttemptCount:
			return 0, f.directory.classifyError(f.name, err)
		}
		_ = f.body.Close() // It has only been read.
		if err := f.sendRequest(); err != nil {
			return 0, err
		}
	}
}

// readBody closes the body after stallTimeout, which ends the read.
func (f *download) readBody(buffer []byte) (int, error) {
	body := f.body
	timer := time.AfterFunc(stallTimeout, func() { _ = body.Close() })
	size, err := body.Read(buffer)
	if !timer.Stop() && err != nil {
		err = fmt.Errorf("no data has arrived for stallTimeout=%s", stallTimeout)
	}
	return size, err
}

func (f *download) Close() error { return f.body.Close() }

// WriteFile needs one request for a file of less than partSize.
func (d *bucketDirectory) WriteFile(name string, content io.Reader) error {
	var start bytes.Buffer
	if _, err := io.CopyN(&start, content, partSize); errors.Is(err, io.EOF) {
		return d.putObject(name, start.Bytes(), minio.PutObjectOptions{})
	} else if err != nil {
		return err
	}
	_, err := d.client.Client.PutObject(d.context, d.bucket, d.prefix+name, io.MultiReader(&start, content), -1,
		minio.PutObjectOptions{PartSize: partSize, SendContentMd5: true})
	return d.classifyError(name, err)
}

func (d *bucketDirectory) putObject(name string, content []byte, options minio.PutObjectOptions) error {
	options.DisableMultipart, options.SendContentMd5 = true, true
	_, err := d.client.Client.PutObject(d.context, d.bucket, d.prefix+name, bytes.NewReader(content), int64(len(content)), options)
	return d.classifyError(name, err)
}

func (d *bucketDirectory) ClaimDirectory(markerName string) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	err := d.putObject(markerName, nil, options)
	if isConditionFailure(err) {
		return fmt.Errorf("%s/%s: %w", d.GetPath(), markerName, fs.ErrExist)
	}
	return err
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
	file := &download{directory: d, name: name}
	switch err := file.sendRequest(); {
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
	ctx, cancel := context.WithTimeout(context.WithoutCancel(d.context), removalTimeout)
	defer cancel()
	objects := func(yield func(minio.ObjectInfo) bool) {
		for index := 0; index < len(names) && yield(minio.ObjectInfo{Key: d.prefix + names[index]}); index++ {
		}
	}
	results, err := d.client.RemoveObjectsWithIter(ctx, d.bucket, objects, minio.RemoveObjectsOptions{})
	if err != nil {
		return d.classifyError("", err)
	}
	for result := range results {
		if result.Err != nil {
			return d.classifyError(path.Base(result.ObjectName), result.Err)
		}
	}
	return d.classifyError("", ctx.Err())
}
