//go:build simulation

package promauto

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base/machine"
)

// A series is one metric with one set of labels, and a value for each node. A histogram is reported
// as the count of its observations. The embedded Gauge is nil, and only completes the interface.
type series struct {
	prometheus.Gauge
	name  string // with its labels
	value machine.Local[float64]
}

var allSeries []*series

func newSeries(name string, labels, values []string) *series {
	var pairs []string
	for i, label := range labels {
		pairs = append(pairs, fmt.Sprintf("%s=%q", label, values[i]))
	}
	if len(pairs) > 0 {
		name += "{" + strings.Join(pairs, ",") + "}"
	}
	s := &series{name: name}
	allSeries = append(allSeries, s)
	return s
}

func (s *series) Set(x float64)   { *s.value.Get() = x }
func (s *series) Add(x float64)   { *s.value.Get() += x }
func (s *series) Sub(x float64)   { s.Add(-x) }
func (s *series) Inc()            { s.Add(1) }
func (s *series) Dec()            { s.Add(-1) }
func (s *series) Observe(float64) { s.Add(1) }

func newVec(name string, labels []string) *prometheus.MetricVec {
	return prometheus.NewMetricVec(prometheus.NewDesc(name, "", labels, nil), func(values ...string) prometheus.Metric {
		return newSeries(name, labels, values)
	})
}

// NewCounter makes a counter and registers it.
func NewCounter(options prometheus.CounterOpts) prometheus.Counter {
	return newSeries(options.Name, nil, nil)
}

// NewGauge makes a gauge and registers it.
func NewGauge(options prometheus.GaugeOpts) prometheus.Gauge {
	return newSeries(options.Name, nil, nil)
}

// NewHistogram makes a histogram and registers it.
func NewHistogram(options prometheus.HistogramOpts) prometheus.Histogram {
	return newSeries(options.Name, nil, nil)
}

// NewCounterVec makes a family of counters and registers it.
func NewCounterVec(options prometheus.CounterOpts, labels []string) *prometheus.CounterVec {
	return &prometheus.CounterVec{MetricVec: newVec(options.Name, labels)}
}

// NewGaugeVec makes a family of gauges and registers it.
func NewGaugeVec(options prometheus.GaugeOpts, labels []string) *prometheus.GaugeVec {
	return &prometheus.GaugeVec{MetricVec: newVec(options.Name, labels)}
}

// NewHistogramVec makes a family of histograms and registers it.
func NewHistogramVec(options prometheus.HistogramOpts, labels []string) *prometheus.HistogramVec {
	return &prometheus.HistogramVec{MetricVec: newVec(options.Name, labels)}
}

// Handler returns an HTTP handler that reports the node's metrics that are not zero. It leaves out
// those of Go's runtime and of etcd, which all nodes share.
func Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for _, s := range allSeries {
			if value := *s.value.Get(); value != 0 {
				fmt.Fprintln(w, s.name, value)
			}
		}
	})
}
