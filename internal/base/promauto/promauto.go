//go:build !simulation

package promauto

import (
	"net/http"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
)

// These make a metric and register it.
var (
	NewCounter      = promauto.NewCounter
	NewCounterVec   = promauto.NewCounterVec
	NewGauge        = promauto.NewGauge
	NewGaugeVec     = promauto.NewGaugeVec
	NewHistogram    = promauto.NewHistogram
	NewHistogramVec = promauto.NewHistogramVec
)

// Handler returns an HTTP handler that reports the metrics. It does not compress them, which
// would keep a core from the requests for milliseconds.
func Handler() http.Handler {
	return promhttp.HandlerFor(prometheus.GathererFunc(gather), promhttp.HandlerOpts{DisableCompression: true})
}

// gather leaves out the embedded etcd's histograms, and its counters of calls, until they have counted
// something. They are most of all the series, and most of them never will.
func gather() ([]*dto.MetricFamily, error) {
	families, err := prometheus.DefaultGatherer.Gather()
	for _, f := range families {
		if strings.HasPrefix(f.GetName(), "grpc_") || strings.HasPrefix(f.GetName(), "etcd_") && f.GetType() == dto.MetricType_HISTOGRAM {
			f.Metric = slices.DeleteFunc(f.Metric, func(m *dto.Metric) bool {
				return m.GetCounter().GetValue() == 0 && m.GetHistogram().GetSampleCount() == 0
			})
		}
	}
	return slices.DeleteFunc(families, func(f *dto.MetricFamily) bool { return len(f.Metric) == 0 }), err
}
