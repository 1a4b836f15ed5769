package filestore

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// runWithMockBucket runs test on a simulated clock, with a deadline of an hour. respond answers the first request of each
// in-memory connection, which then stays open.
func runWithMockBucket(t *testing.T, respond func(request *http.Request, connection io.Writer), test func(*testing.T, Directory)) {
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://localhost")
	t.Setenv("AWS_ACCESS_KEY_ID", "test-access")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	shared, err := getTransport()
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		transport, original := shared.Clone(), getTransport
		transport.DisableKeepAlives = true
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			t.Cleanup(func() { _ = serverEnd.Close() })
			go func() {
				if request, err := http.ReadRequest(bufio.NewReader(serverEnd)); err == nil {
					respond(request, serverEnd)
				}
			}()
			return clientEnd, nil
		}
		addWriteTimeout(transport)
		getTransport = func() (*http.Transport, error) { return transport, nil }
		defer func() { getTransport = original }()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		directory, err := OpenForWriting(ctx, "s3://backups/full")
		require.NoError(t, err)
		test(t, directory)
	})
}

func writeResponse(connection io.Writer, status, declaredSize int, body string) {
	_, _ = fmt.Fprintf(connection, "HTTP/1.1 %d Status\r\nContent-Length: %d\r\nLast-Modified: Sat, 01 Jan 2000 00:00:00 GMT\r\n\r\n%s", status, declaredSize, body)
}

func TestStalledDownloadContinues(t *testing.T) {
	runWithMockBucket(t, func(request *http.Request, connection io.Writer) {
		if request.Header.Get("Range") == "bytes=3-" {
			writeResponse(connection, http.StatusPartialContent, 3, "def")
		} else {
			writeResponse(connection, http.StatusOK, 6, "abc")
		}
	}, func(t *testing.T, directory Directory) {
		start := time.Now()
		content, err := ReadFile(directory, "manifest.json")
		require.NoError(t, err)
		require.Equal(t, "abcdef", string(content))
		require.Equal(t, stallTimeout, time.Since(start))
	})
}

func TestDownloadWithoutProgressFails(t *testing.T) {
	runWithMockBucket(t, func(_ *http.Request, connection io.Writer) {
		writeResponse(connection, http.StatusOK, 6, "")
	}, func(t *testing.T, directory Directory) {
		_, err := ReadFile(directory, "manifest.json")
		require.ErrorIs(t, err, ErrUnavailable)
		require.ErrorContains(t, err, "stallTimeout=30s")
	})
}

func TestStalledUploadIsRepeated(t *testing.T) {
	var requestCount atomic.Int64
	runWithMockBucket(t, func(request *http.Request, connection io.Writer) {
		if requestCount.Add(1) > 1 {
			_, _ = io.Copy(io.Discard, request.Body)
			writeResponse(connection, http.StatusOK, 0, "")
		}
	}, func(t *testing.T, directory Directory) {
		require.NoError(t, directory.WriteFile("shard", bytes.NewReader(make([]byte, 1<<20))))
		require.EqualValues(t, 2, requestCount.Load())
	})
}

// Only the library's 10 attempts apply, which take at most 9 s, and a backup takes ErrUnavailable as final.
func TestKnownIssueThrottlingAbortsUpload(t *testing.T) {
	var endTime atomic.Pointer[time.Time]
	runWithMockBucket(t, func(request *http.Request, connection io.Writer) {
		_, _ = io.Copy(io.Discard, request.Body)
		if body := "<Error><Code>SlowDown</Code></Error>"; time.Now().Before(*endTime.Load()) {
			writeResponse(connection, http.StatusServiceUnavailable, len(body), body)
		} else {
			writeResponse(connection, http.StatusOK, 0, "")
		}
	}, func(t *testing.T, directory Directory) {
		writeDuringThrottling := func(duration time.Duration) error {
			endTime.Store(new(time.Now().Add(duration)))
			return directory.WriteFile("shard", bytes.NewReader([]byte("content")))
		}
		require.NoError(t, writeDuringThrottling(time.Nanosecond))
		err := writeDuringThrottling(15 * time.Second)
		if err != nil {
			require.ErrorIs(t, err, ErrUnavailable)
			require.ErrorContains(t, err, "SlowDown")
		}
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
	})
}

// The library replaces the host of an AWS endpoint with that of the region.
func TestRegionDefaultsToThatOfEndpoint(t *testing.T) {
	regional := &url.URL{Host: "s3.eu-west-1.amazonaws.com"}
	t.Setenv("AWS_REGION", "")
	require.Equal(t, "eu-west-1", chooseRegion(regional))
	require.Equal(t, "us-east-1", chooseRegion(&url.URL{Host: "localhost:9000"}))
	t.Setenv("AWS_REGION", "eu-north-1")
	require.Equal(t, "eu-north-1", chooseRegion(regional))
}
