package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/puvela/twinkv/client"
)

// NewProxyRegistry returns the metrics of a proxy that sends its requests through connected.
func NewProxyRegistry(connected *client.Client) *prometheus.Registry {
	registry := NewProcessRegistry()
	registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "twinkv_proxy_highest_state_id", Help: "The highest state ID in any response since the proxy started."},
		func() float64 { return float64(connected.GetHighestStateID()) }))
	registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "twinkv_proxy_generation", Help: "The highest generation that the proxy has seen."},
		func() float64 { return float64(connected.GetGeneration()) }))
	return registry
}
