package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/access"
	"github.com/puvela/twinkv/internal/server/jsonapi"
	"github.com/puvela/twinkv/internal/server/pbjson"
)

const (
	keyPathPrefix = "/v1/kv/"
	scanPath      = "/v1/scan"
	snapshotPath  = "/v1/snapshot"
	idleTimeout   = 2 * time.Minute
	// A server logs errorLogBurst failed connections at once, and errorLogRate a second from then on.
	errorLogRate  = 1
	errorLogBurst = 100
)

// handlerFunc writes a response or returns an error, but not both.
type handlerFunc func(http.ResponseWriter, *http.Request) error

// route holds the handlers of one path, by method.
type route map[string]handlerFunc

func (r route) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	method := request.Method
	if method == http.MethodHead {
		method = http.MethodGet
	}
	if handle := r[method]; handle == nil {
		allowed := strings.Join(slices.Sorted(maps.Keys(r)), ", ")
		writer.Header().Set("Allow", allowed)
		writeError(writer, newRefusal(codeMethodNotAllowed, "method=%.16q, expected one of %s", request.Method, allowed))
	} else if err := handle(writer, request); err != nil {
		writeError(writer, classifyError(err))
	}
}

// maxHTTPHeaderSize covers the URL of a scan with a prefix, both bounds and a cursor for keys of client.MaxKeySize escaped bytes.
const maxHTTPHeaderSize = 64 << 10

func newHTTPServer(handler http.Handler, logger *slog.Logger, accessLog *access.Log) *http.Server {
	protection := http.NewCrossOriginProtection()
	protection.SetDenyHandler(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writeError(writer, newRefusal(client.CodeForbidden, "a cross-origin browser request may not write"))
	}))
	return &http.Server{
		Handler:        protection.Handler(authorizeRequests(accessLog, handler)),
		ReadTimeout:    transferTimeout, // It includes the headers, and the wait for a connection's first request.
		WriteTimeout:   transferTimeout, // writeBody restarts it, and so does package pprof.
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHTTPHeaderSize,
		ErrorLog:       log.New(limitedErrorLog{logger, rate.NewLimiter(errorLogRate, errorLogBurst)}, "", 0),
	}
}

// limitedErrorLog bounds the messages of package http, which has one for each failed handshake.
type limitedErrorLog struct {
	logger  *slog.Logger
	limiter *rate.Limiter
}

func (l limitedErrorLog) Write(message []byte) (int, error) {
	if l.limiter.Allow() {
		l.logger.Warn("an HTTP connection has failed", "error", strings.TrimSpace(string(message)))
	}
	return len(message), nil
}

func (f *frontend) newHTTPHandler(gatherer prometheus.Gatherer, dashboard http.Handler) http.Handler {
	mux := newMonitoringMux(gatherer, f.credentials, f.status.IsReady)
	if dashboard != nil {
		mux.Handle("/{$}", dashboard)
		mux.Handle("/dashboard/", dashboard)
	}
	forward := func(method string, handle func(*exchange) error) handlerFunc {
		return f.observer.wrapHTTPHandler(method, f.forwardTo(handle))
	}
	mux.Handle("/v1/status", route{http.MethodGet: f.serveStatus})
	mux.Handle(scanPath, route{http.MethodGet: forward("Scan", serveScan)})
	mux.Handle(feedPath, route{http.MethodGet: f.feeds.serveHTTP})
	mux.Handle(snapshotPath, route{http.MethodPost: forward("CreateSnapshot", serveCreateSnapshot)})
	mux.Handle("/v1/txn", route{http.MethodPost: forward("Commit", serveTransaction)})
	mux.Handle("/v1/batch", route{http.MethodPost: forward("Batch", serveBatch)})
	keyRoute := route{
		http.MethodGet: forward("Get", serveGet), http.MethodPut: forward("Put", servePut), http.MethodDelete: forward("Delete", serveDelete),
	}
	return addKeyRoute(mux, keyRoute)
}

func addKeyRoute(mux *http.ServeMux, keyRoute http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		// A ServeMux would redirect a key that contains "//" or "..".
		if strings.HasPrefix(request.URL.Path, keyPathPrefix) {
			keyRoute.ServeHTTP(writer, request)
		} else {
			mux.ServeHTTP(writer, request)
		}
	})
}

func (f *frontend) serveStatus(writer http.ResponseWriter, request *http.Request) error {
	status, err := f.status.GetStatus(request.Context())
	if err != nil {
		return newRefusal(client.CodeUnavailable, "get the status: %v", err)
	}
	writeJSON(writer, http.StatusOK, pbjson.Wrap(status))
	return nil
}

// readBody refuses a declared size beyond limit without reading.
func (e *exchange) readBody(name string, limit int) ([]byte, error) {
	size := max(e.request.ContentLength, 0)
	if err := command.CheckLimit(name, int(size), limit); err != nil {
		return nil, err
	}
	if err := e.memory.addBytes(size); err != nil {
		return nil, err
	}
	body, err := receiveBody(e.request, limit, e.memory)
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, newRefusal(codeRequestTimeout, "the body did not arrive within %s", transferTimeout)
	case err != nil:
		return nil, fmt.Errorf("read the body: %w", err)
	case len(body) > limit:
		return nil, newRefusal(client.CodeLimitExceeded, "%s exceeds %d", name, limit)
	default:
		return body, nil
	}
}

// receiveBody reads the declared size, or without one up to limit+1 bytes, which it charges to memory as they arrive.
func receiveBody(request *http.Request, limit int, memory *reservation) ([]byte, error) {
	if request.ContentLength < 0 {
		return io.ReadAll(io.TeeReader(io.LimitReader(request.Body, int64(limit)+1), memory))
	}
	body := make([]byte, request.ContentLength)
	_, err := io.ReadFull(request.Body, body)
	return body, err
}

func writeError(writer http.ResponseWriter, failure *client.Error) {
	setRecoveryToken(writer, failure.RecoveryToken)
	writeJSON(writer, statusesByCode[failure.Code].http, jsonapi.MakeError(failure))
}

func writeJSON(writer http.ResponseWriter, status int, document any) {
	body, err := json.Marshal(document)
	if err != nil {
		panic(fmt.Sprintf("encode a document of type %T: %v", document, err))
	}
	writeBody(writer, status, "application/json", append(body, '\n'))
}

// expiringWriter writes a response to a connection that discards its input after expiry.
type expiringWriter struct {
	http.ResponseWriter
	expiry   time.Time
	frontend *frontend
	address  net.Addr
}

// limitKeepAlive makes the response the connection's last if the next request could arrive after w.expiry, or the
// connection precedes a recovery.
func (w expiringWriter) limitKeepAlive(hasFailed bool) {
	if time.Until(w.expiry) < transferTimeout+idleTimeout || w.frontend.isDrained(w.address, hasFailed) {
		w.Header().Set("Connection", "close")
	}
}

func (w expiringWriter) WriteHeader(status int) {
	w.limitKeepAlive(status >= http.StatusInternalServerError)
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap is for http.ResponseController.
func (w expiringWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// writeBody ignores errors, which mean that the client has gone.
func writeBody(writer http.ResponseWriter, status int, contentType string, body []byte) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(transferTimeout))
	header := writer.Header()
	values := []string{contentType, strconv.Itoa(len(body)), "no-store"} // Header.Set would allocate for each.
	header["Content-Type"], header["Content-Length"], header["Cache-Control"] = values[0:1:1], values[1:2:2], values[2:]
	writer.WriteHeader(status)
	_, _ = writer.Write(body)
}
