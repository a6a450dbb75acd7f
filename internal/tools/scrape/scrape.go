// Package scrape reads a node's metrics from outside, as Prometheus would.
package scrape

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"ledgerline/internal/tools/nodehttp"
)

// timeout bounds the wait for a node that is paused.
const timeout = 30 * time.Second

// Metrics returns the counters and gauges of a node, which is given by its connection string or,
// without TLS, by its URL. Each is there under its name, summed over its labels, and for each
// label as name{label="value"}. A histogram counts its observations, and for each label has its name_sum and name_bucket too.
func Metrics(ctx context.Context, node string) (map[string]float64, error) {
	return MetricsOf(ctx, nodehttp.Node{DSN: node})
}

// MetricsOf is Metrics for a node that may be at another address than its connection string's.
func MetricsOf(ctx context.Context, node nodehttp.Node) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	text, err := node.Get(ctx, "/metrics")
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("reading a node's metrics: %w", err)
	}
	sums := make(map[string]float64)
	for name, family := range families {
		for _, m := range family.Metric {
			value := m.GetCounter().GetValue() + m.GetGauge().GetValue() + m.GetUntyped().GetValue() + float64(m.GetHistogram().GetSampleCount())
			sums[name] += value
			for _, label := range m.Label {
				sums[fmt.Sprintf("%s{%s=%q}", name, label.GetName(), label.GetValue())] += value
				if h := m.Histogram; h != nil {
					sums[fmt.Sprintf("%s_sum{%s=%q}", name, label.GetName(), label.GetValue())] += h.GetSampleSum()
					for _, b := range h.Bucket {
						sums[fmt.Sprintf(`%s_bucket{%s=%q,le="%g"}`, name, label.GetName(), label.GetValue(), b.GetUpperBound())] += float64(b.GetCumulativeCount())
					}
				}
			}
		}
	}
	return sums, nil
}
