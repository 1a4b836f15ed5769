package metrics

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
)

// collector is an unchecked prometheus.Collector: its metrics depend on which sources answer.
type collector func(context.Context, emitter)

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), sourceTimeout)
	defer cancel()
	c(ctx, output)
}

type emitter chan<- prometheus.Metric

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("twinkv_"+name, help, labels, nil)
}

func (e emitter) emitGauge(name, help string, value float64) {
	e <- prometheus.MustNewConstMetric(describeMetric(name, help), prometheus.GaugeValue, value)
}

func (e emitter) emitFlag(name, help string, value bool) { e.emitGauge(name, help, convertFlag(value)) }

func (e emitter) emitCounter(name, help string, value uint64) {
	e <- prometheus.MustNewConstMetric(describeMetric(name, help), prometheus.CounterValue, float64(value))
}

func convertFlag(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
