package filestore

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// mockObjectStorage answers the request of each in-memory connection with response, and keeps it open until the test ends.
func mockObjectStorage(t *testing.T, response string) {
	shared, err := getTransport()
	require.NoError(t, err)
	transport, original := shared.Clone(), getTransport
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		t.Cleanup(func() { _ = serverEnd.Close() })
		go func() {
			if _, err := http.ReadRequest(bufio.NewReader(serverEnd)); err == nil {
				_, _ = fmt.Fprint(serverEnd, response)
			}
		}()
		return clientEnd, nil
	}
	getTransport = func() (*http.Transport, error) { return transport, nil }
	t.Cleanup(func() { getTransport = original })
}

// The transport bounds only the wait for the headers of a response.
func TestKnownIssueStalledDownloadNeverEnds(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://localhost")
	t.Setenv("AWS_ACCESS_KEY_ID", "test-access")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	synctest.Test(t, func(t *testing.T) {
		mockObjectStorage(t, "HTTP/1.1 200 OK\r\nContent-Length: 100\r\nLast-Modified: Sat, 01 Jan 2000 00:00:00 GMT\r\n\r\npartial")
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
		defer cancel()
		directory, err := OpenForReading(ctx, "s3://backups/full")
		require.NoError(t, err)
		content, err := ReadFile(directory, "manifest.json")
		require.ErrorIs(t, err, ErrUnavailable)
		require.Contains(t, string(content), "partial")
		knownissue.ExpectFailure(t, func(t assert.TestingT) {
			assert.NoError(t, ctx.Err(), "only the caller's deadline has ended the download")
		})
	})
}
