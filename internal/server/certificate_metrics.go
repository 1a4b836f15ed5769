package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/puvela/twinkv/internal/net/security"
)

var (
	ownExpiryMetric = prometheus.NewDesc("twinkv_certificate_expiry_timestamp_seconds",
		"When the certificate of the process, or an authority in its chain, expires.", nil, nil)
	clientExpiryMetric = prometheus.NewDesc("twinkv_client_certificate_expiry_timestamp_seconds",
		"When the certificate expires with which a client of the last hour has last connected.", []string{"name"}, nil)
)

// addCertificateMetrics returns gatherer itself for nil credentials.
func addCertificateMetrics(gatherer prometheus.Gatherer, credentials *security.Credentials) prometheus.Gatherer {
	if credentials == nil {
		return gatherer
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		metrics <- prometheus.MustNewConstMetric(ownExpiryMetric, prometheus.GaugeValue, float64(credentials.GetExpiry().Unix()))
		for name, expiry := range credentials.GetClientExpiries() {
			metrics <- prometheus.MustNewConstMetric(clientExpiryMetric, prometheus.GaugeValue, float64(expiry.Unix()), name)
		}
	}))
	return prometheus.Gatherers{gatherer, registry}
}
