package filestore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/puvela/twinkv/internal/ops/retry"
)

const (
	// stallTimeout bounds each write of a request and each read of a response's body. The request is then repeated.
	stallTimeout = 30 * time.Second
	// defaultRetryTimeout applies without WithRetryTimeout.
	defaultRetryTimeout = time.Minute
	// maxIdleConnectionCount keeps a connection for each file in progress.
	maxIdleConnectionCount = 256
)

type retryTimeoutKey struct{}

// WithRetryTimeout returns a context whose Directories repeat a request to object storage for timeout after its first failure.
func WithRetryTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, retryTimeoutKey{}, timeout)
}

// repeatRequest calls send until it succeeds, fails permanently, or has failed for the retry timeout of ctx.
func repeatRequest(ctx context.Context, send func() error) error {
	timeout, isSet := ctx.Value(retryTimeoutKey{}).(time.Duration)
	if !isSet {
		timeout = defaultRetryTimeout
	}
	return retry.RunAttempts(ctx, timeout, func() (bool, error) {
		err := send()
		return err != nil && ctx.Err() == nil && isTransient(err), err
	})
}

// transientCodes can have a status that does not say so, as in the body of a response with 200.
var transientCodes = []string{"InternalError", "RequestTimeout", "SlowDown", "Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled"}

func isTransient(err error) bool {
	if response, isResponse := errors.AsType[minio.ErrorResponse](err); isResponse {
		status := response.StatusCode
		return status == http.StatusRequestTimeout || status == http.StatusTooManyRequests ||
			status >= http.StatusInternalServerError && status != http.StatusNotImplemented || slices.Contains(transientCodes, response.Code)
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	lookup, isLookup := errors.AsType[*net.DNSError](err)
	return !isUntrusted && !errors.Is(err, http.ErrSchemeMismatch) && (!isLookup || !lookup.IsNotFound)
}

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

// stallGuard covers the time after the headers of every response.
type stallGuard struct{ http.RoundTripper }

func (g stallGuard) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := g.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Body = guardedBody{response.Body}
	}
	return response, err
}

type guardedBody struct{ io.ReadCloser }

// Read closes the body after stallTimeout, which ends the read.
func (b guardedBody) Read(buffer []byte) (int, error) {
	timer := time.AfterFunc(stallTimeout, func() { _ = b.Close() })
	size, err := b.ReadCloser.Read(buffer)
	if !timer.Stop() && err != nil {
		err = fmt.Errorf("no data has arrived for stallTimeout=%s", stallTimeout)
	}
	return size, err
}
