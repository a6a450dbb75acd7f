// Package scrape reads a node's metrics from outside, as Prometheus would.
package scrape

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// timeout bounds the wait for a node that is paused.
const timeout = 30 * time.Second

// Metrics returns the counters and gauges of the node whose HTTP server is at
// url. Each is there under its name, summed over its labels, and for each
// label as name{label="value"}. A histogram counts its observations.
func Metrics(ctx context.Context, url string) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", request.URL, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", request.URL, err)
	}
	sums := make(map[string]float64)
	for name, family := range families {
		for _, m := range family.Metric {
			value := m.GetCounter().GetValue() + m.GetGauge().GetValue() + float64(m.GetHistogram().GetSampleCount())
			sums[name] += value
			for _, label := range m.Label {
				sums[fmt.Sprintf("%s{%s=%q}", name, label.GetName(), label.GetValue())] += value
			}
		}
	}
	return sums, nil
}
