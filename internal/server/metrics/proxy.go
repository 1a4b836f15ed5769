package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/puvela/twinkv/client"
)

// NewProxyRegistry returns the metrics of a proxy that sends its requests through connected, and the function that counts a request.
func NewProxyRegistry(connected *client.Client) (*prometheus.Registry, func(method string, code client.Code, duration time.Duration)) {
	registry := NewProcessRegistry()
	registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "twinkv_proxy_highest_state_id", Help: "The highest state ID in any response since the proxy started."},
		func() float64 { return float64(connected.GetHighestStateID()) }))
	registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "twinkv_proxy_generation", Help: "The highest generation that the proxy has seen."},
		func() float64 { return float64(connected.GetGeneration()) }))
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "twinkv_proxy_request_duration_seconds", Help: "The durations of gRPC and HTTP requests, including retries.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
	}, []string{"method"})
	failures := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "twinkv_proxy_request_errors_total", Help: "The requests that returned an error.",
	}, []string{"method", "code"})
	registry.MustRegister(durations, failures)
	return registry, func(method string, code client.Code, duration time.Duration) {
		durations.WithLabelValues(method).Observe(duration.Seconds())
		if code != "" {
			failures.WithLabelValues(method, string(code)).Inc()
		}
	}
}
