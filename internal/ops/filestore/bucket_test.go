package filestore

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
		const firstRetryDelay = 50 * time.Millisecond
		require.Equal(t, stallTimeout+firstRetryDelay, time.Since(start))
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

func TestThrottledUploadIsRepeatedForRetryTimeout(t *testing.T) {
	var endTime atomic.Pointer[time.Time]
	runWithMockBucket(t, func(request *http.Request, connection io.Writer) {
		_, _ = io.Copy(io.Discard, request.Body)
		if body := "<Error><Code>SlowDown</Code></Error>"; time.Now().Before(*endTime.Load()) {
			writeResponse(connection, http.StatusServiceUnavailable, len(body), body)
		} else {
			writeResponse(connection, http.StatusOK, 0, "")
		}
	}, func(t *testing.T, _ Directory) {
		directory, err := OpenForWriting(WithRetryTimeout(t.Context(), 5*time.Minute), "s3://backups/full")
		require.NoError(t, err)
		writeDuringThrottling := func(duration time.Duration) error {
			endTime.Store(new(time.Now().Add(duration)))
			return directory.WriteFile("shard", bytes.NewReader([]byte("content")))
		}
		require.NoError(t, writeDuringThrottling(4*time.Minute))
		err = writeDuringThrottling(6 * time.Minute)
		require.ErrorIs(t, err, ErrUnavailable)
		require.ErrorContains(t, err, "SlowDown")
	})
}

func TestCancellationShortensRetriesOfCleanup(t *testing.T) {
	var isAvailable atomic.Bool
	runWithMockBucket(t, func(request *http.Request, connection io.Writer) {
		_, _ = io.Copy(io.Discard, request.Body)
		if body := "<DeleteResult></DeleteResult>"; isAvailable.Load() {
			writeResponse(connection, http.StatusOK, len(body), body)
		} else {
			writeResponse(connection, http.StatusServiceUnavailable, 0, "")
		}
	}, func(t *testing.T, _ Directory) {
		const cancellationDelay = 10 * time.Minute
		ctx, cancel := context.WithCancel(WithRetryTimeout(t.Context(), time.Hour))
		defer time.AfterFunc(cancellationDelay, cancel).Stop()
		directory, err := OpenForWriting(ctx, "s3://backups/full")
		require.NoError(t, err)
		start := time.Now()
		require.ErrorIs(t, directory.RemoveFiles("shard"), ErrUnavailable)
		require.WithinRange(t, time.Now(), start.Add(cancellationDelay), start.Add(cancellationDelay+4*time.Second))
		start = time.Now()
		_, err = directory.ListFiles()
		require.ErrorIs(t, err, ErrUnavailable)
		require.Less(t, time.Since(start), 4*time.Second)
		time.AfterFunc(time.Second, func() { isAvailable.Store(true) })
		require.NoError(t, directory.RemoveFiles("shard"))
	})
}

func TestPermanentRefusalIsNotRepeated(t *testing.T) {
	var requestCount atomic.Int64
	runWithMockBucket(t, func(_ *http.Request, connection io.Writer) {
		requestCount.Add(1)
		writeResponse(connection, http.StatusForbidden, 0, "")
	}, func(t *testing.T, directory Directory) {
		_, err := directory.ListFiles()
		require.ErrorIs(t, err, ErrUnavailable)
		require.EqualValues(t, 1, requestCount.Load())
	})
}

func TestStalledListAndDeletionAreRepeated(t *testing.T) {
	var requestCount atomic.Int64
	runWithMockBucket(t, func(request *http.Request, connection io.Writer) {
		_, _ = io.Copy(io.Discard, request.Body)
		body := "<ListBucketResult><Contents><Key>full/shard</Key></Contents></ListBucketResult>"
		if request.Method == http.MethodPost {
			body = "<DeleteResult></DeleteResult>"
		}
		writeResponse(connection, http.StatusOK, len(body), body[:len(body)-5*int(requestCount.Add(1)%2)])
	}, func(t *testing.T, directory Directory) {
		names, err := directory.ListFiles()
		require.NoError(t, err)
		require.Equal(t, []string{"shard"}, names)
		require.NoError(t, directory.RemoveFiles(names...))
		require.EqualValues(t, 4, requestCount.Load())
	})
}

// The library replaces the host of an AWS endpoint with that of the region. The test only computes URLs.
func TestRequestsGoToHostOfEndpoint(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test-access")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	original := getTransport
	defer func() { getTransport = original }()
	getTransport = func() (*http.Transport, error) {
		return &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }}, nil
	}
	for _, test := range []struct{ host, region, expectedHost, expectedRegion string }{
		{"localhost:9000", "", "localhost:9000", "us-east-1"},
		{"localhost:9000", "eu-north-1", "localhost:9000", "eu-north-1"},
		{"s3.eu-west-1.amazonaws.com", "", "s3.eu-west-1.amazonaws.com", "eu-west-1"},
		{"s3.eu-west-1.amazonaws.com", "eu-north-1", "s3.eu-west-1.amazonaws.com", "eu-west-1"},
		{"s3.dualstack.eu-west-1.amazonaws.com", "", "s3.dualstack.eu-west-1.amazonaws.com", "eu-west-1"},
		{"s3.amazonaws.com", "eu-north-1", "s3.eu-north-1.amazonaws.com", "eu-north-1"},
		{"s3-accelerate.amazonaws.com", "eu-north-1", "s3-accelerate.amazonaws.com", "eu-north-1"},
		{"s3-accelerate.dualstack.amazonaws.com", "", "s3-accelerate.dualstack.amazonaws.com", "us-east-1"},
	} {
		t.Setenv("AWS_ENDPOINT_URL_S3", "https://"+test.host)
		t.Setenv("AWS_REGION", test.region)
		directory, err := openBucket(t.Context(), "s3://backups/full")
		require.NoError(t, err)
		location, err := directory.client.PresignedGetObject(t.Context(), "backups", "shard", time.Minute, nil)
		require.NoError(t, err)
		require.Equal(t, test.expectedHost, strings.TrimPrefix(location.Host, "backups."))
		require.Contains(t, location.Query().Get("X-Amz-Credential"), "/"+test.expectedRegion+"/")
	}
}
