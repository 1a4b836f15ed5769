package server

import (
	"log/slog"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/fdlimit"
	"github.com/puvela/twinkv/internal/net/connlimit"
	"github.com/puvela/twinkv/internal/net/security"
)

// maxScrapeCount bounds the concurrent requests for /metrics.
const maxScrapeCount = 8

// MonitoringOptions configure StartMonitoring.
type MonitoringOptions struct {
	Address     string
	Credentials *security.Credentials
	Gatherer    prometheus.Gatherer
	IsReady     func() bool
	Logger      *slog.Logger
	// HandleFailure takes the error of a listener that accepts no further connection.
	HandleFailure func(error)
}

// StartMonitoring serves the metrics, probes and profiles of a process that has no Server, until stop.
func StartMonitoring(options MonitoringOptions) (stop func(), err error) {
	listener, err := listenTCP("http_address", options.Address, connlimit.New(fdlimit.GetQuotas().ClientConnectionCount))
	if err != nil {
		return nil, err
	}
	accessLog := newAccessLog(options.Logger, options.Credentials)
	httpServer := newHTTPServer(newMonitoringHandler(options.Gatherer, options.Credentials, options.IsReady), options.Logger, accessLog)
	go func() {
		reportServeError("http_address", httpServer.Serve(options.Credentials.WrapListener(listener)), options.HandleFailure)
	}()
	return func() {
		_ = httpServer.Close()
		_ = listener.Close() // Serve may not have started.
		accessLog.Flush()
	}, nil
}

func newMonitoringHandler(gatherer prometheus.Gatherer, credentials *security.Credentials, isReady func() bool) http.Handler {
	mux := newMonitoringMux(gatherer, credentials, isReady)
	// The status of an unknown path, 404, would mean an absent key.
	refuseRequest := func(writer http.ResponseWriter, _ *http.Request) {
		writeError(writer, newRefusal(client.CodeUnavailable, "the process is no storage node, or is converting its store"))
	}
	mux.HandleFunc("/v1/", refuseRequest)
	return addKeyRoute(mux, http.HandlerFunc(refuseRequest))
}

func reportHealthy() bool { return true }

// newMonitoringMux returns the routes that storage nodes and controllers share.
func newMonitoringMux(gatherer prometheus.Gatherer, credentials *security.Credentials, isReady func() bool) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		writeError(writer, newRefusal(codeUnknownPath, "path=%.64q does not exist", request.URL.Path))
	})
	mux.Handle("/metrics", promhttp.HandlerFor(addCertificateMetrics(gatherer, credentials), promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount}))
	mux.Handle("/healthz", makeProbeRoute(reportHealthy))
	mux.Handle("/readyz", makeProbeRoute(isReady))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

func makeProbeRoute(isHealthy func() bool) route {
	return route{http.MethodGet: func(writer http.ResponseWriter, _ *http.Request) error {
		if !isHealthy() {
			return newRefusal(client.CodeUnavailable, "the process is not admitted, is fenced, or reaches no leader")
		}
		writeBody(writer, http.StatusOK, "text/plain; charset=utf-8", []byte("ok\n"))
		return nil
	}}
}

// newGatherer adds the metrics of the listeners to Options.Gatherer.
func (s *Server) newGatherer() prometheus.Gatherer {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "twinkv_stream_connections", Help: "Open connections of Go clients and forwarding nodes."},
		func() float64 { return float64(s.streams.GetConnectionCount()) }))
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "twinkv_evicted_connections_total", Help: "Idle client connections closed to admit new ones."},
		func() float64 { return float64(s.limiter.GetEvictionCount()) }))
	for code := range command.CodeCount {
		registry.MustRegister(prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "twinkv_responses_total", Help: "Answers to attempts, by code.", ConstLabels: prometheus.Labels{"code": code.String()}},
			func() float64 { return float64(s.streams.GetResponseCount(code)) }))
	}
	if s.options.Gatherer == nil {
		return registry
	}
	return prometheus.Gatherers{registry, s.options.Gatherer}
}
